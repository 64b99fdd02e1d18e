"""The record against the promises. These checks depend on what came before what; those of delay_checks and attack_checks, on time too."""
import json
import re
from bisect import bisect_left
from collections import defaultdict
from math import inf
from typing import Any

from .attack_checks import check_attacks
from .delay_checks import check_delays
from .kafka import PASSWORD
from .lanes import check_lanes
from .ledger import TRY_AGAIN
from .oracle import abandonments, state_starts, version_starts
from .reason_checks import false_reasons
from .record import received_by
from .restore_checks import check_backups, check_put_back
from .site_checks import check_sites
from .starvation import check_starvations
from .trace import Instance, Trace, position_after

ANSWERS = {"send": (200,), "position": (200,), "repeat": (200,), "contradict": (409,), "skip": (409,), "malformed": (400,),
           "oversized": (413,), "excess": (413,), "forbidden": (401, 403)}
LONGEST_VERDICT = 8192  # five texts of 250 characters, each perhaps escaped in six
LONGEST_WHOLE_TEXT = 50  # evidence may cut a longer one short
REVOKED_S = 1
FAILURE_IN_LOG = re.compile(r"\b(ERROR|SEVERE)\b|^Exception in thread|^java\.(lang|util)\.\w+(Exception|Error)"
                            r"|is stopping, and its thread .* has ended")  # which is only INFO, since a failed sync can cause it
DEFECT_IN_LOG = re.compile(r"(NullPointer|IndexOutOfBounds|ClassCast|Arithmetic|NoSuchElement|ConcurrentModification)Exception"
                           r"|(Assertion|StackOverflow|OutOfMemory)Error")


class Violations:
    def __init__(self):
        self.by_check = defaultdict(list)

    def add(self, check, detail):
        self.by_check[check].append(detail)


def position_in(exchange):
    try:
        reply = json.loads(exchange["reply"])
        return reply["epoch"], reply["offset"]
    except (ValueError, KeyError):
        return None


def check_exchanges(record, node, retention, violations):
    exchanges = record.read(f"exchanges-{node}")
    losses = [loss["at"] for loss in record.read("losses") if loss["node"] == node]
    sent = record.batches(node)
    sent_at = [entry["at"] for entry in sent]
    told = sorted((x["at"], position_in(x)) for x in exchanges if x["status"] in (200, 409) and position_in(x))
    told_at = [at for at, _ in told]
    skipped_to = [tuple(skip["position"]) for skip in record.read("skips") if skip["node"] == node]
    for exchange in exchanges:
        may_conflict = _expired(exchange, retention) or (bool(losses) and losses[0] < exchange["at"])
        _check_status(node, exchange, may_conflict, violations)
        if exchange["status"] not in (200, 409):
            continue
        position = position_in(exchange)
        if position is None:
            violations.add("answers-as-documented", f"{node}: no position in {exchange}")
            continue
        since = bisect_left(told_at, max((at for at in losses if at < exchange["at"]), default=0))
        until = bisect_left(told_at, exchange["began"])
        floor = max((p for _, p in told[max(since, until - 200):until]), default=(0, 0))
        if exchange["kind"] == "send" and exchange["status"] == 200:
            floor = max(floor, tuple(exchange["end"]))
        if position < floor:
            violations.add("position-never-goes-back", f"{node} had saved up to {floor}, then {exchange}")
        if position > position_after(sent[max(0, bisect_left(sent_at, exchange["at"]) - 1)]["batch"]) and position not in skipped_to:
            violations.add("only-what-was-sent-is-saved", f"{node}: {exchange}")


def _expired(exchange, retention):
    """A batch older than the retention may be refused."""
    position = position_in(exchange) if exchange["kind"] == "repeat" and exchange["status"] == 409 else None
    return position and exchange["batch"]["epoch"] < position[0] - retention


