"""The rules under which the check runs: one or two of each kind that the contract allows."""
from dataclasses import dataclass, field

from . import accounts, branches, loans, money, orders, random_rules
from .logic import Atom, Count, Field, Join, Nodes, Not, Over, Rule, Span, State
from .workload import SHARDS, UnbrokenWorkload, Workload

DECLARATIONS = """\
event authorised(id: uuid)
event hold(id: uuid, account: int, amount: int, ref: text, settle: node, payee: node)
event capture(id: uuid, amount: int, origin: node)
event release(id: uuid)
event posted(ref: text)
event promoted(shard: int)
event demoted(shard: int)
state primary(shard) from promoted to demoted
"""
LOGIN_DECLARATIONS = """\
event login(user: int, risk: int)
event blocked(user: int)
"""
TOPIC_KINDS = ("kafka", "cut")  # of sources. The second has "idle": "cut"


def same(field):
    return field, "==", Field(field)


def holds(low, high):
    """Amounts are uniform from 0 to 999, so a band is also a share of the holds."""
    return Atom("hold", "regions", ("amount", ">=", low), ("amount", "<", high))


def primary(shard, place="regions"):
    return State("primary", "promoted", "demoted", place, "shard", shard)


def payment_rules():
    settle = Field("settle")
    captured, released = Atom("capture", settle, same("id")), Atom("release", settle, same("id"))
    posted = Atom("posted", Field("payee"), same("ref"))
    overdrawn = Atom("capture", settle, same("id"), ("amount", ">", Field("amount")))
    return [
        Rule("settled", holds(0, 1000), Over("eventually", (0, 20), Join(captured, "or", released))),
        Rule("posted_by_text", holds(0, 300), Over("eventually", (0, 25), posted)),
        Rule("captured_anywhere", holds(200, 400), Over("eventually", (1, 12), Atom("capture", "settlement", same("id")))),
        Rule("never_overdrawn", holds(300, 600), Over("always", (0, 15), Not(overdrawn))),
        Rule("captured_once", holds(500, 800), Count((0, 20), captured, "<=", 1)),
        Rule("captured_exactly_once", holds(0, 50), Count((-2, 20), captured, "==", 1)),
        Rule("velocity", holds(700, 900), Count((-10, 0), Atom("hold", "here", same("account")), "<=", 2)),
        Rule("velocity_everywhere", holds(950, 1000), Count((-5, 5), Atom("hold", "regions", same("account")), "<=", 3)),
        Rule("authorised_first", holds(600, 900), Over("once", (0, 2), Atom("authorised", "here", same("id")))),
        Rule("chain", holds(880, 960), Over("eventually", (0, 12), Join(captured, "and", Over("eventually", (0, 4), posted)))),
        Rule("kept_until_captured", holds(100, 200), Span(Not(released), "until", (0, 15), captured)),
        Rule("long_deadline", holds(400, 410), Over("eventually", (0, 300), captured)),
        Rule("no_deadline", holds(410, 411), Over("eventually", None, captured)),
        Rule("held_first", Atom("capture", "settlement", ("amount", "<", 250)),
             Over("once", (0, 30), Atom("hold", Field("origin"), same("id")))),
        Rule("not_released_since_held", Atom("capture", "settlement", ("amount", ">=", 920)),
             Span(Not(Atom("release", "here", same("id"))), "since", (0, 20), Atom("hold", Field("origin"), same("id")))),
    ]


def global_rules():
    for shard in range(SHARDS):
        yield Rule(f"one_primary_{shard}", "epoch", Nodes(primary(shard), "<=", 1))
        yield Rule(f"primary_again_{shard}", "epoch", Over("eventually", (0, 6), primary(shard)))
    yield Rule("was_primary", Atom("demoted", "regions"), Over("historically", (1, 3), primary(Field("shard"), "here")))
    yield Rule("ever_promoted", "start", Over("eventually", None, Atom("promoted", "regions", ("shard", "==", 1))))
    yield Rule("never_two", "start", Over("always", None, Nodes(primary(0), "<=", 1)))
    yield Rule("never_shard_99", "start", Over("always", None, Not(Atom("promoted", "regions", ("shard", "==", 99)))))
    yield Rule("quiet_start", "start", Over("always", (0, 150), Not(Atom("demoted", "regions", ("shard", "==", 99)))))


def login_rules():
    """Every login asks the whole of a group about a rare event, which is when a hub stands in for the group."""
    def logins(low, high):
        return Atom("login", "regions", ("risk", ">=", low), ("risk", "<", high))

    blocked = Atom("blocked", "regions", same("user"))
    yield Rule("not_blocked_before", logins(0, 4), Not(Over("once", (0, 10), blocked)))
    yield Rule("not_blocked_after", logins(4, 8), Over("always", (0, 8), Not(blocked)))
    yield Rule("blocked_at_most_once", logins(8, 10), Count((-5, 5), blocked, "<=", 1))


