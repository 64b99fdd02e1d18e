"""The scenarios in which one of three or more sites is cut off, or lost for good."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from .amender import Amender
from .faults import CALM_S, OUTAGE_S, Nemesis
from .ledger import encode
from .site_checks import RETURN_S
from .subscriber import Subscriber
from .web import Caller

WATCH_AFTER_S = RETURN_S + 5


class SiteNemesis(Nemesis):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._amender = Amender(self._deployment, self._driver.workload, self._driver.recorder, self._random.random())
        self._caller, self._version = Caller(self._deployment), 1

    def run(self, scenario):
        """`--seconds` is how long a cut lasts, so each scenario runs once. It first weighs what crosses between the sites."""
        self._leave_alone(2 * CALM_S)
        before, began = self._traffic(), time.monotonic()
        self._leave_alone(self._spell_s)
        seconds = time.monotonic() - began
        self._driver.recorder.write("site-traffic", **{kind: (count - before[kind]) / seconds for kind, count in self._traffic().items()})
        for fault in SITE_FAULTS[scenario]:
            fault(self)
            self._recover()

    def _traffic(self):
        reports = {name: self._caller.call(name, "/v1/process?counters=true", self._deployment.tokens["reader"]).json() for name in self._everyone}
        return {"between sites": self._cluster.bytes_between_sites(),
                "monitoring": sum(report["monitoring"]["bytes"] for report in reports.values()),
                "copies by the log's processes": sum(reports[name]["copy"]["bytes"] for name in self._deployment.log_processes)}

    def _first_site(self):
        """It leads a partition, and the control log too."""
        site = self._deployment.processes[self._deployment.partitions[0][0]]["site"]
        return site, [name for name, process in self._deployment.processes.items() if process["site"] == site]

    def _watch_at(self, process):
        """The usual subscribers move at random, and may all be at the site that fails."""
        watcher = Subscriber(f"at-{process}", self._deployment, self._driver.recorder, 0, partial=True, only_at=process)
        watcher.start()
        time.sleep(CALM_S)
        return watcher

    def _change_rules(self, among):
        self._version += 1
        self._amender.among = among
        self._driver.await_task("the rules are changed", lambda: self._amender.change_to(self._version))

    def cut_off(self):
        site, inside = self._first_site()
        outside, recorder = self._others(*inside), self._driver.recorder
        watcher = self._watch_at(outside[0])
        with self._fault(f"the site {site} is cut off", inside, takeover=self._deployment.journal == "sites"):
            began = recorder.now()
            self._cluster.cut(inside, outside)
            time.sleep(OUTAGE_S)
            self._change_rules(outside)
            time.sleep(max(0, began + self._seconds - recorder.now()))
            healed = recorder.now()
            self._cluster.heal()
        time.sleep(WATCH_AFTER_S)
        recorder.write("site-faults", began=began, ended=healed, returned=True, inside=inside)
        watcher.stop()

    def lose(self):
        site, inside = self._first_site()
        outside, recorder = self._others(*inside), self._driver.recorder
        lost = [self._driver.ledgers[node] for node, seats in self._deployment.seats.items() if 2 * len(set(seats) & set(inside)) > len(seats)]
        watcher = self._watch_at(outside[0])
        with self._fault(f"the site {site} is lost", inside, takeover=self._deployment.journal == "sites"):
            began = recorder.now()
            self._cluster.kill(*inside)
            for ledger in lost:
                recorder.write("losses", node=ledger.node)
                ledger.after_loss = "skip"
            time.sleep(OUTAGE_S)
            self._change_rules(outside)
            recorder.write("site-faults", began=began, ended=recorder.now(), returned=False, inside=inside)
            self._command("lose-site", site, "--yes")
            self._await_trimming(lost)
        watcher.stop()
        with self._fault("a machine restarts while the site is lost, and then the site is replaced", self._everyone):
            self._restart_one(outside)
            self._await_trimming(lost)
            self._cluster.replace(*inside)
            if lost:
                self._driver.wait_for("every lost journal has asked for accept-loss, and gone on", lambda: self._have_gone_on(lost))

    def _command(self, *words):
        done = self._cluster.command(*words, "--data", self._deployment.file.parent, timeout_s=120)
        self._driver.wait_for(f"{words[0]} succeeds: {done.stderr}", lambda: done.returncode == 0, 0)

    def _restart_one(self, outside):
        """It has a seat of the control log, whose third is lost."""
        victim = self._deployment.partitions[0][1]
        self._cluster.kill(victim)
        self._cluster.start(victim)
        self._driver.await_listening(victim)
        self._change_rules(outside)

    def _await_trimming(self, lost):
        """A batch that is saved only now must leave every journal that is left."""
        latest = {ledger: ledger.sent[ledger.acknowledged - 1] for ledger in self._driver.ledgers.values() if ledger not in lost}
        with ThreadPoolExecutor() as pool:
            self._driver.wait_for("the journals are trimmed", lambda: all(pool.map(self._has_expired, latest, latest.values())))

    def _has_expired(self, ledger, batch):
        token = self._deployment.tokens[f"ledger:{ledger.node}"]
        return any("retention" in self._caller.call(seat, "/v1/batches", token, encode([batch]), 1).text for seat in self._deployment.seats[ledger.node])

    def _have_gone_on(self, lost):
        if "accept-loss" in json.dumps((self._driver.status() or {}).get("troubles")):
            self._cluster.command("accept-loss", "--yes", "--data", self._deployment.file.parent, timeout_s=120)
        return all(ledger.after_loss is None for ledger in lost)


SITE_FAULTS = {"site-calm": [], "site-cut": [SiteNemesis.cut_off], "site-lost": [SiteNemesis.lose]}