def _check_status(node, exchange, may_conflict, violations):
    """`may_conflict` if the batch has expired, or the node's only disk has been lost."""
    kind, status = exchange["kind"], exchange["status"]
    if status not in (*ANSWERS[kind], *TRY_AGAIN) and not (status == 409 and may_conflict and kind in ("send", "repeat")):
        violations.add("only-those-who-belong" if kind == "forbidden" else "answers-as-documented", f"{node}: {exchange}")
    if status >= 400 and exchange.get("content_type", "application/problem+json") != "application/problem+json":
        violations.add("answers-as-documented", f"{node}: not problem+json: {exchange}")


def check_posts(record, node, violations):
    """Each post has one record of no declared type, and none that is later than the lateness. Under a key that was sent before, all may be repeats."""
    keys = set()
    for post in record.read(f"posts-{node}"):
        counts = json.loads(post["reply"]) if post["status"] == 200 else None
        is_resent = post.get("key") and post["key"] in keys
        keys.add(post.get("key"))
        if is_resent and counts and (counts["saved"], counts["late"], counts["repeated"]) == (0, 0, post["records"] + post.get("bad", 0)):
            continue
        if counts and counts["late"]:
            violations.add("no-seal-is-a-guess", f"{node}: {post}")
        elif post["status"] not in TRY_AGAIN and not (counts and counts["saved"] + counts["repeated"] == post["records"] - 1):
            violations.add("answers-as-documented", f"{node}: {post}")
        elif counts and counts.get("bad", {}).get("count", 0) != post.get("bad", 0):
            violations.add("answers-as-documented", f"{node}: {post}")


def _says_partition_is_away(line):
    """A read that follows goes on without it, and misses nothing. One that does not follow must fail instead."""
    return line.get("status") == 503 and isinstance(line.get("partition"), int) and "cursor" not in line


def check_subscriber(name, entries, owed, starts, complete, first_heard, violations, until=inf):
    """`first_heard` gathers, over all subscribers, the earliest delivery of each instance's verdict. Those due after `until` are not owed."""
    only = entries[0]["query"].get("only", "met,broken,undecided").split(",")
    rules = entries[0]["query"]["rule"].split(",") if "rule" in entries[0]["query"] else None
    seen, following = set(), False
    for entry in entries:
        following = "follow" in entry["request"] if "request" in entry else following
        if entry.get("status", 200) not in (200, 429, 503):
            violations.add("cursors-work-anywhere", f"{name}: {entry}")
        for line in entry.get("lines", ()):
            if len(line) > LONGEST_VERDICT:
                violations.add("evidence-is-bounded", f"{name}: {len(line)} characters: {line[:200]}")
            if '"verdict"' not in line and not (following and _says_partition_is_away(json.loads(line))):
                violations.add("cursors-work-anywhere", f"{name}: {line}")
    for received in received_by(entries):
        instance, verdict, version, at, _ = received
        if complete and version != max((v for v, start in starts.items() if start <= instance.epoch), default=1):
            violations.add("verdicts-name-their-version", f"{name}: {received}, but the versions start at {starts}")
        if instance in seen:
            violations.add("no-verdict-twice", f"{name}: {received}")
        seen.add(instance)
        first = first_heard.setdefault(instance, received)
        if first.verdict != verdict:
            violations.add("never-reversed", f"{name}: {received}, but also {first}")
        elif at < first.at:
            first_heard[instance] = received
        if instance not in owed or verdict not in only or (rules and instance.rule not in rules):
            violations.add("no-verdict-unasked", f"{name}: {received}")
        elif verdict not in owed[instance].allowed:
            violations.add("verdicts-are-right", f"{name}: {received}, but should be {owed[instance].allowed}")
        elif verdict != "undecided" and at < owed[instance].provable_at:
            violations.add("never-guessed", f"{name}: {received}, but its proof was sent at {owed[instance].provable_at}")
    if complete and not entries[0].get("partial"):
        for instance, (allowed, _, due_at, _) in owed.items():
            if (rules and instance.rule not in rules) or due_at > until:
                continue
            known = (first_heard[instance].verdict,) if instance in first_heard else allowed
            if instance not in seen and all(verdict in only for verdict in known):
                violations.add("no-verdict-missing", f"{name}: {instance}, which should be {allowed}")


