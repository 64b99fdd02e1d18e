"""HTTPS to the processes, by name. Nothing is retried or redirected behind the caller's back."""
import http.client
import json
from collections import namedtuple
from urllib.parse import urlsplit

FAILURES = (OSError, http.client.HTTPException)
NO_ANSWER = 0


class Reply(namedtuple("Reply", "status text content_type moved_to")):
    def json(self):
        return json.loads(self.text)


def connect(deployment, process, timeout):
    return http.client.HTTPSConnection(*deployment.address(process), timeout=timeout, context=deployment.tls)


def bearer(token):
    return {"Authorization": f"Bearer {token}"} if token else {}


class Caller:
    """Keeps one connection to each process. For one thread."""

    def __init__(self, deployment):
        self._deployment, self._connections = deployment, {}

    def call(self, process, path, token, body=None, timeout=2.0, headers=None):
        connection = self._connections.pop(process, None) or connect(self._deployment, process, timeout)
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request("GET" if body is None else "POST", path, body, {**bearer(token), **(headers or {})})
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
        except FAILURES as failure:
            connection.close()
            return Reply(NO_ANSWER, repr(failure), None, None)
        self._connections[process] = connection
        return Reply(response.status, text, response.getheader("Content-Type"), self._process_at(response.getheader("Location")))

    def _process_at(self, location):
        url = urlsplit(location or "")
        return next((p for p in self._deployment.processes if self._deployment.address(p) == (url.hostname, url.port)), None)
