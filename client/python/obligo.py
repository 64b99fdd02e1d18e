"""Posts events to an Obligo cluster, and reads its verdicts. It needs only the standard library."""

import base64
import collections
import concurrent.futures
import contextlib
import datetime
import decimal
import hashlib
import http.client
import json
import logging
import math
import mmap
import os
import pathlib
import re
import ssl
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from typing import Any, Iterable, Iterator, NamedTuple, Optional

_TRY_AGAIN = (408, 429, 500, 502, 503, 504)
_PAUSE_S = 0.2

# Shorter than a source's usual retry, so that a hung process does not make events late.
_POST_TIMEOUT_S = 4

# An exact post that keeps failing may be on a slow link. It gets more time, up to what it needs at this speed.
_SLOWEST_BYTES_A_SECOND = 8 << 10

# A later post would tell the source that its writer has passed the time of one that is held up.
_HELD_UP_S = 0.5

# A writer with a run file tries for so long to learn of a wrong token or name before its service goes on.
_START_S = 1

# A process answers within 6 s, and then reports a read's progress every 2 s.
_READ_TIMEOUT_S = 10

# A clock that gains more than this on the elapsed time has leapt.
_SLIGHT_STEP_S = 0.1

# A clock that is further than this ahead of the node's is wrong.
_SLIGHT_LEAD = datetime.timedelta(seconds=1)

_POST_BYTES = 1 << 20
_POST_BYTES_AFTER_A_SLOW_ONE = 32 << 10
_BUFFER_BYTES = 64 << 20
_UNIX_EPOCH = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)
_LONG_AGO = datetime.datetime(2010, 1, 1, tzinfo=datetime.timezone.utc)
_MICROSECOND = datetime.timedelta(microseconds=1)
_DIGITS_BELOW_MICROSECONDS = {"s": -6, "ms": -3, "us": 0, "ns": 3}

_LOG = logging.getLogger("obligo")


class Refused(Exception):
    """The cluster has refused a request, and sending it again cannot help."""

    def __init__(self, status, detail, problem=None):
        super().__init__(f"{status}: {detail}")
        self.problem = problem or {}
        self.status = status
        self.detail = detail


class Unavailable(Exception):
    """No process has served a request in time. A post may or may not be saved."""


class _Answer(NamedTuple):
    """The node read `time`, if it gives one, between two readings of the monotonic clock."""

    members: dict
    asked: float
    time: Optional[datetime.datetime]
    answered: float

    @staticmethod
    def read(answer: Any, asked: float) -> "_Answer":
        ms = answer.headers["Obligo-Time"]
        its_time = _UNIX_EPOCH + datetime.timedelta(milliseconds=int(ms)) if ms else None
        return _Answer(json.load(answer), asked, its_time, time.monotonic())

    def time_now(self) -> Optional[datetime.datetime]:
        """The latest that the node's clock can show by now, unless it has been set since."""
        return self.time and self.time + datetime.timedelta(seconds=time.monotonic() - self.asked)


