"""All the clients of a run. The driver needs only addresses: it neither starts processes nor injects faults."""
import random
import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .amender import Amender, RacingAmender
from .inquirer import Inquirer
from .ledger import Ledger, encode
from .prober import Prober
from .subscriber import CommandSubscriber, Subscriber, follow_by_command
from .web import NO_ANSWER, Caller
from .workload import EPOCH_S

# It is there to tell 'never' from 'late', so it is far above every target.
PATIENCE_S = 120
EPOCHS_AN_HOUR = round(3600 / EPOCH_S)


class Stuck(Exception):
    pass


class Driver:
    ledger_type = Ledger

    def __init__(self, deployment, recorder, seed, rate, change_rules, explain, rivals=False, lean=False):
        """A `lean` driver has fewer subscribers and no probers, which leaves more of the processor to the cluster."""
        self.deployment, self.recorder, self._seed, self._lean = deployment, recorder, seed, lean
        self.workload = deployment.business.workload(seed, rate)
        self._caller, self._random = Caller(deployment), random.Random(seed)
        self.ledgers, self._subscribers, self._inquirers, self._explain = {}, [], [], explain
        self._command, self._rate = None, rate
        self.amenders = [(RacingAmender if rivals else Amender)(deployment, self.workload, recorder, seed)] if change_rules else []

    def say(self, text):
        print(f"{self.recorder.now():7.1f}  {text}", file=sys.stderr, flush=True)

    def wait_for(self, what, condition, patience_s=PATIENCE_S):
        deadline = time.monotonic() + patience_s
        while not condition():
            refused = [node for node, ledger in self.ledgers.items() if not ledger.is_alive() and not ledger.closed]
            if refused or time.monotonic() > deadline:
                why = f"the ledgers of {refused} were refused" if refused else f"waited {patience_s} s in vain until {what}"
                self.recorder.write("stuck", why=why, status=self.status())
                raise Stuck(why)
            time.sleep(0.25)

    def await_task(self, what, task):
        thread = threading.Thread(target=task, daemon=True)
        thread.start()
        self.wait_for(what, lambda: not thread.is_alive())

    def status(self, among=None):
        process = self._random.choice(among or list(self.deployment.processes))
        reply = self._caller.call(process, "/v1/status", self.deployment.tokens["reader"], timeout=10)
        return reply.json() if reply.status == 200 else None

    def _whole(self):
        if any(self._caller.call(p, "/healthz", None).status != 200 for p in self.deployment.processes):
            return False
        status = self.status()
        return status and all(p["up"] and set(p["replicas"].values()) <= {"leading", "following"} for p in status["processes"])

    def await_listening(self, process):
        self.wait_for(f"{process} listens", lambda: self._caller.call(process, "/healthz", None).status != NO_ANSWER)

    def await_health(self):
        self.wait_for("every replica leads or follows", self._whole)
        self.wait_for("every ledger has caught up", self.caught_up)

    def await_standstill(self):
        """For when the ledgers are silent, and so cannot catch up."""
        self.wait_for("every replica leads or follows", self._whole)
        self.wait_for("all that was sent is saved", lambda: all(ledger.acknowledged == len(ledger.sent) for ledger in self.ledgers.values()))

    def caught_up(self):
        return all(ledger.closed or ledger.lag_s() < 2 for ledger in self.ledgers.values())

    def note_datagrams(self, when):
        """Shows whether datagrams were in use at all. Each process counts from its own start."""
        pages = [self._caller.call(p, "/metrics", self.deployment.tokens["reader"]).text for p in self.deployment.processes]
        self.recorder.write("datagrams", when=when, **{
            name: round(sum(float(count) for page in pages for count in re.findall(rf"^obligo_{name}_total\S* (\S+)$", page, re.M)))
            for name in ("sent_datagrams", "link_fallbacks")})

    def start(self, obligo, out_of_phase=False):
        """With `obligo`, the program's own subscriber reads too. Ledgers that are `out_of_phase` end their epochs up to one apart."""
        self.await_health()
        self._grow_old()
        if obligo:
            self._command = CommandSubscriber("command", follow_by_command(obligo, self.deployment), self.deployment, self.recorder, self._seed)
            self.wait_for("`obligo verdicts` has connected", self._command.source_host)  # or its start would count as silence
        self.recorder.write("clock", unix=time.time())
        self._origin = self.recorder.now()
        self.ledgers = self._make_ledgers(out_of_phase)
        self._subscribers = [*self._audience(), *([self._command] if obligo else ())]
        if self._explain:
            self._inquirers = [Inquirer(list(self.ledgers.values()), self.deployment, self.recorder, self._seed)]
        for client in [*self.ledgers.values(), *self._probers(), *self._subscribers, *self.amenders, *self._inquirers]:
            client.start()

    def _grow_old(self) -> None:
        """The ledgers take turns, since none may get far ahead of the others."""
        business = self.deployment.business

        def seals(node: str, epoch: int) -> bool:
            batch = {"node": node, "epoch": epoch, "through": epoch + EPOCHS_AN_HOUR - 1, "offset": 0, "end": "seal", "events": []}
            token = self.deployment.tokens[f"ledger:{node}"]
            return any(self._caller.call(seat, "/v1/batches", token, encode([batch])).status == 200 for seat in self.deployment.seats[node])

        for epoch in range(business.first_epoch - business.age, business.first_epoch, EPOCHS_AN_HOUR):
            for node in self.deployment.seats:
                self.wait_for(f"{node} has sealed the hour from epoch {epoch}", lambda: seals(node, epoch))

    def _make_ledgers(self, out_of_phase):
        phases = random.Random(f"phases{self._seed}")
        origins = {node: self._origin + out_of_phase * phases.uniform(0, EPOCH_S) for node in self.deployment.seats}
        return {node: self.ledger_type(node, self.deployment, self.workload, self.recorder, origins[node]) for node in origins}

    def add_ledger(self, node):
        """It begins at the cluster's first epoch, and so has a backlog."""
        ledger = self.ledger_type(node, self.deployment, self.workload, self.recorder, self._origin)
        ledger.start()
        self.ledgers = {**self.ledgers, node: ledger}

    def newest_version(self):
        caller, replies = Caller(self.deployment), []

        def is_given():
            replies.append(caller.call(self._random.choice(self.deployment.log_processes), "/v1/rules", self.deployment.tokens["reader"]))
            return replies[-1].status == 200

        self.wait_for("the versions are given", is_given)
        rules = replies[-1].json()
        return {name: rules["versions"][-1][name] for name in ("version", "start", "states_from", "restatements_from")}

    def command_source(self):
        """The process that the program's own subscriber reads from, or any of the log if it is between two."""
        hosts = {process["host"]: name for name, process in self.deployment.processes.items()}
        return hosts.get(self._command.source_host(), self.deployment.log_processes[0])

    def _audience(self):
        """The loyal one trusts its process, so it shows whether a process can leave a follower with neither verdicts nor an error."""
        audience = [*(self._subscriber(f"steady-{n}") for n in range(2)), self._subscriber("loyal", silence_s=PATIENCE_S)]
        return audience if self._lean else [*audience, self._subscriber("steady-2"),
                                            self._subscriber("restless", stay_s=0.4),
                                            self._subscriber("stalling", stay_s=5, stall_s=20),
                                            self._subscriber("filtered", stay_s=1, query={"only": "broken,undecided"})]

    @contextmanager
    def subscribers_away(self):
        """They read nothing meanwhile, and then go on from their cursors."""
        self.stop_subscribers()
        yield
        self._subscribers = [subscriber.successor() for subscriber in self._subscribers]
        for subscriber in self._subscribers:
            subscriber.start()

    def stop_subscribers(self):
        """At the end of the run they go on from their cursors."""
        for subscriber in self._subscribers:
            subscriber.stop()
        for subscriber in self._subscribers:
            subscriber.join()

    def _probers(self):
        return [] if self._lean else [Prober(ledger, self.deployment, self.recorder, self._seed) for ledger in self.ledgers.values()]

    def _subscriber(self, name, **habits):
        return Subscriber(name, self.deployment, self.recorder, self._seed, **habits)

    def finish(self):
        """Closes every node, so that each instance is owed its verdict, and lets the subscribers read to the end."""
        self.await_health()
        for amender in self.amenders:
            amender.stop()
            self.wait_for("the change of rules is answered", lambda: not amender.is_alive())
        self.note_datagrams("the end")
        self._settle()
        self.recorder.write("phases", phase="settled")
        for client in [*self._subscribers, *self._inquirers]:
            client.stop()
        for subscriber in self._subscribers:
            subscriber.join()
            subscriber.read_to_end(self._random.choice(list(self.deployment.processes)), PATIENCE_S)

    def _settle(self):
        self.recorder.write("phases", phase="closing")
        for ledger in self.ledgers.values():
            ledger.closing = True
        self.wait_for("every node is closed", lambda: all(ledger.closed for ledger in self.ledgers.values()))
        self.wait_for("the status says settled", lambda: (self.status() or {}).get("settled"))

    def read_log(self, label, processes):
        """Reads the whole log afresh at each of these processes, or only at the first if the driver is lean."""
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda p: self._subscriber(f"{label}-{p}").read_to_end(p, PATIENCE_S), processes[:1] if self._lean else processes))

    def halt(self):
        for client in [*self._subscribers, *self._inquirers]:
            client.stop()
        for ledger in self.ledgers.values():
            ledger.closed = True
        for client in [*self.ledgers.values(), *self._subscribers, *self._inquirers]:
            client.join(10)
