"""Runs one scenario inside the drill's namespaces, and leaves its records in a directory."""

import contextlib
import json
import os
import shlex
import shutil
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import network
from .commands import Document, DrillError, get_buddy_path, run_program
from .disks import ThrottledDisks, mount_tmpfs
from .faults import FaultInjector, Step, get_outage_period, plan_steps
from .local_cluster import OUTSIDE_CLIENT, LocalCluster
from .measurements import DETECTION_SECONDS, read_samples
from .samplers import LinkSampler, is_healthy, read_status, read_unhealthy_volumes, record_samples
from .scenario import GRAY_ACTIONS, DisksTable, Scenario
from .stall_conditions import (
    ExemptPeriod,
    HealthSample,
    Placement,
    find_affected_volumes,
    find_exempt_periods,
)
from .topology import Process, TargetSelector

VOLUME_PREFIX = "drill-"
# The interval bounds the error of the heal time. A large cluster's status takes longer than that.
STATUS_INTERVAL_SECONDS = 0.25
LARGE_STATUS_INTERVAL_SECONDS = 1
LARGE_SERVER_COUNT = 100
LINK_INTERVAL_SECONDS = 0.5
VOLUME_INTERVAL_SECONDS = 1
# Covers the first samples and the threads' wake-up.
START_DELAY_SECONDS = 1.5


@contextlib.contextmanager
def announce_phase(description: str) -> Iterator[None]:
    print(f"{description} ...", end="")
    start_time = time.monotonic()
    try:
        yield
    finally:
        print(f" {time.monotonic() - start_time:.1f} s")


