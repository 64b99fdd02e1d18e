"""Asks for what must be harmless or refused, at any replica and all through the faults."""
import random
import threading
import time

from .ledger import encode
from .trace import position_after
from .web import Caller

# If one of these were ever saved, it would break a rule and contradict the ledger's real batch.
POISON = {"type": "promoted", "shard": 99}


class Prober(threading.Thread):
    def __init__(self, ledger, deployment, recorder, seed):
        super().__init__(daemon=True)
        self._ledger, self._deployment, self._recorder = ledger, deployment, recorder
        self._random, self._caller = random.Random(f"{seed}{ledger.node}"), Caller(deployment)
        self._token = deployment.tokens[f"ledger:{ledger.node}"]

    def run(self):
        probes = [self._position] * 6 + [self._repeat, self._contradict, self._skip, self._malformed, self._intrude, self._snoop]
        while self._ledger.is_alive() and not self._ledger.closing:
            time.sleep(0.1)
            if self._ledger.acknowledged > 20:
                self._random.choice(probes)()

    def _ask(self, kind, path, token, batch=None):
        process, began = self._random.choice(self._deployment.seats[self._ledger.node]), self._recorder.now()
        reply = self._caller.call(process, path, token, batch and encode([batch]))
        self._recorder.write(f"exchanges-{self._ledger.node}", kind=kind, began=began, process=process, path=path, batch=batch,
                             status=reply.status, reply=reply.text[:500], content_type=reply.content_type)

    def _saved_batch(self):
        """Never the latest: sending that again could hide its loss."""
        saved = self._ledger.acknowledged
        return self._ledger.sent[self._random.randrange(max(0, saved - 300), max(1, saved - 5))]

    def _next_batch(self, *events):
        epoch, offset = position_after(self._ledger.sent[-1])
        return {"node": self._ledger.node, "epoch": epoch, "offset": offset, "end": "more", "events": events}

    def _position(self):
        self._ask("position", f"/v1/nodes/{self._ledger.node}/position", self._token)

    def _repeat(self):
        if self._deployment.journal != "local":
            self._ask("repeat", "/v1/batches", self._token, self._saved_batch())

    def _contradict(self):
        batch = self._saved_batch()
        if self._deployment.journal != "local" and batch["events"]:  # a lost local disk could not know better
            changes = [{"events": [POISON, *batch["events"][1:]]}]
            if batch["end"] != "more":
                changes.append({"end": "gap" if batch["end"] == "seal" else "seal"})
            self._ask("contradict", "/v1/batches", self._token, {**batch, **self._random.choice(changes)})

    def _skip(self):
        batch = self._next_batch(POISON)
        self._ask("skip", "/v1/batches", self._token, {**batch, "epoch": batch["epoch"] + 100_000, "offset": 0})

    def _malformed(self):
        flaw = self._random.choice([{"type": "promoted"}, {"type": "release", "id": "no uuid"}, {"type": "unheard_of"}, 7])
        self._ask("malformed", "/v1/batches", self._token, self._next_batch(POISON, flaw))

    def _intrude(self):
        tokens = self._deployment.tokens
        other = self._random.choice([node for node in self._deployment.seats if node != self._ledger.node])
        token = self._random.choice([None, "guess", self._token[:-1], tokens["reader"], tokens[f"ledger:{other}"]])
        self._ask("forbidden", "/v1/batches", token, self._next_batch(POISON))

    def _snoop(self):
        path = self._random.choice(["/v1/verdicts", "/v1/status", "/v1/process", "/metrics"])
        self._ask("forbidden", path, self._random.choice([None, "guess", self._token]))
