"""The record against what is promised while a site is away."""
import json
from math import inf

from .delay_checks import GRACE_S, PROMISE_S
from .oracle import reigns
from .trace import Trace, View, last_epoch_of
from .workload import EPOCH_S

OTHERS_S = 3  # until rules that need nothing of the site are on time again
RETURN_S = 30  # from its return until all are
CHANGE_S = 10  # from the answer to a change of rules until it starts


def seal_times(entries):
    """For each batch, when the one that ends its epoch was sent. The contract counts a delay from there."""
    times, later = [], inf
    for entry in reversed(entries):
        later = later if entry["batch"]["end"] == "more" and later < inf else max(entry["at"], entry["due"])
        times.append(later)
    return times[::-1]


def late_verdicts(deployment, record, owed, first_heard):
    """Each verdict that the events prove and that took over five epochs, with when it was decidable and when it was heard."""
    sent = {node: record.batches(node) for node in deployment.seats}
    business = deployment.business
    trace = Trace(business.groups, {node: [entry["batch"] for entry in entries] for node, entries in sent.items()}, business.first_epoch)
    as_sealed = View(trace, {node: seal_times(entries) for node, entries in sent.items()})
    for rule, start, end in reigns(record, business):
        for instance, trigger in trace.instances(rule, start):
            o, heard = owed.get(instance), first_heard.get(instance)
            if start <= instance.epoch < end and heard and heard.verdict == o.allowed[0] != "undecided" and heard.at > o.due_at + PROMISE_S:
                decidable = as_sealed.judge(rule, instance, trigger)[1]
                if heard.at > decidable + PROMISE_S:
                    yield instance, o, decidable, heard.at


def check_on_time(fault, late, violations):
    back, ended = fault["began"] + OTHERS_S, fault["ended"]
    for instance, o, decidable, heard in late:
        if o.spared and fault["began"] <= o.due_at < ended - 1 and heard > back:
            violations.add("others-on-time", f"{instance} needs nothing of the site that left at {fault['began']:.1f} s."
                                             f" It was decidable at {decidable:.2f} s, and came at {heard:.2f} s")
        elif fault["returned"] and fault["began"] <= o.due_at < fault["at"] - 1 and heard > ended + RETURN_S:
            violations.add("on-time-after-return", f"{instance} was decidable at {decidable:.2f} s, and came at {heard:.2f} s."
                                                   f" The site returned at {ended:.1f} s")


def longest_without_acknowledgement(record, node, fault):
    saved = [x["at"] for x in record.read(f"exchanges-{node}") if x["kind"] == "send" and x["status"] == 200]
    moments = [fault["began"], *(at for at in saved if fault["began"] < at < fault["ended"]), fault["ended"]]
    return max(later - earlier for earlier, later in zip(moments, moments[1:]))


def check_ledgers(deployment, record, fault, violations):
    lost = {loss["node"] for loss in record.read("losses")}
    for node in deployment.seats.keys() - lost:
        if (waited := longest_without_acknowledgement(record, node, fault)) > GRACE_S:
            violations.add("ledgers-are-served", f"{node} waited {waited:.1f} s while a site was away")


def check_changes(deployment, record, violations):
    for change in (change for change in record.read("changes") if change["status"] == 200):
        present = max(entry["batch"]["epoch"] for node in deployment.seats for entry in record.batches(node) if entry["at"] <= change["at"])
        if (json.loads(change["reply"])["start"] - present) * EPOCH_S > CHANGE_S:
            violations.add("changes-start-soon", f"the ledgers were at epoch {present}: {change}")


def check_skips(deployment, record, violations):
    """The gap of a lost node may reach as far as the other ledgers had come, and no further."""
    for skip in record.read("skips"):
        present = max(last_epoch_of(entry["batch"]) for node in deployment.seats.keys() - {skip["node"]}
                      for entry in record.batches(node) if entry["at"] <= skip["at"])
        if skip["position"][0] > present + 1:
            violations.add("only-what-was-sent-is-saved", f"the other ledgers were at epoch {present}: {skip}")


def check_sites(deployment, record, owed, first_heard, violations):
    check_skips(deployment, record, violations)
    for fault in record.read("site-faults"):
        check_on_time(fault, late_verdicts(deployment, record, owed, first_heard), violations)
        check_ledgers(deployment, record, fault, violations)
        check_changes(deployment, record, violations)


def site_figures(deployment, record, owed, first_heard):
    for entry in record.read("site-traffic"):
        yield "bytes a second, with no fault: " + ", ".join(f"{kind} {rate:.0f}" for kind, rate in entry.items() if kind != "at")
    for fault in record.read("site-faults"):
        late = [(o, heard) for _, o, _, heard in late_verdicts(deployment, record, owed, first_heard)
                if fault["began"] <= o.due_at < fault["at"] - 1]
        spared = [heard for o, heard in late if o.spared and o.due_at < fault["ended"] - 1]
        waited = max(longest_without_acknowledgement(record, node, fault) for node in deployment.seats if node in fault["inside"])
        yield (f"the last late verdict that needed nothing of the site came {max(spared, default=fault['began']) - fault['began']:.1f} s"
               f" after it left; its ledgers waited at most {waited:.1f} s")
        if fault["returned"]:
            yield f"the last late verdict came {max([0, *(heard - fault['ended'] for _, heard in late)]):.1f} s after it returned"