def check_stories(record, owed, violations):
    for story in record.read("stories"):
        right = owed[Instance(*story["instance"])]
        for verdict in {story["outcome"], story["logged"]} - {None, "open", "unknown"}:
            if verdict not in right.allowed or (verdict != "undecided" and story["at"] < right.provable_at):
                violations.add("stories-are-right", f"should be {right.allowed} from {right.provable_at}: {story}")


def check_state_starts(record: Any, violations: Any) -> None:
    """The oracle takes the cluster's word for where new states begin. That may not be an epoch that a ledger had begun before the change."""
    saved = [(x["at"], x["end"]) for stream in record.streams("exchanges-") for x in record.read(stream) if x["kind"] == "send" and x["status"] == 200]
    for change in record.read("changes"):
        reply = json.loads(change["reply"]) if change["status"] == 200 else {}
        if reply.get("states_from", inf) < reply.get("start", inf) and any(at < change["asked_at"] and end > [reply["states_from"], 0] for at, end in saved):
            violations.add("verdicts-are-right", f"{change} has new states begin in the past")


def check_abandoned(record, owed, first_heard, violations):
    """The oracle allows `undecided` for a rule that was abandoned, but none may come before the operator asked."""
    for abandoned in abandonments(record):
        for instance, heard in first_heard.items():
            if instance.rule == abandoned.rule and heard.at < abandoned.asked_at and instance in owed \
                    and heard.verdict == "undecided" != owed[instance].allowed[0]:
                violations.add("verdicts-are-right", f"{heard}, before the request to abandon it at {abandoned.asked_at}")


def check_lost_epochs(owed, first_heard, violations):
    """Instances of lost events may go without a verdict. But an epoch's are declared together, so a log that knows one knows all."""
    known = {(instance.node, instance.epoch) for instance in first_heard if instance.node}
    for instance, o in owed.items():
        if None in o.allowed[1:] and instance not in first_heard and (instance.node, instance.epoch) in known:
            violations.add("no-verdict-missing", f"{instance}, though others of its epoch have verdicts")


def declarations(rules_text):
    """The names of the fields of each type of event."""
    return {kind: {"type", *re.findall(r"(\w+):", fields)} for kind, fields in re.findall(r"^event (\w+)\((.*)\)", rules_text, re.M)}


def declared_fields(event, declared):
    """Any other field is payload, which evidence leaves out. An absent one is null."""
    return {name: event[name].lower() if name == "id" else event.get(name) for name in declared[event["type"]]}


def check_evidence(business, record, trace, violations):
    """A verdict that is not `met` shows its trigger, unless that may have been lost with a disk."""
    events = {(node, batch["epoch"], index): event for node, batches in trace.batches.items() for batch in batches
              for index, event in enumerate(batch["events"], batch["offset"])}
    may_lack_trigger, declared = bool(record.read("gaps")), declarations(business.text(max(version_starts(record), default=1)))
    for stream in [*record.streams("subscriber-filtered"), "subscriber-loyal"]:
        for line in (json.loads(line) for entry in record.read(stream) for line in entry.get("lines", ())):
            sent = events.get((line.get("node"), line.get("epoch"), line.get("index")))
            if not sent or line["verdict"] == "met" or any(isinstance(value, str) and len(value) > LONGEST_WHOLE_TEXT for value in sent.values()):
                continue
            if line.get("trigger") != declared_fields(sent, declared) and ("trigger" in line or not may_lack_trigger):
                violations.add("evidence-is-true", f"{line}, but the event was {sent}")


