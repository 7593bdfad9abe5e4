"""Loads the records of a run's hosts. Times become seconds from the start of the load."""

import json
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from buddy_drill.commands import Document, DrillError, read_text
from buddy_drill.measurements import (
    Measurements,
    RunDescription,
    VolumeRecord,
    find_files,
    read_samples,
)
from buddy_drill.stall_conditions import Interval

from .plan import CLUSTER_DIRECTORY, CUT_ZONE, Hosts, Plan

# A pause delays the requests that were due just before it, and its backlog those after it.
PAUSE_MARGIN_SECONDS = 1
# Samples of the roles come every half second. An older one says nothing about the cut.
MAX_ROLE_AGE_SECONDS = 2
TIME_KEYS = ("start_time", "end_time")


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


@dataclass(frozen=True)
class HostRecords:
    directory: Path
    plan: Plan

    def read_document(self, name: str) -> Document:
        """Returns an empty document if the host did not write it."""
        paths = find_files([self.directory], name)
        return dict(json.loads(read_text(paths[0]))) if paths else {}

    def read_samples(self, name: str) -> list[Document]:
        """Returns the successful samples."""
        return [
            sample | {key: sample[key] - self.plan.load_start_time for key in TIME_KEYS}
            for path in find_files([self.directory], name)
            for sample in read_samples(path)
            if "error" not in sample
        ]

    def read_pauses(self) -> list[Interval]:
        """Returns the pauses of any core during the load."""
        samples = self.read_samples("pauses.jsonl")
        pauses = [(sample["start_time"], sample["end_time"]) for sample in samples]
        return [
            (start, end)
            for start, end in merge_intervals(pauses)
            if end > 0 and start < self.plan.duration
        ]


class RunRecords:
    """What does not depend on a selection of hosts."""

    def __init__(self, directories: list[Path], max_pause_seconds: float) -> None:
        texts = {read_text(path) for path in find_files(directories, "run.json")}
        if len(texts) != 1:
            raise DrillError(f"the directories hold {len(texts)} runs, expected 1")
        description = json.loads(texts.pop())
        self.plan = Plan(**description["plan"])
        self.hosts = Hosts(**description["hosts"])
        self.server_count: int = description["server_count"]
        self.cell_count: int = description["cell_count"]
        self.max_pause_seconds = max_pause_seconds
        self.by_host = {
            json.loads(read_text(path))["name"]: HostRecords(path.parent, self.plan)
            for path in find_files(directories, "host.json")
        }
        first_client = self.hosts.clients[0]
        if first_client not in self.by_host:
            raise DrillError(f"found no records of {first_client}, which samples the status")
        cluster_directory = self.by_host[first_client].directory.parent / CLUSTER_DIRECTORY
        self.cluster = HostRecords(cluster_directory, self.plan)
        self.pauses = {host: records.read_pauses() for host, records in self.by_host.items()}
        self.counters = {
            host: records.read_samples("counters.jsonl") for host, records in self.by_host.items()
        }
        # Only the client hosts that have finished their load.
        self.late_seconds: dict[str, int] = {
            host: result["late_seconds"]
            for host, records in self.by_host.items()
            if (result := records.read_document("bench.json"))
        }
        # The hosts of each volume's members at the start, and that of its client.
        self.volume_hosts: dict[str, list[str]] = {
            name: [*members, host]
            for host in self.late_seconds
            for name, members in self.by_host[host].read_document("placement.json").items()
        }

    def list_missing_hosts(self) -> list[str]:
        return [
            host
            for host in self.hosts.list_all()
            if host not in self.by_host
            or (host in self.hosts.clients and host not in self.late_seconds)
        ]

    def list_long_pauses(self, host: str, seconds: float) -> list[Interval]:
        return [(start, end) for start, end in self.pauses.get(host, []) if end - start > seconds]

    def list_stalled_hosts(self) -> list[str]:
        return [
            host
            for host in self.hosts.list_all()
            if self.list_long_pauses(host, self.max_pause_seconds)
        ]

    def read_role_samples(self, host: str, cell: int) -> list[Document]:
        records = self.by_host.get(host)
        return records.read_samples(f"roles-{cell}.jsonl") if records else []

    def count_cut_roles(self) -> Counter[str]:
        """Counts the leaderships that the cut zone's control hosts had just before the event."""
        fault_time = self.plan.fault_time
        counts: Counter[str] = Counter()
        for cell in range(self.cell_count):
            host = self.hosts.map_control_hosts(cell)[CUT_ZONE]
            samples = [
                sample
                for sample in self.read_role_samples(host, cell)
                if fault_time - MAX_ROLE_AGE_SECONDS < sample["end_time"] <= fault_time
            ]
            counts.update(samples[-1]["roles"] if samples else [])
        return counts

    def count_etcd_terms(self, start: float, end: float) -> int:
        """Returns by how much the Raft terms of all cells rose in the period."""
        total = 0
        for cell in range(self.cell_count):
            samples = [
                sample
                for host in self.hosts.controllers
                for sample in self.read_role_samples(host, cell)
            ]
            first, last = (
                max((item["etcd_term"] for item in samples if item["end_time"] <= time), default=0)
                for time in (start, end)
            )
            total += last - first
        return total


