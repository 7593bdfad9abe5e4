"""Sells 200% of a cluster, fills it unevenly to 85%, and freezes a zone; see docs/space.md."""

import json
import os
import random
import signal
import time
import zlib

import nbd  # type: ignore[import]

from harness import (MIB, BenchmarkError, Cluster, create_parser, print_figures, run_main,
                     start_cluster)

BLOCK_BYTES = 4096
VOLUME_BYTES = 6 * MIB
STEP_BYTES = 128 * 1024
FILL_SHARE = 0.85
# The volumes of one server grow this many times as fast as the others.
SKEW = 3
# The outage's writes go to this share of each volume, which takes about the default reserve.
WORKING_SET_SHARE = 0.06
WRITES_PER_SECOND = 200


class Guest:
    """Writes random data to one volume, and remembers each block's checksum."""

    def __init__(self, uri: str) -> None:
        self.handle = nbd.NBD()
        self.handle.connect_uri(uri)
        self.checksums: dict[int, int] = {}
        self.filled_bytes = 0

    def write_data(self, offset: int, length: int) -> float:
        """Returns the latency in seconds."""
        data = os.urandom(length)
        start_time = time.monotonic()
        self.handle.pwrite(data, offset)
        seconds = time.monotonic() - start_time
        for start in range(0, length, BLOCK_BYTES):
            self.checksums[offset + start] = zlib.crc32(data[start:start + BLOCK_BYTES])
        return seconds

    def grow_data(self) -> float:
        self.filled_bytes += STEP_BYTES
        return self.write_data(self.filled_bytes - STEP_BYTES, STEP_BYTES)

    def verify_data(self) -> None:
        data = self.handle.pread(VOLUME_BYTES, 0)
        for offset, checksum in self.checksums.items():
            if zlib.crc32(data[offset:offset + BLOCK_BYTES]) != checksum:
                raise BenchmarkError(f"wrong data at offset {offset}")


def print_phase(cluster: Cluster, name: str, start_time: float, max_wait_seconds: float) -> None:
    servers = [server for server in cluster.query("server-admin", "list")
               if server["state"] != "down"]
    shares = [100 * server["used_bytes"] / server["capacity_bytes"] for server in servers]
    status = cluster.query("status")
    print_figures(name, {
        "seconds": time.monotonic() - start_time, "max_wait_seconds": max_wait_seconds,
        "min_used_percent": min(shares), "max_used_percent": max(shares),
        "total_full_copy_mib": status["recopy"]["full_copy_bytes"] / MIB,
        "total_replay_mib": status["recopy"]["replay_bytes"] / MIB})
    print("  findings:", *sorted({finding["code"] for finding in status["findings"]}), flush=True)


def sell_all_space(cluster: Cluster) -> dict[str, Guest]:
    cluster.run("settings", "set", "overcommit_percent=200")
    guests: dict[str, Guest] = {}
    while True:
        name = f"disk{len(guests)}"
        try:
            guests[name] = Guest(cluster.create_volume(name, VOLUME_BYTES))
        except BenchmarkError as error:
            if "no space" not in str(error):
                raise
            return guests


def fill_unevenly(cluster: Cluster, guests: dict[str, Guest], seconds: float) -> float:
    fast_names = {volume["name"] for volume in cluster.query("volume", "list")
                  if "server-2" in (volume["primary"], volume["buddy"])}
    capacity_bytes = cluster.query("status")["fleet"]["capacity_bytes"]
    reserved_share = 2 * len(guests) * VOLUME_BYTES / capacity_bytes
    print(f"volumes={len(guests)} reserved_percent={100 * reserved_share:.0f}")
    step_count = int(capacity_bytes * FILL_SHARE / 2 / STEP_BYTES)
    start_time = time.monotonic()
    max_wait_seconds = 0.0
    for step in range(step_count):
        time.sleep(max(0, start_time + step * seconds / step_count - time.monotonic()))
        names = [name for name, guest in guests.items() if guest.filled_bytes < VOLUME_BYTES]
        name, = random.choices(names, [SKEW if name in fast_names else 1 for name in names])
        max_wait_seconds = max(max_wait_seconds, guests[name].grow_data())
    return max_wait_seconds


def write_blocks(guests: list[Guest], seconds: float) -> float:
    stride_bytes = round(1 / WORKING_SET_SHARE) * BLOCK_BYTES
    start_time = time.monotonic()
    max_wait_seconds = 0.0
    for index in range(int(seconds * WRITES_PER_SECOND)):
        time.sleep(max(0, start_time + index / WRITES_PER_SECOND - time.monotonic()))
        offset = random.randrange(0, VOLUME_BYTES, stride_bytes)
        wait_seconds = random.choice(guests).write_data(offset, BLOCK_BYTES)
        max_wait_seconds = max(max_wait_seconds, wait_seconds)
    return max_wait_seconds


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--fill-seconds", type=float, default=240)
    parser.add_argument("--outage-seconds", type=float, default=600)
    arguments = parser.parse_args()
    options = ("--servers", 9, "--capacity", "256M")
    with start_cluster(arguments.buddy, arguments.directory, *options) as cluster:
        guests = sell_all_space(cluster)
        start_time = time.monotonic()
        max_wait_seconds = fill_unevenly(cluster, guests, arguments.fill_seconds)
        print_phase(cluster, "fill", start_time, max_wait_seconds)

        processes = json.loads(cluster.control("ps", "--json"))
        zone = next(entry["zone"] for entry in processes if entry["name"] == "server-1")
        pids = [entry["pid"] for entry in processes
                if entry["zone"] == zone and entry["role"] in ("server", "controller")]
        start_time = time.monotonic()
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            max_wait_seconds = write_blocks(list(guests.values()), arguments.outage_seconds)
            print_phase(cluster, "outage", start_time, max_wait_seconds)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

        start_time = time.monotonic()
        max_wait_seconds = 0.0
        while cluster.query("status")["volumes"]["healthy"] < len(guests):
            max_wait_seconds = max(max_wait_seconds, write_blocks(list(guests.values()), 1))
        print_phase(cluster, "heal", start_time, max_wait_seconds)
        for guest in guests.values():
            guest.verify_data()
        print("every request succeeded, and every block is right")


if __name__ == "__main__":
    run_main(main)
