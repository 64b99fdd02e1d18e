"""Nodes are added and retired while leaders fail."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import branches
from .driver import PATIENCE_S
from .faults import KINDS, Nemesis

LONGEST_WINDOW = 20


class Grower(Nemesis):
    def run(self, scenario):
        """A node can be added only once, so there is one round."""
        self._seconds = 0
        super().run(scenario)

    def faults_of(self, scenario):
        return GROWTH[scenario]

    def _apply(self, version, *options):
        """Runs the command again until it succeeds, as its manual says. Gives the version's first epoch."""
        business, folder, recorder = self._deployment.business, self._deployment.folder / f"version-{version}", self._driver.recorder
        folder.mkdir()
        (folder / "topology.json").write_text(json.dumps(business.topology(version)))
        (folder / "rules.obl").write_text(business.text(version))

        def is_applied():
            done = self._cluster.command("rules", "apply", folder, "--data", self._deployment.file.parent, *options, timeout_s=PATIENCE_S)
            recorder.write("applications", version=version, exit=done.returncode, said=done.stdout + done.stderr)
            return not done.returncode

        asked_at = recorder.now()
        self._driver.wait_for(f"version {version} is applied", is_applied)
        newest = self._driver.newest_version()
        recorder.write("changes", version=version, status=200, reply=json.dumps(newest), asked_at=asked_at)
        self._driver.workload.declare(version)
        return newest["start"]

    def _strike_meanwhile(self, change, how):
        """A leader of the log fails within the change, and then a node's as the version is about to start."""
        self._strike(self._group("log")[:1], how, self._random.uniform(1, 3))
        start = change.result()
        time.sleep(self._random.uniform(2, 5))
        self._strike(self._group(self._random.choice(KINDS[:2]))[:1], how, self._random.uniform(1, 4))
        return start

    def add(self, node, how):
        """It shares the machine of a process of the log."""
        machine = self._deployment.processes[self._random.choice(self._deployment.log_processes)]["machine"]
        with self._fault(f"{node} is added while leaders are {how}", self._everyone), ThreadPoolExecutor() as pool:
            change = pool.submit(self._add_with_ledger, node, machine)
            self._driver.wait_for(f"the deployment has {node}", lambda: self._deployment.reload() or node in self._deployment.processes)
            self._cluster.start(node)
            self._everyone.append(node)
            self._driver.await_listening(node)
            time.sleep(self._random.uniform(0, 3))
            self._strike_meanwhile(change, how)

    def _add_with_ledger(self, node, machine):
        self._apply(branches.ADDED_BY[node], "--machine", machine)
        self._deployment.tokens[f"ledger:{node}"] = self._cluster.command("token", self._deployment.file, f"ledger:{node}").stdout.strip()
        self._driver.add_ledger(node)

    def retire(self, node, how):
        """Its ledger sends on for the longest window that names its groups, and then closes it."""
        ledger = self._driver.ledgers[node]
        with self._fault(f"{node} is retired while leaders are {how}", self._everyone), ThreadPoolExecutor() as pool:
            change = pool.submit(self._apply, branches.RETIRED_BY[node])
            time.sleep(self._random.uniform(1, 3))
            start = self._strike_meanwhile(change, how)
            self._driver.wait_for(f"{node} has sent enough", lambda: ledger.position()[0] > start + LONGEST_WINDOW)
            ledger.closing = True


GROWTH = {"growth": [partial(Grower.add, node="b1", how="killed"), partial(Grower.add, node="b2", how="paused"),
                     partial(Grower.retire, node="b1", how="killed"),
                     partial(Grower.retire, node="b0", how="paused"), partial(Grower.kill_many, count=None)]}
