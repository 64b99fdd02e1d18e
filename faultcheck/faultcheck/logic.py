"""Formulas that print themselves as rule text, and evaluate themselves over a trace.

A value is a pair (true_at, false_at): the moment from which the trace proves the formula true, and the same for false.
NEVER stands for no such moment, so (NEVER, NEVER) is unknown. Kleene's connectives are then just min and max.

`formula.bind(view, trigger)` gives a function from an epoch to such a pair.
`formula.reach()` is how many epochs past its own a formula can read, or NEVER if there is no end to that.
"""
import json
import operator
from bisect import bisect_right
from dataclasses import dataclass
from functools import cache
from math import inf as NEVER

TRUE, FALSE, UNKNOWN = (-NEVER, NEVER), (NEVER, -NEVER), (NEVER, NEVER)
COMPARE = {"==": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge,
           "in": lambda value, values: value in values}

OPPOSITE = {"<": ">=", ">": "<=", "!=": "=="}


def some(values):
    true_at, false_at = FALSE
    for yes, no in values:
        if yes < true_at:
            true_at = yes
        if no > false_at:
            false_at = no
    return true_at, false_at


def negate(value):
    return value[1], value[0]


def every(values):
    return negate(some((no, yes) for yes, no in values))


def nth(moments, n):
    return sorted(moments)[n - 1] if n <= len(moments) else NEVER


def compared(at_least, sign, n):
    """Builds a comparison with n out of 'at least'."""
    if sign in OPPOSITE:
        return negate(compared(at_least, OPPOSITE[sign], n))
    enough = at_least(n) if sign != "<=" else TRUE
    not_too_many = negate(at_least(n + 1)) if sign != ">=" else TRUE
    return every((enough, not_too_many))


@dataclass(frozen=True)
class Field:
    """A field of the triggering event, as a value or as a place."""
    name: str

    def __str__(self):
        return f"t.{self.name}"


@dataclass(frozen=True)
class Group:
    """A group whose members change, with those that it has in one version."""
    name: str
    members: tuple

    def __str__(self):
        return self.name


class Atom:
    """An event at a place. Tests are (field, sign, value)."""

    def __init__(self, name, place, *tests):
        self.name, self.place, self.tests = name, place, tests

    def __str__(self):
        tests = ", ".join(f"{f} {sign} {v if isinstance(v, Field) else json.dumps(v)}" for f, sign, v in self.tests)
        return f"{self.name}({tests}) at {self.place}"

    def reach(self):
        return 0

    def nodes(self, trace, trigger):
        if self.place == "here":
            return [trigger.node]
        if isinstance(self.place, Field):
            return [trigger.fields[self.place.name]]
        if isinstance(self.place, Group):
            return self.place.members
        return list(trace.batches) if self.place == "all" else trace.groups.get(self.place, [self.place])

    def tests_for(self, trigger):
        return [(f, sign, trigger.fields[v.name] if isinstance(v, Field) else v) for f, sign, v in self.tests]

    def matches(self, trace, node, trigger):
        tests = self.tests_for(trigger)
        key = next(((f, v) for f, sign, v in tests if sign == "=="), None)
        return [e for e in trace.events(node, self.name, key) if all(COMPARE[s](e.fields[f], v) for f, s, v in tests)]

    def bind_matches(self, trace, node, trigger):
        """A function from a range of epochs to the matches in it."""
        matches = self.matches(trace, node, trigger)
        return lambda epochs: [event for event in matches if event.epoch in epochs]

    def bind_node(self, view, node, trigger):
        seen = {}
        for event in self.matches(view.trace, node, trigger):
            seen.setdefault(event.epoch, (view.moment(event), NEVER))
        sealed = view.sealed[node]
        return lambda t: seen.get(t) or (NEVER, sealed.get(t, NEVER))

    def bind(self, view, trigger):
        members = [self.bind_node(view, node, trigger) for node in self.nodes(view.trace, trigger)]
        return members[0] if len(members) == 1 else lambda t: some([member(t) for member in members])


class State(Atom):
    """A state with one key field, which the event `on` turns on and the event `off` turns off."""

    def __init__(self, name, on, off, place, field, key, added_by=None):
        super().__init__(name, place, (field, "==", key))
        self.on, self.off, self._added_by = on, off, added_by

    def bind_node(self, view, node, trigger):
        field, _, key = self.tests[0]
        key = trigger.fields[key.name] if isinstance(key, Field) else key
        is_on, sealed = view.trace.state(node, self.on, self.off, (field, key), self._added_by), view.sealed[node]

        def value(t):
            now = is_on(t)
            if now is None:
                return UNKNOWN
            return (sealed[t], NEVER) if now else (NEVER, sealed[t])
        return value


class Not:
    def __init__(self, body):
        self.body = body

    def __str__(self):
        return f"not ({self.body})"

    def reach(self):
        return self.body.reach()

    def bind(self, view, trigger):
        body = self.body.bind(view, trigger)
        return lambda t: negate(body(t))


class Join:
    """`and` or `or`."""

    def __init__(self, left, word, right):
        self.left, self.word, self.right = left, word, right

    def __str__(self):
        return f"({self.left}) {self.word} ({self.right})"

    def reach(self):
        return max(self.left.reach(), self.right.reach())

    def bind(self, view, trigger):
        left, right = self.left.bind(view, trigger), self.right.bind(view, trigger)
        join = some if self.word == "or" else every
        return lambda t: join((left(t), right(t)))


