"""The scenarios in which the log, or one partition of it, is put back from a copy while the nodes keep all that they have saved."""
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from .amender import Amender
from .faults import CALM_S, Nemesis
from .web import Caller

RUN_ON_S = 10  # long enough for a new version of the rules to begin, which takes about five


class Restorer(Nemesis):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._amender = Amender(self._deployment, self._driver.workload, self._driver.recorder, self._random.random())
        self._version = 1

    def faults_of(self, scenario):
        return RESTORES[scenario]

    @contextmanager
    def _undone(self, name, stopped, folder=""):
        """The log's processes lose what this folder of theirs gains meanwhile. They must halt, and then get it back."""
        cluster, log = self._cluster, self._deployment.log_processes
        with self._fault(name, stopped), self._driver.subscribers_away():
            cluster.kill(*stopped)
            for process in log:
                cluster.copy(process, folder)
            cluster.start(*stopped)
            self._driver.await_health()
            yield
            time.sleep(RUN_ON_S)
            cluster.kill(*stopped)
            for process in log:
                cluster.swap(process, folder)
            cluster.start(*stopped)
            self._driver.wait_for("the status says that the log has halted", lambda: "has halted" in str(self._driver.status()))
            self._driver.wait_for("every process refuses to read the log", self._refuses_reads)
            cluster.kill(*stopped)
            for process in log:
                cluster.restore(process, folder)
            cluster.start(*stopped)

    def _refuses_reads(self):
        def reply_at(process):
            return Caller(self._deployment).call(process, "/v1/verdicts?only=undecided", self._deployment.tokens["reader"], timeout=30)

        with ThreadPoolExecutor(len(self._everyone)) as readers:
            replies = dict(zip(self._everyone, readers.map(reply_at, self._everyone)))
        self._driver.recorder.write("refused-reads", replies={process: [reply.status, reply.text[:400]] for process, reply in replies.items()})
        return all(reply.status == 503 and "has halted" in reply.text for reply in replies.values())

    def _answered(self, request):
        """A change is sent until it is answered, so it goes on a thread of its own, and the run waits for it only so long."""
        self._driver.await_task("the change of rules is answered", request)

    def change_rules(self):
        self._version += 1
        self._answered(partial(self._amender.change_to, self._version))
        time.sleep(CALM_S)

    def restore_log(self):
        with self._undone("the log is restored under running nodes", self._deployment.log_processes):
            pass

    def restore_log_before_change(self):
        """The change stands, since the log gets its own folders back."""
        with self._undone("the log is restored to before a change of rules", self._deployment.log_processes):
            self.change_rules()

    def restore_log_before_close(self):
        """A closed node sends the log nothing more, unless it notices."""
        with self._undone("the log is restored to before a node closed", self._deployment.log_processes):
            time.sleep(CALM_S)
            self._driver.ledgers[self._random.choice(self._deployment.groups["regions"])].closing = True

    def restore_partition(self, number, past_change=False):
        """Every process is restarted, as the documents ask. The other partitions remember a change, so it stands."""
        name = f"partition {number} is restored{' to before a change of rules' * past_change}"
        with self._undone(name, self._everyone, f"partition-{len(self._deployment.seats) + number}"):
            if past_change:
                self.change_rules()


R = Restorer
RESTORES = {
    "restore-log": [R.restore_log],
    "restore-log-rules": [R.restore_log_before_change, R.change_rules],
    "restore-log-closed": [R.restore_log_before_close],
    "restore-partition": [partial(R.restore_partition, number=0), partial(R.restore_partition, number=1, past_change=True), R.change_rules],
}