class Client:
    """Tries each of some processes in turn, for up to `patience` seconds. Threads may share it."""

    def __init__(self, urls, token, ca_file=None, patience=60):
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        self._headers = {"Authorization": "Bearer " + token.strip(), "Content-Type": "application/x-ndjson"}
        self._patience = patience
        self._turn = 0
        self._under_way = {}
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=_trusting(ca_file)),
        )

    def post(self, node, records=(), writer=None, last: bool = False):
        """Returns, once the records are saved, how many were saved, late, repeated and passed over.

        With no records, it says that the writer has sent all that it has until now, once it has. It sends again when
        it is in doubt, with a key by which the source knows the repeat. With `last`, the writer will post
        no more, so a source of "any" stops waiting for it.
        """
        body = _lines(records)
        query = {"writer": writer, "until": None if body else _now()}
        query["last"] = "true" if last else None
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        if body:
            headers["Content-Digest"] = f"sha-256=:{base64.b64encode(hashlib.sha256(body).digest()).decode()}:"
        deadline = time.monotonic() + self._patience
        with self._in_order((os.getpid(), node, writer), _HELD_UP_S if body and not last else -math.inf, deadline) as lead_s:
            if lead_s:
                headers["Obligo-Overtakes-Ms"] = str(math.ceil(1000 * lead_s))
            return self._ask(_path(node, "events"), query, body, deadline, **headers).members

    def _ask(self, path: str, query: dict, body: Optional[bytes], deadline: float, **headers: str) -> _Answer:
        while True:
            turn, asked = self._turn, time.monotonic()
            try:
                with self._open(turn, path, query, body, _POST_TIMEOUT_S, **headers) as answer:
                    return _Answer.read(answer, asked)
            except (OSError, http.client.HTTPException) as failure:
                self._move_on(turn, failure, deadline)

    def _insist(self, path: str, query: dict, body: bytes) -> _Answer:
        """Tries until it has an answer. It may wait for longer than a source's retry, so it is only for exact writers."""
        timeout: float = _POST_TIMEOUT_S
        warned = time.monotonic()
        while True:
            has_timed_out = False
            for _ in self._urls:
                turn, began = self._turn, time.monotonic()
                try:
                    with self._open(turn, path, query, body, timeout) as answer:
                        return _Answer.read(answer, began)
                except (OSError, http.client.HTTPException) as failure:
                    has_timed_out |= time.monotonic() - began >= timeout
                    if began - warned > self._patience:
                        warned = began
                        _LOG.warning("writer %s goes on trying %s: %s", query["writer"], path, failure)
                    self._move_on(turn, failure, math.inf)
            # Until every process has been tried, it may be they that hang, and not the link that is slow.
            if has_timed_out:
                timeout = min(2 * timeout, _POST_TIMEOUT_S + len(body) / _SLOWEST_BYTES_A_SECOND)

    @contextlib.contextmanager
    def _in_order(self, sender: tuple, held_up_s: float, deadline: float) -> Iterator[float]:
        """Waits for the sender's earlier posts that have been under way for so long.

        Gives by how many seconds this one is younger than the oldest that it may still overtake, or 0.
        """
        lead_s = 0.0
        done, began = threading.Event(), time.monotonic()
        self._under_way[done] = sender, began
        try:
            for earlier, (its_sender, since) in self._under_way.copy().items():
                if earlier is done:
                    break
                if its_sender != sender:
                    continue
                if began - since <= held_up_s:
                    lead_s = max(lead_s, began - since)
                elif not earlier.wait(deadline - time.monotonic()):
                    raise Unavailable("an earlier post of this writer has no answer")
            yield lead_s
        finally:
            del self._under_way[done]
            done.set()

    def verdicts(self, follow=False, after=None, **filters):
        """Yields each verdict once, as a dict, whichever processes fail.

        `after` is a verdict's cursor. The filters are `only`, `rule`, `node`, `since` and `until`.
        A decimal is a `Decimal`. If verdicts were lost, and an operator has accepted that, it logs a warning.
        """
        query = {**filters, "follow": "true" if follow else "false", "after": after}
        heard = time.monotonic()
        while True:
            turn = self._turn
            try:
                with self._open(turn, "/v1/verdicts", query, None, _READ_TIMEOUT_S, Prefer="progress") as answer:
                    if loss := answer.headers["Obligo-Accepted-Loss"]:
                        _LOG.warning("an operator has accepted a loss: %s", loss)
                    if follow:
                        heard = time.monotonic()
                    rest = b""
                    # Unlike readline, this raises if the answer is cut short.
                    while chunk := answer.read1(1 << 16):
                        *texts, rest = (rest + chunk).split(b"\n")
                        for text in texts:
                            line = json.loads(text, parse_float=decimal.Decimal)
                            if line.get("status") == 410:
                                raise Refused(410, line["detail"])
                            if "status" in line:
                                raise ConnectionError(line["detail"])
                            query["after"] = line["cursor"]
                            if "verdict" in line:
                                yield line
                            heard = time.monotonic()
                    return
            except (OSError, http.client.HTTPException) as failure:
                self._move_on(turn, failure, heard + self._patience)

    def _open(self, turn, path, query, body, timeout, **headers):
        given = urllib.parse.urlencode({name: _text(value) for name, value in query.items() if value is not None})
        url = f"{self._urls[turn % len(self._urls)]}{path}?{given}"
        try:
            return self._opener.open(urllib.request.Request(url, body, {**self._headers, **headers}), timeout=timeout)
        except urllib.error.HTTPError as problem:
            with problem:
                detail = problem.read().decode()
            members = {}
            if problem.headers.get_content_type() == "application/problem+json":
                members = json.loads(detail)
                detail = members["detail"]
            if problem.code in _TRY_AGAIN:
                raise ConnectionError(f"{problem.code}: {detail}") from None
            raise Refused(problem.code, detail, members) from None

    def _move_on(self, turn, failure, deadline):
        if time.monotonic() > deadline:
            raise Unavailable(str(failure)) from failure
        # Threads that fail at one process all move on to the same next one.
        self._turn = max(self._turn, turn + 1)
        time.sleep(_PAUSE_S)