class Over:
    """`eventually`, `always`, `once` or `historically`. The first two may have None for a window."""

    def __init__(self, word, window, body):
        self.word, self.window, self.body = word, window, body

    def __str__(self):
        return f"{self.word}{list(self.window) if self.window else ''} ({self.body})"

    def reach(self):
        if not self.window:
            return NEVER
        return self.body.reach() + (self.window[1] if self.word in ("eventually", "always") else 0)

    def epochs(self, t, trace):
        if not self.window:
            return range(t, max(t, trace.last_epoch) + 2)  # the epoch past the end stands for all that never came
        a, b = self.window
        return range(t + a, t + b + 1) if self.word in ("eventually", "always") else range(max(trace.first_epoch, t - b), t - a + 1)

    def bind(self, view, trigger):
        body = self.body.bind(view, trigger)
        join = some if self.word in ("eventually", "once") else every
        return lambda t: join(map(body, self.epochs(t, view.trace)))


class Eventually(Over):
    """`eventually` of an event, which looks only at the matches if its window outlasts the trace."""

    def __init__(self, window, atom):
        super().__init__("eventually", window, atom)

    def bind(self, view, trigger):
        (a, b), trace = self.window, view.trace
        if b <= trace.last_epoch - trace.first_epoch:
            return super().bind(view, trigger)
        matches = [event for node in self.body.nodes(trace, trigger) for event in self.body.matches(trace, node, trigger)]
        return lambda t: (min((view.moment(event) for event in matches if t + a <= event.epoch <= t + b), default=NEVER), NEVER)


class Above(Atom):
    """An event with the trigger's `key` and a greater `n`. It finds them by bisection, since a hot key has very many."""

    def __init__(self, name, place):
        super().__init__(name, place, ("key", "==", Field("key")), ("n", ">", Field("n")))
        self._sorted = {}

    def matches(self, trace, node, trigger):
        key = trigger.fields["key"]
        if (trace, key) not in self._sorted:
            events = sorted(trace.events(node, self.name, ("key", key)), key=lambda event: event.fields["n"])
            self._sorted[trace, key] = events, [event.fields["n"] for event in events]
        events, numbers = self._sorted[trace, key]
        return events[bisect_right(numbers, trigger.fields["n"]):]


class ByKey:
    """A formula that reads only its trigger's `key`, and so is evaluated once for each key and epoch."""

    def __init__(self, body):
        self.body, self._bound = body, {}

    def __str__(self):
        return str(self.body)

    def reach(self):
        return self.body.reach()

    def bind(self, view, trigger):
        key = view, trigger.fields["key"]
        if key not in self._bound:
            self._bound[key] = cache(self.body.bind(view, trigger))
        return self._bound[key]


class Span:
    """`until` or `since`, with a window."""

    def __init__(self, left, word, window, right):
        self.left, self.word, self.window, self.right = left, word, window, right

    def __str__(self):
        return f"({self.left}) {self.word}{list(self.window)} ({self.right})"

    def reach(self):
        return max(self.left.reach(), self.right.reach()) + (self.window[1] if self.word == "until" else 0)

    def bind(self, view, trigger):
        left, right = self.left.bind(view, trigger), self.right.bind(view, trigger)
        (a, b), step = self.window, 1 if self.word == "until" else -1

        def witnesses(t):
            held = TRUE
            for distance in range(b + 1):
                j = t + step * distance
                if j < view.trace.first_epoch:
                    return
                if distance >= a:
                    yield every((held, right(j)))
                held = every((held, left(j)))
        return lambda t: some(witnesses(t))


class Nodes:
    def __init__(self, atom, sign, n):
        self.atom, self.sign, self.n = atom, sign, n

    def __str__(self):
        return f"nodes({self.atom}) {self.sign} {self.n}"

    def reach(self):
        return 0

    def bind(self, view, trigger):
        members = [self.atom.bind_node(view, node, trigger) for node in self.atom.nodes(view.trace, trigger)]

        def value(t):
            yes, no = zip(*(member(t) for member in members))
            return compared(lambda n: (nth(yes, n), nth(no, len(members) - n + 1)), self.sign, self.n)
        return value


class Count:
    def __init__(self, window, atom, sign, n):
        self.window, self.atom, self.sign, self.n = window, atom, sign, n

    def __str__(self):
        return f"count{list(self.window)}({self.atom}) {self.sign} {self.n}"

    def reach(self):
        return max(0, self.window[1])

    def bind(self, view, trigger):
        nodes = self.atom.nodes(view.trace, trigger)
        matches_in = [self.atom.bind_matches(view.trace, node, trigger) for node in nodes]

        def value(t):
            epochs = range(max(view.trace.first_epoch, t + self.window[0]), t + self.window[1] + 1)
            seen = [view.moment(event) for matches in matches_in for event in matches(epochs)]
            exact_at = max((view.sealed[node].get(e, NEVER) for node in nodes for e in epochs), default=-NEVER)
            return compared(lambda n: (nth(seen, n), exact_at if len(seen) < n else NEVER), self.sign, self.n)
        return value


@dataclass(frozen=True)
class Rule:
    """`trigger` is "start", "epoch", or an atom with literal tests."""
    name: str
    trigger: object
    formula: object

    def has_deadline(self):
        return self.formula.reach() < NEVER

    def __str__(self):
        trigger = self.trigger if isinstance(self.trigger, str) else f"t: {self.trigger}"
        return f"rule {self.name}\n  on {trigger}\n  expect {self.formula}\n"
