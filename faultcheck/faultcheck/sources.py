"""For `--sources`: every node takes plain JSON records from two writers, and keeps its own epochs.

What the node must make of the records is recorded as its batches, each at the first moment at which it may be sealed.
So all the checks of a ledger's node apply, and a seal that comes sooner is a guess.
"""
import gzip
import itertools
import json
import random
import threading
import time
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from typing import Optional
from urllib.parse import urlencode

from . import mapped
from .amender import Amender
from .delay_checks import GRACE_S
from .driver import Driver
from .ledger import TRY_AGAIN, encode
from .rules import TOPIC_KINDS, Business
from .trace import position_after
from .web import Caller

EPOCH_US, LATENESS_US = 100_000, 1_000_000
CUT_LATENESS_US = 4_000_000  # A cut waits for no producer, so this must cover their delays too.
HELD_US = 600_000  # the longest that a writer holds a record back
WRITERS = 2
TIMEOUT_S, RETRY_S = 1.5, 3
MOST_RECORDS_A_POST = 2000
SEQUEL_EPOCHS = 400  # more than the longest window of a payment
POSTS_TO_BE_KNOWN, SELDOM_S = 6, 2.5  # A seldom writer is silent for longer than the lateness, once its node knows it.


def present_epoch():
    return time.time_ns() // 1000 // EPOCH_US


def lateness_us(kind: str) -> int:
    """An exact source has none, but its writers take as long to pass an epoch."""
    return CUT_LATENESS_US if kind == "cut" else LATENESS_US


def source_settings(node, kind):
    common = {"at": node, "type": "/meta/name", "fields": "/data", "time": "/meta/at", "states": "off"}
    names = [f"w{number}" for number in range(WRITERS)]
    if kind == "exact":
        return {"from": "http", **common, "writers": names, "exact": True}
    common["lateness"] = f"{lateness_us(kind) // 1000}ms"
    if kind in TOPIC_KINDS:
        return {"from": "kafka", **common, "topic": node, "properties": "kafka.properties", **({"idle": "cut"} if kind == "cut" else {})}
    return {"from": "http", **common, **({} if kind == "keyed" else {"id": "/meta/id"}), "retry": f"{RETRY_S}s",
            "writers": "any" if kind in ("any", "seldom") else names}


class SourceAmender(Amender):
    """Each change also starts its rules at once, says who made it, and alters every source in a way that may cost no verdict."""

    def _post(self, version, addition="", caller=None, **fields):
        sources = [{**source, "max_ahead": f"{60 + version}s"} for source in all_settings(self._deployment.business)]
        return super()._post(version, addition, caller, **fields, sources=json.dumps({"sources": sources}), start="now", by="the fault check", why=f"<{version}>")


def all_settings(business: Business) -> list[dict]:
    plain = [source_settings(node, kind) for node, kind in business.sources.items()]
    return [mapped.settings(source, business.text(1)) for source in plain] if business.is_mapped else plain


def as_time(time_us: int) -> str:
    return (datetime.fromtimestamp(0, timezone.utc) + timedelta(microseconds=time_us)).isoformat()


def as_record(event, time_us):
    return {"meta": {"name": event["type"], "at": as_time(time_us), "id": time_us}, "data": {k: v for k, v in event.items() if k != "type"}}


