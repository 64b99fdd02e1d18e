"""The evaluator of sums, order and bound events, on cases that are worked out from the language's page."""
import unittest
from math import inf

from faultcheck.attacks import seal
from faultcheck.money import money_rules
from faultcheck.trace import Trace, View

RULES = {rule.name: rule for rule in money_rules()}
EPOCHS = 30


def sale(band):
    return {"type": "sale", "key": 1, "band": band, "card": 1, "shop": "", "amount": 100.0, "bank": "s0"}


def collected(amount):
    return {"type": "collected", "key": 1, "part": 5, "amount": amount, "fee": 0.1, "payee": "r0"}


def refunded(amount):
    return {"type": "refunded", "key": 1, "amount": amount}


def verdicts(name, events, gaps=()):
    """Each instance's verdict, with the epoch that proves it. `events` are by node and epoch."""
    batches = {node: [seal(node, epoch, events=events.get((node, epoch), []), end="gap" if (node, epoch) in gaps else "seal")
                      for epoch in range(EPOCHS)] for node in ("r0", "s0")}
    view = View(Trace({"regions": ["r0"], "settlement": ["s0"]}, batches, 0), dict.fromkeys(batches, range(EPOCHS)))
    return [view.judge(RULES[name], *instance) for instance in view.trace.instances(RULES[name], 0)]


class BoundLogicTest(unittest.TestCase):
    def test_a_sum_breaks_its_limit_at_once_but_keeps_it_only_when_its_window_is_sealed(self):
        events = {("r0", 0): [sale(0)], ("s0", 2): [collected(60.0)], ("s0", 4): [collected(60.0)]}
        self.assertEqual(verdicts("not_overcollected", events), [("met", 15)])
        self.assertEqual(verdicts("not_overcollected", events, [("s0", 9)]), [("undecided", inf)])
        self.assertEqual(verdicts("not_overcollected", {**events, ("s0", 6): [collected(0.01)]}, [("s0", 3)]), [("broken", 6)])

    def test_an_absent_field_decides_at_once(self):
        self.assertEqual(verdicts("collected_with_tip", {("r0", 3): [sale(0)]}), [("broken", 3)])
        self.assertEqual(verdicts("agent_takes_little", {("r0", 3): [sale(5)]}), [("met", 3)])

    def test_order_counts_within_an_epoch(self):
        events = {("s0", 1): [collected(0.3), refunded(0.1), refunded(0.2), refunded(0.01), collected(50.0)]}
        self.assertEqual(verdicts("not_overrefunded", events), [("met", 1), ("met", 1), ("broken", 1)])

    def test_a_gap_may_hide_a_first_step_but_takes_back_no_witness(self):
        events = {("r0", 0): [sale(0), sale(2)], ("s0", 2): [collected(0.3)], ("r0", 3): [{"type": "leg", "part": 5, "amount": 0.2}]}
        self.assertEqual(verdicts("all_paid_out", events), [("met", 8)])
        self.assertEqual(verdicts("all_paid_out", events, [("s0", 1)]), [("undecided", inf)])
        self.assertEqual(verdicts("paid_out", events, [("s0", 1)]), [("met", 3)])
        events["r0", 1] = events.pop(("r0", 3))
        self.assertEqual(verdicts("paid_out", events), [("broken", 9)])
