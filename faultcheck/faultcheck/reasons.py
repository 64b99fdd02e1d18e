"""What a verdict's reason says of events, states and gaps, against the batches that were sent."""
from __future__ import annotations

import re
from collections.abc import Callable, Iterator
from math import inf
from typing import NamedTuple

from .logic import Atom, ByKey, Count, Join, Nodes, Not, Over, Span
from .trace import Event, View

ABSENCE = re.compile(r"no (\w+)(?: from ([-+]\d+))?(?: up to ([-+]\d+))?")
SIGHTINGS = re.compile(r"(\w+) (unknown )?at (.+)")
SIGHTING = re.compile(r"(?:a member |(\S+) )?([-+]\d+)")
GAP = re.compile(r"(?:a member|(\S+)) has a gap or is closed")


class Read(NamedTuple):
    """An atom, and the epochs in which its rule reads it, counted from the instance's own."""

    atom: Atom
    first: float
    last: float


def reads(formula: object, first: float = 0, last: float = 0) -> Iterator[Read]:
    """Raises LookupError for a formula with aggregates or bound events."""
    if isinstance(formula, Atom):
        yield Read(formula, first, last)
    elif isinstance(formula, (Not, ByKey)):
        yield from reads(formula.body, first, last)
    elif isinstance(formula, Nodes):
        yield from reads(formula.atom, first, last)
    elif isinstance(formula, Count):
        yield from reads(formula.atom, first + formula.window[0], last + formula.window[1])
    elif isinstance(formula, Join):
        yield from reads(formula.left, first, last)
        yield from reads(formula.right, first, last)
    elif isinstance(formula, Over):
        a, b = formula.window or (0, inf)
        a, b = (a, b) if formula.word in ("eventually", "always") else (-b, -a)
        yield from reads(formula.body, first + a, last + b)
    elif isinstance(formula, Span):
        word = "eventually" if formula.word == "until" else "once"
        yield from reads(Over(word, (0, formula.window[1] - 1), formula.left), first, last)
        yield from reads(Over(word, formula.window, formula.right), first, last)
    else:
        raise LookupError(formula)


Value = Callable[[int], tuple[float, float]]


class Values:
    """Atoms' values by epoch. The instances of a busy key share them, since each takes long."""

    def __init__(self, view: View) -> None:
        self.view = view
        self._bound: dict[tuple[Atom, str, str], Value] = {}

    def of(self, atom: Atom, node: str, trigger: Event | None) -> Value:
        question = (atom, node, repr(atom.tests_for(trigger)))  # A test may hold a list.
        if question not in self._bound:
            self._bound[question] = atom.bind_node(self.view, node, trigger)
        return self._bound[question]


class Witness:
    """Knows what one instance could have seen."""

    def __init__(self, values: Values, read: list[Read], epoch: int, trigger: Event | None) -> None:
        self._values, self._view = values, values.view
        self._reads, self._epoch, self._trigger = read, epoch, trigger

    def false_parts(self, reason: str) -> list[str]:
        return [part for part in reason.split("; ") if self._denies(part)]

    def _denies(self, part: str) -> bool:
        if said := ABSENCE.fullmatch(part):
            first, last = float(said[2] or -inf), float(said[3] or inf)
            return all(self._occurs(read, first, last) for read in self._named(said[1]))
        if said := SIGHTINGS.fullmatch(part):
            return not all(
                self._shows(said[1], item[1], int(item[2]), None if said[2] else True)
                for item in map(SIGHTING.fullmatch, said[3].split(", "))
                if item
            )
        if said := GAP.fullmatch(part):
            first, last = min(r.first for r in self._reads), max(r.last for r in self._reads)
            return all(
                epoch in self._view.sealed[node]
                for read in self._reads
                for node in self._nodes(read, said[1])
                for epoch in self._epochs(first, last)
            )
        return False

    def _named(self, name: str) -> list[Read]:
        return [read for read in self._reads if read.atom.name == name]

    def _nodes(self, read: Read, named: str | None) -> list[str]:
        nodes = read.atom.nodes(self._view.trace, self._trigger)
        return [node for node in nodes if named in (None, node)]

    def _epochs(self, first: float, last: float) -> range:
        """The epoch past the trace's end stands for all that never came."""
        start = int(max(self._view.trace.first_epoch, self._epoch + first))
        end = int(min(max(start, self._view.trace.last_epoch + 1), self._epoch + last))
        return range(start, end + 1)

    def _occurs(self, read: Read, first: float, last: float) -> bool:
        values = [self._values.of(read.atom, at, self._trigger) for at in self._nodes(read, None)]
        epochs = self._epochs(max(first, read.first), min(last, read.last))
        return any(truth(value(epoch)) for value in values for epoch in epochs)

    def _shows(self, name: str, at: str | None, offset: int, claimed: bool | None) -> bool:
        return any(
            truth(self._values.of(read.atom, node, self._trigger)(self._epoch + offset)) is claimed
            for read in self._named(name)
            for node in self._nodes(read, at)
        )


def truth(value: tuple[float, float]) -> bool | None:
    true_at, false_at = value
    return None if true_at == false_at == inf else true_at < inf
