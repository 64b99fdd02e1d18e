"""Connections that pass through a relay, which can hold back what one host sends and lose none.

A packet filter cannot do that: TCP gives up on data that is not acknowledged for some seconds.
"""

import socket
import threading
from contextlib import suppress
from queue import SimpleQueue
from typing import Callable, Iterable

from .network import SUBNET, sh

Address = tuple[str, int]

RELAY = f"{SUBNET}.1"
MOST_BYTES_A_READ = 1 << 16


def in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class SlowLinks:
    def __init__(self, addresses: Iterable[Address]) -> None:
        """Takes over the connections that these hosts make to these ports from now on.

        Their datagrams are lost, so that nothing overtakes what is held back.
        """
        self._is_flowing: dict[str, threading.Event] = {}
        rules = ""
        for host, port in addresses:
            self._is_flowing[host] = threading.Event()
            self.release(host)
            listener = socket.create_server((RELAY, 0))
            in_background(self._accept, listener, (host, port))
            relay = f"{RELAY}:{listener.getsockname()[1]}"
            rules += f"ip daddr {host} tcp dport {port} dnat to {relay}; "
        divert = f"chain divert {{ type nat hook output priority -100; {rules}}}"
        lose = "chain lose { type filter hook input priority 0; meta l4proto udp drop; }"
        for host in self._is_flowing:
            sh(f"ip netns exec {host} nft -f -", f"table ip slow {{ {divert}; {lose}; }}\n")

    def hold(self, host: str) -> None:
        self._is_flowing[host].clear()

    def release(self, host: str) -> None:
        self._is_flowing[host].set()

    def _accept(self, listener: socket.socket, target: Address) -> None:
        while True:
            caller, (host, _) = listener.accept()
            in_background(self._join, caller, host, target)

    def _join(self, caller: socket.socket, host: str, target: Address) -> None:
        # A process that is down refuses, and its caller is then hung up on.
        with caller, suppress(ConnectionError), socket.create_connection(target) as called:
            for end in (caller, called):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(
                target=self._carry, args=(called, caller, target[0]), daemon=True
            )
            back.start()
            self._carry(caller, called, host)
            back.join()

    def _carry(self, sender: socket.socket, receiver: socket.socket, host: str) -> None:
        """It reads on while it holds, so that the sender notices nothing."""
        travelling: SimpleQueue[bytes] = SimpleQueue()
        in_background(read_to_end, sender, travelling)
        with suppress(OSError):  # The receiver has gone, which the other direction passes on.
            while data := travelling.get():
                self._is_flowing[host].wait()
                receiver.sendall(data)
            self._is_flowing[host].wait()
            receiver.shutdown(socket.SHUT_WR)


def read_to_end(sender: socket.socket, travelling: "SimpleQueue[bytes]") -> None:
    with suppress(OSError):  # A reset ends the data as a close does.
        while data := sender.recv(MOST_BYTES_A_READ):
            travelling.put(data)
    travelling.put(b"")
