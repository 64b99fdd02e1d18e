"""A verdict whose first proof was lost is owed from its second, and no later."""

import unittest
from math import inf
from types import SimpleNamespace
from typing import Any

from faultcheck.deadlines import Deadlines
from faultcheck.delay_checks import Wait
from faultcheck.logic import Atom, Over, Rule
from faultcheck.oracle import Owed
from faultcheck.trace import Trace

EVENTS = {0: "lent", 2: "repaid", 40: "repaid"}
RULE = Rule("repaid", Atom("lent", "s0"), Over("eventually", None, Atom("repaid", "s0")))


def is_late(heard_at: float, lost: int, spell: tuple[int, int] = (25, 55)) -> bool:
    """Epoch n is saved at n s. At 20 s the ledger declares one epoch lost."""
    batches: list[dict[str, Any]] = [
        {
            "epoch": n,
            "offset": 0,
            "end": "seal",
            "events": [{"type": EVENTS[n]}] if n in EVENTS else [],
        }
        for n in range(60)
    ]
    gap = {"node": "s0", "epoch": lost, "offset": 0, "end": "gap", "events": []}
    streams: dict[str, list[Any]] = {
        "exchanges-s0": [
            {"kind": "send", "status": 200, "first": (n, 0), "end": (n + 1, 0), "at": n}
            for n in range(60)
        ],
        "gaps": [{"at": 20, "gap": gap}],
    }
    trace = Trace({}, {"s0": batches}, 0)
    deadlines = Deadlines(trace, SimpleNamespace(read=lambda name: streams.get(name, [])))
    [(instance, trigger)] = trace.instances(RULE, 0)
    owed = Owed(("met", "met"), 2, 2, False)
    wait = Wait(deadlines, RULE, inf, instance, trigger, owed, heard_at)
    return bool(wait.is_overdue_in({"began": spell[0], "at": spell[1]}))


class LostProofsTest(unittest.TestCase):
    def test_it_has_five_seconds_from_the_proof_that_is_left(self) -> None:
        self.assertFalse(is_late(44.9, lost=2))
        self.assertTrue(is_late(45.1, lost=2))

    def test_a_gap_that_spares_the_first_proof_excuses_nothing(self) -> None:
        self.assertTrue(is_late(40.2, lost=3))

    def test_nor_does_one_that_comes_after_the_spell(self) -> None:
        self.assertTrue(is_late(40.2, lost=2, spell=(3, 15)))
