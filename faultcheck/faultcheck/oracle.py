"""What the record's batches say that each instance is owed."""
import json
import multiprocessing
from collections import namedtuple
from math import inf
from typing import Any

from .trace import EpochView, Trace, View, last_epoch_of

# `allowed` has one verdict, unless a change of rules may have overtaken an instance with no deadline, an operator asked to abandon it,
# or a local disk was lost and a gap declared. None among them stands for no verdict at all.
Owed = namedtuple("Owed", "allowed provable_at due_at spared")
Abandonment = namedtuple("Abandonment", "rule start asked_at")
WORKERS = 4
_oracle = None  # for forked workers


def _judge_rule(number):
    return _oracle.judge_rule(*_oracle.reigns[number])


def version_starts(record):
    return {change["version"]: json.loads(change["reply"])["start"] for change in record.read("changes") if change["status"] == 200}


def state_starts(record: Any) -> dict[int, tuple[int, int]]:
    """For each version's new states, the epoch from which they are followed, at the latest its start, and the first whose restatement covers them."""
    replies = {change["version"]: json.loads(change["reply"]) for change in record.read("changes") if change["status"] == 200}
    return {version: (min(reply["start"], reply.get("states_from", inf)), reply.get("restatements_from", 0)) for version, reply in replies.items()}


def abandonments(record):
    """Each change that was made and asked to abandon open instances, once for each rule that it names."""
    return [Abandonment(rule, json.loads(change["reply"])["start"], change["asked_at"])
            for change in record.read("changes") if change["status"] == 200 for rule in change.get("abandon", ())]


def reigns(record, business):
    """Each rule, with the epochs from which and up to which it starts instances."""
    starts = {1: business.first_epoch, **version_starts(record)}
    return [*((rule, starts[1], inf) for rule in business.lasting_rules()),
            *((rule, start, starts.get(version + 1, inf)) for version, start in starts.items()
              for rule in business.changing_rules(version))]


def without_lost(batches: dict[str, list], gaps: list) -> dict[str, list]:
    """Each node's batches, with the gaps that its ledger declared after a loss in place of those that they cover."""
    left = dict(batches)
    for gap in (entry["gap"] for entry in gaps):
        first, last, own = (gap["epoch"], gap["offset"]), last_epoch_of(gap), left[gap["node"]]
        left[gap["node"]] = [*(b for b in own if (b["epoch"], b["offset"]) < first), gap, *(b for b in own if b["epoch"] > last)]
    return left


class Gaps:
    """What the gaps of bad records allow an instance that the record does not decide, though no node has closed."""

    def __init__(self, business: Any, batches: dict[str, list], record: Any) -> None:
        continued = {node: [*sent, *(entry["batch"] for entry in record.read(f"sequel-{node}") if entry["batch"]["epoch"] > last_epoch_of(sent[-1]))]
                     for node, sent in batches.items()}
        self._continued = EpochView(Trace(business.groups, continued, business.first_epoch, state_starts(record)))
        self._sent_through, self._continued_through = (min(last_epoch_of(sent[-1]) for sent in each.values()) for each in (batches, continued))

    def allowed(self, rule: Any, instance: Any, trigger: Any) -> tuple:
        """It is owed `undecided` once every node has ended its windows. Before that it may have it only if their rest would not decide it."""
        last_read = instance.epoch + rule.formula.reach()
        if last_read <= self._sent_through:
            return ("undecided",)
        if last_read <= self._continued_through and not self._continued.decided_before(inf, rule, instance, trigger):
            return None, "undecided"
        return (None,)


class Oracle:
    def __init__(self, business, record):
        groups, self._is_open_ended = business.groups, bool(business.sources)  # Sources never close.
        sent = {node: record.batches(node) for node in (stream.partition("-")[2] for stream in record.streams("batches-"))}
        batches = {node: [entry["batch"] for entry in entries] for node, entries in sent.items()}
        self._trace = Trace(groups, batches, business.first_epoch, state_starts(record))
        self._gaps = Gaps(business, batches, record) if business.is_mapped else None
        self._as_sent = View(self._trace, {node: [entry["at"] for entry in entries] for node, entries in sent.items()})
        self._as_due = View(self._trace, {node: [entry["due"] for entry in entries] for node, entries in sent.items()})
        self._by_epoch = EpochView(self._trace)
        self._faults = [(fault, self._lacking(sent, fault)) for fault in record.read("faults")]
        self.reigns, self._abandonments, self._after_losses = reigns(record, business), abandonments(record), None
        if gaps := record.read("gaps"):
            batches = without_lost(batches, gaps)
            self._after_losses = View(Trace(groups, batches, business.first_epoch),
                                      {node: [0] * len(kept) for node, kept in batches.items()})
        self.events = sum(len(entry["batch"]["events"]) for entries in sent.values() for entry in entries)

    def _lacking(self, sent, fault):
        """The view of one who has heard nothing from the fault's nodes, ever. What it decides on time does not need them."""
        return View(self._trace, {node: [entry["due"] + (1e6 if node in fault["nodes"] else 0) for entry in entries]
                                  for node, entries in sent.items()})

    def judge(self):
        global _oracle
        _oracle = self
        with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
            return {instance: owed for part in pool.imap(_judge_rule, range(len(self.reigns))) for instance, owed in part}

    def judge_rule(self, rule, start, end):
        surviving = dict(self._after_losses.trace.instances(rule, start)) if self._after_losses else None
        return [(instance, self._owed(rule, end, instance, trigger, surviving)) for instance, trigger in self._trace.instances(rule, start)
                if start <= instance.epoch < end]

    def _owed(self, rule, end, instance, trigger, surviving):
        verdict, provable_at = self._as_sent.judge(rule, instance, trigger)
        due_at = self._as_due.judge(rule, instance, trigger)[1]
        allowed = (None,) if self._is_open_ended and verdict == "undecided" else (verdict,)
        if allowed == (None,) and self._gaps:
            allowed = self._gaps.allowed(rule, instance, trigger)
        if end < inf and not rule.has_deadline() and not self._by_epoch.decided_before(end, rule, instance, trigger):
            allowed += ("undecided",)
        if any(abandoned.rule == rule.name and end <= abandoned.start for abandoned in self._abandonments):
            allowed += ("undecided",)
        if surviving is not None and instance in surviving:
            allowed += self._after_losses.judge(rule, instance, surviving[instance])[:1]
        elif surviving is not None:
            allowed += ("undecided", None)
        spared = all(view.judge(rule, instance, trigger)[1] == due_at for fault, view in self._faults
                     if fault["nodes"] and fault["began"] - 1 <= due_at <= fault["at"])
        return Owed(allowed, provable_at, due_at, spared)
