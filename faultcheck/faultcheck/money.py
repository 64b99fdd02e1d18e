"""For `--money`: sales that are collected in parts, refunded and paid out, under rules of sums, order and several steps."""
import random

from .bound_logic import Aggregate, Arithmetic, Binder, Compare, From, Match
from .loans import TERM
from .logic import Atom, Join, Not, Over, Rule
from .workload import EPOCH_S

DECLARATIONS = """\
event sale(key: int, band: int, card: int, shop: text, amount: decimal(2) >= 0, tip: decimal(2)? >= 0, bank: node, agent: node?)
event collected(key: int, part: int, amount: decimal(2) >= 0, fee: decimal(2) >= 0, payee: node)
event refunded(key: int, amount: decimal(2) >= 0)
event leg(part: int, amount: decimal(2), clerk: node)
event booked(part: int)
event frozen(card: int)
event thawed(card: int)
"""
SALE, CARD = ("key", "t.key"), ("card", "t.card")


def sales(low, high):
    """Bands are uniform from 0 to 9."""
    return Atom("sale", "regions", ("band", ">=", low), ("band", "<", high))


def total(window, atom, signed=False):
    return Aggregate("sum", window, "amount", atom, signed)


def aggregate_rules():
    collected = Match("collected", "t.bank", SALE)
    yield Rule("fee_capped", Atom("collected", "settlement"), Compare("t.fee", "<=", Arithmetic(Arithmetic("t.amount", "*", 0.03), "+", 0.3)))
    yield Rule("not_overcollected", sales(0, 6), Compare(total((0, 15), collected), "<=", Arithmetic("t.amount", "*", 1.2)))
    yield Rule("collected_in_full", sales(4, 10), Compare(total((0, 12), collected), "==", "t.amount"))
    yield Rule("collected_with_tip", sales(0, 3), Compare(total((0, 12), Match("collected", "settlement", SALE)), ">=",
                                                          Arithmetic("t.amount", "+", "t.tip")))
    yield Rule("no_tiny_part", sales(2, 5), Compare(Aggregate("min", (0, 12), "amount", collected), ">=", 5))
    yield Rule("agent_takes_little", sales(5, 8), Compare(Aggregate("max", (0, 12), "amount", Match("collected", "t.agent", SALE)), "<", 40))
    yield Rule("few_cards", sales(8, 10), Compare(Aggregate("distinct", (-10, 0), "card", Match("sale", "regions", ("shop", "t.shop"))), "<=", 4))
    yield Rule("books_balance", Atom("leg", "settlement", ("amount", "<", -30)),
               Compare(Arithmetic(total((0, 0), Match("leg", "here", ("part", "t.part")), True), "+",
                                  total((-2, 6), Match("leg", "regions", ("part", "t.part")), True)), "==", 0))
    refunded = Match("refunded", "settlement", None)
    yield Rule("small_refunds", "epoch", Compare(total((-6, 2), refunded), "<=", Arithmetic(Aggregate("count", (-6, 2), None, refunded), "*", 25)))
    yield Rule("kept_in_term", sales(9, 10), Compare(total((0, TERM), Match("refunded", "t.bank", SALE)), "<", "t.amount"))


def order_rules():
    yield Rule("not_overrefunded", Atom("refunded", "settlement"),
               Compare(total((-40, 0), Match("refunded", "here", SALE, "not after t")), "<=",
                       total((-40, 0), Match("collected", "here", SALE, "before t"))))
    yield Rule("card_rests", sales(0, 4), Over("always", (0, 2), Not(Match("sale", "regions", CARD, "after t"))))
    # These two look through a whole group for what is mostly at the trigger's own node, in its own epoch.
    yield Rule("leg_follows_collection", Atom("leg", "settlement", ("amount", "<", 0)),
               Over("once", (0, 3), Match("collected", "all", ("part", "t.part"), "before t")))
    yield Rule("first_sale_of_card", sales(0, 10), Not(Over("once", (0, 1), Match("sale", "all", CARD, "before t"))))
    yield Rule("card_usable", sales(3, 7), Binder("every", (-12, 0), "f", Match("frozen", "here", CARD, "before t"),
                                                  From("t", Over("once", (0, 12), Match("thawed", "here", CARD, "after f", "before t")))))


