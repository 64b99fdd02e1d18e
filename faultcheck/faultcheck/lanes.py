"""An operator who sets how many lanes each hub has. No load of this check would start one."""

import itertools
import json
import random
import re
import threading
from typing import Any, Sequence

from .ledger import TRY_AGAIN
from .web import Caller

BETWEEN_CHANGES_S = (3, 9)
BETWEEN_TRIES_S = 0.2
LANE_IN_LOG = re.compile(r"Starting a lane as router (\d+) of (\d+)")


class LaneSetter(threading.Thread):
    """Sets one number once, or goes round several, whatever is failing meanwhile."""

    def __init__(self, counts: Sequence[str], deployment: Any, recorder: Any, seed: int) -> None:
        super().__init__(daemon=True)
        self._counts, self._deployment, self._recorder = counts, deployment, recorder
        self._caller, self._random = Caller(deployment), random.Random(f"lanes{seed}")
        self._stopping = threading.Event()

    def stop(self) -> None:
        self._stopping.set()

    def run(self) -> None:
        for count in itertools.cycle(self._counts) if self._counts[1:] else self._counts:
            while self._post(count) in TRY_AGAIN:
                if self._stopping.wait(BETWEEN_TRIES_S):
                    return
            if self._stopping.wait(self._random.uniform(*BETWEEN_CHANGES_S)):
                return

    def _post(self, count: str) -> int:
        process = self._random.choice(list(self._deployment.processes))
        token, body = self._deployment.tokens["operator"], json.dumps({"lanes": count}).encode()
        reply = self._caller.call(process, "/v1/routers", token, body, timeout=10)
        self._recorder.write("lanes", lanes=count, status=reply.status, reply=reply.text)
        return int(reply.status)


def check_lanes(deployment: Any, record: Any, violations: Any) -> None:
    """Every hub must have started each number of lanes that was set, or the run did not test it."""
    settings = record.read("lanes")
    for setting in settings:
        is_set = (
            setting["status"] == 200 and json.loads(setting["reply"])["lanes"] == setting["lanes"]
        )
        if not is_set and setting["status"] not in TRY_AGAIN:
            violations.add("answers-as-documented", str(setting))
    logs = (log.read_text(errors="replace") for log in deployment.folder.glob("logs/*.log"))
    started = {(int(router), int(of)) for log in logs for router, of in LANE_IN_LOG.findall(log)}
    if settings and not started:
        violations.add("lanes-start", "lanes were asked for, and no hub's log tells of one")
    for count in sorted({setting["lanes"] for setting in settings if setting["status"] == 200}):
        routers = len(deployment.partitions) * int(count) if count.isdigit() else 0
        if lacking := [n for n in range(1, routers + 1) if (n, routers) not in started]:
            violations.add("lanes-start", f"no log tells of the routers {lacking} of {routers}")
