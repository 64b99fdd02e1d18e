"""A third business, for `--accounts`: states that are read at a whole group, and questions that keep beginning.

A key goes on and off well before its first trigger, so a monitor that reads its journal again passes through values that are stale.
With `--visits`, one node's journal takes long to read.
"""
import random

from .logic import Atom, Count, Field, Join, Nodes, Not, Over, Rule, State
from .workload import EPOCH_S

BUSY = "r1"
CAMPAIGNS, CAMPAIGN_EPOCHS, REQUEST_EPOCHS = 120, 8, 2
DECLARATIONS = """\
event pay(account: int, kind: int)
event freeze(account: int)
event thaw(account: int)
event recall(account: int)
state frozen(account) from freeze to thaw
event enter(session: text, device: text)
event leave(session: text)
state active(session) from enter to leave
event request(account: int, campaign: int)
event ack(account: int)
""" + "".join(f"event approve_{number}(account: int)\n" for number in range(CAMPAIGNS))


def pays(low, high):
    """Kinds are uniform from 0 to 9."""
    return Atom("pay", "all", ("kind", ">=", low), ("kind", "<", high))


def of_account(event, place):
    return Atom(event, place, ("account", "==", Field("account")))


def frozen(place):
    return State("frozen", "freeze", "thaw", place, "account", Field("account"))


def account_rules():
    yield Rule("not_frozen", pays(0, 5), Over("always", (0, 60), Not(frozen("all"))))
    yield Rule("frozen_soon", pays(5, 7), Over("eventually", (0, 40), frozen("regions")))
    yield Rule("frozen_nowhere", pays(7, 8), Over("always", (0, 30), Nodes(frozen("all"), "<=", 0)))
    yield Rule("not_recalled_while_frozen", pays(8, 9), Over("always", (0, 30), Not(Join(of_account("recall", "all"), "and", frozen("all")))))
    yield Rule("not_recalled", pays(9, 10), Count((0, 300), of_account("recall", "all"), "<=", 0))
    yield Rule("acknowledged", Atom("request", "regions", ("campaign", "<", 0)), Over("eventually", (0, 10), of_account("ack", "all")))
    for number in range(CAMPAIGNS):
        yield campaign_rule(number)


def campaign_rule(number):
    """It joins an event that the group is always asked about with one that nobody has asked about before, and is soon decided."""
    acked, approved = of_account("ack", "all"), of_account(f"approve_{number}", "all")
    window = 0, number % 3
    if number % 2:
        formula = Join(Join(Over("eventually", window, acked), "and", Over("eventually", window, approved)), "and", Not(frozen("all")))
    else:
        formula = Over("eventually", window, Join(Join(acked, "and", approved), "and", Not(frozen("all"))))
    return Rule(f"campaign_{number}", Atom("request", "regions", ("campaign", "==", number)), formula)


class AccountEvents:
    def __init__(self, groups, seed, rate, visits):
        self._visits = round(visits * EPOCH_S)
        self._random, self._each = random.Random(f"accounts{seed}"), max(1, round(rate * EPOCH_S))
        self._regions, self._nodes = groups["regions"], groups["regions"] + groups["settlement"]
        self._accounts = self._epochs = 0

    def plan_epoch(self, plan):
        """`plan(node, delay, type, **fields)` adds an event, so many epochs from now."""
        for _ in range(self._each):
            self._plan_account(plan)
        for visit in range(self._visits):
            session = f"visit-{self._epochs}-{visit}"
            plan(BUSY, 0, "enter", session=session, device=f"device-{visit}")
            plan(BUSY, 5, "leave", session=session)
        self._plan_request(plan, -1)
        campaign, age = divmod(self._epochs, CAMPAIGN_EPOCHS)
        if campaign and age < REQUEST_EPOCHS:
            for _ in range(self._each):
                self._plan_request(plan, campaign % CAMPAIGNS)
        self._epochs += 1

    def _new_account(self):
        self._accounts += 1
        return self._accounts

    def _plan_account(self, plan):
        r, account = self._random, self._new_account()
        node, thawed = BUSY if r.random() < 0.7 else r.choice(self._nodes), r.choice((r.randrange(5, 60), r.randrange(60, 250)))
        paid = thawed + r.randrange(-3, 30)
        plan(node, 0, "freeze", account=account)
        plan(node, thawed, "thaw", account=account)
        plan(r.choice(self._nodes), paid, "pay", account=account, kind=r.randrange(10))
        if r.random() < 0.2:
            plan(r.choice(self._nodes), paid + r.randrange(40), "recall", account=account)

    def _plan_request(self, plan, campaign):
        r, account = self._random, self._new_account()
        node, acked = r.choice(self._nodes), r.choice((0, 0, 1, 2))
        plan(r.choice(self._regions), 0, "request", account=account, campaign=campaign)
        plan(node, acked, "ack", account=account)
        if campaign >= 0 and r.random() < 0.9:
            plan(node, acked + r.choice((0, 0, 0, 1)), f"approve_{campaign}", account=account)
