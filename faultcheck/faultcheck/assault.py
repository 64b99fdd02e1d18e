"""The scenarios in which nothing fails, but ledgers, operators and strangers do their worst."""
import json
import os
import subprocess
import sys
import threading
import time
from functools import partial

from . import strangers
from .driver import Driver
from .faults import CALM_S, Nemesis
from .ledger import TRY_AGAIN, HostileLedger
from .record import Record
from .restores import try_cursors
from .subscriber import Subscriber
from .web import Caller
from .workload import EPOCH_S

WARM_UP_S = 12


class HostileDriver(Driver):
    """It has fewer subscribers, since an attack has a great many verdicts. Two read only the canaries, and so never queue behind those."""
    ledger_type = HostileLedger

    def _audience(self, suffix=""):
        return [self._subscriber(f"steady{suffix}"), self._subscriber(f"filtered{suffix}", stay_s=1, query={"only": "broken,undecided"}),
                *(self._subscriber(f"canaries-{n}{suffix}", query={"rule": "canary,neighbour"}) for n in range(2))]

    def _probers(self):
        """After a restore, a batch that contradicts an undone one would rightly be saved."""
        return [] if self.deployment.business.attack == "restore" else super()._probers()

    def add_subscribers(self, suffix):
        for subscriber in self._audience(suffix):
            self._subscribers.append(subscriber)
            subscriber.start()


