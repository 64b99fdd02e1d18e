"""From when each verdict is owed, by the acknowledgements that the ledgers got."""
from bisect import bisect_left
from functools import cache
from math import inf
from typing import Any

from .oracle import state_starts, without_lost
from .trace import Trace, View, last_epoch_of, position_after


def acknowledgement_times(batches, exchanges):
    """When each batch was first acknowledged, or else when a gap was that covers it."""
    ends, times = [position_after(batch) for batch in batches], [inf] * len(batches)
    for exchange in exchanges:
        if exchange["kind"] != "send" or exchange["status"] != 200:
            continue
        first, end = tuple(exchange["first"]), tuple(exchange["end"])
        for number in range(bisect_left(ends, first), len(ends)):
            if ends[number] > end:
                break
            if (batches[number]["epoch"], batches[number]["offset"]) >= first:
                times[number] = min(times[number], exchange["at"])
    return times


class Deadlines:
    """As in the contract, nothing is owed before every node has saved the end of the epoch that decides it, or has closed."""

    def __init__(self, trace, record):
        saved = {node: acknowledgement_times(batches, record.read(f"passed-{node}") or record.read(f"exchanges-{node}"))
                 for node, batches in trace.batches.items()}
        closed = {node: saved[node][-1] if batches and batches[-1].get("close") else inf for node, batches in trace.batches.items()}
        self._ended = {epoch: max({**closed, **{node: saved[node][number] for node, number in ends}}.values())
                       for epoch, ends in trace.ends.items()}
        self._as_saved, self._gaps, self._starts = self._view_of(trace), record.read("gaps"), state_starts(record)
        self._as_left, self._triggers_left = cache(self._without_gaps), {}

    def _view_of(self, trace: Trace) -> View:
        return View(trace, {node: [self._ended.get(last_epoch_of(batch), inf) for batch in batches]
                            for node, batches in trace.batches.items()})

    def _without_gaps(self, count: int) -> View:
        whole = self._as_saved.trace
        return self._view_of(Trace(whole.groups, without_lost(whole.batches, self._gaps[:count]), whole.first_epoch, self._starts))

    def proof_left(self, rule: Any, instance: Any, allowed: tuple, at: float) -> float:
        """A loss before `at` may have taken a verdict's first proof. This is when the one that is left was saved."""
        count = sum(gap["at"] < at for gap in self._gaps)
        if not count or set(allowed) not in ({"met"}, {"broken"}):
            return -inf
        view, key = self._as_left(count), (count, id(rule), rule.trigger == "start" and instance.epoch)
        if key not in self._triggers_left:
            self._triggers_left[key] = dict(view.trace.instances(rule, instance.epoch))
        return view.judge(rule, instance, self._triggers_left[key][instance])[1]

    def owed_from(self, rule, end, instance, trigger, allowed):
        """`end` is the epoch at which the rule was changed, if ever. It stands in for the deadline of a rule that has none."""
        if set(allowed) in ({"met"}, {"broken"}):
            moment = self._as_saved.judge(rule, instance, trigger)[1]
        else:
            moment = self._ended.get(instance.epoch + rule.formula.reach() if rule.has_deadline() else end, inf)
        return max(moment, self._ended.get(instance.epoch - 1, -inf)) if rule.trigger == "start" else moment
