"""A second business, for `--orders`: serial keys, questions to any node or to all of them, more states, and changes of groups."""
import uuid
from collections import Counter

from .logic import Atom, Count, Field, Group, Join, Nodes, Not, Over, Rule, Span, State
from .workload import EPOCH_S, Workload

JOBS = 24
DECLARATIONS = """\
event order(serial: int, code: text, ticket: uuid, size: int, worker: node)
event shipped(serial: int)
event billed(code: text)
event stamped(ticket: uuid)
event alarm(level: int)
event started(job: text)
event stopped(job: text)
state running(job) from started to stopped
"""
SHIPPED, BILLED, STAMPED = ("shipped", "serial"), ("billed", "code"), ("stamped", "ticket")


def orders(low, high, place="regions"):
    """Sizes are uniform from 0 to 99."""
    return Atom("order", place, ("size", ">=", low), ("size", "<", high))


def keyed(step, place):
    event, key = step
    return Atom(event, place, (key, "==", Field(key)))


def running(job, place="all"):
    return State("running", "started", "stopped", place, "job", job)


def alarm(level, place="all"):
    return Atom("alarm", place, ("level", ">=", level))


def triggered_rules():
    worker = Field("worker")
    yield Rule("shipped_by_worker", orders(0, 60), Over("eventually", (0, 10), keyed(SHIPPED, worker)))
    yield Rule("billed_by_worker", orders(20, 60), Over("eventually", (0, 12), keyed(BILLED, worker)))
    yield Rule("stamped_by_worker", orders(40, 60), Span(Not(keyed(BILLED, worker)), "until", (0, 9), keyed(STAMPED, worker)))
    yield Rule("shipped_anywhere", orders(50, 85), Over("eventually", (0, 9), keyed(SHIPPED, "all")))
    yield Rule("billed_in_a_region", orders(80, 90), Over("eventually", (1, 8), keyed(BILLED, "regions")))
    yield Rule("not_stamped_at_once", orders(90, 95), Over("always", (0, 2), Not(keyed(STAMPED, "all"))))
    yield Rule("shipped_at_most_once", orders(90, 100), Count((0, 10), keyed(SHIPPED, "all"), "<=", 1))
    yield Rule("shipped_and_billed", orders(0, 14), Join(Over("eventually", (0, 10), keyed(SHIPPED, "all")), "and",
                                                        Over("eventually", (0, 40), keyed(BILLED, "regions"))))
    yield Rule("serial_is_new", orders(0, 10), Count((-8, 0), keyed(("order", "serial"), "regions"), "<=", 1))
    yield Rule("billed_in_one_place", orders(10, 13), Over("always", (0, 6), Nodes(keyed(BILLED, "all"), "<=", 1)))
    yield Rule("runs_once", Atom("started", "all"), Over("always", (0, 3), Nodes(running(Field("job")), "<=", 1)))
    yield Rule("runs_again", Atom("stopped", "all"), Over("eventually", (0, 5), running(Field("job"), "regions")))


def global_rules():
    for job in map(job_name, range(4)):
        yield Rule(f"one_runs_{job}", "epoch", Nodes(running(job), "==", 1))
        yield Rule(f"ran_since_alarm_{job}", "epoch", Span(running(job, "regions"), "since", (0, 8), alarm(5)))
        yield Rule(f"starts_well_{job}", "start", Over("always", (20, 400), Nodes(running(job), "<=", 2)))
        yield Rule(f"ever_at_s0_{job}", "start", Over("eventually", None, Join(running(job, "s0"), "and", alarm(7, "regions"))))
        yield Rule(f"never_four_{job}", "start", Over("always", None, Nodes(running(job), "<=", 3)))
    yield Rule("few_alarms", "epoch", Count((-3, 2), alarm(0), "<=", 3))
    yield Rule("alarms_apart", "epoch", Nodes(alarm(0), "<=", 1))
    yield Rule("calm_until_settled", "epoch", Span(Not(alarm(8, "regions")), "until", (0, 10), alarm(0, "settlement")))
    yield Rule("alarm_at_r1_soon", "epoch", Over("eventually", (0, 15), alarm(0, "r1")))


def order_rules():
    return [*triggered_rules(), *global_rules()]


def count_rules():
    """For `--counts`: many more questions to every node, whose verdicts rest on everybody's silence."""
    yield Rule("all_shipped_once", orders(0, 50), Count((0, 10), keyed(SHIPPED, "all"), "<=", 1))
    yield Rule("all_billed_exactly_once", orders(30, 70), Count((-3, 14), keyed(BILLED, "all"), "==", 1))
    yield Rule("all_stamped_twice", orders(60, 100), Count((2, 25), keyed(STAMPED, "all"), ">=", 2))
    yield Rule("all_stamped_in_one_place", orders(70, 80), Over("always", (0, 5), Nodes(keyed(STAMPED, "all"), "<=", 1)))
    yield Rule("all_ordered_before", Atom("billed", "all"), Count((-12, 0), keyed(("order", "code"), "all"), "==", 1))


def job_name(number):
    return f"job-{number}"