class Assault(Nemesis):
    def run(self, scenario):
        """The attack, and then a kill of everything, since what was acknowledged is read again at a restart."""
        self._recorder, self._workload, self._ledgers = self._driver.recorder, self._driver.workload, self._driver.ledgers
        self._attack, self._version = self._workload.attack, 1
        time.sleep(WARM_UP_S)
        if scenario == "restore":
            self.restore()
        self._watch(getattr(self, scenario.replace("-", "_")) if scenario != "restore" else partial(time.sleep, CALM_S))
        self._note_modes()
        self.kill_many(None)
        self._recover()

    def _watch(self, attack):
        """Records the attack, and the status every second of it."""
        over, began, load = threading.Event(), self._recorder.now(), [os.getloadavg()[0]]

        def poll():
            caller = Caller(self._deployment)
            while not over.wait(1):
                load.append(os.getloadavg()[0])
                reply = caller.call("log-1", "/v1/status", self._deployment.tokens["reader"], timeout=10)
                self._recorder.write("statuses", status=reply.json() if reply.status == 200 else None)

        threading.Thread(target=poll, daemon=True).start()
        self._driver.say("the attack begins")
        self._workload.begin()
        try:
            attack()
            self._driver.await_health()
            ended = self._recorder.now()
            time.sleep(CALM_S)
        except BaseException:
            ended = self._recorder.now() - CALM_S
            raise
        finally:
            over.set()
            self._recorder.write("attacks", began=began, ended=ended, canaries=self._attack.canaries, load=max(load), cores=os.cpu_count(),
                                 unrefused=[node for node in self._ledgers if node not in self._attack.may_be_refused],
                                 memory_mib=self._cluster.memory_mib())

    def _note_modes(self):
        for name in self._everyone:
            for folder, _, files in os.walk(self._deployment.data(name)):
                for path in [folder, *(os.path.join(folder, file) for file in files)]:
                    try:
                        self._recorder.write("modes", path=path, mode=os.stat(path).st_mode & 0o777)
                    except FileNotFoundError:
                        continue  # the process has just deleted it

    def _play(self):
        time.sleep(self._attack.epochs * EPOCH_S)

    def _apply(self, addition="", **fields):
        """Sends the next version of the rules, with these further fields, until it is answered."""
        business, caller, replies = self._deployment.business, Caller(self._deployment), []
        files = [{"name": "rules.obl", "text": business.text(self._version + 1) + addition}]
        body = json.dumps({"topology": business.topology(1), "files": files, "base": self._version, **fields}).encode()
        asked_at = self._recorder.now()

        def answered():
            replies.append(caller.call(self._random.choice(self._everyone), "/v1/rules", self._deployment.tokens["operator"], body, 30))
            return replies[-1].status not in TRY_AGAIN

        self._driver.wait_for("the change of rules is answered", answered)
        reply = replies[-1]
        if reply.status == 200 or not addition:
            self._version += 1
            self._recorder.write("changes", version=self._version, status=reply.status, reply=reply.text[:100_000],
                                 canary_epoch=self._ledgers["r1"].position()[0], asked_at=asked_at, **fields)
        return reply

    def _change_rules(self, **fields):
        """Returns once the new version has had some epochs, or should have had."""
        reply = self._apply(**fields)
        start = reply.json().get("start", 0)
        time.sleep(min(20, max(0, start - self._ledgers["r1"].position()[0]) * EPOCH_S) + CALM_S)

    def huge_epochs(self):
        self._workload.cut_next("r0", partial(self._attack.full_of_events, "ask"))
        self._workload.cut_next("s0", partial(self._attack.full_of_events, "answer"))
        time.sleep(8)
        self._workload.cut_next("r0", self._attack.full_of_instances)
        time.sleep(12)

    def huge_texts(self):
        for _ in range(4):
            self._workload.cut_next("r0", partial(self._attack.full_of_text, self._random))
            time.sleep(1)
            self._workload.cut_next("s0", self._attack.echo)
            time.sleep(3)

    def leap(self):
        ledger = self._ledgers["r0"]
        ledger.ahead_through = ledger.position()[0] + self._attack.LEAP
        self._workload.cut_next("r0", self._attack.leap)
        self._driver.wait_for("the leap is saved", lambda: ledger.position()[0] > ledger.ahead_through)
        time.sleep(8)
        self._recorder.write("leaps", node="r0", status=self._status())
        self._change_rules()

    def silent_ledger(self):
        self._ledgers["s0"].silent = True
        self._play()
        self._ledgers["s0"].silent = False

    def long_deadlines(self):
        self._ledgers["r0"].gives_up = True
        self._play()
        self._driver.await_health()
        self._ledgers["r0"].gives_up = False
        reached = self._ledgers["r0"].position()[0]
        self._driver.wait_for("there is room again", lambda: self._ledgers["r0"].position()[0] > reached + 30)

    def hot_key(self):
        self._play()
        time.sleep(12)
        self._recorder.write("removals", rule="costly")
        self._change_rules(abandon=["costly"])
        time.sleep(CALM_S)

    dense_windows = hot_key

    def change_after_burst(self):
        """The rule is changed as a matter of routine: once soon after a burst, and once before the deadline of another."""
        for epoch in self._attack.CHANGES:
            self._driver.wait_for("the attack has come so far", lambda: self._workload.attack_epochs() >= epoch)
            self._apply()
        self._driver.wait_for("the attack is over", lambda: self._workload.attack_epochs() >= self._attack.epochs)

    def odd_keys(self):
        self._play()
        time.sleep(CALM_S)

    def first_epoch(self):
        self._change_rules()

    def deep_nesting(self):
        business, folder = self._deployment.business, self._deployment.folder / "proposal"
        folder.mkdir()
        (folder / "topology.json").write_text(json.dumps(business.topology(1)))
        for name, formula in self._attack.proposals():
            rule = f"\nrule proposed on t: never at r0 expect {formula}\n"
            (folder / "rules.obl").write_text(business.text(self._version + 1) + rule)
            checked, began = self._cluster.command("check", folder, timeout_s=60), self._recorder.now()
            reply = self._apply(rule)
            self._recorder.write("proposals", name=name, exit=checked.returncode, said=checked.stderr[:300], status=reply.status,
                                 reply=reply.text[:300], took=self._recorder.now() - began)
        self._change_rules()

    def strangers(self):
        """They beset the processes that serve the canary and lead the log, while clients who belong keep connecting anew."""
        status = self._status()
        victims = sorted({next(n["served_by"] for n in status["nodes"] if n["name"] == "r1"), status["partitions"][0]["led_by"]})
        crowds = [subprocess.Popen([sys.executable, strangers.__file__, json.dumps(self._deployment.processes[victim]),
                                    self._deployment.tokens["ledger:r0"], "25"], stdout=subprocess.PIPE) for victim in victims]
        while any(crowd.poll() is None for crowd in crowds):
            for victim in victims:
                reply = Caller(self._deployment).call(victim, "/v1/rules", self._deployment.tokens["reader"], timeout=5)
                self._recorder.write("newcomers", process=victim, status=reply.status, reply=reply.text[:200])
            time.sleep(0.2)
        for victim, crowd in zip(victims, crowds):
            self._recorder.write("strangers", process=victim, **json.load(crowd.stdout))

    def restore(self):
        """Everything is stopped and copied, runs on, and is put back. Ledgers send the rest again."""
        cluster, driver = self._cluster, self._driver
        driver.stop_subscribers()
        with self._fault("all are stopped and copied, run on, and are restored", self._everyone):
            cluster.kill(*self._everyone)
            copied = max(ledger.sent[-1]["epoch"] for ledger in self._ledgers.values())
            for name in self._everyone:
                cluster.copy(name)
            cluster.start(*self._everyone)
            driver.await_health()
            undone = Subscriber("undone", self._deployment, self._recorder, 0, partial=True)
            undone.start()
            time.sleep(8)
            undone.stop()
            undone.join()
            lines = [json.loads(line) for entry in Record(self._deployment.folder / "record").read("subscriber-undone")
                     for line in entry.get("lines", ())]
            cursors = [line["cursor"] for line in lines if line["epoch"] > copied]
            cursors = [cursors[0], cursors[-1], *self._random.sample(cursors, 12)]
            cluster.kill(*self._everyone)
            for name in self._everyone:
                cluster.restore(name)
            for ledger in self._ledgers.values():
                ledger.silent = True  # at first, so that the log has not regrown
                self._recorder.write("losses", node=ledger.node)
                ledger.after_loss = "resend"
            cluster.start(*self._everyone)
            try_cursors(driver, self._random, cursors[:4])
            for ledger in self._ledgers.values():
                ledger.silent = False
            driver.await_health()
            driver.add_subscribers("-restored")
            time.sleep(8)
            try_cursors(driver, self._random, cursors)
            self.kill("log")
            driver.await_health()
            try_cursors(driver, self._random, cursors)
            time.sleep(CALM_S)
