"""Measures the longest wait of a request during each maintenance operation; see docs/runbook.md."""

import argparse
import mmap
import os
import shutil
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import NamedTuple

from harness import (MIB, BenchmarkError, Cluster, create_parser, run_main, start_cluster)

SERVER_COUNT = 9
TOTAL_VOLUME_MIB = 1440
REQUESTS_PER_SECOND = 2000
PROBES_PER_SECOND = 9000
GROWN_VOLUME_COUNT = 90
# The layout of src/bench/history/history.h.
HISTORY_MAGIC_BYTES = 8
HISTORY_TIMES = "<32xqq"

# The start and the end of each request, in nanoseconds of Unix time.
Requests = list[tuple[int, int]]
Operation = Callable[[Cluster], object]


class Period(NamedTuple):
    name: str
    start_nanoseconds: int
    end_nanoseconds: int
    reconfigured_count: int


def get_epochs(cluster: Cluster) -> list[int]:
    return [volume["epoch"] for volume in cluster.query("volume", "list")]


def wait_until_at_rest(cluster: Cluster) -> None:
    """Returns when all volumes are healthy and none was reconfigured for a second."""
    previous_epochs = None
    while previous_epochs != (epochs := get_epochs(cluster)):
        previous_epochs = epochs
        time.sleep(1)
        cluster.wait_until_healthy()


def grow_volumes(cluster: Cluster) -> None:
    for volume in cluster.query("volume", "list")[:GROWN_VOLUME_COUNT]:
        cluster.run("volume", "resize", volume["name"], "--size", volume["size_bytes"] + 2 * MIB)


def delete_volume(cluster: Cluster) -> None:
    """The servers return the space to the file system in the background."""
    cluster.run("volume", "delete", "large")
    time.sleep(5)


def replace_control_member(cluster: Cluster, is_leader: bool) -> None:
    leader = cluster.query("status")["control"]["leader"]
    number = next(number for number in (1, 2, 3) if (leader == f"controller-{number}") == is_leader)
    names = (f"controller-{number}", f"etcd-{number}")
    cluster.control("stop", *names)
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.control("up")


def rebalance_primaries(cluster: Cluster) -> None:
    """The primaries move to the zone of the load."""
    cluster.run("settings", "set", "is_rebalance_enabled=true")
    wait_until_at_rest(cluster)


def add_server(cluster: Cluster) -> None:
    cluster.control("up", "--servers", SERVER_COUNT + 1)
    time.sleep(2)
    wait_until_at_rest(cluster)


def restart_servers(cluster: Cluster, *numbers: int) -> None:
    for number in numbers:
        cluster.control("stop", f"server-{number}")
        cluster.control("start", f"server-{number}")
        cluster.wait_until_healthy()


def announce_maintenance(cluster: Cluster) -> None:
    cluster.run("server-admin", "maintenance", "server-7")
    cluster.control("stop", "server-7")
    time.sleep(2)
    cluster.control("start", "server-7")
    cluster.run("server-admin", "activate", "server-7")
    cluster.wait_until_healthy()


OPERATIONS: dict[str, Operation] = {
    "grow": grow_volumes,
    "replace_standby": lambda cluster: replace_control_member(cluster, is_leader=False),
    # Also lets the 30 s pass in which a new leader does not rebalance.
    "no_operation": lambda cluster: time.sleep(25),
    "rebalance_primaries": rebalance_primaries,
    "add_server": add_server,
    "drain": lambda cluster: cluster.run("server-admin", "drain", "server-2"),
    "sigterm": lambda cluster: restart_servers(cluster, 4),
    "maintenance": announce_maintenance,
    "rolling_restart": lambda cluster: restart_servers(cluster, *range(1, SERVER_COUNT + 2)),
    "replace_leader": lambda cluster: replace_control_member(cluster, is_leader=True),
}


def run_operation(cluster: Cluster, name: str, operation: Operation) -> Period:
    start_epochs = get_epochs(cluster)
    start_nanoseconds = time.time_ns()
    operation(cluster)
    changed_count = sum(old != new for old, new in zip(start_epochs, get_epochs(cluster)))
    return Period(name, start_nanoseconds, time.time_ns(), changed_count)