def check_races(record, violations):
    """Each racer has two answers to the same request, as (status, text). `shown` is the status of the version's text, and whose it is."""
    def steady(first, again):
        return first[0] == again[0] and (first[0] == 409 or (first[0] == 200 and json.loads(first[1]) == json.loads(again[1])))

    for race in record.read("races"):
        winners = [racer for racer, (first, _) in race["answers"].items() if first[0] == 200]
        if len(winners) != 1 or race["shown"] != [200, winners] or not all(steady(*answers) for answers in race["answers"].values()):
            violations.add("rules-change-once", str(race))


def check_logs(deployment, record, violations):
    """A bad disk or a restore is rightly logged as an error. A defect of the program, such as a null pointer, never is."""
    harmed = record.read("damage") or any("disk" in fault["fault"] or "restored" in fault["fault"] for fault in record.read("faults"))
    for log in sorted(deployment.folder.glob("logs/*.log")):
        for line in log.read_text(errors="replace").splitlines():
            if DEFECT_IN_LOG.search(line) or (not harmed and FAILURE_IN_LOG.search(line)):
                violations.add("no-monitor-fails", f"{log.name}: {line}")


def check_secrets(deployment, violations):
    secrets = ["PRIVATE KEY", PASSWORD, *deployment.tokens.values(), deployment.digest_secret]
    for log in deployment.folder.glob("**/logs/*"):
        text = log.read_text(errors="replace")
        if any(secret in text for secret in secrets):
            violations.add("secrets-stay-out-of-logs", str(log))


def check(deployment, record, owed):
    """Gives the violations, and the earliest delivery of each verdict."""
    violations, first_heard = Violations(), {}
    for node in deployment.seats:
        check_exchanges(record, node, deployment.retention, violations)
        check_posts(record, node, violations)
    complete = any(entry["phase"] == "settled" for entry in record.read("phases"))
    until = next((entry["at"] for entry in record.read("phases") if entry["phase"] == "open-ended"), inf)
    for stream in record.streams("subscriber-"):
        check_subscriber(stream, record.read(stream), owed, version_starts(record), complete, first_heard, violations, until)
    batches = {node: [entry["batch"] for entry in record.batches(node)] for node in deployment.seats}
    trace = Trace(deployment.business.groups, batches, deployment.business.first_epoch, state_starts(record))
    check_state_starts(record, violations)
    check_abandoned(record, owed, first_heard, violations)
    check_lost_epochs(owed, first_heard, violations)
    check_evidence(deployment.business, record, trace, violations)
    for falsehood in false_reasons(deployment.business, record, trace):
        violations.add("reasons-are-true", falsehood)
    check_stories(record, owed, violations)
    check_races(record, violations)
    check_backups(record, violations)
    check_put_back(record, violations)
    for change in record.read("changes"):
        if change["status"] not in (200, *TRY_AGAIN) or (change["status"] == 200 and json.loads(change["reply"])["version"] != change["version"]):
            violations.add("rules-change-once", str(change))
    for rival in record.read("rivals"):
        if rival["status"] not in (200 if rival["dry_run"] else 409, *TRY_AGAIN):
            violations.add("rules-change-once", str(rival))
    for entry in record.read("revocations"):
        if entry["status"] != 200 or not entry["cut"] or entry["then"] not in (401, 403, *TRY_AGAIN):
            violations.add("only-those-who-belong", f"a new token, revoked while it followed the log: {entry}")
        elif entry["lasted"] > REVOKED_S:
            violations.add("revoked-in-a-second", str(entry))
    for entry in record.read("stuck"):
        violations.add("recovers", entry["why"])
    if not complete and not record.read("stuck"):
        violations.add("recovers", "the run did not reach its end")
    for death in record.read("deaths"):
        violations.add("no-process-dies", str(death))
    check_logs(deployment, record, violations)
    check_secrets(deployment, violations)
    check_delays(deployment, record, trace, owed, first_heard, violations)
    check_sites(deployment, record, owed, first_heard, violations)
    check_lanes(deployment, record, violations)
    check_starvations(record, violations)
    check_attacks(record, owed, first_heard, violations)
    return violations, first_heard
