"""Runs all hosts of a small deployment on this machine, each in a network namespace."""

import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from buddy_drill.commands import DrillError
from buddy_drill.network import create_hosts, create_router, get_launcher

from .plan import Hosts, sleep_until, write_deployment

MAX_CELL_COUNT = 40
CELLS_PER_CONTROL_HOST = 4
SETUP_SECONDS = 20
SMALL_LOAD = [
    *("--volumes=90", "--volume-size=1G", "--working-set=4M", "--rate=600"),
    *("--periods", "30", "20", "30", "--settings=zone_bytes_per_second=1048576"),
]
PACKAGE_COMMAND = [sys.executable, "-B", "-m", "reference_run"]
# Set inside the namespaces.
ISOLATION_VARIABLE = "BUDDY_REHEARSAL_IS_ISOLATED"


def make_hosts(cell_count: int) -> Hosts:
    if not 1 <= cell_count <= MAX_CELL_COUNT:
        raise DrillError(f"--cells is {cell_count}, expected 1 to {MAX_CELL_COUNT}")
    racks = range(1, max(cell_count, 2) + 1)
    numbers = range(1, math.ceil(cell_count / CELLS_PER_CONTROL_HOST) + 1)
    return Hosts(
        controllers=[f"10.{zone}.0.{number}" for zone in (1, 2, 3) for number in numbers],
        servers=[f"10.{zone}.{rack}.1" for zone in (1, 2, 3) for rack in racks],
        clients=["10.4.0.1", "10.4.0.2", "10.4.0.3"],
    )


def enter_namespaces() -> None:
    """Restarts this command in namespaces whose processes and links all end with it."""
    if ISOLATION_VARIABLE not in os.environ:
        options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command = ["unshare", *options, *PACKAGE_COMMAND, *sys.argv[1:]]
        os.execvpe("unshare", command, os.environ | {ISOLATION_VARIABLE: "1"})


def run_rehearsal(
    bundle: Path,
    output_directory: Path,
    servers_per_host: int,
    cell_count: int,
    delays: dict[str, float],
    pauses: list[tuple[str, float, float]],
    run_arguments: list[str],
) -> bool:
    """`delays` count from the start time. A pause is a host, a time in the load and a length."""
    hosts = make_hosts(cell_count)
    for host in [*delays, *(host for host, _, _ in pauses)]:
        if host not in hosts.list_all():
            raise DrillError(f"a host is {host!r}, expected one of {hosts.list_all()}")
    enter_namespaces()
    output_directory.mkdir(parents=True)
    create_router()
    create_hosts(hosts.list_all())
    parent_directory = os.getenv("TMPDIR", "/var/tmp")
    with tempfile.TemporaryDirectory(prefix="buddy-rehearsal-", dir=parent_directory) as directory:
        deployment, data_directory = Path(directory, "deployment"), Path(directory, "data")
        write_deployment(deployment, bundle, hosts, servers_per_host, cell_count, data_directory)
        start_time = round(time.time()) + 3
        processes = {}
        for host in hosts.list_all():
            delay = max(start_time - time.time() + delays[host], 0) if host in delays else 0
            command = [
                *("sh", "-c", f'sleep {delay} && exec "$@"', "sh", *get_launcher(host)),
                *(*PACKAGE_COMMAND, "run", deployment, "--host", host),
                *(f"--start-at={start_time}", f"--setup-seconds={SETUP_SECONDS}"),
                *(f"--output={output_directory / host}", "--probed-cores=1"),
                *(*SMALL_LOAD, *run_arguments),
            ]
            processes[host] = subprocess.Popen(list(map(str, command)), start_new_session=True)
        signals = [
            (start + offset, host, number)
            for host, start, seconds in pauses
            for offset, number in ((0, signal.SIGSTOP), (seconds, signal.SIGCONT))
        ]
        for load_time, host, number in sorted(signals):
            sleep_until(start_time + SETUP_SECONDS + load_time)
            os.killpg(processes[host].pid, number)
        return all([process.wait() == 0 for process in processes.values()])
