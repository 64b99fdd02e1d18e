"""For `--random-rules`: rules that a seed draws from the whole language, and events whose keys come and go."""
import random
from functools import cache, lru_cache

from .logic import COMPARE, NEVER, UNKNOWN, Atom, Count, Field, Join, Nodes, Not, Over, Rule, Span, State, every, some
from .workload import EPOCH_S

LASTING_RULES, NESTED_RULES, CHANGING_RULES = 60, 6, 4
DEEPEST, LONGEST_WINDOW = 3, 90
SIGNS = ("==", "!=", "<", "<=", ">", ">=")
DECLARATIONS = """\
event begun(key: int, size: int, tag: text, peer: node)
event finished(key: int, size: int)
event failed(key: int, hard: bool)
event raised(unit: int)
event lowered(unit: int)
state live(unit) from raised to lowered
"""


class CommonAtom(Atom):
    """An event that may match all through the trace, so only the epochs that are read are searched."""

    def bind_matches(self, trace, node, trigger):
        tests, by_epoch = self.tests_for(trigger), trace.events_by_epoch(node, self.name)
        return lambda epochs: [event for epoch in epochs for event in by_epoch.get(epoch, ())
                               if all(COMPARE[sign](event.fields[field], value) for field, sign, value in tests)]

    def bind_node(self, view, node, trigger):
        matches, sealed = self.bind_matches(view.trace, node, trigger), view.sealed[node]

        def value(t):
            found = matches((t,))
            return (view.moment(found[0]), NEVER) if found else (NEVER, sealed.get(t, NEVER))
        return value


class Written:
    """A formula that is written in one way, and means another."""

    def __init__(self, text, meaning):
        self.text, self.reach, self.bind = text, meaning.reach, meaning.bind

    def __str__(self):
        return self.text


class Remembered:
    """A formula that is evaluated once for each epoch, for all recent triggers that agree in what it reads of them."""

    def __init__(self, body):
        self.text, self.reach, self._body = str(body), body.reach, body
        self._fields = [name for name in ("key", "size", "peer") if f"t.{name}" in self.text]
        self._reads_node, self._slot = "at here" in self.text, lru_cache(maxsize=200)(lambda *_: [])

    def __str__(self):
        return self.text

    def bind(self, view, trigger):
        slot = self._slot(view, self._reads_node and trigger.node, *(trigger.fields[name] for name in self._fields))
        if not slot:
            slot.append(cache(self._body.bind(view, trigger)))
        return slot[0]


def endless(t, trace):
    """From t to an epoch that can look back at nothing saved, and so stands for all that come after."""
    return range(t, max(t, trace.last_epoch) + DEEPEST * LONGEST_WINDOW + LONGEST_WINDOW)


class EndlessOver(Over):
    def epochs(self, t, trace):
        return endless(t, trace)


class EndlessUntil:
    def __init__(self, left, right):
        self.left, self.right = left, right

    def __str__(self):
        return f"({self.left}) until ({self.right})"

    def reach(self):
        return NEVER

    def bind(self, view, trigger):
        left, right = self.left.bind(view, trigger), self.right.bind(view, trigger)

        def value(t):
            later = UNKNOWN
            for epoch in reversed(endless(t, view.trace)):
                later = some((right(epoch), every((left(epoch), later))))
            return later
        return value


