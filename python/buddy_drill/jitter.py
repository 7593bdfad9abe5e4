"""Delays the router's packets as loaded virtual machines do, which deliver them in batches."""

import fcntl
import heapq
import multiprocessing
import os
import random
import select
import signal
import struct
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_BYTES = 65536
IPV4_ADDRESSES = slice(12, 20)


def forward_in_batches(descriptor: int, mean_interval_seconds: float) -> None:
    """Each pair of hosts gets its packets in order, at exponentially distributed intervals."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    batches: dict[bytes, list[bytes]] = {}
    due_times: list[tuple[float, bytes]] = []
    while True:
        while due_times and due_times[0][0] <= time.monotonic():
            for packet in batches.pop(heapq.heappop(due_times)[1]):
                os.write(descriptor, packet)
        timeout = max(due_times[0][0] - time.monotonic(), 0) if due_times else None
        if not select.select([descriptor], [], [], timeout)[0]:
            continue
        packet = os.read(descriptor, MAX_PACKET_BYTES)
        if (addresses := packet[IPV4_ADDRESSES]) not in batches:
            delay_seconds = random.expovariate(1 / mean_interval_seconds)
            heapq.heappush(due_times, (time.monotonic() + delay_seconds, addresses))
        batches.setdefault(addresses, []).append(packet)


def start_jitter_device(interface: str, mean_interval_seconds: float) -> None:
    """Creates an interface that returns each packet later, until this process exits."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", interface.encode(), IFF_TUN_WITHOUT_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    multiprocessing.get_context("fork").Process(
        target=forward_in_batches, args=(descriptor, mean_interval_seconds), daemon=True
    ).start()
    os.close(descriptor)
