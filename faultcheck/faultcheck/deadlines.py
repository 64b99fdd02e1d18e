"""From when each verdict is owed, by the acknowledgements that the ledgers got."""
from bisect import bisect_left
from math import inf

from .trace import View, last_epoch_of, position_after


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
        self._as_saved = View(trace, {node: [self._ended.get(last_epoch_of(batch), inf) for batch in batches]
                                      for node, batches in trace.batches.items()})

    def owed_from(self, rule, end, instance, trigger, allowed):
        """`end` is the epoch at which the rule was changed, if ever. It stands in for the deadline of a rule that has none."""
        if set(allowed) in ({"met"}, {"broken"}):
            moment = self._as_saved.judge(rule, instance, trigger)[1]
        else:
            moment = self._ended.get(instance.epoch + rule.formula.reach() if rule.has_deadline() else end, inf)
        return max(moment, self._ended.get(instance.epoch - 1, -inf)) if rule.trigger == "start" else moment