class HostSelection:
    """The records of a run without those of `omitted_hosts`, which must leave one load.

    An omitted host takes with it the volumes of which it has a member or the client. Latencies
    are recorded by client and second, so a server or control host takes the seconds of its pauses.
    """

    def __init__(self, run: RunRecords, omitted_hosts: set[str]) -> None:
        self.run = run
        self.plan = plan = run.plan
        self.hosts = {host: item for host, item in run.by_host.items() if host not in omitted_hosts}
        self.measurements = Measurements(
            [run.cluster.directory, *(records.directory for records in self.hosts.values())],
            RunDescription(fault_time=plan.fault_time, heal_time=plan.heal_time),
        )
        self.bench = self.measurements.bench
        self.omitted_volumes = {
            name for name, hosts in run.volume_hosts.items() if omitted_hosts.intersection(hosts)
        }
        self.volumes: list[VolumeRecord] = [
            volume for volume in self.bench.volumes if volume.name not in self.omitted_volumes
        ]
        self.is_sample_kept = np.ones(len(self.bench.times), dtype=bool)
        for host in omitted_hosts.difference(run.hosts.clients):
            for start, end in run.list_long_pauses(host, run.max_pause_seconds):
                self.is_sample_kept &= (
                    self.bench.times + self.bench.sample_seconds <= start - PAUSE_MARGIN_SECONDS
                ) | (self.bench.times >= end + PAUSE_MARGIN_SECONDS)
        self.bench.discard_writes(~self.is_sample_kept)
        echoes = [
            [float(word) for word in line.split()]
            for records in self.hosts.values()
            for path in find_files([records.directory], "echo")
            for line in read_text(path).split("\n")[:-1]
        ]
        self._echoes = np.array(echoes).reshape(-1, 2) - [plan.load_start_time, 0]

    def count_kept_seconds(self, start: float, end: float) -> float:
        times, sample_seconds = self.bench.times, self.bench.sample_seconds
        is_inside = (times >= start) & (times + sample_seconds <= end)
        return float((is_inside & self.is_sample_kept).sum() * sample_seconds)

    def compute_host_ratios(
        self, hosts: list[str], numerator: str, denominator: str, start: float, end: float
    ) -> Iterator[float]:
        for host in self.hosts.keys() & hosts:
            counters = self.run.counters[host]
            samples = [sample for sample in counters if start <= sample["start_time"] <= end]
            if len(samples) >= 2:
                increases = [samples[-1][key] - samples[0][key] for key in (numerator, denominator)]
                yield increases[0] / increases[1]

    def compute_echo_ms(self, quantile: float, start: float, end: float) -> float:
        times, milliseconds = self._echoes.T
        indexes = np.searchsorted(self.bench.times, times, side="right") - 1
        selected = milliseconds[(times >= start) & (times < end) & self.is_sample_kept[indexes]]
        return float(np.quantile(selected, quantile)) if len(selected) else math.nan


def select_hosts(run: RunRecords, omitted_hosts: set[str]) -> HostSelection | None:
    """Returns None if no load is left."""
    has_load = not omitted_hosts.issuperset(run.late_seconds)
    return HostSelection(run, omitted_hosts) if has_load else None