class Writer(threading.Thread):
    """Posts its records as they fall due, and each post again until it is acknowledged. A record of no declared type gives its time."""

    def __init__(self, source, number, deployment, recorder):
        super().__init__(daemon=True)
        self._source, self._number, self._recorder, self._random = source, number, recorder, random.Random(f"{source.node} {number}")
        self._deployment, self._caller, self._target = deployment, Caller(deployment), deployment.seats[source.node][0]
        self._waiting, self._lock = [], threading.Lock()  # of (when it is to be sent, its time, the record)
        self.stated = self.acknowledged = 0  # the greatest time that it has sent, and that is saved
        self._posts = 0

    def owe(self, send_at, time_us, record):
        with self._lock:
            self._waiting.append((send_at, time_us, record))

    def run(self):
        while not self._source.closed:
            time.sleep(0.01)
            if not self._source.silent and self._source.drawn_us > self.stated:
                records, self.stated = self._take(self._source.drawn_us)
                self._source.note_what_may_be_sealed()
                if not self._deliver([*records, self._source.tick(self.stated)]):
                    return
                self.acknowledged = self.stated
                self._source.note_what_is_owed()
                self._posts += 1
                if self._source.kind == "seldom" and self._number and self._posts > POSTS_TO_BE_KNOWN and len(records) < MOST_RECORDS_A_POST:
                    time.sleep(SELDOM_S)

    def _take(self, until):
        with self._lock:
            self._waiting.sort(key=lambda waiting: waiting[:2])
            until = min([until, *(send_at for send_at, *_ in self._waiting[MOST_RECORDS_A_POST:MOST_RECORDS_A_POST + 1])])
            records = [record for send_at, _, record in self._waiting if send_at <= until]
            del self._waiting[:len(records)]
        return records, until

    def _deliver(self, records):
        return self._send(records, f"w{self._number}-{self._posts}" if self._source.kind == "keyed" else None)

    def _send(self, records: list, key: Optional[str], query: str = "") -> bool:
        is_mapped = self._deployment.business.is_mapped
        body, counts = (gzip.compress(encode(records)), mapped.counts(records)) if is_mapped else (encode(records), {"records": len(records)})
        headers = {**({"Idempotency-Key": key} if key and not query else {}), **({"Content-Encoding": "gzip"} if is_mapped else {})}
        while not self._source.closed:
            node, began = self._source.node, self._recorder.now()
            reply = self._caller.call(self._target, f"/v1/nodes/{node}/events?writer=w{self._number}{query}",
                                      self._deployment.tokens[f"ledger:{node}"], body, TIMEOUT_S, headers)
            self._recorder.write(f"posts-{node}", kind="send", began=began, writer=self._number, process=self._target, **counts,
                                 stated=self.stated, key=key, status=reply.status, reply=reply.text)
            if reply.status not in TRY_AGAIN:
                return reply.status == 200
            self._target = reply.moved_to or self._random.choice(list(self._deployment.processes))
            time.sleep(0.05)
        return False


class ExactWriter(Writer):
    """Numbers its posts, and states the time of the oldest record that it still holds. It sends some posts twice."""

    def _take(self, until: int) -> tuple:
        records, until = super()._take(until)
        with self._lock:
            return records, min([until, *(time_us for _, time_us, _ in self._waiting)])

    def _deliver(self, records: list) -> bool:
        query = "&" + urlencode({"seq": self._posts + 1, "until": as_time(self.stated)})
        return all(self._send(records, f"w{self._number}-{self._posts}", query) for _ in range(2 if self._random.random() < 0.05 else 1))