class Writer:
    """One writer of an exact source, for records that already have their times. Threads may share it.

    It begins where the node says that the writer stands. `until` is the writer's last saved promise, or None.
    """

    def __init__(self, client: Client, node: str, name: str, patience: Optional[float] = None):
        self._client, self._node, self._name = client, node, name
        self._lock = threading.Lock()
        deadline = time.monotonic() + (client._patience if patience is None else patience)
        self._answer = client._ask(_path(node, "writers", name), {}, None, deadline)
        self._stand_at(self._answer.members)

    def _stand_at(self, position: dict) -> None:
        self._next: int = position["next"]
        self.until: Optional[datetime.datetime] = position["until"] and _parse_time(position["until"])

    def post(self, records: Iterable[dict], until: datetime.datetime, gap: bool = False, last: bool = False) -> dict:
        """Saves the records, and promises that no later post has one before `until`. It tries until it has an answer.

        `gap` says that records since the last promise may be lost. `last` ends the writer for good.
        """
        return self._post(_lines(records), until, gap, last)

    def _post(self, body: bytes, until: datetime.datetime, gap: bool, last: bool = False, bad: Optional[str] = None) -> dict:
        if until.utcoffset() is None:
            raise ValueError("until needs a time zone")
        with self._lock:
            query = {"writer": self._name, "seq": self._next, "until": until, "bad": bad}
            query.update({flag: "true" for flag, is_set in (("gap", gap), ("last", last)) if is_set})
            # To give up would leave it unknown whether this number is taken.
            self._answer = self._client._insist(_path(self._node, "events"), query, body)
            self._next += 1
            self.until = max(until, self.until or until)
            return self._answer.members


class _Write(NamedTuple):
    body: bytes
    at: datetime.datetime
    saved: concurrent.futures.Future
    is_last: bool


class _RunFile:
    """Says that a writer runs or has crashed, or up to which `until` it stopped in good order, or that it is "new".

    The node cannot keep this, since a run may begin and crash without ever reaching it. A process that has had to
    refuse a record also leaves a mark beside the file, for a run that may have read the file already.
    """

    def __init__(self, path: "str | os.PathLike"):
        self._path = pathlib.Path(path)
        self._mark = self._path.with_name(self._path.name + ".lost")
        self._running = f"running {uuid.uuid4()}"
        self.found = self._read()
        self._write(self._running)
        if self.take_loss():
            self.found = self._running

    def stopped_at(self) -> Optional[datetime.datetime]:
        try:
            return datetime.datetime.fromisoformat(self.found or "").astimezone(datetime.timezone.utc)
        except ValueError:
            return None

    def note_stop(self, until: datetime.datetime) -> None:
        # Otherwise another run has begun beside this one.
        if self._read() == self._running:
            self._write(until.isoformat())

    def note_loss(self) -> None:
        if not (self._read() or "").startswith("running"):
            self._write("running, or it has lost a record since it stopped")
        self._mark.touch()

    def take_loss(self) -> bool:
        """Whether any process has noted a loss since the last call."""
        if is_marked := self._mark.exists():
            self._mark.unlink(missing_ok=True)
        return is_marked

    def _read(self) -> Optional[str]:
        try:
            return self._path.read_text(encoding="utf-8", errors="replace").strip()
        except FileNotFoundError:
            return None

    def _write(self, text: str) -> None:
        with self._path.open("w", encoding="utf-8") as file:
            print(text, file=file, flush=True)
            os.fsync(file.fileno())


