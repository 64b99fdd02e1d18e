"""The record of a run: a folder of streams, each a file of JSON lines, stamped by the driver's one monotonic clock."""
import json
import threading
import time
from collections import namedtuple
from functools import cache

from .trace import Instance

Received = namedtuple("Received", "instance verdict version at process")


@cache  # every subscriber gets the same lines
def _verdict_in(text):
    line = json.loads(text)
    if "verdict" not in line:  # a notice or a refusal, which check_subscriber looks at
        return None
    return Instance(line["rule"], line.get("node"), line["epoch"], line.get("index")), line["verdict"], line["version"]


def received_by(entries):
    """The verdicts in a subscriber's stream."""
    for entry in entries:
        for verdict in filter(None, map(_verdict_in, entry.get("lines", ()))):
            yield Received(*verdict, entry["at"], entry["process"])


class Recorder:
    def __init__(self, folder):
        folder.mkdir()
        self._folder, self._files, self._lock = folder, {}, threading.Lock()
        self._began = time.monotonic()

    def now(self):
        return time.monotonic() - self._began

    def write(self, stream, **entry):
        line = json.dumps({"at": self.now(), **entry}) + "\n"
        with self._lock:
            if stream not in self._files:
                self._files[stream] = open(self._folder / f"{stream}.jsonl", "a", buffering=1)
            self._files[stream].write(line)


class Record:
    def __init__(self, folder):
        self._folder = folder

    def read(self, stream):
        path = self._folder / f"{stream}.jsonl"
        return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def batches(self, node):
        """What a ledger sent, less what its node refused for want of room and it then gave up."""
        kept = []
        for entry in self.read(f"batches-{node}"):
            if "withdrawn_from" in entry:
                del kept[entry["withdrawn_from"]:]
            else:
                kept.append(entry)
        return kept

    def streams(self, prefix):
        return sorted(path.stem for path in self._folder.glob(f"{prefix}*.jsonl"))
