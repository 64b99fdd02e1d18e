"""A ledger: sends one node's batches as they fall due, and records every exchange."""
import json
import threading
import time
from collections import namedtuple

from .trace import last_epoch_of, position_after
from .web import NO_ANSWER, Caller
from .workload import EPOCH_S

MOST_BATCHES_A_REQUEST = 40
MOST_WEIGHT_A_REQUEST = 20_000
GIVE_UP_S = 3
TRY_AGAIN = (NO_ANSWER, 307, 429, 503)
Excess = namedtuple("Excess", "limit batches")  # a request that is over the limit of that name


def encode(batches):
    return "\n".join(json.dumps(batch) for batch in batches).encode()


class Ledger(threading.Thread):
    """It never sends an acknowledged batch again, unless it has been told that its node's only disk was lost."""

    def __init__(self, node, deployment, workload, recorder, origin):
        super().__init__(daemon=True)
        self.node, self._workload, self._recorder, self._origin = node, workload, recorder, origin
        self._seats, self._token = deployment.seats[node], deployment.tokens[f"ledger:{node}"]
        self._caller, self._target, self._failures = Caller(deployment), self._seats[0], 0
        self.sent, self.acknowledged = [], 0  # the batches sent at least once, and how many of them are saved
        self.silent = self.closing = self.closed = False
        self.ahead_through = 0  # epochs up to this one are sent without waiting for the clock
        self.after_loss = None  # or "resend", "gap" or "skip"

    def position(self):
        return position_after(self.sent[self.acknowledged - 1]) if self.acknowledged else (self._workload.first_epoch, 0)

    def lag_s(self):
        return self._recorder.now() - self._origin - (self.position()[0] - self._workload.first_epoch) * EPOCH_S

    def run(self):
        while not self.closed:
            if not self.silent:
                self._draw()
            pending = self.sent[self.acknowledged:self.acknowledged + MOST_BATCHES_A_REQUEST]
            if not pending:
                time.sleep(0.01)
            elif not self._send(pending):
                return

    def _draw(self):
        while len(self.sent) - self.acknowledged < MOST_BATCHES_A_REQUEST and not (self.sent and self.sent[-1].get("close")):
            batch = self._workload.batch(self.node, len(self.sent))
            if self._due(batch) > self._recorder.now() and batch["epoch"] > self.ahead_through and not self.closing:
                return
            self._append({**batch, "close": True} if self.closing else batch)

    def _append(self, batch):
        self._recorder.write(f"batches-{self.node}", due=self._due(batch), batch=batch)
        self.sent.append(batch)

    def _due(self, batch):
        return self._origin + (last_epoch_of(batch) + 1 - self._workload.first_epoch) * EPOCH_S

    def _send(self, batches):
        reply = self._post(batches)
        if reply.status == 200:
            self.acknowledged += len(batches)
            self.closed = batches[-1].get("close", False)
        elif reply.status == 409 and self.after_loss:
            self._repair((reply.json()["epoch"], reply.json()["offset"]))
        elif reply.status not in TRY_AGAIN:
            return False
        return True

    def _timeout_s(self):
        """Impatient at first, to find a new leader soon; then patient, so that a merely slow node gets its turn."""
        return 1 if self._failures < 12 else 5

    def _post(self, batches, kind="send", **notes):
        began = self._recorder.now()
        reply = self._caller.call(self._target, "/v1/batches", self._token, encode(batches), self._timeout_s())
        self._recorder.write(f"exchanges-{self.node}", kind=kind, began=began, process=self._target, status=reply.status, **notes,
                             first=(batches[0]["epoch"], batches[0]["offset"]), end=position_after(batches[-1]), reply=reply.text)
        self._failures = 0 if reply.status == 200 else self._failures + 1
        if reply.status in (NO_ANSWER, 307, 503):
            self._target = reply.moved_to or self._seats[(self._seats.index(self._target) + 1) % len(self._seats)]
        if reply.status != 200:
            time.sleep(0.03)
        return reply

    def _skip(self, position):
        """Its site was lost, and its node has ended all before this position as a gap. It may be beyond all that was sent."""
        while position_after(self.sent[-1]) < position or self.sent[-1]["end"] == "more":
            self._append(self._workload.batch(self.node, len(self.sent)))
        self._recorder.write("skips", node=self.node, position=position)
        gap = {"node": self.node, "offset": 0, "end": "gap", "events": [], "through": last_epoch_of(self.sent[-1])}
        self._recorder.write("gaps", gap={**gap, "epoch": self._workload.first_epoch})
        while position[0] <= gap["through"] and self._post([{**gap, "epoch": position[0]}]).status in TRY_AGAIN:
            pass
        self.acknowledged, self.after_loss = len(self.sent), None

    def _repair(self, position):
        if self.after_loss == "skip":
            self._skip(position)
            return
        starts = [(batch["epoch"], batch["offset"]) for batch in self.sent]
        if self.after_loss == "resend":
            self.acknowledged = starts.index(position)
            return
        while self.sent[-1]["end"] == "more":
            self._append(self._workload.batch(self.node, len(self.sent)))
        through = last_epoch_of(self.sent[-1])
        gap = {"node": self.node, "epoch": position[0], "offset": position[1], "end": "gap", "events": []}
        if through > position[0]:
            gap["through"] = through
        self._recorder.write("gaps", gap=gap)
        while self._post([gap]).status in TRY_AGAIN:
            pass
        self.acknowledged = len(self.sent)