class RuleDrawer:
    def __init__(self, nodes, seed):
        self._random, self._nodes, self._triggered = random.Random(f"rules{seed}"), nodes, False

    def _pick(self, *choices):
        return self._random.choice(choices)

    def rule(self, name, may_be_on_start=True):
        trigger = self._pick(*["start"] * may_be_on_start, "epoch",
                             Atom("begun", "regions", ("size", "<", 3)), Atom("begun", "all", ("size", ">", 7)),
                             Atom("begun", "r0", ("size", ">=", 5)), Atom("begun", "settlement", ("size", "==", 5)))
        self._triggered, depth = isinstance(trigger, Atom), self._pick(0, 1, 1, 2, 2, DEEPEST)
        return Rule(name, trigger, self._without_deadline(depth) if trigger == "start" and depth else self._formula(depth))

    def nested_rule(self, name):
        """A rule of `on start` that has an operator with no deadline inside another operator."""
        self._triggered = False
        inner, other = Remembered(self._without_deadline(1)), Remembered(self._formula(1))
        return Rule(name, "start", self._pick(
            Join(inner, self._pick("and", "or"), other), Over(self._pick("eventually", "always"), self._window(), inner),
            Span(other, "until", self._window(), inner), EndlessOver(self._pick("eventually", "always"), None, inner)))

    def _window(self):
        r, start = self._random, self._pick(0, 0, 0, 1, 2, 9)
        return start, start + self._pick(*[r.randint(0, 8)] * 7, r.randint(9, 30), r.randint(60, LONGEST_WINDOW - 10))

    def _atom(self, place=None, may_be_state=True):
        r = self._random
        key = Field("key") if self._triggered and r.random() < 0.8 else r.randrange(6)
        size = "size", r.choice(SIGNS), Field("size") if self._triggered and r.random() < 0.5 else r.randrange(10)
        place = place or self._pick(*self._nodes, "regions", "settlement", "all", *["here", Field("peer"), Field("peer")] * 3 * self._triggered)
        return self._pick(Atom("finished", place, ("key", "==", key)), Atom("finished", place, ("key", "==", key), size),
                          Atom("failed", place, ("key", "==", key), ("hard", "==", True)), CommonAtom("failed", place),
                          CommonAtom("begun", place, ("tag", "in", ["a", "b"]), ("key", "!=", key)), CommonAtom("begun", place, size),
                          *[State("live", "raised", "lowered", place, "unit", self._pick(key, key, 0, 1))] * 2 * may_be_state)

    def _leaf(self):
        r, start = self._random, self._random.randint(-6, 3)
        return self._pick(*[self._atom()] * 6, Nodes(self._atom("all"), r.choice(SIGNS), r.randint(1, 2)),
                          Count((start, start + r.randint(0, 8)), self._atom(may_be_state=False), r.choice(SIGNS), r.randint(1, 4)))

    def _parts(self, depth):
        return [Remembered(self._formula(depth - self._pick(1, 1, 2))) for _ in range(2)]

    def _formula(self, depth):
        if depth <= 0:
            return self._leaf()
        one, other = self._parts(depth)
        return self._pick(
            self._pick(Not(one), Written(f"next ({one})", Over("eventually", (1, 1), one)), Written(f"previous ({one})", Over("once", (1, 1), one))),
            Join(one, "and", other), self._pick(Join(one, "or", other), Written(f"({one}) implies ({other})", Join(Not(one), "or", other))),
            Over(self._pick("eventually", "always"), self._window(), one), Over(self._pick("once", "historically"), self._window(), one),
            Span(one, self._pick("until", "since"), self._window(), other))

    def _without_deadline(self, depth):
        one, other = self._parts(depth)
        always, until = EndlessOver("always", None, one), EndlessUntil(one, other)
        return self._pick(always, EndlessOver("eventually", None, one), until, Written(f"({one}) unless ({other})", Join(until, "or", always)))


def lasting_rules(nodes, seed):
    drawer = RuleDrawer(nodes, seed)
    return [*(drawer.rule(f"drawn_{number}") for number in range(LASTING_RULES)),
            *(drawer.nested_rule(f"nested_{number}") for number in range(NESTED_RULES))]


def changing_rules(nodes, seed, version):
    drawer = RuleDrawer(nodes, f"{seed}-{version}")
    return [drawer.rule(f"redrawn_{number}", may_be_on_start=False) for number in range(CHANGING_RULES)]


class RandomEvents:
    """Each node's rate changes every four seconds, and is sometimes nothing."""
    PHASE_EPOCHS = 40

    def __init__(self, nodes, seed, rate):
        self._random, self._nodes, self._each = random.Random(f"events{seed}"), nodes, rate * EPOCH_S / len(nodes)
        self._keys, self._epochs, self._rates = self._random.choice((6, 40, 200)), 0, {}

    def plan_epoch(self, plan):
        r = self._random
        if self._epochs % self.PHASE_EPOCHS == 0:
            self._rates = {node: self._each * r.choice((0, 0.2, 1, 1, 2.8)) * (2 if node == "r0" else 1) for node in self._nodes}
        for node, rate in self._rates.items():
            for _ in range(int(r.uniform(0, 2 * rate) + r.random())):
                kind, fields = self._event()
                plan(node, 0, kind, **fields)
        self._epochs += 1

    def _event(self):
        r = self._random
        key = r.randrange(6) if r.random() < 0.1 else self._epochs * self._keys // self.PHASE_EPOCHS + r.randrange(self._keys)
        finished = "finished", {"key": key, "size": r.randrange(10)}
        return r.choice([("begun", {"key": key, "size": r.randrange(10), "tag": r.choice("abc"), "peer": r.choice(self._nodes)}), finished, finished,
                         ("failed", {"key": key, "hard": r.random() < 0.4}), (r.choice(("raised", "lowered")), {"unit": key})])
