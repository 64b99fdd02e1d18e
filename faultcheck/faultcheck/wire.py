"""A link with latency between two bridges, for kernels that have no netem. Run as a program: it makes two tap devices, and joins them."""
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
LARGEST_FRAME = 1 << 16
MOST_FRAMES = 20_000  # beyond these, frames wait in the tap's own queue, and the kernel drops what that cannot hold


def open_tap(name):
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


def carry(one, other, latency_s):
    """Hands each frame to the other tap after the same time, so that nothing is reordered."""
    travelling = deque()
    while True:
        wait_s = max(0, travelling[0][0] - time.monotonic()) if travelling else None
        for tap in select.select([one, other] if len(travelling) < MOST_FRAMES else [], [], [], wait_s)[0]:
            travelling.append((time.monotonic() + latency_s, other if tap == one else one, os.read(tap, LARGEST_FRAME)))
        while travelling and travelling[0][0] <= time.monotonic():
            os.write(*travelling.popleft()[1:])


if __name__ == "__main__":
    taps = [open_tap(name) for name in sys.argv[1:3]]
    print("the taps exist", flush=True)
    sys.stdin.readline()  # until they are up, a write would fail
    carry(*taps, float(sys.argv[3]) / 1000)
