"""Repeats, delays and spoils datagrams, which this kernel's packet filter cannot do. Run as a program, beside the bridge."""
import ctypes
import heapq
import itertools
import random
import select
import socket
import struct
import sys
import time

EVERY_PROTOCOL, SO_ATTACH_FILTER = 3, 26
ETHERNET, UDP_HEADER = 14, 14 + 20
# Classic BPF: load the byte that is IP's protocol, and keep the frame only if it says UDP.
ONLY_UDP = [(0x30, 0, 0, ETHERNET + 9), (0x15, 0, 1, socket.IPPROTO_UDP), (0x06, 0, 0, 0xFFFF), (0x06, 0, 0, 0)]
DELAYS_S = (0.001, 0.02, 0.1, 0.3, 1, 3)


def listen():
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in ONLY_UDP))
    tap.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(ONLY_UDP), ctypes.addressof(code)))
    return tap


def is_whole_datagram(frame):
    fragment = int.from_bytes(frame[ETHERNET + 6:ETHERNET + 8], "big") & 0x3FFF
    return frame[12:15] == b"\x08\x00\x45" and frame[ETHERNET + 9] == socket.IPPROTO_UDP and not fragment and len(frame) <= 1514


def copy_of(frame, chance):
    copy = bytearray(frame)
    copy[UDP_HEADER + 6:UDP_HEADER + 8] = b"\0\0"  # no checksum, so the kernel delivers a spoiled one too
    if chance.random() < 0.1 and len(copy) > UDP_HEADER + 8:
        copy[chance.randrange(UDP_HEADER + 8, len(copy))] ^= 1 << chance.randrange(8)
    return copy


def echo(seconds, seed):
    """Sends each datagram to its receiver a second time, later. Gives how many."""
    tap, chance, order, held, sent = listen(), random.Random(seed), itertools.count(), [], 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if select.select([tap], [], [], 0.005)[0]:
            frame, (link, _, direction, *_) = tap.recvfrom(0xFFFF)
            if link.startswith("link") and direction == socket.PACKET_OUTGOING and is_whole_datagram(frame):
                heapq.heappush(held, (time.monotonic() + chance.choice(DELAYS_S), next(order), link, copy_of(frame, chance)))
        while held and held[0][0] <= time.monotonic():
            *_, link, frame = heapq.heappop(held)
            tap.sendto(frame, (link, 0))
            sent += 1
    return sent


if __name__ == "__main__":
    print(echo(float(sys.argv[1]), sys.argv[2]))