class DrillRunner:
    def __init__(
        self, scenario: Scenario, work_directory: Path, output_directory: Path, is_reference: bool
    ) -> None:
        """A reference run plans the faults, to find the affected volumes, but injects none."""
        self._scenario = scenario
        self._is_reference = is_reference
        self._core_count = len(os.sched_getaffinity(0))
        self._output_directory = output_directory
        self._disks = None
        has_throttle = any(event.action == "throttle" for event in scenario.events)
        if scenario.disks != DisksTable() or has_throttle:
            self._disks = ThrottledDisks(scenario.disks, work_directory)
        elif scenario.cluster.tmpfs:
            mount_tmpfs(work_directory)
        with announce_phase("Creating the network"):
            self._cluster = LocalCluster(work_directory, scenario.cluster)
        self._admin = self._cluster.admin
        is_in_zones = scenario.load.clients_in_zones
        self._clients = self._cluster.zone_clients if is_in_zones else [OUTSIDE_CLIENT]
        self._file_systems = run_program(["findmnt", "-no", "FSTYPE", "-T", work_directory]).split()

    def run_scenario(self) -> None:
        try:
            self._prepare_cluster()
            self._run_load()
        finally:
            logs = self._cluster.directory / "logs"
            if logs.exists():
                shutil.copytree(logs, self._output_directory / "logs")

    def _prepare_cluster(self) -> None:
        scenario = self._scenario
        volumes = scenario.volumes
        with announce_phase(f"Starting {scenario.cluster.servers} servers"):
            self._cluster.start_all()
        # The benches and the samplers inherit it.
        self._cluster.apply_control_priority(os.getpid())
        # Rejects bad targets before the slow phases.
        self._plan_steps()
        with announce_phase(f"Creating {volumes.count} volumes of {volumes.size}"):
            self._admin.run_command(
                "volume", "create", VOLUME_PREFIX, "--count", volumes.count, "--size", volumes.size
            )
        with announce_phase("Prefilling them"):
            self._admin.run_command(*self._get_bench_command(), "--prefill", "--duration=0")
        network.shape_links(scenario.links, [server.host for server in self._cluster.servers])
        if self._disks:
            self._cluster.limit_servers(self._disks.throttle_process)
        if scenario.cluster.server_cores:
            self._cluster.limit_server_cores(scenario.cluster.server_cores)
        for command in scenario.cluster.commands:
            self._admin.run_command(*shlex.split(command))

    def _plan_steps(self) -> list[Step]:
        processes = self._cluster.processes + self._clients
        leader_zone = statistics.mode(leader.zone for leader in self._cluster.find_leaders())
        return plan_steps(
            self._scenario, TargetSelector(processes, leader_zone, self._scenario.seed)
        )

    def _run_load(self) -> None:
        scenario = self._scenario
        steps = self._plan_steps()
        volumes = [
            volume
            for volume in self._admin.query_json("volume", "list")
            if volume["name"].startswith(VOLUME_PREFIX)
        ]
        placement: Placement = {item["name"]: (item["primary"], item["buddy"]) for item in volumes}
        hold_down_seconds = self._admin.query_json("settings", "show")["hold_down_seconds"]
        with announce_phase("Attaching them"):
            benches = self._start_benches(steps, placement, hold_down_seconds)
        print(f"Sending {scenario.load.rate:g} requests/s for {scenario.load.duration:g} s")
        start_time = time.time() + START_DELAY_SECONDS
        injector = FaultInjector(self._cluster, self._disks, start_time)
        with self._record_cluster_samples(steps, start_time):
            for bench in benches:
                print(start_time, file=bench.stdin, flush=True)
            injector.run_steps(
                [step for step in steps if not (self._is_reference and step.event.is_fault())]
            )
            time.sleep(DETECTION_SECONDS)
            initial_drop_count = network.count_dropped_packets()
            time.sleep(max(start_time + scenario.load.duration - time.time(), 0))
            drop_count = network.count_dropped_packets() - initial_drop_count
            with announce_phase("Verifying every volume"):
                for bench in benches:
                    bench.communicate()
            with announce_phase("Waiting for every volume to be healthy"):
                self._wait_until_healthy()

        fault_time, heal_time = get_outage_period(steps) if steps else (None, None)
        periods = self._find_exempt_periods(placement, steps, start_time)
        slowed_names = {
            name
            for step in steps
            if step.event.action in GRAY_ACTIONS
            for name in step.get_server_names()
        }
        description = {
            "environment": f"{scenario.cluster.servers} servers on one machine with"
            f" {self._core_count} cores, data on {' on '.join(reversed(self._file_systems))}",
            "fault_time": fault_time,
            "heal_time": heal_time,
            "hold_down_seconds": hold_down_seconds,
            "events": injector.log,
            "exempt_volumes": sorted({name for period in periods for name in period.volumes}),
            "exempt_periods": [vars(period) for period in periods],
            "suspicion_times": [item - start_time for item in self._cluster.list_suspicion_times()],
            "false_outliers": sorted(self._cluster.list_outlier_names() - slowed_names),
            "slowed_pair_bytes": sum(
                volume["size_bytes"]
                for volume in volumes
                if slowed_names.issuperset(placement[volume["name"]])
            ),
            "p99_period": scenario.load.p99_period,
            "dropped_packets": drop_count,
            "unmarked_fill_packets": network.count_unmarked_fill_packets(),
            "crashed_processes": self._cluster.find_crashed_names(),
        }
        (self._output_directory / "run.json").write_text(json.dumps(description))

    def _get_bench_command(self) -> list[str]:
        return [
            "bench",
            "--force",  # The volumes are the drill's own, so no scan for other data is needed.
            f"--prefix={VOLUME_PREFIX}",
            f"--count={self._scenario.volumes.count}",
            f"--threads={self._scenario.load.threads}",
        ]

    def _start_benches(
        self, steps: list[Step], placement: Placement, hold_down_seconds: float
    ) -> list[subprocess.Popen[str]]:
        load = self._scenario.load
        affected_path = self._output_directory / "affected.txt"
        affected_path.write_text("\n".join(sorted(find_affected_volumes(placement, steps))))
        arguments = [
            *self._get_bench_command(),
            *("--prefilled", "--verify=all", "--wait-for-start", f"--affected={affected_path}"),
            *(
                f"--duration={load.duration}",
                f"--rate={load.rate}",
                f"--seed={self._scenario.seed}",
            ),
            *(f"--probe-at={step.at}" for step in steps if step.is_unplanned()),
            *load.arguments,
        ]
        if steps:
            # No volume may return to its old buddy before the hold-down has passed.
            fault_time, heal_time = get_outage_period(steps)
            arguments.append(f"--changes-from={fault_time}")
            arguments.append(f"--changes-until={heal_time + hold_down_seconds}")
        benches = [
            self._start_bench(index, client, arguments)
            for index, client in enumerate(self._clients)
        ]
        for bench in benches:
            assert bench.stdout is not None
            if bench.stdout.readline() != "ready\n":
                raise DrillError(f"the bench exited with status {bench.wait()} before the load")
        return benches

    def _start_bench(
        self, slice_index: int, client: Process, arguments: list[str]
    ) -> subprocess.Popen[str]:
        stem = self._output_directory / f"bench-{slice_index}"
        command = [*network.get_launcher(client.host), get_buddy_path(), *arguments]
        command += [f"--slice-index={slice_index}", f"--slice-count={len(self._clients)}"]
        command += [f"--output={stem}.json"]
        command += [f"--history={stem}.history"] if self._scenario.load.history else []
        command += [f"--zone={client.zone}"] if client.zone else []
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    @contextlib.contextmanager
    def _record_cluster_samples(self, steps: list[Step], start_time: float) -> Iterator[None]:
        fault_times = [start_time + step.at for step in steps if step.is_unplanned()]

        def read_volumes_between_faults() -> Document:
            # A listing costs the leader far more than a status, and only a later fault needs it.
            is_needed = fault_times and min(fault_times) < time.time() < max(fault_times)
            return read_unhealthy_volumes(self._admin) if is_needed else {}

        counters = network.FillCounters(self._cluster.servers, self._cluster.fill_ports)
        is_large = self._scenario.cluster.servers >= LARGE_SERVER_COUNT
        status_interval = LARGE_STATUS_INTERVAL_SECONDS if is_large else STATUS_INTERVAL_SECONDS
        samplers = [
            ("status.jsonl", lambda: read_status(self._admin), status_interval),
            ("volumes.jsonl", read_volumes_between_faults, VOLUME_INTERVAL_SECONDS),
            (
                "links.jsonl",
                LinkSampler(counters.read_totals).read_increments,
                LINK_INTERVAL_SECONDS,
            ),
        ]
        stop_event = threading.Event()
        with ThreadPoolExecutor() as pool:
            futures = [
                pool.submit(
                    record_samples, self._output_directory / name, read, interval, stop_event
                )
                for name, read, interval in samplers
            ]
            try:
                yield
            finally:
                stop_event.set()
            for future in futures:
                future.result()

    def _wait_until_healthy(self) -> None:
        deadline = time.monotonic() + self._scenario.load.heal_timeout
        while time.monotonic() < deadline:
            samples = read_samples(self._output_directory / "status.jsonl")
            if samples and is_healthy(samples[-1]):
                return
            time.sleep(STATUS_INTERVAL_SECONDS)
        unhealthy = [
            volume
            for volume in self._admin.query_json("volume", "list")
            if volume["state"] != "healthy"
        ]
        details = [
            self._admin.query_json("volume", "show", item["name"]) for item in unhealthy[:20]
        ]
        (self._output_directory / "unhealthy.json").write_text(json.dumps(details, indent=2))

    def _find_exempt_periods(
        self, placement: Placement, steps: list[Step], start_time: float
    ) -> list[ExemptPeriod]:
        clients = {
            f"{VOLUME_PREFIX}{index}": self._clients[index % len(self._clients)]
            for index in range(self._scenario.volumes.count)
        }
        samples = read_health_samples(self._output_directory, set(placement), start_time)
        return find_exempt_periods(placement, clients, steps, samples)


def read_health_samples(
    output_directory: Path, volumes: set[str], start_time: float
) -> list[HealthSample]:
    def make_sample(record: Document, healthy_volumes: set[str]) -> HealthSample:
        start, end = record["start_time"] - start_time, record["end_time"] - start_time
        return HealthSample(start, end, healthy_volumes)

    statuses = read_samples(output_directory / "status.jsonl")
    listings = read_samples(output_directory / "volumes.jsonl")
    return [make_sample(record, volumes) for record in statuses if is_healthy(record)] + [
        make_sample(record, volumes.difference(record["unhealthy"]))
        for record in listings
        if "unhealthy" in record
    ]
