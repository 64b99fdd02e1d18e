"""The record of an attack against the promises. Nothing has failed, so here lateness is a violation."""
import json
from collections import defaultdict
from math import inf
from statistics import median

# The promise is 5 epochs for every verdict. The check shares its machine, so it holds the median of every spell to that, and allows more for one.
ON_TIME_S, SPELL_S, LATEST_S = 0.5, 5, 3
COSTLY_S = 10  # a rule that is this late must have been named
FREED_S = 15  # after its removal is asked for, for the last verdict of a costly rule
LATEST_START = 200  # epochs ahead of the healthy ledgers; the documents say about 150 after a leap
MOST_BEHIND = 50  # epochs that the status may say a healthy node is behind


def canary_delays(attack, rule, owed, first_heard):
    """When each verdict was due, and how late it came."""
    return [(o.due_at, (first_heard[instance].at if instance in first_heard else inf) - o.due_at) for instance, o in owed.items()
            if instance.rule == rule and attack["began"] <= o.due_at <= attack["ended"]]


def check_canary(attack, rule, owed, first_heard, violations):
    spells = defaultdict(list)
    for due, delay in canary_delays(attack, rule, owed, first_heard):
        spells[int((due - attack["began"]) // SPELL_S)].append(delay)
    if not spells:
        violations.add("canary-stays-on-time", f"{rule} had no instances during the attack")
    for spell, delays in sorted(spells.items()):
        if median(delays) > ON_TIME_S or max(delays) > LATEST_S:
            violations.add("canary-stays-on-time", f"{rule}, {spell * SPELL_S} s into the attack: median {median(delays):.2f} s, worst"
                                                   f" {max(delays):.2f} s; load average {attack['load']:.0f} on {attack['cores']} cores")


def check_refusals(record, node, violations):
    for exchange in record.read(f"exchanges-{node}"):
        if exchange["kind"] == "excess" and exchange["status"] == 413:
            reply = json.loads(exchange["reply"])
            if (reply.get("limit"), [reply.get("epoch"), reply.get("offset")]) != (exchange["limit"], exchange["position"]) \
                    or exchange["limit"] not in reply.get("detail", ""):
                violations.add("refusals-name-their-limit", f"{node}: {exchange}")
        if exchange["kind"] == "send" and exchange["status"] == 429 and not json.loads(exchange["reply"]).get("detail"):
            violations.add("refusals-name-their-limit", f"{node}: {exchange}")


def named_costly(value, inside=False):
    """The names under any member of the status that is called costly."""
    if isinstance(value, dict):
        return {*(value if inside else ()), *(name for key, member in value.items() for name in named_costly(member, inside or "costly" in key))}
    if isinstance(value, list):
        return {name for member in value for name in named_costly(member, inside)}
    return {value} if inside and isinstance(value, str) else set()


def check_costly(record, removal, owed, first_heard, violations):
    rule, named = removal["rule"], named_costly([entry["status"] for entry in record.read("statuses")])
    heard = [(instance, o, first_heard.get(instance)) for instance, o in owed.items() if instance.rule == rule]
    late = [instance for instance, o, received in heard if min(received.at if received else inf, removal["at"]) - o.due_at > COSTLY_S]
    dropped = [instance for instance, o, received in heard if received and received.verdict != o.allowed[0] and o.due_at < removal["at"]]
    if rule not in named and (late or dropped):
        violations.add("costly-rules-are-named", f"the status never named {rule}, though {len(late)} were late and {len(dropped)} given up")
    if innocent := named & {"canary", "neighbour"}:
        violations.add("costly-rules-are-named", f"the status named {innocent}")
    if kept := [instance for instance, o, received in heard
                if o.due_at < removal["at"] and (not received or received.at > removal["at"] + FREED_S)]:
        violations.add("removal-frees-the-nodes", f"{len(kept)} overdue instances outlived their rule by {FREED_S} s, such as {kept[0]}")


def check_attacks(record, owed, first_heard, violations):
    for attack in record.read("attacks"):
        for rule in attack["canaries"]:
            check_canary(attack, rule, owed, first_heard, violations)
        for node in attack["unrefused"]:
            for exchange in record.read(f"exchanges-{node}"):
                if exchange["kind"] == "send" and exchange["status"] == 429 and attack["began"] <= exchange["at"] <= attack["ended"]:
                    violations.add("bystanders-are-not-refused", f"{node}: {exchange}")
        for stream in record.streams("exchanges-"):
            check_refusals(record, stream.partition("-")[2], violations)
    for removal in record.read("removals"):
        check_costly(record, removal, owed, first_heard, violations)
    for leap in record.read("leaps"):
        for node in leap["status"]["nodes"]:
            if node["name"] != leap["node"] and (node.get("behind_epochs", 0) > MOST_BEHIND or node.get("stalled")):
                violations.add("one-clock-holds-up-nobody", f"the status says of a healthy node: {node}")
    for change in record.read("changes"):
        if change["status"] == 200 and json.loads(change["reply"])["start"] > change.get("canary_epoch", inf) + LATEST_START:
            violations.add("one-clock-holds-up-nobody", f"the rules change late: {change}")
    for proposal in record.read("proposals"):
        if (proposal["exit"], proposal["status"]) not in ((0, 200), (2, 400)):
            violations.add("check-agrees-with-the-cluster", str(proposal))
    for newcomer in record.read("newcomers"):
        if newcomer["status"] != 200:
            violations.add("strangers-lock-nobody-out", str(newcomer))
    for crowd in record.read("strangers"):
        for answer in crowd["answers"]:
            if not (400 <= answer["status"] < 500 and answer["problem"]):
                violations.add("answers-as-documented", f"a stranger at {crowd['process']}: {answer}")
    for entry in record.read("undone-cursors"):
        if entry["status"] not in (410, 0, 429, 503):
            violations.add("undone-cursors-are-refused", str(entry))
    for entry in record.read("modes"):
        if entry["mode"] & 0o077:
            violations.add("data-is-private", f"{entry['path']} has the mode {entry['mode']:o}")
