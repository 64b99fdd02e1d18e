"""An endless, seeded stream of batches for each node. Many payments go wrong, so that a lost event changes a verdict."""
import random
import threading
import uuid
from collections import defaultdict, namedtuple

EPOCH_S = 0.1
SHARDS = 4
EVENTS_PER_PAYMENT = 4
USERS = 1000
BLOCKS_AN_EPOCH = 2
EPOCHS_A_BURST = 50
Step = namedtuple("Step", "region payee settle held settled posted")


def topology(nodes):
    settlement = [f"s{i}" for i in range(max(2, nodes // 5))]
    regions = [f"r{i}" for i in range(nodes - len(settlement))]
    return {"nodes": regions + settlement, "groups": {"regions": regions, "settlement": settlement}}


class Workload:
    def __init__(self, groups, seed, rate, logins=0, bursts=0, first_epoch=0, additions=()):
        """Each of the `additions` plans more events in every epoch, and draws them by itself."""
        self._additions = additions
        self._random, self._logins, self._bursts = random.Random(seed), round(logins * EPOCH_S), bursts
        self._regions, self._settlement = groups["regions"], groups["settlement"]
        self._payments = max(1, round(rate * EPOCH_S / EVENTS_PER_PAYMENT))
        self._epoch = self.first_epoch = first_epoch
        self._planned = defaultdict(list)  # (node, epoch) -> events
        self._batches = {node: [] for node in self._regions + self._settlement}
        self._primary = {}  # shard -> region
        self._held = defaultdict(set)  # region -> the shards that it is primary for
        self._restate_at, self._quiet_until = {}, defaultdict(int)
        self._lock = threading.Lock()

    def batch(self, node, number):
        with self._lock:
            while len(self._batches[node]) <= number:
                self._next_epoch()
            return self._batches[node][number]

    def declare(self, version):
        """Learns of a new version of the rules, which makes no difference to payments."""

    def _chance(self, p):
        return self._random.random() < p

    def _plan(self, node, delay, kind, /, **fields):
        self._planned[node, self._epoch + delay].append({"type": kind, **fields})

    def _next_epoch(self):
        for _ in range(self._payments):
            self._plan_payment()
        if self._bursts and self._chance(1 / EPOCHS_A_BURST):
            self._plan_burst()
        if self._logins:
            self._plan_logins()
        for addition in self._additions:
            addition.plan_epoch(self._plan)
        for shard in range(SHARDS):
            if shard not in self._primary or self._chance(0.03):
                self._plan_handover(shard)
        for node in self._batches:
            events = self._planned.pop((node, self._epoch), [])
            if self._epoch >= self._quiet_until[node]:
                self._batches[node] += self._cut(node, events)
        self._epoch += 1

    def _plan_burst(self):
        """Most of these payments keep in step, so that the first region, a settlement node and a payee each get a very large epoch."""
        r = self._random
        step = Step(self._regions[0], r.choice(self._regions[:2]), r.choice(self._settlement), r.randrange(4), r.randrange(12), r.randrange(6))
        for _ in range(self._bursts):
            self._plan_payment(step if self._chance(0.95) else None)

    def _plan_payment(self, step=None):
        r = self._random
        region, payee, settle = step[:3] if step else (r.choice(self._regions), r.choice(self._regions), r.choice(self._settlement))
        key, amount = str(uuid.UUID(int=r.getrandbits(128), version=4)), r.randrange(1000)
        ref = r.choice(("hot", "")) if self._chance(0.002) else f"réf-{r.randrange(10**7)}"
        account = r.randrange(5) if self._chance(0.01 if step else 0.1) else r.randrange(10**12)
        held = step.held if step else r.randrange(4)
        self._plan(region, 0, "authorised", id=key)
        self._plan(region, held, "hold", id=key, account=account, amount=amount, ref=ref, settle=settle, payee=payee, memo="payload")
        if self._chance(0.04):
            return
        settled = held + (r.choice((19, 20, 21, 31, 200)) if self._chance(0.08) else step.settled if step else r.randrange(12))
        if self._chance(0.12):
            self._plan(settle, settled, "release", id=key)
            if self._chance(0.7):
                return
        for again in range(2 if self._chance(0.05) else 1):
            self._plan(settle, settled + again * r.randrange(5), "capture", id=key.upper() if self._chance(0.1) else key,
                       amount=amount + self._chance(0.05), origin=payee if self._chance(0.05) else region)
        if self._chance(0.95):
            self._plan(payee, settled + (step.posted if step else r.randrange(6)), "posted", ref=ref)

    def _plan_logins(self):
        """Two regions take most logins, so that owners with many triggers and owners with few ask about the same events."""
        r = self._random
        for _ in range(self._logins):
            region = r.choice(self._regions[:2] if self._chance(0.8) else self._regions)
            self._plan(region, 0, "login", user=r.randrange(USERS), risk=r.randrange(10))
        for _ in range(BLOCKS_AN_EPOCH):
            user = r.randrange(USERS)
            for _ in range(2 if self._chance(0.3) else 1):
                self._plan(r.choice(self._regions), r.randrange(3), "blocked", user=user)

    def _plan_handover(self, shard):
        old, new = self._primary.get(shard), self._random.choice(self._regions)
        if old != new:
            if old:
                self._plan(old, self._random.randrange(8), "demoted", shard=shard)
            self._plan(new, self._random.randrange(12), "promoted", shard=shard)
            self._primary[shard] = new

    def _cut(self, node, events):
        """One epoch's batches: now and then a gap, a restatement, a run of empty epochs, or several parts."""
        r, epoch = self._random, self._epoch
        restated = [{"type": "promoted", "shard": s} for s in sorted(self._held[node])]
        self._held[node] = {shard for shard, region in self._primary.items() if region == node}
        last = {"node": node, "epoch": epoch, "end": "seal"}
        if self._restate_at.get(node, epoch + 1) <= epoch:
            del self._restate_at[node]
            events, last["restate"] = restated + events, True
        if self._chance(0.001):
            events, last["end"] = events[:len(events) // 2], "gap"
            self._restate_at[node] = epoch + r.randrange(1, 20)
        if self._chance(0.002 if last["end"] == "seal" else 0.5):
            last["through"] = epoch + r.randrange(1, 4)
            self._quiet_until[node] = last["through"] + 1
        cuts = sorted(r.randint(0, len(events)) for _ in range(r.choice((0, 0, 0, 1, 2))))
        starts = [0, *sorted(set(cuts) - {0})]
        parts = [{"node": node, "epoch": epoch, "offset": a, "end": "more", "events": events[a:b]} for a, b in zip(starts, starts[1:])]
        return parts + [{**last, "offset": starts[-1], "events": events[starts[-1]:]}]


class UnbrokenWorkload(Workload):
    """For sources, whose writers know no epochs: each is one batch, and none is a gap."""

    def _cut(self, node, events):
        return [{"node": node, "epoch": self._epoch, "offset": 0, "end": "seal", "events": events}]
