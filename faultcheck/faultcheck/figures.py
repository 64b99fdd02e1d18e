"""Figures, which depend on the machine and so never fail a run."""
from collections import Counter

from .attack_checks import canary_delays
from .delay_checks import PROMISE_S, describe
from .site_checks import site_figures

WARM_UP_S = 6
AFTERMATH_S = 5
LARGE = 4000  # events of one node in one epoch


def spread(delays):
    if not delays:
        return "none"
    delays = sorted(delays)
    p50, p99, worst = (round(1000 * delays[int(share * (len(delays) - 1))]) for share in (0.5, 0.99, 1))
    return f"p50 {p50} p99 {p99} max {worst} ms of {len(delays)}"


def back_after(fault, timed):
    """Seconds from the fault until the last verdict that fell due during it, and missed the promise, had arrived."""
    late = [due + delay for due, delay in timed if delay > PROMISE_S]
    if late and max(late) > fault["at"]:
        return f"not within the {fault['at'] - fault['began']:.1f} s that it lasted ({max(late) - fault['began']:.1f} s)"
    return f"{max(late, default=fault['began']) - fault['began']:.1f} s"


def late_spells(timed):
    """For faults that came from outside, and so are not in the record: each stretch in which verdicts were late."""
    spells = []
    for due, delay in sorted(pair for pair in timed if pair[1] > PROMISE_S):
        if not spells or due > spells[-1][1] + 1:
            spells.append([due, due, 0])
        spells[-1][1:] = max(spells[-1][1], due + delay), spells[-1][2] + 1
    for began, ended, count in spells:
        yield f"{began:.1f} s: {count} verdicts late, over {ended - began:.1f} s"


def delay_figures(deployment, record, owed, first_heard):
    closing = min((entry["at"] for entry in record.read("phases")), default=0)
    began = min(record.read(stream)[0]["at"] for stream in record.streams("batches-"))
    timed = [(instance, owed[instance], heard.at - owed[instance].due_at) for instance, heard in first_heard.items()
             if instance in owed and began + WARM_UP_S < owed[instance].due_at < closing]
    faults = record.read("faults")
    calm = [(delay, instance) for instance, o, delay in timed
            if not any(f["began"] - 1 <= o.due_at <= f["at"] + AFTERMATH_S for f in faults)]
    yield f"away from recorded faults: {spread([delay for delay, _ in calm])}; slowest {max(calm, key=lambda c: c[0])[1] if calm else ''}"
    if not faults:
        yield from late_spells([(o.due_at, delay) for _, o, delay in timed])
    for fault in faults:
        spared, needy = [], []
        for instance, o, delay in timed:
            if fault["began"] <= o.due_at <= fault["at"] - PROMISE_S:
                # Nothing public says which partition owns a global rule, so it counts as needing any of them.
                logged_there = deployment.partition_of[instance.node] in fault["partitions"] if instance.node else fault["partitions"]
                (spared if o.spared and not logged_there else needy).append((o.due_at, delay))
        yield f"{fault['began']:.0f} s, {fault['fault']}"
        if spared:
            yield f"    not needing it: {spread([delay for _, delay in spared])}"
        if needy:
            yield f"    needing it: {spread([d for _, d in needy])}" + (f"; back in {back_after(fault, needy)}" if fault["takeover"] else "")


def spell_figures(record, owed, first_heard):
    """Where the cores were over 90% busy, lateness says little about the system."""
    slow = [(o.provable_at, first_heard[instance].at) for instance, o in owed.items()
            if instance in first_heard and first_heard[instance].at > o.provable_at + PROMISE_S / 5 and o.provable_at > 0]
    for spell in record.read("spells"):
        longest = max([0, *(min(heard_at, spell["at"]) - max(sent_at, spell["began"]) for sent_at, heard_at in slow)])
        yield f"{describe(spell)}: the longest wait after a proof was sent was {longest:.2f} s"


def status_figures(record):
    for entry in record.read("status"):
        nodes = {node["name"]: node for node in (entry["json"] or {}).get("nodes", ())}
        for name in entry["missing"]:
            node = nodes.get(name, {})
            yield (f"status while {name} was missing: served by {node.get('served_by')}, behind by {node.get('behind_epochs')},"
                   f" {sum(node.get('waiting', {}).values())} instances of {len(node.get('waiting', {}))} rules waiting on it")


def ingest_figures(deployment, record):
    statuses, waits, sizes = Counter(), {}, Counter()
    for node in deployment.seats:
        for entry in record.batches(node):
            sizes[node, entry["batch"]["epoch"]] += len(entry["batch"]["events"])
        exchanges = record.read(f"posts-{node}") or record.read(f"exchanges-{node}")
        statuses.update(exchange["status"] for exchange in exchanges)
        saved = [x["at"] for x in exchanges if x["kind"] == "send" and x["status"] == 200]
        waits[node] = round(max((b - a for a, b in zip(saved, saved[1:])), default=0), 1)
    yield f"largest epoch: {max(sizes.values())} events; over {LARGE}: {dict(Counter(n for (n, _), size in sizes.items() if size > LARGE))}"
    yield f"answers by status (0 is none): {dict(sorted(statuses.items()))}"
    yield f"longest time between acknowledgements, in seconds: {waits}"


def story_figures(record):
    if stories := record.read("stories"):
        yield f"stories by outcome, or status: {dict(Counter(story['outcome'] or story['status'] for story in stories))}"


def change_figures(record):
    if changes := record.read("changes"):
        yield f"requests to change the rules, by status: {dict(Counter(change['status'] for change in changes))}"


def datagram_figures(record):
    for entry in record.read("datagrams"):
        yield f"{entry['when']}: {entry['sent_datagrams']} datagrams sent, {entry['link_fallbacks']} fallbacks to TCP"


def revocation_figures(record):
    if revocations := record.read("revocations"):
        yield f"subscriptions outlived their token by: {spread([entry['lasted'] for entry in revocations])}"


def attack_figures(record, owed, first_heard):
    for attack in record.read("attacks"):
        for rule in attack["canaries"]:
            delays = [delay for _, delay in canary_delays(attack, rule, owed, first_heard)]
            yield (f"{rule} under attack: {spread([min(delay, 999) for delay in delays])}, {sum(d > PROMISE_S for d in delays)} over 5 epochs;"
                   f" load average {attack['load']:.0f} on {attack['cores']} cores")
        yield f"memory after the attack, in MiB: {attack['memory_mib']}"
    for change in record.read("proposals"):
        yield f"{change['name']}: check exits with {change['exit']}, and apply gets {change['status']} after {change['took']:.1f} s"
    if cursors := record.read("undone-cursors"):
        yield f"cursors of the undone history, by answer: {dict(Counter(entry['status'] for entry in cursors))}"


def figures(deployment, record, owed, first_heard):
    return [*delay_figures(deployment, record, owed, first_heard), *spell_figures(record, owed, first_heard),
            *site_figures(deployment, record, owed, first_heard), *status_figures(record), *story_figures(record),
            *change_figures(record), *datagram_figures(record), *revocation_figures(record),
            *ingest_figures(deployment, record), *attack_figures(record, owed, first_heard)]