def probe_disk(path: Path, end_time: float) -> Requests:
    """Writes 4 KiB durably every 10 ms, which shows the disk's own share of a stall."""
    requests = []
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC, 0o600)
    block = mmap.mmap(-1, 4096)
    while time.time() < end_time:
        start_nanoseconds = time.time_ns()
        os.pwrite(descriptor, block, 0)
        requests.append((start_nanoseconds, time.time_ns()))
        time.sleep(0.01)
    os.close(descriptor)
    return requests


def list_waits_ms(period: Period, requests: Requests) -> list[float]:
    return sorted((end - start) / 1e6 for start, end in requests
                  if start < period.end_nanoseconds and end > period.start_nanoseconds)


def print_period(period: Period, requests: Requests, disk_requests: Requests) -> None:
    waits_ms = list_waits_ms(period, requests)
    print(f"{period.name} longest_ms={waits_ms[-1]:.0f} "
          f"p99_ms={waits_ms[len(waits_ms) * 99 // 100]:.1f} "
          f"disk_longest_ms={list_waits_ms(period, disk_requests)[-1]:.0f} "
          f"reconfigured_volumes={period.reconfigured_count} "
          f"seconds={(period.end_nanoseconds - period.start_nanoseconds) / 1e9:.1f}")


def measure_operations(cluster: Cluster, operations: dict[str, Operation], volume_count: int,
                       load_seconds: float) -> None:
    cluster.run("volume", "create", "disk", "--count", volume_count,
                "--size", f"{TOTAL_VOLUME_MIB // volume_count}M")
    volumes = ("--prefix", "disk", "--count", volume_count, "--threads", 2)
    cluster.run_bench(0, *volumes, "--prefill")
    history = cluster.directory / "history"
    start_time = time.time() + 1
    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            cluster.run_bench, load_seconds, *volumes, "--prefilled", "--zone", "zone-1",
            "--rate", REQUESTS_PER_SECOND, "--start-at", start_time, "--history", history,
            "--probe-interval", f"{1000 * volume_count // PROBES_PER_SECOND}ms")
        probe = executor.submit(probe_disk, cluster.directory / "probe", start_time + load_seconds)
        time.sleep(2)
        periods = [run_operation(cluster, *entry) for entry in operations.items()]
        if time.time() > start_time + load_seconds:
            raise BenchmarkError(f"the operations took longer than --seconds {load_seconds}")
        load.result()
    records = history.read_bytes()[HISTORY_MAGIC_BYTES:]
    requests = [(start, end) for start, end in struct.iter_unpack(HISTORY_TIMES, records)]
    for period in periods:
        print_period(period, requests, probe.result())


def start_maintained_cluster(options: argparse.Namespace,
                             capacity: str) -> AbstractContextManager[Cluster]:
    return start_cluster(options.buddy, options.directory, "--servers", SERVER_COUNT,
                         "--capacity", capacity, "--set", "settings.is_rebalance_enabled=false",
                         "--set", "settings.hold_down_seconds=1")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=150,
                        help="length of the load, which must cover all operations (default: 150)")
    parser.add_argument("--volume-count", type=int, default=675,
                        help="each is probed every COUNT / 9 ms, and a stall is measured up to "
                             "that much too short (default: 675)")
    parser.add_argument("--budget", default="11MiB/s",
                        help="of each server (default: 11MiB/s, a ninth of the product's default, "
                             "because nine servers share the disk)")
    options = parser.parse_args()
    # The capacity is small enough for the added server to receive copies.
    with start_maintained_cluster(options, capacity="1536M") as cluster:
        cluster.run("budget", "set", "--server", options.budget)
        measure_operations(cluster, OPERATIONS, options.volume_count, options.seconds)
    with start_maintained_cluster(options, capacity="8G") as cluster:
        cluster.create_volume("large", "3G")
        cluster.run_bench(0, "--volume", "large", "--prefill", "--verify", "none")
        measure_operations(cluster, {"delete": delete_volume}, options.volume_count, 7)


if __name__ == "__main__":
    run_main(main)
