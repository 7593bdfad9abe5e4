"""Delays the packets that the router of a PrivateNetwork forwards, without a loss or a limit."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import time
from pathlib import Path

import pytest

from promises.private_network import run_tool

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_BYTES = 65536

needs_packet_delays = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK),
                                         reason="delaying packets needs /dev/net/tun")


class PacketDelay:
    """Delays each packet from or to `hosts` once. It ends with the test's private namespaces."""

    def __init__(self, hosts, round_trip_seconds=0):
        context = multiprocessing.get_context("fork")
        self.round_trip_seconds = context.RawValue("d", round_trip_seconds)
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN_WITHOUT_HEADER))
        context.Process(target=self.forward_packets, args=(descriptor,), daemon=True).start()
        os.close(descriptor)
        for path in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
            path.write_text("0")
        run_tool("ip", "-batch", "-", script="".join(f"{command}\n" for command in [
            "link set dev delay txqueuelen 20000 up",
            "route add default dev delay table 100",
            "rule add priority 1 iif delay lookup main",
            "rule add priority 1 iif lo lookup main",
            *(f"rule add priority 2 {side} {host} lookup 100"
              for host in hosts for side in ("from", "to"))]))

    def set_round_trip(self, seconds):
        self.round_trip_seconds.value = seconds

    def forward_packets(self, descriptor):
        queue = collections.deque()
        while True:
            now = time.monotonic()
            while queue and queue[0][0] <= now:
                os.write(descriptor, queue.popleft()[1])
            select.select([descriptor], [], [], queue[0][0] - now if queue else None)
            due_time = time.monotonic() + self.round_trip_seconds.value / 2
            with contextlib.suppress(BlockingIOError):
                for _ in range(256):
                    queue.append((due_time, os.read(descriptor, MAX_PACKET_BYTES)))