def crew(nodes, version):
    """A group whose members differ in every version."""
    return Group("crew", tuple(node for number, node in enumerate(nodes) if (number + version) % 3))


def late_event(version):
    """Every version after the first declares one more event."""
    return f"audited_{version}"


def declarations(version):
    """An event may be declared anywhere, so the added ones come first in every other version."""
    added = "".join(f"event {late_event(v)}(serial: int, by: text)\n" for v in range(2, version + 1))
    return added + DECLARATIONS if version % 2 else DECLARATIONS + added


def changing_rules(nodes, version):
    """Every version changes all of these, most of them only by changing the crew."""
    members = crew(nodes, version)
    yield Rule("crew_orders", orders(0, 15, members), Over("eventually", (0, 10), keyed(SHIPPED, Field("worker"))))
    yield Rule("crew_ships", orders(60, 80), Over("eventually", (0, 9), keyed(SHIPPED, members)))
    yield Rule("crew_ships_some_day", orders(99, 100), Over("eventually", None, keyed(SHIPPED, members)))
    yield Rule("crew_runs", "epoch", Nodes(running(job_name(0), members), "==", 1))
    yield Rule("crew_had_alarms", "epoch", Count((-10 - 15 * (version % 3), 0), alarm(4, members), ">=", 4))
    yield Rule("crew_starts_calm", "start", Over("always", (0, 12), Not(alarm(9, members))))
    yield Rule("crew_runs_some_day", "start", Over("eventually", None, running(job_name(1), members)))
    yield Rule("crew_never_runs_twice", "start", Over("always", None, Nodes(running(job_name(2), members), "<=", 1)))
    if version > 1:
        audited = late_event(version), "serial"
        yield Rule("audited", orders(0, 20), Over("eventually", (0, 6), keyed(audited, Field("worker"))))
        yield Rule("audit_has_an_order", Atom(audited[0], "all"), Over("once", (0, 3), keyed(("order", "serial"), "regions")))
        yield Rule("audits_go_on", "epoch", Over("once", (0, 1), Atom(audited[0], members)))
    if version > 2:
        yield Rule("was_audited", Atom("billed", "settlement"), Count((-20, 0), Atom(late_event(version - 1), "here"), ">=", 10))
        yield Rule("audited_anywhere", orders(15, 25), Over("eventually", (0, 6), keyed((late_event(version - 1), "serial"), "all")))


class OrderWorkload(Workload):
    """Adds orders, jobs and alarms to the payments, and more gaps and restatements."""

    def __init__(self, groups, seed, rate, logins, orders_a_second, bursts, first_epoch, additions):
        super().__init__(groups, seed, rate, logins, bursts, first_epoch, additions)
        self._orders, self._nodes = round(orders_a_second * EPOCH_S), list(self._batches)
        self._serials, self._runs_at, self._declared = Counter(), {}, []

    def declare(self, version):
        """Ledgers send the version's new event at once, before its first epoch."""
        with self._lock:
            self._declared.append(late_event(version))

    def _next_epoch(self):
        r = self._random
        for _ in range(self._orders):
            self._plan_order()
        for job in map(job_name, range(JOBS)):
            if job not in self._runs_at or self._chance(0.04):
                self._plan_move(job)
        for node in self._nodes:
            if self._chance(0.05):
                self._plan(node, 0, "alarm", level=r.randrange(10))
            if self._chance(0.01):  # with no gap before it
                self._restate_at.setdefault(node, self._epoch)
        super()._next_epoch()

    def _plan_order(self):
        r = self._random
        region, worker, size = r.choice(self._regions), r.choice(self._nodes), r.randrange(100)
        issuer = r.choice(self._regions) if self._chance(0.02) else region
        self._serials[issuer] += r.choice((1,) * 30 + (0, 0, 2, -3, 1000))
        serial = self._regions.index(issuer) * 10**9 + self._serials[issuer]
        keys = {"serial": serial, "code": f"ORD-{issuer}-{self._serials[issuer]:05}", "ticket": str(uuid.UUID(int=(7 << 100) + serial))}
        self._plan(region, 0, "order", **keys, size=size, worker=worker)
        for event, key in (SHIPPED, BILLED, STAMPED):
            for _ in range(r.choice((1,) * 12 + (0, 2))):
                self._plan(r.choice(self._nodes) if self._chance(0.08) else worker, r.randrange(12), event, **{key: keys[key]})
        if size < 20:
            for event in self._declared[-2:]:
                self._plan(worker, r.randrange(8), event, serial=serial, by=region)

    def _plan_move(self, job):
        old, self._runs_at[job] = self._runs_at.get(job), self._random.choice(self._nodes)
        if old:
            self._plan(old, self._random.randrange(6), "stopped", job=job)
        self._plan(self._runs_at[job], self._random.randrange(8), "started", job=job)

    def _cut(self, node, events):
        batches = super()._cut(node, events)
        if batches[-1]["end"] == "seal" and self._chance(0.001):
            batches[-1]["end"] = "gap"
            self._restate_at[node] = self._epoch + self._random.randrange(1, 8)
        return batches
