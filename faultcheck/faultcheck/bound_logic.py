"""The forms beyond the basic ones: arithmetic, aggregates, order, and events that `some` and `every` bind.

They print and evaluate themselves as those of `logic` do, and nest with its connectives.
An epoch that is not sealed holds a stand-in for all that it may hide: an event with no index and no fields.
"""
import operator
from bisect import bisect_left
from collections import namedtuple
from fractions import Fraction
from functools import cache

from .logic import COMPARE, NEVER, UNKNOWN, Not, every, negate, some
from .trace import Event

ABSENT, HIDDEN = "absent", "hidden"  # in place of the range (least, greatest) that a value can still have
GREATEST_CENTS = Fraction(2**63 - 1, 100)


class Bound(namedtuple("Bound", "node fields events")):
    """The trigger, as `logic` reads it, and all bound events by name."""

    @staticmethod
    def of(trigger):
        if isinstance(trigger, Bound):
            return trigger
        return Bound(trigger.node, trigger.fields, {"t": trigger}) if trigger else Bound(None, None, {})

    def and_also(self, name, event):
        return self._replace(events={**self.events, name: event})


@cache
def exactly(value):
    """The range of one value. A float stands for the decimal that it prints as."""
    return (Fraction(str(value)) if isinstance(value, float) else value,) * 2


def compare_ranges(a, sign, b):
    """True, False, or None while the ranges leave it open."""
    if ABSENT in (a, b):
        return False
    if HIDDEN in (a, b):
        return None
    if sign in ("==", "!="):
        equal = False if a[1] < b[0] or b[1] < a[0] else True if a[0] == a[1] == b[0] == b[1] else None
        return equal if sign == "==" or equal is None else not equal
    outcomes = {COMPARE[sign](a[0], b[1]), COMPARE[sign](a[1], b[0])}
    return outcomes.pop() if len(outcomes) == 1 else None


class Plain:
    """A value with no aggregate in it."""

    def aggregates(self):
        return []


class Number(Plain):
    def __init__(self, value):
        self.value, self.names = value, set()

    def __str__(self):
        return str(self.value)

    def range(self, bound, own, totals):
        return exactly(self.value)


class Of(Plain):
    """`c.amount` is a field of a bound event, and `amount` one of the event that is being tested."""

    def __init__(self, path):
        self.path, (self.name, _, self.field) = path, path.rpartition(".")
        self.names = {self.name} - {""}

    def __str__(self):
        return self.path

    def range(self, bound, own, totals):
        fields = (bound.events[self.name] if self.name else own).fields
        return HIDDEN if fields is None else exactly(fields[self.field]) if self.field in fields else ABSENT


def as_value(value):
    return Of(value) if isinstance(value, str) else Number(value) if isinstance(value, (int, float)) else value


class Arithmetic:
    """`+`, `-`, or `*` by a number above 0."""

    def __init__(self, left, sign, right):
        self.left, self.sign, self.right = as_value(left), sign, as_value(right)
        self.names = self.left.names | self.right.names

    def __str__(self):
        return f"({self.left} {self.sign} {self.right})"

    def aggregates(self):
        return self.left.aggregates() + self.right.aggregates()

    def range(self, bound, own, totals):
        a, b = self.left.range(bound, own, totals), self.right.range(bound, own, totals)
        if ABSENT in (a, b) or HIDDEN in (a, b):
            return ABSENT if ABSENT in (a, b) else HIDDEN
        if self.sign == "-":
            return a[0] - b[1], a[1] - b[0]
        return tuple(map(operator.add if self.sign == "+" else operator.mul, a, b))


class Compare:
    """Serves as a test, or as a formula."""

    def __init__(self, left, sign, right):
        self.left, self.sign, self.right = as_value(left), sign, as_value(right)
        self.names, self._aggregates = self.left.names | self.right.names, self.left.aggregates() + self.right.aggregates()

    def __str__(self):
        return f"{self.left} {self.sign} {self.right}"

    def holds(self, bound, own, totals=None):
        return compare_ranges(self.left.range(bound, own, totals), self.sign, self.right.range(bound, own, totals))

    def reach(self):
        return max([0, *(aggregate.window[1] for aggregate in self._aggregates)])

    def bind(self, view, trigger):
        bound = Bound.of(trigger)

        def value(t):
            tallies = {aggregate: aggregate.tally(view, bound, t) for aggregate in self._aggregates}
            moments = {moment for seen, exact_at in tallies.values() for moment in (exact_at, *(at for at, _ in seen))}
            for moment in sorted({-NEVER, *moments} - {NEVER}):
                truth = self.holds(bound, None, {aggregate: aggregate.range_at(moment, *tally) for aggregate, tally in tallies.items()})
                if truth is not None:
                    return (moment, NEVER) if truth else (NEVER, moment)
            return UNKNOWN
        return value


class Order:
    """The test `before x` or `after x`, perhaps with `not` before it."""

    def __init__(self, words):
        self.words, self.names = words, set()
        *self._negated, self._word, self._name = words.split()

    def __str__(self):
        return self.words

    def holds(self, bound, own):
        first, second = (own, bound.events[self._name])[::1 if self._word == "before" else -1]
        if (first.node, first.epoch) != (second.node, second.epoch):
            return (first.epoch < second.epoch) != bool(self._negated)
        return None if None in (first.index, second.index) else (first.index < second.index) != bool(self._negated)


