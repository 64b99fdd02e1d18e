"""The scenarios in which the log, or one partition of it, is put back from a copy while the nodes keep all that they have saved."""
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from urllib.parse import urlencode

from .amender import Amender
from .faults import CALM_S, Nemesis
from .ledger import TRY_AGAIN
from .web import Caller

RUN_ON_S = 10  # long enough for a new version of the rules to begin, which takes about five
NOT_MET = {"only": "broken,undecided"}


def try_cursors(driver, random, cursors):
    """Records the final answer to each of these, which a restore has undone."""
    caller = Caller(driver.deployment)

    def answered(cursor):
        process = random.choice(list(driver.deployment.processes))
        reply = caller.call(process, f"/v1/verdicts?{urlencode({'after': cursor})}", driver.deployment.tokens["reader"], timeout=10)
        driver.recorder.write("undone-cursors", cursor=cursor, process=process, status=reply.status, reply=reply.text[:300])
        return reply.status not in TRY_AGAIN

    for cursor in cursors:
        driver.wait_for("an undone cursor is answered", lambda: answered(cursor))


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
        cluster, log, copied_version = self._cluster, self._deployment.log_processes, self._version
        partitions = [int(folder.partition("-")[2]) - len(self._deployment.seats)] if folder else range(len(self._deployment.partitions))
        with self._fault(name, stopped), self._driver.subscribers_away():
            cluster.kill(*stopped)
            for process in log:
                cluster.copy(process, folder)
                cluster.copy(process, folder, label="spare")
            cluster.start(*stopped)
            self._driver.await_health()
            yield
            time.sleep(RUN_ON_S)
            had, replaced = self._whole_read(), self._ends(partitions)
            cluster.kill(*stopped)
            for process in log:
                cluster.swap(process, folder)
            cluster.start(*stopped)
            # A sound control log rightly takes a change from its own version.
            with self._probing(had, bool(folder), None if folder and copied_version == self._version else copied_version):
                self._driver.wait_for("the status says that the log has halted", lambda: "has halted" in str(self._driver.status()))
                self._driver.wait_for("every process refuses to read the log", self._refuses_reads)
            halted = self._ends(partitions)
            cluster.kill(*stopped)
            self._driver.recorder.write("put-back-contents", replaced=replaced, halted=halted, copied=self._ends_in_copy(partitions, folder))
            for process in log:
                cluster.restore(process, folder)
            cluster.start(*stopped)

    def _read(self, caller, process, **query):
        reply = caller.call(process, f"/v1/verdicts?{urlencode({**NOT_MET, **query})}", self._deployment.tokens["reader"], timeout=10)
        return reply, [line for line in reply.text.splitlines() if '"cursor"' in line and reply.status == 200]

    def _whole_read(self):
        caller, lines = Caller(self._deployment), []
        self._driver.wait_for("the log is read", lambda: lines.extend(self._read(caller, self._random.choice(self._everyone))[1]) or lines)
        return lines

    @contextmanager
    def _probing(self, had, must_be_whole, rival_base):
        """Meanwhile every process is read, afresh and after the last verdict of `had`, and a change is sent from the copy's version.

        A log whose processes are all put back may serve what it has until another reaches them, so only a partition's reads must be whole.
        """
        recorder, is_over = self._driver.recorder, threading.Event()

        def read(process):
            caller = Caller(self._deployment)
            while not is_over.wait(0.3):
                for query in ({}, {"after": json.loads(had[-1])["cursor"]}):
                    reply, lines = self._read(caller, process, **query)
                    recorder.write("put-back-reads", process=process, after=bool(query), status=reply.status, verdicts=len(lines), had=len(had),
                                   must_be_whole=must_be_whole, reply="" if lines else reply.text[:200])
                    if lines:  # They are checked like any subscriber's.
                        stream = f"subscriber-put-back-{process}-{recorder.now():.3f}"
                        recorder.write(stream, query=NOT_MET, partial=True)
                        recorder.write(stream, process=process, lines=lines)

        def change():
            while not is_over.wait(0.3):
                self._amender.change_in_vain(rival_base)
            self._amender.change_in_vain(rival_base)

        with ThreadPoolExecutor(len(self._everyone) + 1) as pool:
            tasks = [*(pool.submit(read, process) for process in self._everyone), *([pool.submit(change)] if rival_base else [])]
            try:
                yield
            finally:
                is_over.set()
        for task in tasks:
            task.result()

    def _ends(self, partitions):
        """How many verdicts each of these partitions holds, once its replicas have caught up."""
        caller, ends = Caller(self._deployment), {}

        def end_at(partition, process):
            reply = caller.call(process, "/v1/process", self._deployment.tokens["reader"], timeout=10)
            report = reply.json() if reply.status == 200 else {"replicas": []}
            if any(replica["name"] == f"partition {partition}" and replica["phase"] in ("leading", "following") for replica in report["replicas"]):
                return next(output["end"] for output in report["activity"]["partitions"] if output["partition"] == partition)

        def are_known():
            ends.update({partition: [end_at(partition, seat) for seat in self._deployment.partitions[partition]] for partition in partitions})
            return not any(None in each for each in ends.values())

        self._driver.wait_for("the log's replicas say how much they hold", are_known)
        return {partition: max(each) for partition, each in ends.items()}

    def _ends_in_copy(self, partitions, folder):
        """Starts the untouched spare of the copy where no node reaches it, so that it can gain nothing."""
        cluster, log = self._cluster, self._deployment.log_processes
        for process in log:
            cluster.restore(process, folder, label="spare")
        cluster.cut(log, self._others(*log))
        cluster.start(*log)
        self._ends(partitions)
        time.sleep(1)  # for a new leader to confirm its last verdicts
        ends = self._ends(partitions)
        cluster.kill(*log)
        cluster.heal()
        return ends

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
