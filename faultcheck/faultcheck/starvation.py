"""Too little processor time, which must change no leader, and stops that are planned."""

import os
import subprocess
import time
from contextlib import ExitStack
from typing import Any, Callable, Sequence

from .faults import Nemesis
from .web import Caller

STARVED_S = 120
BETWEEN_LOOKS_S = 5
HOGS_A_CORE = 10
SIGNS_OF_OVERLOAD = {"behind", "waiting", "monitor_silent", "log_overdue"}


class Starver(Nemesis):
    def faults_of(self, scenario: str) -> Sequence[Callable[["Starver"], None]]:
        return STARVATIONS[scenario]

    def starve(self) -> None:
        """Other programs want ten times what the cores have."""
        causes: set[str] = set()
        before = self._terms()
        with self._fault(f"the cores are full for {STARVED_S} s", self._everyone):
            with ExitStack() as hogs:
                for _ in range(HOGS_A_CORE * len(os.sched_getaffinity(0))):
                    hog = subprocess.Popen(
                        ["sh", "-c", "while :; do :; done"], start_new_session=True
                    )
                    hogs.callback(hogs.enter_context(hog).kill)
                end = time.monotonic() + STARVED_S
                while time.monotonic() < end:
                    time.sleep(BETWEEN_LOOKS_S)
                    troubles = (self._driver.status() or {}).get("troubles", [])
                    causes.update(trouble["cause"] for trouble in troubles)
            self._driver.say(f"status gave {sorted(causes)}. MiB: {self._cluster.memory_mib()}")
            self._driver.await_health()
        self._driver.recorder.write(
            "starvations", before=before, after=self._terms(), causes=sorted(causes)
        )

    def restart_in_turn(self) -> None:
        for name in self._everyone:
            with self._fault(f"{name} is asked to stop, and is started again", [name], True):
                self._cluster.ask_to_stop(name, self._driver.wait_for)
                self._cluster.start(name)
                self._driver.await_health()

    def _terms(self) -> dict[str, int]:
        """The highest of each replica set. Every election raises it."""
        caller, token = Caller(self._deployment), self._deployment.tokens["reader"]
        terms: dict[str, int] = {}

        def has_answered(process: str) -> bool:
            reply = caller.call(process, "/v1/process?counters=true", token)
            for replica in reply.json()["replicas"] if reply.status == 200 else ():
                terms[replica["name"]] = max(terms.get(replica["name"], 0), replica["term"])
            return bool(reply.status == 200)

        for process in self._everyone:
            self._driver.wait_for(f"{process} gives its terms", lambda: has_answered(process))
        return terms


STARVATIONS = {"starve": [Starver.starve], "roll": [Starver.restart_in_turn]}


def check_starvations(record: Any, violations: Any) -> None:
    for starvation in record.read("starvations"):
        for name, term in starvation["before"].items():
            if starvation["after"][name] != term:
                after = starvation["after"][name]
                violations.add("leaders-stay", f"{name} went from term {term} to {after}")
        causes = set(starvation["causes"])
        if causes & SIGNS_OF_OVERLOAD and "short_of_cores" not in causes:
            violations.add("overload-is-named", f"status gave only {sorted(causes)}")
