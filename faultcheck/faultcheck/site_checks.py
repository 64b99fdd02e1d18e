"""The record against what is promised while a site is away."""
import json

from .delay_checks import GRACE_S, PROMISE_S
from .trace import last_epoch_of
from .workload import EPOCH_S

OTHERS_S = 3  # until rules that need nothing of the site are on time again
RETURN_S = 30  # from its return until all are
CHANGE_S = 10  # from the answer to a change of rules until it starts


def timed(owed, first_heard):
    """Each instance that the events prove, with when it was decidable and when it was heard."""
    for instance, o in owed.items():
        if instance in first_heard and first_heard[instance].verdict == o.allowed[0] != "undecided":
            yield instance, o, max(o.due_at, o.provable_at), first_heard[instance].at


def check_on_time(fault, owed, first_heard, violations):
    back, ended = fault["began"] + OTHERS_S, fault["ended"]
    for instance, o, decidable, heard in timed(owed, first_heard):
        if o.spared and fault["began"] <= o.due_at < ended - 1 and heard > max(decidable + PROMISE_S, back):
            violations.add("others-on-time", f"{instance} needs nothing of the site that left at {fault['began']:.1f} s."
                                             f" It was decidable at {decidable:.2f} s, and came at {heard:.2f} s")
        elif fault["returned"] and fault["began"] <= o.due_at < fault["at"] - 1 and heard > max(decidable + PROMISE_S, ended + RETURN_S):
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
        check_on_time(fault, owed, first_heard, violations)
        check_ledgers(deployment, record, fault, violations)
        check_changes(deployment, record, violations)


def site_figures(deployment, record, owed, first_heard):
    for entry in record.read("site-traffic"):
        yield "bytes a second, with no fault: " + ", ".join(f"{kind} {rate:.0f}" for kind, rate in entry.items() if kind != "at")
    for fault in record.read("site-faults"):
        late = [(o, heard) for _, o, decidable, heard in timed(owed, first_heard)
                if fault["began"] <= o.due_at < fault["at"] - 1 and heard > decidable + PROMISE_S]
        spared = [heard for o, heard in late if o.spared and o.due_at < fault["ended"] - 1]
        waited = max(longest_without_acknowledgement(record, node, fault) for node in deployment.seats if node in fault["inside"])
        yield (f"the last late verdict that needed nothing of the site came {max(spared, default=fault['began']) - fault['began']:.1f} s"
               f" after it left; its ledgers waited at most {waited:.1f} s")
        if fault["returned"]:
            yield f"the last late verdict came {max([0, *(heard - fault['ended'] for _, heard in late)]):.1f} s after it returned"
