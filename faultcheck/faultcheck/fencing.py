"""What a deposed monitor had sent reaches the log after its successor has begun to write there.

Each monitor numbers the bytes of its records from 0, so old records that a log failed to fence
would matter only if they had the very numbers that the successor has reached. Each monitor is
therefore deposed while it is young, and what it sent arrives when its successor is a little older.
See journal/a-fault-check-that-can-fail.md.
"""

import time
from functools import partial
from typing import Callable, Optional, Sequence

from .faults import KINDS, Nemesis
from .slow_links import SlowLinks
from .web import Caller

UNHEARD_S = 4
AGES_S = (0, 0, 0.5, 1, 1.5, 2)


class Deposer(Nemesis):
    _links: Optional[SlowLinks] = None

    def faults_of(self, scenario: str) -> Sequence[Callable[["Deposer"], None]]:
        return FENCINGS[scenario]

    def deliver_late(self, kind: str) -> None:
        links = self._links or self._restart_with_slow_links()
        node = self._random.choice(self._deployment.groups["regions" if kind == "region" else kind])
        seats, cluster = self._deployment.seats[node], self._cluster
        name = f"the leaders of {node} are deposed, and what they had sent arrives late"
        with self._fault(name, self._everyone):
            leader = self._await_leader(node, seats)
            links.hold(self._host(leader))
            for age_s in AGES_S:
                time.sleep(UNHEARD_S)
                others = [seat for seat in seats if seat != leader]
                cluster.cut_copying(leader, others)
                deposed, leader = leader, self._await_leader(node, others)
                time.sleep(age_s)
                links.hold(self._host(leader))
                links.release(self._host(deposed))
                cluster.heal()
            links.release(self._host(leader))

    def _host(self, process: str) -> str:
        return str(self._deployment.processes[process]["host"])

    def _restart_with_slow_links(self) -> SlowLinks:
        processes = self._deployment.processes.values()
        with self._fault("all are killed, and return with a relay between them", self._everyone):
            self._cluster.kill(*self._everyone)
            self._links = SlowLinks((p["host"], p["ports"]["monitoring"]) for p in processes)
            self._cluster.start(*self._everyone)
        self._recover()
        return self._links

    def _await_leader(self, node: str, seats: Sequence[str]) -> str:
        """One whose monitor has had the node's open instances from the log, and so may write."""
        caller, token = Caller(self._deployment), self._deployment.tokens["reader"]
        leaders: list[str] = []

        def has_begun(seat: str) -> bool:
            reply = caller.call(seat, "/v1/process", token)
            replicas = reply.json()["replicas"] if reply.status == 200 else ()
            return any(
                r["name"] == node and (r.get("lead") or {}).get("recovered") for r in replicas
            )

        def is_found() -> bool:
            leaders.extend(filter(has_begun, seats))
            return bool(leaders)

        self._driver.wait_for(f"a monitor of {node} has begun on one of {seats}", is_found)
        return leaders[0]


FENCINGS = {"fence": [partial(Deposer.deliver_late, kind=kind) for kind in KINDS[:2]]}
