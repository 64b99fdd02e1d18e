"""With `--mapped`, an `undecided` near the record's end is judged as strictly as any other."""

import unittest
from types import SimpleNamespace
from typing import Any

from faultcheck.logic import Atom, Over, Rule
from faultcheck.oracle import Gaps
from faultcheck.trace import Instance

SENT_EPOCHS, ALL_EPOCHS = 10, 30


def allowed(deadline: int, gap: int = -1, capture: int = -1) -> tuple[Any, ...]:
    batches = [
        {
            "epoch": epoch,
            "offset": 0,
            "end": "gap" if epoch == gap else "seal",
            "events": [{"type": "capture"}] if epoch == capture else [],
        }
        for epoch in range(ALL_EPOCHS)
    ]
    streams = {"sequel-s0": [{"batch": batch} for batch in batches[SENT_EPOCHS - 1 :]]}
    record = SimpleNamespace(read=lambda stream: streams.get(stream, []))
    gaps = Gaps(SimpleNamespace(groups={}, first_epoch=0), {"s0": batches[:SENT_EPOCHS]}, record)
    rule = Rule("captured", "epoch", Over("eventually", (0, deadline), Atom("capture", "s0")))
    return gaps.allowed(rule, Instance("captured", None, 0, None), None)


class GapsTest(unittest.TestCase):
    def test_it_is_owed_once_the_window_has_ended(self) -> None:
        self.assertEqual(allowed(deadline=9, gap=3), ("undecided",))

    def test_an_open_window_with_no_gap_allows_no_verdict(self) -> None:
        self.assertEqual(allowed(deadline=20), (None,))

    def test_nor_does_one_with_a_gap_that_a_later_event_would_make_up_for(self) -> None:
        self.assertEqual(allowed(deadline=20, gap=3, capture=15), (None,))

    def test_nor_does_one_that_outlasts_the_sequel(self) -> None:
        self.assertEqual(allowed(deadline=40, gap=3), (None,))

    def test_one_that_the_sequel_leaves_undecided_may_have_that_or_nothing(self) -> None:
        self.assertEqual(allowed(deadline=20, gap=3), (None, "undecided"))
