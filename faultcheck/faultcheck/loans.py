"""Instances that stay open for a minute. Their owner moves them to its state store, and the log to the shelf, after half of that."""
import random
import uuid

from .logic import Atom, Count, Field, Not, Over, Rule
from .workload import EPOCH_S

TERM = 620  # A rule must read 600 epochs ahead for its instances to be stored.
MOST_NODES_WITHOUT_KEEPERS = 8  # In a larger group, two members answer stored instances for all.
DECLARATIONS = """\
event lent(id: uuid, lender: node)
event repaid(id: uuid)
event disputed(id: uuid)
"""


def loan_rules(nodes):
    lent, same = Atom("lent", "regions"), ("id", "==", Field("id"))
    repaid = Atom("repaid", Field("lender"), same)
    yield Rule("repaid_in_term", lent, Over("eventually", (0, TERM), repaid))
    yield Rule("repaid_once", lent, Count((0, TERM), repaid, "<=", 1))
    yield Rule("repaid_some_day", lent, Over("eventually", None, repaid))
    yield Rule("never_disputed", lent, Over("always", (0, TERM), Not(Atom("disputed", "settlement", same))))
    if len(nodes) > MOST_NODES_WITHOUT_KEEPERS:
        yield Rule("repaid_anywhere", lent, Over("eventually", (0, TERM), Atom("repaid", "all", same)))
        yield Rule("repaid_once_anywhere", lent, Count((0, TERM), Atom("repaid", "all", same), "<=", 1))
        yield Rule("never_disputed_anywhere", lent, Over("always", (0, TERM), Not(Atom("disputed", "all", same))))


class LoanEvents:
    def __init__(self, groups, seed, rate):
        self._regions, self._settlement = groups["regions"], groups["settlement"]
        self._random, self._loans = random.Random(f"loans {seed}"), max(1, round(rate * EPOCH_S))

    def plan_epoch(self, plan):
        r = self._random
        for _ in range(self._loans):
            key, lender = str(uuid.UUID(int=r.getrandbits(128), version=4)), r.choice(self._regions + self._settlement)
            plan(r.choice(self._regions), 0, "lent", id=key, lender=lender)
            for _ in range(r.choice((0, 1, 1, 1, 1, 2))):
                plan(lender, self._delay(), "repaid", id=key)
            if r.random() < 0.2:
                plan(r.choice(self._settlement), self._delay(), "disputed", id=key)

    def _delay(self):
        """Many fall just as the instance moves to the store, or at its deadline."""
        r = self._random
        return r.choice((r.randrange(TERM + 50), r.randrange(295, 345), r.randrange(TERM - 1, TERM + 2)))
