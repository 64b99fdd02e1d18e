"""A third business, for `--accounts`: states that are read at a whole group, and questions that keep beginning.

A key goes on and off well before its first trigger, so a monitor that reads its journal again passes through values that are stale.
With `--visits`, one node's journal takes long to read.
"""
import random

from .logic import Atom, Count, Field, Join, Nodes, Not, Over, Rule, State
from .workload import EPOCH_S

BUSY = "r1"
VISIT_EPOCHS = 200  # so many are open that a checkpoint is costly, and none is taken early
AUDITS, AUDIT_EPOCHS, AUDITS_AHEAD, AUDITED = 50, 40, 15, 200
CAMPAIGNS, CAMPAIGN_EPOCHS = 60, 16  # a hub decides every ten epochs which feeds to begin, so each campaign outlasts that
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
event audit(account: int, number: int)
""" + "".join(f"event approve_{number}(account: int)\n" for number in range(CAMPAIGNS)) + "".join(f"""\
event bar_{number}(account: int)
event clear_{number}(account: int)
state barred_{number}(account) from bar_{number} to clear_{number}
""" for number in range(AUDITS))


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
    yield Rule("not_recalled_for_long", pays(4, 6), Count((0, 900), of_account("recall", "s0"), "<=", 0))  # outlives its trigger's other instance
    yield Rule("acknowledged", Atom("request", "regions", ("campaign", "<", 0)), Over("eventually", (0, 10), of_account("ack", "all")))
    for number in range(CAMPAIGNS):
        yield campaign_rule(number)
    for number in range(AUDITS):
        barred = State(f"barred_{number}", f"bar_{number}", f"clear_{number}", "all", "account", Field("account"))
        yield Rule(f"audit_{number}", Atom("audit", "r0", ("number", "==", number)), Over("always", (0, 60), Not(barred)))


def campaign_rule(number):
    """It joins an event that the group is always asked about with one that nobody has asked about before, and that mostly comes first."""
    acked, approved = of_account("ack", "all"), of_account(f"approve_{number}", "all")
    approval = (Over("eventually", (0, 0), approved), Over("eventually", (0, 1), approved), Over("once", (0, 2), approved))[number % 3]
    formula = Join(Join(approval, "and", Over("eventually", (0, 5), acked)), "and", Not(frozen("all")))
    return Rule(f"campaign_{number}", Atom("request", "regions", ("campaign", "==", number)), formula)


class AccountEvents:
    def __init__(self, groups, seed, rate, visits):
        self._visits = round(visits * EPOCH_S)
        self._random, self._each = random.Random(f"accounts{seed}"), max(1, round(rate * EPOCH_S))
        self._regions, self._nodes = groups["regions"], groups["regions"] + groups["settlement"]
        self._accounts = self._audits = self._epochs = 0

    def plan_epoch(self, plan):
        """`plan(node, delay, type, **fields)` adds an event, so many epochs from now."""
        for _ in range(self._each):
            self._plan_account(plan)
        while self._audits < min(AUDITS, self._epochs // AUDIT_EPOCHS + AUDITS_AHEAD):
            self._plan_audit(plan)
        for visit in range(self._visits):
            session = f"visit-{self._epochs}-{visit}"
            plan(BUSY, 0, "enter", session=session, device=f"device-{visit}")
            plan(BUSY, VISIT_EPOCHS, "leave", session=session)
        self._plan_request(plan, -1)
        for _ in range(self._each):
            self._plan_request(plan, self._epochs // CAMPAIGN_EPOCHS % CAMPAIGNS)
        self._epochs += 1

    def _new_account(self):
        self._accounts += 1
        return self._accounts

    def _plan_account(self, plan):
        r, account = self._random, self._new_account()
        node, thawed = BUSY if r.random() < 0.7 else r.choice(self._nodes), r.randrange(5, 60)
        paid = thawed + r.choice((r.randrange(-3, 30), r.randrange(30, 100)))
        plan(node, 0, "freeze", account=account)
        plan(node, thawed, "thaw", account=account)
        plan(r.choice(self._nodes), paid, "pay", account=account, kind=r.randrange(10))
        if r.random() < 0.2:
            plan(r.choice(self._nodes), paid + r.randrange(40), "recall", account=account)

    def _plan_audit(self, plan):
        """Its accounts are barred now, and cleared just before the first question about that state, which may be a minute away."""
        number, self._audits = self._audits, self._audits + 1
        audited = self._audits * AUDIT_EPOCHS - self._epochs
        for _ in range(AUDITED):
            account = self._new_account()
            plan(BUSY, 0, f"bar_{number}", account=account)
            plan(BUSY, audited - (20 if self._random.random() < 0.9 else -20), f"clear_{number}", account=account)
            plan("r0", audited, "audit", account=account, number=number)

    def _plan_request(self, plan, campaign):
        r, account = self._random, self._new_account()
        node, requested = r.choice(self._nodes), 2
        plan(r.choice(self._regions), requested, "request", account=account, campaign=campaign)
        plan(node, requested + r.randrange(5), "ack", account=account)
        if campaign >= 0:
            plan(node, requested + r.choice((-2, -1, 0, 0, 0, 1)), f"approve_{campaign}", account=account)
