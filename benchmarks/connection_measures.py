"""Counts the TCP segments and the CPU time of daemons that have a large fleet's connections."""

import argparse
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from harness import (BenchmarkError, Cluster, Figures, print_figures, run_command,
                     run_in_background, start_cluster, wait_until)

# Each server then has 150 copies, 16 partners, and about 135 clients.
SERVER_COUNT = 24
VOLUME_COUNT = 1800
CLIENT_COUNT = 600
WRITES_PER_SECOND = 200 * SERVER_COUNT
GATEWAY_VOLUME_COUNT = 30
# Two intervals of a client's idle pings.
SAMPLE_SECONDS = 36
WARM_UP_SECONDS = 5
WRITE_METRIC = "buddy_server_writes_total"
SOCKET_PATTERN = re.compile(r"(\S+) +(\S+) +users:.*?pid=(\d+).* segs_out:(\d+) segs_in:(\d+)")


class Socket(NamedTuple):
    pid: int
    sent_count: int
    received_count: int


def read_sockets() -> dict[tuple[str, str], Socket]:
    """The keys are the local and the remote address."""
    output = run_command("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline")
    return {(local, remote): Socket(*map(int, numbers))
            for local, remote, *numbers in SOCKET_PATTERN.findall(output)}


def read_counters(cluster: Cluster, roles: dict[int, str]) -> Counter[str]:
    """`roles` has the daemons by process ID. Any other process counts as a client."""
    sockets = read_sockets()
    counters: Counter[str] = Counter(nanoseconds=time.monotonic_ns())
    counters["writes"] = int(sum(cluster.read_metric(f"server-{index + 1}", WRITE_METRIC)
                                 for index in range(SERVER_COUNT)))
    for pid, role in roles.items():
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            cpu_nanoseconds, _, wakeup_count = map(int, path.read_text().split())
            counters.update({f"{role}_cpu": cpu_nanoseconds, f"{role}_wakeups": wakeup_count})
    for (local, remote), socket in sockets.items():
        if socket.pid not in roles or (remote, local) not in sockets:
            continue
        role, peer_role = roles[socket.pid], roles.get(sockets[remote, local].pid, "client")
        counters.update({
            f"{role}_connections": 1, f"{role}_received": socket.received_count,
            f"{role}_from_{peer_role}": socket.received_count,
            f"{role}_segments": socket.received_count + (role != peer_role) * socket.sent_count})
    return counters


def measure_rates(cluster: Cluster, roles: dict[int, str]) -> Figures:
    start = read_counters(cluster, roles)
    time.sleep(SAMPLE_SECONDS)
    end = read_counters(cluster, roles)
    if end["server_connections"] < 0.99 * start["server_connections"]:
        raise BenchmarkError("connections closed during the sample, and their counters are lost")
    seconds = (end["nanoseconds"] - start["nanoseconds"]) / 1e9
    return {key: (end[key] - start[key]) / seconds for key in end}


def print_idle_figures(cluster: Cluster, roles: dict[int, str]) -> None:
    rates = measure_rates(cluster, roles)
    counters = read_counters(cluster, roles)
    for role, count in Counter(roles.values()).items():
        figures = {"connections": counters[f"{role}_connections"],
                   "cpu_percent": rates[f"{role}_cpu"] / 1e7, "wakeups_s": rates[f"{role}_wakeups"],
                   "received_s": rates[f"{role}_received"]}
        if role == "server":
            figures |= {f"from_{peer_role}s": rates[f"server_from_{peer_role}"]
                        for peer_role in ("client", "server", "controller")}
        print_figures(f"idle_{role}", {key: value / count for key, value in figures.items()})


def run_clients(cluster: Cluster) -> None:
    """The clients attach their volumes, stay idle, and then write."""
    roles = {pid: role for role in ("server", "gateway", "controller")
             for pid in cluster.get_pids(role)}
    arguments = (
        cluster.executable, "--config", cluster.directory / "cluster.toml", "bench",
        "--prefix", "small", "--count", VOLUME_COUNT, "--threads", CLIENT_COUNT, "--wait-for-start",
        "--rate", WRITES_PER_SECOND, "--write-fraction", 1, "--working-set", "64K",
        "--duration", SAMPLE_SECONDS + 4 * WARM_UP_SECONDS)
    with subprocess.Popen(list(map(str, arguments)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as bench:
        assert bench.stdout is not None
        if (line := bench.stdout.readline()) != "ready\n":
            raise BenchmarkError(f"bench printed {line!r}, expected 'ready'")
        time.sleep(WARM_UP_SECONDS)
        print_idle_figures(cluster, roles)
        print(time.time() + 1, file=bench.stdin, flush=True)
        time.sleep(WARM_UP_SECONDS)
        rates = measure_rates(cluster, roles)
        output = bench.stdout.read()
    if bench.returncode != 0:
        raise BenchmarkError(f"bench exited with {bench.returncode}: {output[-200:]}")
    write_rate = rates["writes"]
    print_figures("lone_write", {
        "writes_s": write_rate, "segments": rates["server_segments"] / write_rate,
        "between_servers": rates["server_from_server"] / write_rate})


class ConnectionBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def measure_connections(self) -> None:
        """segments and CPU time with a fleet's connections per server: idle, and per lone write"""
        with start_cluster(self.options.buddy, self.options.scaling_directory,
                           "--servers", SERVER_COUNT) as cluster:
            for name, count in (("small", VOLUME_COUNT), ("guest", GATEWAY_VOLUME_COUNT)):
                cluster.run("volume", "create", name, "--count", count, "--size", "1M")
            uris = [cluster.get_uri(f"guest{index}") for index in range(GATEWAY_VOLUME_COUNT)]
            script = (f"handles = {{uri: nbd.NBD() for uri in {uris}}}\n"
                      "for uri, handle in handles.items():\n"
                      "    handle.connect_uri(uri)\n"
                      "    handle.pwrite(b'1' * 4096, 0)\n"
                      "import signal; signal.pause()")
            with run_in_background("/usr/bin/python3", "-m", "nbd", "-c", script):
                wait_until(lambda: cluster.read_metric("gateway-1", "buddy_gateway_connections")
                           == GATEWAY_VOLUME_COUNT, "connections to the gateway")
                run_clients(cluster)
