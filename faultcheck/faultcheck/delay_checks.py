"""The record against the promises of time. Without these, a verdict that waits for the next restart or the close would pass."""
from functools import cached_property
from math import inf

from .deadlines import Deadlines
from .oracle import reigns
from .record import received_by

PROMISE_S = 0.5  # five epochs
GRACE_S = 5  # the documents' worst case for a takeover
LEAVE_S = 10  # for the program's own subscriber to leave a process that has failed, the takeover included


class Wait:
    """One instance's wait for its verdict. From when that was owed takes an evaluation, so it is worked out only where it matters."""

    def __init__(self, deadlines, rule, end, instance, trigger, owed, heard_at):
        self._deadlines, self._rule, self._end, self._trigger = deadlines, rule, end, trigger
        self.instance, self.owed, self.heard_at = instance, owed, heard_at
        self.is_proven = owed.allowed in (("met",), ("broken",))

    @cached_property
    def owed_from(self):
        return self._deadlines.owed_from(self._rule, self._end, self.instance, self._trigger, self.owed.allowed)

    def is_overdue_in(self, spell):
        """A proof is sent before it is saved, so a verdict that came soon after the one is not late by the other."""
        if self.is_proven and not overdue(self.owed.provable_at, self.heard_at, spell, GRACE_S):
            return False
        return overdue(self.owed_from, self.heard_at, spell, GRACE_S) and overdue(
            self._deadlines.proof_left(self._rule, self.instance, self.owed.allowed, spell["at"]), self.heard_at, spell, GRACE_S)


def long_waits(business, record, trace, owed, first_heard):
    """Every instance that may have come late. One that came within five epochs of its proof cannot have."""
    deadlines = Deadlines(trace, record)
    for rule, start, end in reigns(record, business):
        for instance, trigger in trace.instances(rule, start):
            if not start <= instance.epoch < end or instance not in owed:
                continue
            wait = Wait(deadlines, rule, end, instance, trigger, owed[instance], first_heard[instance].at if instance in first_heard else inf)
            prompt = wait.is_proven and wait.heard_at <= min(wait.owed.provable_at, wait.owed.due_at) + PROMISE_S
            if not prompt and (instance in first_heard or None not in wait.owed.allowed):
                yield wait


def overdue(owed_from, heard_at, stretch, limit_s):
    """Whether a verdict was awaited for longer than the limit within a stretch of the run."""
    return max(owed_from, stretch["began"]) + limit_s < min(heard_at, stretch["at"])


def describe(spell):
    return f"all was healthy from {spell['began']:.1f} to {spell['at']:.1f} s, with the cores {spell['busy']:.0%} busy"


def check_spell(spell, waits, violations):
    late = [wait for wait in waits if wait.is_overdue_in(spell)]
    for wait in sorted(late, key=lambda wait: wait.owed_from - wait.heard_at):
        violations.add("undecided-in-time" if "undecided" in wait.owed.allowed else "on-time-again",
                       f"{wait.instance}, {wait.owed.allowed}: owed from {wait.owed_from:.1f} s, and {describe(spell)},"
                       f" but it came at {wait.heard_at:.1f} s")


def check_single_fault(fault, partition_of, waits, violations):
    """A silent ledger may hold up what needs it. A leader that fails may hold up nothing for long, since others stand in."""
    for wait in waits:
        instance, o, heard_at = wait.instance, wait.owed, wait.heard_at
        if fault["began"] <= o.due_at <= fault["at"] - GRACE_S and heard_at > o.due_at + GRACE_S and len(set(o.allowed)) == 1:
            logged_there = partition_of[instance.node] in fault["partitions"] if instance.node else fault["partitions"]
            spared = o.spared and not logged_there
            if spared or fault["takeover"]:
                violations.add("others-keep-coming" if spared else "back-in-time",
                               f"{fault['fault']} from {fault['began']:.1f} s: {instance} was due at {o.due_at:.1f} s,"
                               f" and came at {heard_at:.1f} s")


def check_five_epochs(record, waits, violations):
    """Up to the first fault, or the close."""
    until = min([*(fault["began"] for fault in record.read("faults")), *(entry["at"] for entry in record.read("phases"))], default=inf) - 1
    for wait in waits:
        instance, o, heard_at = wait.instance, wait.owed, wait.heard_at
        if 0 < o.due_at < until and len(o.allowed) == 1 and heard_at > max(o.due_at, o.provable_at) + PROMISE_S:
            violations.add("within-five-epochs", f"{instance}: its proof was sent at {o.provable_at:.2f} s and saved at"
                                                 f" {wait.owed_from:.2f} s, and it came at {heard_at:.2f} s")


def check_follower(name, entries, stretches, first_heard, violations):
    """What any subscriber has got is in the log, so a follower that lacks it for long has been left in silence."""
    heard_at = {}
    for received in received_by(entries):
        heard_at.setdefault(received.instance, received.at)
    behind = [(first, heard_at.get(instance, inf)) for instance, first in first_heard.items() if heard_at.get(instance, inf) > first.at + GRACE_S]
    for stretch, limit_s, meanwhile in stretches:
        if lacking := [(first, at) for first, at in behind if overdue(first.at, at, stretch, limit_s)]:
            first, at = min(lacking, key=lambda pair: pair[0].at)
            violations.add("subscribers-keep-up", f"{name} lacked {len(lacking)} verdicts for over {limit_s} s while {meanwhile}."
                                                  f" It got {first.instance} at {at:.1f} s, and another had it at {first.at:.1f} s")


def check_notices(name, entries, spells, violations):
    """Once all has been healthy for a while, no partition is out of reach, so a notice that one is would be false."""
    for entry in entries:
        for line in (line for line in entry.get("lines", ()) if '"verdict"' not in line):
            for spell in spells:
                if spell["began"] + GRACE_S < entry["at"] < spell["at"]:
                    violations.add("subscribers-keep-up", f"{name} was told {line} at {entry['at']:.1f} s, though {describe(spell)}")


def check_delays(deployment, record, trace, owed, first_heard, violations):
    spells, faults = record.read("spells"), record.read("faults")
    waits = list(long_waits(deployment.business, record, trace, owed, first_heard))
    for spell in spells:
        check_spell(spell, waits, violations)
    for fault in faults:
        if fault["takeover"] or fault["fault"] == "a ledger is silent":
            check_single_fault(fault, deployment.partition_of, waits, violations)
    if record.read("timed"):
        check_five_epochs(record, waits, violations)
    healthy = [(spell, GRACE_S, describe(spell)) for spell in spells]
    takeovers = [(fault, LEAVE_S, f"{fault['fault']}, from {fault['began']:.1f} s") for fault in faults if fault["takeover"]]
    for stream, stretches in (("subscriber-loyal", healthy), ("subscriber-command", healthy + takeovers)):
        if entries := record.read(stream):
            check_follower(stream, entries, stretches, first_heard, violations)
    for stream in ["subscriber-loyal", *record.streams("subscriber-steady")]:
        check_notices(stream, record.read(stream), spells, violations)
