"""Measures the longest wait of an NBD request during `cluster restart`; see docs/upgrades.md."""

import itertools
import json
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BenchmarkError, Cluster, create_parser, run_main, start_cluster
from maintenance import HISTORY_MAGIC_BYTES, HISTORY_TIMES, Period, list_waits_ms, probe_disk

VOLUME_COUNT = 30
IDLE_SECONDS = 10
GATEWAY_NAME = "gateway-1"


def restart_processes(cluster: Cluster, *names: str) -> list[Period]:
    """Returns each step's period, which lasts until the next step or until all is healthy."""
    steps = []
    with subprocess.Popen([cluster.executable, "cluster", "restart", "--dir", cluster.directory,
                           *names],
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        for line in process.stderr:
            if line.startswith(("restarting ", "replacing ")):
                steps.append((line.split()[1].partition("-")[0], time.time_ns()))
    if process.returncode != 0:
        raise BenchmarkError(f"cluster restart exited with {process.returncode}: {line}")
    cluster.wait_until_healthy()
    steps.append(("", time.time_ns()))
    return [Period(role, start, end, 0) for (role, start), (_, end) in itertools.pairwise(steps)]


def measure_restart(cluster: Cluster, load_seconds: float) -> None:
    cluster.run("volume", "create", "disk", "--count", VOLUME_COUNT, "--size", "8M")
    endpoints, history = cluster.directory / "endpoints", cluster.directory / "history"
    endpoints.write_text("".join(
        cluster.query("volume", "attach", f"disk{index}", "--name", "bench")["export"] + "\n"
        for index in range(VOLUME_COUNT)))
    start_time = time.time() + 2
    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            cluster.run_bench, load_seconds, "--prefix", "disk", "--count", VOLUME_COUNT, "--force",
            "--gateway", f"unix:{cluster.directory / 'nbd.sock'}", "--endpoints", endpoints,
            "--rate", 1500, "--probe-interval", "10ms", "--start-at", start_time,
            "--history", history)
        probe = executor.submit(probe_disk, cluster.directory / "probe", start_time + load_seconds)
        time.sleep(4)
        idle_start_nanoseconds = time.time_ns()
        time.sleep(IDLE_SECONDS)
        periods = [Period("none", idle_start_nanoseconds, time.time_ns(), 0)]
        # A step after the servers would include the return of the last ones.
        names = [entry["name"] for entry in json.loads(cluster.control("ps", "--json"))
                 if entry["role"] not in ("gateway", "api")]
        periods += restart_processes(cluster, *names)
        periods += restart_processes(cluster, GATEWAY_NAME)
        if time.time() > start_time + load_seconds:
            raise BenchmarkError(f"the restart took longer than --seconds {load_seconds}")
        load.result()
    records = history.read_bytes()[HISTORY_MAGIC_BYTES:]
    requests = [(start, end) for start, end in struct.iter_unpack(HISTORY_TIMES, records)]
    for role, group in itertools.groupby(periods, lambda period: period.name):
        steps = list(group)
        waits_ms, disk_waits_ms = (
            ",".join(f"{list_waits_ms(step, entries)[-1]:.0f}" for step in steps)
            for entries in (requests, probe.result()))
        seconds = ",".join(f"{(step.end_nanoseconds - step.start_nanoseconds) / 1e9:.1f}"
                           for step in steps)
        print(f"{role} longest_ms={waits_ms} disk_longest_ms={disk_waits_ms} seconds={seconds}")
    print(f"full_copy_bytes={cluster.query('status')['recopy']['full_copy_bytes']}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=80,
                        help="length of the load, which must cover the restart (default: 80)")
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--servers", 9) as cluster:
        measure_restart(cluster, options.seconds)


if __name__ == "__main__":
    run_main(main)