class HostileLedger(Ledger):
    """Also sends very large batches, and requests that are over a limit. If it `gives_up`, it ends as gaps what there is no room for."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.gives_up, self._drawn, self._refused_since = False, 0, None

    def _draw(self):
        while not (self.sent and self.sent[-1].get("close")):
            pending, batch = self.sent[self.acknowledged:], self._workload.batch(self.node, self._drawn)
            if isinstance(batch, Excess):
                if pending or self._post(batch.batches, "excess", limit=batch.limit, position=self.position()).status in TRY_AGAIN:
                    return
            elif len(pending) >= MOST_BATCHES_A_REQUEST or (pending and sum(map(weight, [*pending, batch])) > MOST_WEIGHT_A_REQUEST):
                return
            elif self._due(batch) > self._recorder.now() and batch["epoch"] > self.ahead_through and not self.closing:
                return
            else:
                self._append({**batch, "close": True} if self.closing else batch)
            self._drawn += 1

    def _timeout_s(self):
        return 10

    def _post(self, batches, kind="send", **notes):
        reply, now = super()._post(batches, kind, **notes), self._recorder.now()
        self._refused_since = (self._refused_since or now) if reply.status == 429 else None
        if self.gives_up and now - (self._refused_since or now) > GIVE_UP_S and any(batch["events"] for batch in batches):
            self._give_up()
        return reply

    def _give_up(self):
        """It makes sure that none of them is saved. Then one gap stands for them, and for all else that is due."""
        epoch, offset = self.position()
        saved = self._caller.call(self._target, f"/v1/nodes/{self.node}/position", self._token)
        if saved.status != 200 or (saved.json()["epoch"], saved.json()["offset"]) != (epoch, offset):
            return
        last = self.sent[-1]
        while last["end"] == "more" or self._due(last) < self._recorder.now():
            last, self._drawn = self._workload.batch(self.node, self._drawn), self._drawn + 1
        self._recorder.write(f"batches-{self.node}", withdrawn_from=self.acknowledged)
        del self.sent[self.acknowledged:]
        self._append({"node": self.node, "epoch": epoch, "offset": offset, "end": "gap", "events": [], "through": last_epoch_of(last)})
        self._refused_since = None


def weight(batch):
    """In small events. A batch that ends with a document fills a request by itself."""
    return len(batch["events"]) + MOST_WEIGHT_A_REQUEST * any("t0" in event for event in batch["events"][-1:])
