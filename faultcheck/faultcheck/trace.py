"""The batches that ledgers sent, indexed for evaluation."""
from bisect import bisect_right
from collections import defaultdict, namedtuple
from math import inf as NEVER

Event = namedtuple("Event", "node epoch index batch fields")
Instance = namedtuple("Instance", "rule node epoch index")


def last_epoch_of(batch):
    return batch.get("through", batch["epoch"])


def latest(epochs, t):
    """The last of these sorted epochs that is not after t."""
    count = bisect_right(epochs, t)
    return epochs[count - 1] if count else -NEVER


def position_after(batch):
    if batch["end"] == "more":
        return batch["epoch"], batch["offset"] + len(batch["events"])
    return last_epoch_of(batch) + 1, 0


class Trace:
    def __init__(self, groups, batches, first_epoch, starts=None):
        """`batches` has each node's batches, in order, and `starts` is what `state_starts` gives."""
        self.groups, self.batches, self.first_epoch, self._starts = groups, batches, first_epoch, starts
        self.seals = {node: {} for node in batches}  # epoch -> the number of the batch that sealed it
        self.ends = defaultdict(list)  # epoch -> each (node, number of the batch) that ended it
        self.restated = {node: set() for node in batches}
        self._events, self._keyed, self._by_epoch = defaultdict(list), {}, {}
        for node, sent in batches.items():
            for number, batch in enumerate(sent):
                self._add(node, number, batch)
        self.last_epoch = max((last_epoch_of(sent[-1]) for sent in batches.values() if sent), default=first_epoch)
        self._gaps = {node: [epoch for epoch in range(first_epoch, max(seals, default=first_epoch)) if epoch not in seals]
                      for node, seals in self.seals.items()}
        self._restatements = {node: sorted(self.restated[node] & seals.keys()) for node, seals in self.seals.items()}

    def _add(self, node, number, batch):
        for index, fields in enumerate(batch["events"], batch["offset"]):
            if "id" in fields:
                fields = {**fields, "id": fields["id"].lower()}
            self._events[node, fields["type"]].append(Event(node, batch["epoch"], index, number, fields))
        if batch.get("restate"):
            self.restated[node].add(batch["epoch"])
        if batch["end"] != "more":
            for epoch in range(batch["epoch"], last_epoch_of(batch) + 1):
                self.ends[epoch].append((node, number))
                if batch["end"] == "seal":
                    self.seals[node][epoch] = number

    def events(self, node, kind, key=None):
        """A node's events of one type, in order. `key` narrows them to one (field, value)."""
        if key is None:
            return self._events[node, kind]
        field, value = key
        if (node, kind, field) not in self._keyed:
            index = self._keyed[node, kind, field] = defaultdict(list)
            for event in self._events[node, kind]:
                index[event.fields[field]].append(event)
        return self._keyed[node, kind, field].get(value, ())

    def events_by_epoch(self, node, kind):
        if (node, kind) not in self._by_epoch:
            index = self._by_epoch[node, kind] = defaultdict(list)
            for event in self._events[node, kind]:
                index[event.epoch].append(event)
        return self._by_epoch[node, kind]

    def state(self, node, on, off, key, added_by=None):
        """A function from an epoch to whether the state is on at its end, or to None if that is not known."""
        seals, gaps, restatements = self.seals[node], self._gaps[node], self._restatements[node]
        unknowing = set()  # restatements that may be older than the state
        if added_by:  # All before that version is as unknown as a gap.
            first, covered_from = self._starts[added_by]
            gaps = sorted([*gaps, first - 1])
            unknowing = {epoch for epoch in restatements if epoch < covered_from}
        switches = sorted([*self.events(node, on, key), *self.events(node, off, key)], key=lambda e: (e.epoch, e.index))
        last_switch = {event.epoch: event.fields["type"] == on for event in switches if event.epoch in seals}
        switch_epochs = list(last_switch)

        def is_on(t):
            if t not in seals:
                return None
            switched, restated = latest(switch_epochs, t), latest(restatements, t)
            if latest(gaps, t) > max(switched, restated) or (restated > switched and restated in unknowing):
                return None
            return switched >= restated and last_switch.get(switched, False)
        return is_on

    def instances(self, rule, start):
        """Each instance of a rule whose first epoch is `start`, with the event that triggered it, if any."""
        if rule.trigger == "start":
            return [(Instance(rule.name, None, start, None), None)]
        if rule.trigger == "epoch":
            return [(Instance(rule.name, None, epoch, None), None) for epoch in self.ends]
        return [(Instance(rule.name, node, event.epoch, event.index), event)
                for node in rule.trigger.nodes(self, None) for event in rule.trigger.matches(self, node, None)]


class View:
    """A trace, with the moment at which each batch counts as known: when it was first sent, say, or when it was due."""

    def __init__(self, trace, moments):
        self.trace, self._moments = trace, moments
        self.sealed = {node: {epoch: moments[node][number] for epoch, number in seals.items()}
                       for node, seals in trace.seals.items()}

    def moment(self, event):
        return self._moments[event.node][event.batch]

    def judge(self, rule, instance, trigger):
        """The right verdict, and the moment from which the instance both exists and is proven."""
        true_at, false_at = rule.formula.bind(self, trigger)(instance.epoch)
        if true_at == false_at == NEVER:
            return "undecided", NEVER
        if trigger:
            born = self.moment(trigger)
        elif rule.trigger == "epoch":
            born = min(self._moments[node][number] for node, number in self.trace.ends[instance.epoch])
        else:
            born = -NEVER
        return "met" if true_at < NEVER else "broken", max(born, min(true_at, false_at))


class EpochView(View):
    """Each thing counts as known in its own epoch, so the moment of a verdict is the epoch at which it is decidable."""

    def __init__(self, trace):
        self.trace, self.sealed = trace, {node: {epoch: epoch for epoch in seals} for node, seals in trace.seals.items()}

    def moment(self, event):
        return event.epoch

    def decided_before(self, epoch, rule, instance, trigger):
        return min(rule.formula.bind(self, trigger)(instance.epoch)) < epoch