def saga_rules():
    collected = Match("collected", "t.bank", SALE)
    paid = Match("leg", "c.payee", ("part", "c.part"), Compare("amount", "==", Arithmetic("c.amount", "-", "c.fee")), "not before c")
    booked = Over("eventually", (0, 3), Match("booked", "l.clerk", ("part", "l.part")))
    yield Rule("paid_out", sales(0, 2), Binder("some", (0, 8), "c", collected, From("t", Over("eventually", (0, 9), paid))))
    yield Rule("all_paid_out", sales(2, 5), Binder("every", (0, 8), "c", collected, Over("eventually", (0, 4), paid)))
    yield Rule("paid_and_booked", sales(5, 6), Binder("some", (0, 5), "c", collected, Binder("some", (0, 3), "l", paid, booked)))
    yield Rule("large_parts_are_kept", sales(6, 9), Binder("every", (0, 10), "c", collected, Join(
        Compare(Arithmetic("c.amount", "*", 2), "<", "t.amount"), "or", Over("always", (0, 5), Not(Match("refunded", "t.bank", SALE, "after c"))))))
    yield Rule("refunds_in_term_are_partial", sales(8, 9),
               Binder("every", (0, TERM), "r", Match("refunded", "t.bank", SALE), Compare("r.amount", "<", "t.amount")))


def money_rules():
    return [*aggregate_rules(), *order_rules(), *saga_rules()]


class MoneyEvents:
    """Amounts are drawn in cents. A few cards and shops are far busier than the rest."""

    def __init__(self, groups, seed, rate):
        self._regions, self._settlement = groups["regions"], groups["settlement"]
        self._random, self._sales = random.Random(f"money {seed}"), max(1, round(rate * EPOCH_S))

    def plan_epoch(self, plan):
        r = self._random
        for _ in range(self._sales):
            if r.random() < 0.5:
                plan(r.choice(self._regions), 0, r.choice(("frozen", "thawed", "thawed")), card=r.randrange(4))
            self._plan_sale(plan)

    def _plan_sale(self, plan):
        r = self._random
        key, cents, bank = 7 if r.random() < 0.03 else r.getrandbits(62), r.randrange(100, 10_000), r.choice(self._settlement)
        optional = {**({"tip": r.choice((0, 0.5))} if r.random() < 0.8 else {}), **({"agent": r.choice(self._settlement)} if r.random() < 0.8 else {})}
        plan(r.choice(self._regions), 0, "sale", key=key, band=r.randrange(10), card=r.randrange(r.choice((4, 10**6))),
             shop=f"shop {r.randrange(r.choice((2, 500)))}", amount=cents / 100, bank=bank, **optional)
        cuts = sorted(r.randrange(cents) for _ in range(r.randrange(3)))
        for low, high in zip([0, *cuts], [*cuts, cents]):
            for _ in range(r.choice((0, 2, *[1] * 12))):
                self._plan_part(plan, key, high - low, bank)
        for _ in range(r.choice((0, 0, 0, 1, 2))):
            delay = r.choice((r.randrange(14), r.randrange(40), r.randrange(295, 345), r.randrange(TERM - 1, TERM + 2)))
            plan(bank, delay, "refunded", key=key, amount=r.choice((cents, cents * 6 // 10, cents // 3)) / 100)

    def _plan_part(self, plan, key, cents, bank):
        r = self._random
        part, payee, clerk = r.getrandbits(62), r.choice(self._regions), r.choice(self._regions + self._settlement)
        fee, delay = cents * 3 // 100 + r.choice((0, 30, 30, 31)), r.randrange(r.choice((4, 14)))
        paid = max(0, delay + r.choice((-1, 0, 0, 1, 2, 3, 4, 5)))
        plan(bank, delay, "collected", key=key, part=part, amount=cents / 100, fee=fee / 100, payee=payee)
        plan(bank, delay, "leg", part=part, amount=(fee - cents) / 100, clerk=clerk)
        plan(payee, paid, "leg", part=part, amount=(cents - fee + (r.random() < 0.1)) / 100, clerk=clerk)
        plan(clerk, paid + r.randrange(5), "booked", part=part)
