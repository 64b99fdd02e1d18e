"""Subscribers: read the verdict log, move from process to process by cursor, and record every line."""
import copy
import json
import random
import re
import socket
import subprocess
import threading
import time
from contextlib import suppress
from math import inf
from urllib.parse import urlencode

from .web import FAILURES, bearer, connect


class Subscriber(threading.Thread):
    """Leaves a process after `stay_s`, or when it fails or is silent for `silence_s`. With `stall_s`, it first stops reading for that long.

    One that is `partial` does not read to the end, and so is not owed every verdict.
    """

    def __init__(self, name, deployment, recorder, seed, stay_s=inf, stall_s=0, query=None, partial=False, silence_s=1.5, only_at=None):
        super().__init__(daemon=True)
        self._stream, self._deployment, self._recorder = f"subscriber-{name}", deployment, recorder
        self._random, self._stay_s, self._stall_s, self._query = random.Random(f"{seed}{name}"), stay_s, stall_s, query or {}
        self._cursor, self._stopping, self._silence_s = None, threading.Event(), silence_s
        self._socket, self._only_at = None, only_at
        recorder.write(self._stream, query=self._query, partial=partial)

    def run(self):
        while not self._stopping.is_set():
            self._read(self._only_at or self._random.choice(list(self._deployment.processes)), follow=True)
            time.sleep(0.02)

    def stop(self):
        self._stopping.set()
        if self._socket:
            with suppress(OSError):  # it has just been closed
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # below TLS, which another thread is reading

    def successor(self):
        """Another like this one, which has stopped, that goes on from its cursor."""
        successor = copy.copy(self)
        threading.Thread.__init__(successor, daemon=True)
        successor._stopping = threading.Event()
        return successor

    def read_to_end(self, process, patience_s):
        """One read that ends cleanly must have given all that was left."""
        deadline = time.monotonic() + patience_s
        while not self._read(process, follow=False) and time.monotonic() < deadline:
            time.sleep(0.2)

    def _read(self, process, follow):
        query = {**self._query, **({"after": self._cursor} if self._cursor else {}), **({"follow": "true"} if follow else {})}
        connection = connect(self._deployment, process, self._silence_s if follow else 20)
        try:
            connection.request("GET", f"/v1/verdicts?{urlencode(query)}", headers=bearer(self._deployment.tokens["reader"]))
            self._socket = connection.sock if follow else None
            response = connection.getresponse()
            self._recorder.write(self._stream, process=process, request=query, status=response.status,
                                 reply="" if response.status == 200 else response.read().decode())
            if response.status != 200:
                return False
            if follow:
                self._stopping.wait(self._stall_s)
            return self._take(response, process, time.monotonic() + self._stay_s if follow else None)
        except FAILURES as failure:
            self._recorder.write(self._stream, process=process, failure=repr(failure))
            return False
        finally:
            connection.close()

    def _take(self, response, process, leave_at):
        rest = b""
        while leave_at is None or (time.monotonic() < leave_at and not self._stopping.is_set()):
            data = response.read1(1 << 16)
            if not data:
                return True
            whole, _, rest = (rest + data).rpartition(b"\n")
            lines = [line for line in whole.decode().split("\n") if line.strip()]
            if lines:
                leaving = leave_at is not None and time.monotonic() >= leave_at
                if leaving:  # so that cursors from the middle of a burst are used too
                    lines = lines[:self._random.randint(1, len(lines))]
                self._recorder.write(self._stream, process=process, lines=lines)
                self._cursor = next((line["cursor"] for line in map(json.loads, reversed(lines)) if "cursor" in line), self._cursor)
                if leaving:
                    break
        return False


def follow_by_command(obligo, deployment):
    with open(deployment.folder / "command.log", "w") as log:
        return subprocess.Popen([obligo, "verdicts", "--follow", "--data", deployment.file.parent], stdout=subprocess.PIPE, stderr=log)


class CommandSubscriber(Subscriber):
    """A program that prints verdicts, and must move between processes by itself. If it gives up, that is recorded as a death."""

    def __init__(self, name, command, deployment, recorder, seed):
        super().__init__(name, deployment, recorder, seed)
        self._command = command

    def run(self):
        self._take(self._command.stdout, "command", inf)
        if not self._stopping.is_set():
            self._recorder.write("deaths", process="obligo verdicts", exit=self._command.wait())

    def stop(self):
        super().stop()
        self._command.kill()

    def source_host(self):
        """The far end of the connection that has brought the command the most packets."""
        lines = subprocess.check_output(["ss", "-tnpiHO"], text=True).splitlines()
        counts = [(int(count[1]), line.split()[4]) for line in lines
                  if f"pid={self._command.pid}," in line and (count := re.search(r"segs_in:(\d+)", line))]
        return re.search(r"\d+(\.\d+){3}", max(counts)[1])[0] if counts else None
