"""A crowd with no right to be there. It is a program of its own, so that it does not slow the clients who are being timed.

usage: strangers.py PROCESS_AS_JSON ANOTHER_NODES_TOKEN SECONDS
"""
import json
import re
import socket
import ssl
import sys
import threading
import time
from collections import Counter, deque
from contextlib import suppress

HELD = 2500  # of each kind, which is more than any documented limit on connections
POST = b"POST /v1/batches HTTP/1.1\r\nHost: obligo\r\n"
HALF_SENT = [b"", b"GET /v1/ver", POST + b"X-Slow: ", POST + b"Content-Length: 16000000\r\n\r\n{", b"GET /openapi.yaml HTTP/1.1\r\nHost: obligo\r\n\r\n" * 12]


def main(process, token, seconds):
    end, opened, answers = time.monotonic() + seconds, Counter(), []
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

    def connect(port):
        return socket.create_connection((process["host"], process["ports"][port]), timeout=5)

    def hold(kind, open_one):
        held = deque()
        while time.monotonic() < end:
            with suppress(OSError):
                held.append(open_one(opened[kind]))
                opened[kind] += 1
            if len(held) > HELD:
                held.popleft().close()
            time.sleep(0.004)

    def half_send(number):
        connection = tls.wrap_socket(connect("http"))
        connection.sendall(HALF_SENT[number % len(HALF_SENT)])
        return connection

    def ask(name, request, address=(process["host"], process["ports"]["http"]), redirects=3):
        """A process may send a ledger on to its own node unread, so the answer that counts is the last."""
        with suppress(OSError), tls.wrap_socket(socket.create_connection(address, timeout=5)) as connection:
            with suppress(OSError):  # a refusal need not wait for the body
                connection.sendall(request)
            head = connection.recv(2000).decode(errors="replace")
            if redirects and (moved := re.search(r"^location: https://(.+?):(\d+)", head, re.I | re.M)):
                ask(name, request, (moved[1], int(moved[2])), redirects - 1)
            elif head:
                answers.append({"name": name, "status": int(head.split()[1]), "problem": "application/problem+json" in head})

    def post(body, credentials=f"Authorization: Bearer {token}\r\n".encode()):
        return POST + credentials + b"Content-Length: %d\r\n\r\n" % len(body) + body

    def pester():
        events = b'{"events":[' + b",".join([b'{"type":"filler","key":1}'] * 500_000) + b'],"node":"r1","epoch":0}'
        requests = {"no token": post(events, b""), "another node's token": post(events), "not HTTP": b"\x01\x02 what\r\n\r\n",
                    "a bad escape": b"GET /v1/%zz?a=%zz HTTP/1.1\r\nHost: obligo\r\n\r\n",
                    "a negative length": POST + b"Content-Length: -1\r\n\r\n",
                    "a long header": POST + b"X-Long: " + b"x" * 100_000 + b"\r\n\r\n",
                    "deep JSON": post(b'{"node":"r1","epoch":0,"events":[{"memo":' + b"[" * 1_000_000)}
        while time.monotonic() < end:
            for name, request in requests.items():
                ask(name, request)
            time.sleep(2)

    threads = [threading.Thread(target=hold, args=("half-sent", half_send)), threading.Thread(target=pester),
               *(threading.Thread(target=hold, args=(port, lambda _, port=port: connect(port))) for port in process["ports"])]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(json.dumps({"opened": opened, "answers": answers}))


if __name__ == "__main__":
    main(json.loads(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