class Source(threading.Thread):
    """Stands for a node's ledger: deals its events out to the writers, and watches how far the node has sealed."""

    def __init__(self, node, deployment, workload, recorder, writer_type):
        super().__init__(daemon=True)
        self.node, self._deployment, self._workload, self._recorder = node, deployment, workload, recorder
        self.kind, self._random = deployment.business.sources[node], random.Random(f"{deployment.business.rule_seed} {node}")
        self._caller, self._target, self._lock = Caller(deployment), deployment.seats[node][0], threading.Lock()
        self._writers = [writer_type(self, number, deployment, recorder) for number in range(WRITERS)]
        self._types = list(mapped.fields_by_type(deployment.business.text(1)))
        self.silent = self.closed = False
        self._unix_origin, self.drawn_us = time.time() - recorder.now(), 0
        self._sealed = self._owed = deployment.business.first_epoch
        self._sealable = workload.first_epoch
        self._record({"node": node, "epoch": self._sealed, "through": self._sealable - 1, "offset": 0, "end": "seal", "events": []}, at=0)

    def lag_s(self):
        return time.time() - (self._sealed * EPOCH_US + lateness_us(self.kind)) / 1e6

    def run(self):
        for thread in [*self._writers, threading.Thread(target=self._watch, daemon=True)]:
            thread.start()
        for number in itertools.count():
            batch = self._batch(number)
            time.sleep(max(0, (batch["epoch"] + 1) * EPOCH_US / 1e6 - time.time()))
            if not all(writer.is_alive() for writer in self._writers):
                return
            self._deal(batch)

    def _batch(self, number: int) -> dict:
        batch = self._workload.batch(self.node, number)
        return mapped.with_gaps(batch) if self._deployment.business.is_mapped else batch

    def note_sequel(self) -> None:
        """What the node would have been sent next. It shows which open instances further events could decide."""
        with self._lock:
            first = self._sealable - self._workload.first_epoch
            for number in range(first, first + SEQUEL_EPOCHS):
                self._recorder.write(f"sequel-{self.node}", batch=self._batch(number))

    def record_of(self, events: list, time_us: int) -> dict:
        return mapped.as_record(events, time_us) if self._deployment.business.is_mapped else as_record(events[0], time_us)

    def tick(self, time_us: int) -> dict:
        return mapped.as_record([], time_us, "tick") if self._deployment.business.is_mapped else as_record({"type": "tick"}, time_us)

    def _deal(self, batch):
        """Some are held back for most of the lateness, and some are repeated. A topic has no ids, so only its offsets keep out repeats."""
        r = self._random
        runs = mapped.runs(batch["events"], self._types) if self._deployment.business.is_mapped else [[event] for event in batch["events"]]
        if batch["end"] == "gap":
            time_us = batch["epoch"] * EPOCH_US + r.randrange(EPOCH_US)
            r.choice(self._writers).owe(time_us, time_us, mapped.bad_record(time_us))
        for index, run in enumerate(runs):
            time_us = batch["epoch"] * EPOCH_US + index * EPOCH_US // len(runs)
            for _ in range(2 if self.kind not in (*TOPIC_KINDS, "keyed", "exact") and r.random() < 0.02 else 1):
                r.choice(self._writers).owe(time_us + (r.randrange(HELD_US) if r.random() < 0.1 else 0), time_us, self.record_of(run, time_us))
        self.drawn_us = (batch["epoch"] + 1) * EPOCH_US

    def note_what_may_be_sealed(self):
        """Named writers must all have passed an epoch by the lateness. Exact ones need only have passed it, and any others have sent all its events."""
        with self._lock:
            passed = min(writer.stated for writer in self._writers) - {"exact": 0, "any": HELD_US, "seldom": HELD_US, "cut": HELD_US}.get(self.kind, LATENESS_US)
            while self._sealable < passed // EPOCH_US:
                self._record(self._batch(self._sealable - self._workload.first_epoch))
                self._sealable += 1

    def _record(self, batch, **at):
        due = (position_after(batch)[0] * EPOCH_US + lateness_us(self.kind)) / 1e6 - self._unix_origin
        self._recorder.write(f"batches-{self.node}", due=due, batch=batch, **at)

    def note_what_is_owed(self):
        with self._lock:
            passed = (min(writer.acknowledged for writer in self._writers) - (0 if self.kind == "exact" else lateness_us(self.kind))) // EPOCH_US
            if passed > max(self._owed, self._workload.first_epoch):
                self._recorder.write(f"passed-{self.node}", kind="send", status=200, first=(self._owed, 0), end=(passed, 0))
                self._owed = passed

    def _watch(self):
        while not self.closed:
            began = self._recorder.now()
            reply = self._caller.call(self._target, f"/v1/nodes/{self.node}/position", self._deployment.tokens["reader"], timeout=1)
            self._recorder.write(f"exchanges-{self.node}", kind="position", began=began, process=self._target, status=reply.status, reply=reply.text)
            if reply.status == 200:
                self._sealed = reply.json()["epoch"]
            else:
                self._target = reply.moved_to or self._random.choice(self._deployment.seats[self.node])
            time.sleep(0.25)


class SourceDriver(Driver):
    def start(self, *arguments):
        """Until every source seals, the cluster is not yet healthy."""
        super().start(*arguments)
        self.await_health()

    def _make_ledgers(self, out_of_phase):
        """Nothing has happened between the cluster's first epoch and now."""
        self.workload = replace(self.deployment.business, first_epoch=present_epoch() + 2).workload(self._seed, self._rate)
        return {node: Source(node, self.deployment, self.workload, self.recorder, self._writer_type(node)) for node in self.deployment.seats}

    def _writer_type(self, node):
        return ExactWriter if self.deployment.business.sources[node] == "exact" else Writer

    def _probers(self):
        return []

    def halt(self) -> None:
        super().halt()
        for source in self.ledgers.values() if self.deployment.business.is_mapped else ():
            source.note_sequel()

    def _settle(self):
        """The writers never stop. What is due by now is owed, and later verdicts need only be right."""
        self.recorder.write("phases", phase="open-ended")
        time.sleep(2 * GRACE_S)
