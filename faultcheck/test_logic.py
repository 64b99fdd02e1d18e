"""The evaluator's quicker ways against the contract's plain words."""
import random
import unittest

from faultcheck.attacks import seal
from faultcheck.logic import Atom, Count, Field, Over, Rule
from faultcheck.random_rules import CommonAtom, Remembered
from faultcheck.trace import Trace, View

EPOCHS = 200


def random_batches(seed):
    r = random.Random(seed)
    return [seal("r0", epoch, end="gap" if r.random() < 0.1 else "seal", restate=r.random() < 0.1,
                 events=[{"type": r.choice(("on", "off")), "key": r.randrange(4)} for _ in range(r.randrange(3))]) for epoch in range(EPOCHS)]


class LogicTest(unittest.TestCase):
    def test_a_state_is_what_its_events_gaps_and_restatements_make_it(self):
        for seed in range(20):
            batches, now = random_batches(seed), False
            is_on = Trace({}, {"r0": batches}, 0).state("r0", "on", "off", ("key", 0))
            for batch in batches:
                now = False if batch["restate"] else now
                for event in batch["events"]:
                    now = event["type"] == "on" if event["key"] == 0 else now
                now = None if batch["end"] == "gap" else now
                self.assertIs(is_on(batch["epoch"]), now, f"seed {seed}, epoch {batch['epoch']}")
            self.assertIsNone(is_on(EPOCHS))

    def test_searching_by_epoch_and_remembering_change_no_verdict(self):
        view = View(Trace({}, {"r0": random_batches(1)}, 0), {"r0": range(EPOCHS)})
        quick, plain = (kind("off", "here", ("key", "!=", Field("key"))) for kind in (CommonAtom, Atom))
        for wrap in (lambda atom: Over("eventually", (0, 2), atom), lambda atom: Count((-3, 3), atom, "!=", 2)):
            rules = [Rule("r", Atom("on", "r0"), formula) for formula in (Remembered(wrap(quick)), wrap(plain))]
            for instance, trigger in view.trace.instances(rules[0], 0):
                self.assertEqual(*(view.judge(rule, instance, trigger) for rule in rules))
