"""Posts events to an Obligo cluster, and reads its verdicts. It needs only the standard library."""

import contextlib
import datetime
import decimal
import http.client
import json
import logging
import pathlib
import re
import ssl
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from typing import Iterator, Optional

_TRY_AGAIN = (408, 429, 500, 502, 503, 504)
_PAUSE_S = 0.2

# Shorter than a source's usual retry, so that a hung process does not make events late.
_POST_TIMEOUT_S = 4

# A later post would tell the source that its writer has passed the time of one that is held up.
_HELD_UP_S = 0.5

# A process answers within 6 s, and then reports a read's progress every 2 s.
_READ_TIMEOUT_S = 10

_LOG = logging.getLogger("obligo")


class Refused(Exception):
    """The cluster has refused a request, and sending it again cannot help."""

    def __init__(self, status, detail):
        super().__init__(f"{status}: {detail}")
        self.status = status
        self.detail = detail


class Unavailable(Exception):
    """No process has served a request in time. A post may or may not be saved."""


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

        With no records, it says that the writer has sent all that it has until now. It sends again when
        it is in doubt, with a key by which the source knows the repeat. With `last`, the writer will post
        no more, so a source of "any" stops waiting for it.
        """
        path = f"/v1/nodes/{urllib.parse.quote(node, safe='')}/events"
        body = "".join(json.dumps(record, default=_text) + "\n" for record in records).encode()
        query = {"writer": writer, "until": None if body else datetime.datetime.now(datetime.timezone.utc)}
        query["last"] = "true" if last else None
        key = {"Idempotency-Key": str(uuid.uuid4())}
        deadline = time.monotonic() + self._patience
        with self._in_order((node, writer), deadline):
            while True:
                turn = self._turn
                try:
                    with self._open(turn, path, query, body, _POST_TIMEOUT_S, **key) as answer:
                        return json.load(answer)
                except (OSError, http.client.HTTPException) as failure:
                    self._move_on(turn, failure, deadline)

    @contextlib.contextmanager
    def _in_order(self, sender: tuple, deadline: float) -> Iterator[None]:
        """Waits for the sender's earlier posts that are held up."""
        done, began = threading.Event(), time.monotonic()
        self._under_way[done] = sender, began
        try:
            for earlier, (its_sender, since) in self._under_way.copy().items():
                if its_sender == sender and began - since > _HELD_UP_S and not earlier.wait(deadline - time.monotonic()):
                    raise Unavailable("an earlier post of this writer has no answer")
            yield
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
            if problem.headers.get_content_type() == "application/problem+json":
                detail = json.loads(detail)["detail"]
            if problem.code in _TRY_AGAIN:
                raise ConnectionError(f"{problem.code}: {detail}") from None
            raise Refused(problem.code, detail) from None

    def _move_on(self, turn, failure, deadline):
        if time.monotonic() > deadline:
            raise Unavailable(str(failure)) from failure
        # Threads that fail at one process all move on to the same next one.
        self._turn = max(self._turn, turn + 1)
        time.sleep(_PAUSE_S)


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