def changing_rules(version):
    """The first version has none of these. Each later one differs from the last, in a deadline and in which rules exist."""
    if version > 1:
        captured = Atom("capture", Field("settle"), same("id"))
        yield Rule("changing_deadline", holds(0, 200), Over("eventually", (0, 4 + 9 * (version % 4)), captured))
        yield Rule(f"coming_and_going_{version % 3}", "epoch", Over("eventually", (0, 3 + version % 5), primary(version % SHARDS)))


@dataclass(frozen=True)
class Business:
    """What a run monitors: always payments, and perhaps so many logins, orders, accounts, loans, sales or random events a second, or payments in a burst."""
    groups: dict
    logins: int = 0
    orders: int = 0
    bursts: int = 0
    first_epoch: int = 0
    counts: bool = False
    accounts: int = 0
    visits: int = 0
    random_events: int = 0
    rule_seed: int = 0
    loans: int = 0
    money: int = 0
    sources: dict = field(default_factory=dict)  # node -> "exact", "named", "keyed" (the same with no ids), "any", "seldom" (the same with a seldom writer) or one of TOPIC_KINDS
    grows: bool = False
    age: int = 0  # the empty epochs before the first. Rules of every epoch would have too many instances in them
    is_mapped: bool = False  # whether the sources' records need `events`

    @property
    def nodes(self):
        return self.nodes_in(1)

    def nodes_in(self, version):
        return self.groups["regions"] + self.groups["settlement"] + (branches.members(version) if self.grows else [])

    @property
    def topics(self):
        return [node for node, kind in self.sources.items() if kind in TOPIC_KINDS]

    @property
    def busy(self):
        return self.groups["regions"][:1] + self.groups["settlement"] if self.bursts else []

    def limits(self):
        return {}

    def heap_mib(self, busy):
        """A modest heap, so that a queue with no bound shows as a process that dies."""
        return 2300 if busy else 768

    def lasting_rules(self):
        return [*payment_rules(), *(() if self.age else global_rules()), *(login_rules() if self.logins else ()), *(orders.order_rules() if self.orders else ()),
                *(orders.count_rules() if self.counts else ()), *(accounts.account_rules() if self.accounts else ()),
                *(random_rules.lasting_rules(self.nodes, self.rule_seed) if self.random_events else ()),
                *(loans.loan_rules(self.nodes) if self.loans else ()), *(money.money_rules() if self.money else ()),
                *(branches.lasting_rules() if self.grows else ())]

    def changing_rules(self, version):
        return [*changing_rules(version), *(orders.changing_rules(self.nodes, version) if self.orders else ()),
                *(random_rules.changing_rules(self.nodes, self.rule_seed, version) if self.random_events else ()),
                *(branches.changing_rules(self.nodes_in(version), version) if self.grows else ())]

    def topology(self, version):
        crew = {"crew": orders.crew(self.nodes, version).members} if self.orders else {}
        grown = {"branches": branches.members(version)} if self.grows else {}
        return {"nodes": self.nodes_in(version), "groups": {**self.groups, **crew, **grown}}

    def text(self, version):
        declared = DECLARATIONS + (LOGIN_DECLARATIONS if self.logins else "") + (orders.declarations(version) if self.orders else "")
        declared += (accounts.DECLARATIONS if self.accounts else "") + (random_rules.DECLARATIONS if self.random_events else "")
        declared += (loans.DECLARATIONS if self.loans else "") + (money.DECLARATIONS if self.money else "")
        declared += branches.declarations(version) if self.grows else ""
        return "\n".join([declared, *map(str, self.lasting_rules() + self.changing_rules(version))])

    def workload(self, seed, rate):
        additions = [*([accounts.AccountEvents(self.groups, seed, self.accounts, self.visits)] if self.accounts else ()),
                     *([random_rules.RandomEvents(self.nodes, seed, self.random_events)] if self.random_events else ()),
                     *([loans.LoanEvents(self.groups, seed, self.loans)] if self.loans else ()),
                     *([money.MoneyEvents(self.groups, seed, self.money)] if self.money else ())]
        if self.orders:
            return orders.OrderWorkload(self.groups, seed, rate, self.logins, self.orders, self.bursts, self.first_epoch, additions)
        workload_type = branches.GrowingWorkload if self.grows else UnbrokenWorkload if self.sources else Workload
        return workload_type(self.groups, seed, rate, self.logins, self.bursts, self.first_epoch, additions)