class WallClockWriter:
    """One writer of an exact source, which gives each record the present time. Threads may share it.

    A thread of its own posts the records, and says every `heartbeat` seconds that time has passed. Any time
    whose records it may have lost is a gap. `time_key` and `unit` are as the source's "time" and "unit".
    Only the process that made it can use it, since a fork does not copy that thread.

    `run_file` names a file of this writer's own, and is your word that there is nothing to record from a `close`
    until the next start, which so is no gap. With one, the writer also starts while the cluster is away.
    """

    def __init__(
        self,
        client: Client,
        node: str,
        name: str,
        time_key: str = "ts",
        unit: Optional[str] = None,
        heartbeat: float = 0.2,
        run_file: "str | os.PathLike | None" = None,
    ):
        if unit is not None and unit not in _DIGITS_BELOW_MICROSECONDS:
            raise ValueError(f"unit must be None or one of {', '.join(_DIGITS_BELOW_MICROSECONDS)}")
        self._run_file = None if run_file is None else _RunFile(run_file)
        self._client, self._node, self._name = client, node, name
        self._time_key, self._unit, self._heartbeat = time_key, unit, heartbeat
        self._changed = threading.Condition()
        self._waiting: collections.deque = collections.deque()
        self._waiting_bytes = 0
        self._latest = self._run_file and self._run_file.stopped_at() or _UNIX_EPOCH
        self._reading, self._ticked = _UNIX_EPOCH, -math.inf
        self._is_open = True
        self._is_ending = False
        self._has_stopped_well = False
        self._failure: Optional[BaseException] = None
        self._has_posted = False
        self._pid = os.getpid()
        # Forked processes share this byte, and set it when they have had to refuse a record.
        self._fork_has_lost = mmap.mmap(-1, 1)
        # Records up to this time may be lost.
        self._lost_until: Optional[datetime.datetime] = None
        # What it has promised beyond this time is to be taken back.
        self._lost_from: Optional[datetime.datetime] = None
        # Until this time, which may lie ahead, all is a gap from the present on.
        self._given_up_until = _UNIX_EPOCH
        self._began, self._began_ticked = _UNIX_EPOCH, -math.inf
        self._is_placed = False
        if self._run_file:
            try:
                self._find_place(_START_S)
            except Unavailable:
                self._began, self._began_ticked = self._tick(), self._ticked
        else:
            # Nothing else would show the next run that this one has been.
            self._find_place(client._patience)
            self._begin()
        self._thread = threading.Thread(target=self._run, name=f"obligo-writer-{name}", daemon=True)
        self._thread.start()

    def _find_place(self, patience: float) -> None:
        writer = Writer(self._client, self._node, self._name, patience)
        last_run = self._run_file and self._run_file.found
        with self._changed:
            self._writer, self._is_placed = writer, True
            if self._began == _UNIX_EPOCH:
                self._began, self._began_ticked = self._tick(), self._ticked
            answer = writer._answer
            lead, lag = self._errors_at_the_start(answer)
            self._began = max(self._began, (writer.until or _UNIX_EPOCH) + _MICROSECOND)
            self._latest = max(self._latest, self._began)
            self._tick()
            # Nobody knows what a run that did not stop in good order had yet to send.
            if last_run not in ((writer.until.isoformat(),) if writer.until else (None, "new")):
                self._lose(self._began - _MICROSECOND)
                if answer.time and lag.total_seconds() > _SLIGHT_STEP_S:
                    # What that run lost is later than this clock says, and so is what the node refuses as too old.
                    self._lose(min(self._began + lag, answer.time))
            elif last_run and lead > _SLIGHT_LEAD:
                # The clock has leapt since the stop, over time that may yet come.
                self._lose(self._began - _MICROSECOND)

    def _errors_at_the_start(self, answer: _Answer) -> "tuple[datetime.timedelta, datetime.timedelta]":
        """The least by which the clock was then ahead of the node's, and the least by which it was behind."""
        if answer.time is None:
            return datetime.timedelta(), datetime.timedelta()
        earliest, latest = (answer.time - datetime.timedelta(seconds=at - self._began_ticked) for at in (answer.answered, answer.asked))
        return self._began - latest, earliest - self._began

    def _begin(self) -> None:
        while not self._is_placed:
            try:
                self._find_place(self._client._patience)
            except Unavailable as failure:
                _LOG.warning("writer %s keeps its records, and goes on trying to begin: %s", self._name, failure)
        if self._run_file and self._run_file.found == "new" and not self._writer.until:
            self._save(b"", _LONG_AGO)
        self._save(b"", self._began)

    def __enter__(self) -> "WallClockWriter":
        return self

    def __exit__(self, exception: Optional[type], *_: object) -> None:
        # An exception may have come between a deed and its record.
        self._close(False, is_in_good_order=exception is None)

    def write(self, *records: dict) -> concurrent.futures.Future:
        """Gives the records the time of this call. The future completes once they are saved, or with `Refused`.

        Once it has taken them, it waits while 64 MiB are unsaved.
        """
        if os.getpid() != self._pid:
            self._fork_has_lost[0] = 1
            if self._run_file:
                self._run_file.note_loss()
            raise _forked()
        with self._changed:
            if not self._is_open:
                self._lose(self._tick())
                if self._run_file:
                    self._run_file.note_loss()
                raise self._failure or ValueError("the writer is closed")
            at = self._tick()
            stamp = {self._time_key: self._spelling(at)}
            try:
                saved = self._add(_lines({**record, **stamp} for record in records), at)
            except BaseException:
                self._lose(at)
                raise
            # A callback or a handler of the log may write on the one thread that makes room.
            if threading.current_thread() is not self._thread:
                self._changed.wait_for(lambda: self._waiting_bytes < _BUFFER_BYTES or not self._is_open)
            return saved

    def close(self, last: bool = False) -> None:
        """Waits until all is saved, or raises `Unavailable` after the client's patience.

        `last` ends this name for good, so that the node stops waiting for it, and no gap is left.
        """
        self._close(last, is_in_good_order=True)

    def _close(self, last: bool, is_in_good_order: bool) -> None:
        if os.getpid() != self._pid:
            if last:
                raise _forked()
            return
        with self._changed:
            if self._is_open:
                self._has_stopped_well = is_in_good_order
                self._add(b"", self._idle_tick(), last)
                self._is_ending = last
            self._is_open = False
            self._changed.notify_all()
        self._thread.join(min(self._client._patience, threading.TIMEOUT_MAX))
        if self._thread.is_alive():
            raise Unavailable("some records are not saved yet")
        if self._failure:
            raise self._failure
        if last and not self._is_ending:
            self._save(b"", self._tick(), last)
            self._is_ending = True
        with self._changed:
            if self._run_file and self._has_stopped_well and not (self._is_in_a_gap() or self._fork_has_lost[0]):
                self._run_file.note_stop(self._writer.until or _UNIX_EPOCH)

    def _tick(self) -> datetime.datetime:
        """The present time, which never goes back. What the clock leaps over is a gap, since it may yet come."""
        # In this order, a pause between the readings does not look like a leap.
        ticked, now = time.monotonic(), _now()
        if (now - max(self._reading, self._latest)).total_seconds() > time.monotonic() - self._ticked + _SLIGHT_STEP_S:
            self._lose(now)
            self._given_up_until = now
        elif self._latest - max(now, self._given_up_until) > _SLIGHT_LEAD and self._nodes_time_before(self._latest):
            # A clock that was fast has used up time that is yet to come, so what happens now gets too late a time.
            self._lose(self._latest)
            self._lost_from, self._given_up_until = self._lost_from or now, self._latest
        self._reading, self._ticked = now, ticked
        self._latest = max(now, self._latest + _MICROSECOND)
        return self._latest

    def _idle_tick(self) -> datetime.datetime:
        """With no record to date, a fast clock promises nothing beyond the node's, which is all that the node seals."""
        earliest, at = self._latest + _MICROSECOND, self._tick()
        if at != self._lost_until and (nodes_time := self._nodes_time_before(at)):
            self._latest = max(earliest, nodes_time)
        return self._latest

    def _nodes_time_before(self, at: datetime.datetime) -> Optional[datetime.datetime]:
        """The node's time, if that is known to be well before this one."""
        nodes_time = self._writer._answer.time_now() if self._is_placed else None
        return nodes_time if nodes_time and at - nodes_time > _SLIGHT_LEAD else None

    def _spelling(self, at: datetime.datetime) -> Any:
        if self._unit is None:
            return at
        return decimal.Decimal(f"{(at - _UNIX_EPOCH) // _MICROSECOND}e{_DIGITS_BELOW_MICROSECONDS[self._unit]}")

    def _add(self, body: bytes, at: datetime.datetime, is_last: bool = False) -> concurrent.futures.Future:
        saved: concurrent.futures.Future = concurrent.futures.Future()
        saved.set_running_or_notify_cancel()
        self._waiting.append(_Write(body, at, saved, is_last))
        self._waiting_bytes += len(body)
        self._changed.notify_all()
        return saved

    def _lose(self, at: datetime.datetime) -> None:
        with self._changed:
            self._lost_until = max(at, self._lost_until or at)

    def _run(self) -> None:
        writes: list = []
        most_bytes = _POST_BYTES
        try:
            if self._run_file:
                self._begin()
            while writes := self._take(most_bytes):
                began = time.monotonic()
                self._send(writes)
                was_slow = time.monotonic() - began > _POST_TIMEOUT_S
                most_bytes = _POST_BYTES_AFTER_A_SLOW_ONE if was_slow else min(2 * most_bytes, _POST_BYTES)
        except BaseException as failure:
            _LOG.error("writer %s has stopped: %s", self._name, failure)
            with self._changed:
                self._failure, self._is_open = failure, False
                writes += self._waiting
                self._changed.notify_all()
            for write in writes:
                if not write.saved.done():
                    write.saved.set_exception(failure)

    def _take(self, most_bytes: int) -> list:
        """The writes of the next post. There are none only once it is closed."""
        with self._changed:
            if not self._changed.wait_for(lambda: self._waiting or not self._is_open, self._heartbeat):
                self._add(b"", self._idle_tick())
            if (self._run_file and self._run_file.take_loss()) or self._fork_has_lost[0]:
                self._fork_has_lost[0] = 0
                self._lose(self._tick())
            writes, size = [], 0
            while self._waiting and size < most_bytes:
                writes.append(self._waiting.popleft())
                size += len(writes[-1].body)
            self._waiting_bytes -= size
            self._changed.notify_all()
            return writes

    def _send(self, writes: list) -> None:
        parts = [writes]
        while parts:
            parts += reversed(self._send_or_divide(parts.pop()))

    def _send_or_divide(self, writes: list) -> list:
        """Returns the parts to send instead. A refused post is halved until the write at fault is alone."""
        lost_until = self._lost_until
        if lost_until is not None and self._is_in_a_gap():
            # A post's gap lasts to its `until`, and would undo a restatement before that.
            ending = 1 + next((index for index, write in enumerate(writes) if write.at > lost_until), len(writes))
            if ending < len(writes):
                return [writes[:ending], writes[ending:]]
        try:
            self._save_writes(writes)
        except Refused as refusal:
            is_in_turn = refusal.status == 409 and refusal.problem.get("next") == self._writer._next and not refusal.problem.get("ended")
            if not any(write.body for write in writes) or not (refusal.status in (400, 413) or is_in_turn):
                raise
            if len(writes) > 1:
                return [writes[: len(writes) // 2], writes[len(writes) // 2 :]]
            _LOG.warning("writer %s leaves a gap for records that were refused: %s", self._writer._name, refusal)
            self._lose(writes[0].at)
            writes[0].saved.set_exception(refusal)
        return []

    def _save_writes(self, writes: list) -> None:
        """A source with "bad": "gap" is first asked to refuse, since only a refusal names the bad lines."""
        body, last = b"".join(write.body for write in writes), writes[-1]
        bad_lines: set = set()
        try:
            self._save(body, last.at, last.is_last)
        except Refused as refusal:
            if not (bad_lines := set(refusal.problem.get("bad_lines", ()))):
                raise
            self._save(body, last.at, last.is_last, bad=None)
            _LOG.warning("%d records of writer %s are bad, and leave gaps. The first is %s", len(bad_lines), self._writer._name, refusal.detail)
            failure = Refused(refusal.status, f"a record is bad; the first bad one of its post is {refusal.detail}")
        line = 1
        for write in writes:
            lines = range(line, line := line + write.body.count(b"\n"))
            if bad_lines.isdisjoint(lines):
                write.saved.set_result(None)
            else:
                write.saved.set_exception(failure)

    def _is_in_a_gap(self) -> bool:
        return self._lost_until is not None and (self._writer.until or _UNIX_EPOCH) <= self._lost_until

    def _save(self, body: bytes, until: datetime.datetime, last: bool = False, bad: Optional[str] = "refuse") -> None:
        writer = self._writer
        with self._changed:
            lost_from, self._lost_from = self._lost_from, None
        while True:
            try:
                if lost_from and lost_from < (writer.until or _UNIX_EPOCH):
                    writer._post(b"", lost_from, gap=True)
                writer._post(body, until, self._is_in_a_gap(), last, bad)
                self._has_posted = True
                return
            except Refused as refusal:
                # The node has lost posts, as in a restore; or the last post of an earlier run has only just been saved.
                saved = refusal.problem.get("next", writer._next)
                if saved == writer._next or (saved > writer._next and self._has_posted):
                    raise
                writer._stand_at(refusal.problem)
                self._lose(until)


def _forked() -> RuntimeError:
    return RuntimeError("this writer was made before a fork. Each process must make its own, with a name of its own")


def _now() -> datetime.datetime:
    return datetime.datetime.now(datetime.timezone.utc)


def _parse_time(text: str) -> datetime.datetime:
    """Rounds up to a microsecond, so that a record of that time is not before it."""
    whole, _, fraction = text.rstrip("Z").partition(".")
    microseconds = math.ceil(decimal.Decimal(f"0.{fraction}0e6"))
    return datetime.datetime.fromisoformat(whole + "+00:00") + microseconds * _MICROSECOND


def _path(node: str, *rest: str) -> str:
    return "/v1/nodes/" + "/".join(urllib.parse.quote(part, safe="") for part in (node, *rest))


def _lines(records: Iterable[dict]) -> bytes:
    return "".join(json.dumps(record, default=_text) + "\n" for record in records).encode()


def _trusting(ca_file: Optional[str]) -> ssl.SSLContext:
    """Refuses the certificates that a file `revoked` beside the authority's withdraws."""
    context = ssl.create_default_context(cafile=ca_file)
    if not ca_file or not (file := pathlib.Path(ca_file).with_name("revoked")).exists():
        return context
    text = file.read_text(encoding="utf-8")
    if not re.fullmatch(r"((\S+ [0-9]+|[0-9a-fA-F]*)\n)+", text):
        raise ValueError(f"{file} is cut short or damaged: copy it here again")
    lines = [line.split() for line in text.splitlines() if line]

    class Socket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate: dict = self.getpeercert() or {}
            serial = int(certificate["serialNumber"], 16)
            process = dict(pair for part in certificate["subject"] for pair in part).get("commonName")
            for word, *times in lines:
                # Above its lowest 64 bits, a serial says how often its process had been revoked before.
                if (word == process and serial >> 64 < int(times[0])) if times else int(word, 16) == serial:
                    raise ssl.SSLCertVerificationError(f"{process}: its certificate is revoked")

    context.sslsocket_class = Socket
    return context


def _text(value):
    if isinstance(value, decimal.Decimal):
        return format(value, "f")
    if isinstance(value, (list, tuple, set)):
        return ",".join(value)
    return value.isoformat() if hasattr(value, "isoformat") else str(value)