class Match:
    """An event atom. `key` is (a field, a value that it must equal), or None. A place with a dot is a field of a bound event."""

    def __init__(self, name, place, key, *tests):
        self.name, self.place, self._key = name, Of(place) if "." in place else place, key and (key[0], as_value(key[1]))
        self.tests = [*([Compare(key[0], "==", key[1])] if key else ()), *(Order(test) if isinstance(test, str) else test for test in tests)]
        self._names = set().union(*(part.names for part in (*self.tests, self.place) if not isinstance(part, str)))

    def __str__(self):
        return f"{self.name}({', '.join(map(str, self.tests))}) at {self.place}"

    def _nodes(self, trace, bound):
        if self.place == "all":
            return list(trace.batches)
        if isinstance(self.place, str):
            return [bound.node] if self.place == "here" else trace.groups.get(self.place, [self.place])
        place = self.place.range(bound, None, None)
        return [] if place == ABSENT else list(trace.batches) if place == HIDDEN else place[:1]

    def _holds(self, bound, event):
        truths = [test.holds(bound, event) for test in self.tests]
        return False if False in truths else None if None in truths else True

    def _saved(self, trace, node, bound, epochs):
        if not self._key:
            by_epoch = trace.events_by_epoch(node, self.name)
            return [event for epoch in epochs for event in by_epoch.get(epoch, ())]
        key = self._key[1].range(bound, None, None)
        events = () if key == ABSENT else trace.events(node, self.name, (self._key[0], key[0]))
        return events[bisect_left(events, (node, epochs.start)):bisect_left(events, (node, epochs.stop))]

    def candidates(self, view, bound, t, window):
        """Each event and stand-in whose match is not false, with that match. A stand-in's turns false when its epoch is sealed."""
        epochs = range(max(view.trace.first_epoch, t + window[0]), t + window[1] + 1)
        is_blind = any(bound.events[name].fields is None for name in self._names)
        for node in self._nodes(view.trace, bound):
            for event in () if is_blind else self._saved(view.trace, node, bound, epochs):
                if (truth := self._holds(bound, event)) is not False:
                    yield event, (view.moment(event), NEVER) if truth else UNKNOWN
            for stand_in in (Event(node, epoch, None, None, None) for epoch in epochs):
                if self._holds(bound, stand_in) is not False:
                    yield stand_in, UNKNOWN if is_blind else (NEVER, view.sealed[node].get(stand_in.epoch, NEVER))

    def reach(self):
        return 0

    def bind(self, view, trigger):
        bound = Bound.of(trigger)
        return lambda t: some(match for _, match in self.candidates(view, bound, t, (0, 0)))


class Aggregate:
    """The field of a `sum`, `min` or `max` is a decimal(2), which is declared `>= 0` unless it is `signed`."""

    def __init__(self, word, window, field, atom, signed=False):
        self.word, self.window, self.field, self.atom, self._signed, self.names = word, window, field, atom, signed, set()

    def __str__(self):
        return f"{self.word}{list(self.window)}({f'{self.field} of ' if self.field else ''}{self.atom})"

    def aggregates(self):
        return [self]

    def range(self, bound, own, totals):
        return totals[self]

    def tally(self, view, bound, t):
        """The moment and the value of each match, and the moment from which there can be no others."""
        seen, exact_at = [], -NEVER
        for event, (true_at, false_at) in self.atom.candidates(view, bound, t, self.window):
            if true_at == NEVER:
                exact_at = max(exact_at, false_at)
            elif not self.field or self.field in event.fields:
                seen.append((true_at, exactly(event.fields.get(self.field))[0]))
        return seen, exact_at

    def range_at(self, moment, seen, exact_at):
        values = [value for at, value in seen if at <= moment]
        total = {"count": len, "distinct": lambda v: len(set(v)), "sum": sum, "max": lambda v: max(v, default=0),
                 "min": lambda v: min(v, default=GREATEST_CENTS)}[self.word](values)
        if exact_at <= moment:
            return total, total
        return -NEVER if self.word == "min" or self._signed else total, total if self.word == "min" else NEVER


class Binder:
    """`some` or `every`."""

    def __init__(self, word, window, name, atom, body):
        self.word, self.window, self.name, self.atom, self.body = word, window, name, atom, body

    def __str__(self):
        return f"{self.word}{list(self.window)} {self.name}: {self.atom} then ({self.body})"

    def reach(self):
        return max(0, self.window[1]) + self.body.reach()

    def bind(self, view, trigger):
        bound, body = Bound.of(trigger), self.body if self.word == "some" else Not(self.body)

        def witnessed(t):
            return some(every((match, body.bind(view, bound.and_also(self.name, event))(event.epoch)))
                        for event, match in self.atom.candidates(view, bound, t, self.window))
        return witnessed if self.word == "some" else lambda t: negate(witnessed(t))


class From:
    def __init__(self, name, body):
        self.name, self.body = name, body

    def __str__(self):
        return f"from {self.name} ({self.body})"

    def reach(self):
        """No binder's reach counts back, so this is far enough."""
        return self.body.reach()

    def bind(self, view, trigger):
        body, epoch = self.body.bind(view, trigger), Bound.of(trigger).events[self.name].epoch
        return lambda t: body(epoch)
