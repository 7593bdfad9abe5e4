"""Loads and merges the records of a run. Times become seconds from the start of the load."""

import json
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import numpy.typing as npt

from .commands import Document, DrillError, read_text

Array = npt.NDArray[np.float64]

WINDOW_SECONDS = 10
SCOPES = ("server", "rack", "zone")
GROUPS = ("unaffected", "affected")
GRID_SECONDS = 0.5
# A lowered budget takes effect when the leases of the old one expire.
BUDGET_CHANGE_SECONDS = 3
# A suspicion or a dropped packet this soon after the heal may still be due to the fault.
DETECTION_SECONDS = 2
BENCH_FORMAT_VERSION = 1
REFERENCE_DIRECTORY = "reference"


def read_samples(path: Path) -> list[Document]:
    """Ignores an unfinished last line."""
    return [json.loads(line) for line in read_text(path).split("\n")[:-1]]


def find_files(directories: list[Path], pattern: str) -> list[Path]:
    """Skips the records of a reference run."""
    return sorted(
        path
        for directory in directories
        for suffix in ("", ".gz")
        for path in directory.rglob(pattern + suffix)
        if REFERENCE_DIRECTORY not in path.relative_to(directory).parts
    )


@dataclass(frozen=True)
class VolumeRecord:
    name: str
    is_affected: bool
    stall_seconds: float
    stall_start: float
    changed_bytes: int
    is_probed: bool


class BenchRecords:
    """The merged results of the bench processes of one load."""

    def __init__(self, paths: list[Path], affected_volumes: list[str] | None) -> None:
        """affected_volumes replaces the benches' classification, except in the histograms."""
        self.results: list[Document] = []
        for path in paths:
            text = read_text(path)
            result = json.loads(text) if text else {}
            if result.get("format_version") != BENCH_FORMAT_VERSION:
                raise DrillError(f"{path} holds no bench result; did that bench finish?")
            self.results.append(result)
        if not self.results:
            raise DrillError("found no bench*.json")
        first = self.results[0]
        for key in ("start_time", "duration_seconds", "sample_seconds"):
            if any(abs(result[key] - first[key]) > 0.001 for result in self.results):
                raise DrillError(f"the bench results differ in {key}, so they are not of one load")
        self.start_time: float = first["start_time"]
        self.duration_seconds: float = first["duration_seconds"]
        self.sample_seconds: float = first["sample_seconds"]
        self.volumes = [
            VolumeRecord(
                name, bool(is_affected), stall_ms / 1000, start_ms / 1000, changed_bytes, all(flags)
            )
            for result in self.results
            for name, is_affected, stall_ms, start_ms, changed_bytes, *flags in result["volumes"]
        ]
        if affected_volumes is not None:
            names = set(affected_volumes)
            self.volumes = [replace(item, is_affected=item.name in names) for item in self.volumes]
        self.long_stalls: dict[str, list[tuple[float, float]]] = {
            name: stalls
            for result in self.results
            for name, stalls in result.get("long_stalls", {}).items()
        }
        self._bounds_ms = np.array(first["bucket_bounds_microseconds"]) / 1000
        sample_count = len(first["timeline"])
        self.times = np.arange(sample_count) * self.sample_seconds
        self.stalled_counts = np.zeros(sample_count)
        self._histograms = np.zeros((len(GROUPS), sample_count, len(self._bounds_ms)))
        for result in self.results:
            for index, (*histograms, stalled_count) in enumerate(result["timeline"]):
                self.stalled_counts[index] += stalled_count
                for group, histogram in enumerate(histograms):
                    if histogram:
                        bucket, *counts = histogram
                        self._histograms[group, index, bucket:bucket + len(counts)] += counts

    def sum_failures(self, key: str) -> Document:
        return {
            "count": sum(result[key]["count"] for result in self.results),
            "examples": [text for result in self.results for text in result[key]["examples"]],
        }

    def discard_writes(self, is_discarded: npt.NDArray[np.bool_]) -> None:
        """Empties the histograms of the samples that is_discarded selects."""
        self._histograms[:, is_discarded] = 0

    def count_writes(self, start: float, end: float) -> Array:
        """Returns both groups' writes in [start, end), by latency bucket."""
        is_inside = (self.times >= start) & (self.times + self.sample_seconds <= end)
        return np.asarray(self._histograms[:, is_inside].sum(axis=(0, 1)))

    def compute_quantile_ms(self, quantile: float, start: float, end: float) -> float:
        ranks = self.count_writes(start, end).cumsum()
        return float(self._bounds_ms[np.searchsorted(ranks, quantile * ranks[-1])])

    def compute_p99_ms(self, group: int, start: float, end: float, window_seconds: float) -> Array:
        """Returns the write p99 of each sliding window in [start, end), or NaN without writes."""
        is_inside = (self.times >= start) & (self.times + self.sample_seconds <= end)
        histograms = self._histograms[group, is_inside]
        length = min(max(round(window_seconds / self.sample_seconds), 1), len(histograms))
        if length == 0:
            return np.zeros(0)
        totals = np.vstack([np.zeros_like(self._bounds_ms), histograms.cumsum(axis=0)])
        ranks = (totals[length:] - totals[:-length]).cumsum(axis=1)
        buckets = (ranks < np.ceil(0.99 * ranks[:, -1:])).sum(axis=1)
        return np.where(ranks[:, -1] > 0, self._bounds_ms[buckets], np.nan)


class StatusRecords:
    def __init__(self, paths: list[Path], start_time: float) -> None:
        samples = [sample for path in paths for sample in read_samples(path)]
        self.longest_query_seconds = max(
            (sample["end_time"] - sample["start_time"] for sample in samples), default=0
        )
        self.samples = sorted(
            # The records of version 0.2.0 have no "unknown".
            ({"unknown": 0} | sample for sample in samples if "error" not in sample),
            key=lambda sample: float(sample["end_time"]),
        )
        if not self.samples:
            raise DrillError("found no status*.jsonl with a successful sample")
        self.times = self.get_series("end_time") - start_time

    def get_series(self, key: str) -> Array:
        return np.array([sample[key] for sample in self.samples], dtype=float)

    def get_increase(self, key: str) -> float:
        return float(self.samples[-1][key] - self.samples[0][key])

    def get_highest_budgets(self, scope: str, starts: Array, seconds: float) -> Array:
        """Returns the highest budget that may have applied in each [start, start + seconds]."""
        budgets = self.get_series(f"{scope}_bytes_per_second")
        firsts = np.searchsorted(self.times, starts - BUDGET_CHANGE_SECONDS) - 1
        lasts = np.searchsorted(self.times, starts + seconds)
        return np.array([budgets[max(i, 0):j + 1].max() for i, j in zip(firsts, lasts)])


@dataclass
class ScopeTraffic:
    """The fill traffic of all servers, all racks or all zones, in both directions."""

    # Cumulative bytes by link and grid time. A counter is read at some instant between a sample's
    # start_time and end_time, so each value is known to lie between two bounds.
    lower_bounds: dict[str, Array] = field(default_factory=dict)
    upper_bounds: dict[str, Array] = field(default_factory=dict)


class LinkRecords:
    """The sum of the link samples of all machines, on a common time grid."""

    def __init__(self, paths: list[Path], start_time: float, end_seconds: float) -> None:
        self.is_present = bool(paths)
        self.times = np.arange(0, end_seconds + WINDOW_SECONDS, GRID_SECONDS)
        self._scopes = {scope: ScopeTraffic() for scope in SCOPES}
        for path in paths:
            self._add_samples(read_samples(path), start_time)

    def _add_samples(self, samples: list[Document], start_time: float) -> None:
        starts = np.array([sample["start_time"] for sample in samples]) - start_time
        ends = np.array([sample["end_time"] for sample in samples]) - start_time
        increments: dict[str, Array] = {}
        for index, sample in enumerate(samples):
            for link, byte_count in sample["bytes"].items():
                if link not in increments:
                    increments[link] = np.zeros(len(samples))
                increments[link][index] = byte_count
        for link, series in increments.items():
            traffic = self._scopes[link.split("/")[0]]
            for bounds, times in ((traffic.lower_bounds, ends), (traffic.upper_bounds, starts)):
                totals = bounds.setdefault(link, np.zeros(len(self.times)))
                totals += np.interp(self.times, times, series.cumsum())

    def compute_busiest_rates(self, scope: str, seconds: float) -> Array:
        """Returns the busiest link's bytes per second over `seconds` from each grid time."""
        length = round(seconds / GRID_SECONDS)
        traffic = self._scopes[scope]
        byte_counts = np.zeros(len(self.times))
        for link, lower_bounds in traffic.lower_bounds.items():
            increments = lower_bounds[length:] - traffic.upper_bounds[link][:-length]
            np.maximum(byte_counts[:-length], increments, out=byte_counts[:-length])
        return byte_counts / seconds

    def compute_total_bytes(self) -> Array:
        """Returns the cumulative bytes that all servers have received at each grid time."""
        total = np.zeros(len(self.times))
        for link, bounds in self._scopes["server"].lower_bounds.items():
            if link.endswith("/in"):
                total += bounds
        return total


@dataclass(frozen=True)
class RunDescription:
    """The contents of run.json. A run without faults has neither fault_time nor heal_time."""

    environment: str = "an unspecified environment"
    fault_time: float | None = None
    heal_time: float | None = None
    hold_down_seconds: float = 5
    events: list[Document] = field(default_factory=list)
    affected_volumes: list[str] | None = None
    exempt_volumes: list[str] = field(default_factory=list)
    # The fields of each ExemptPeriod. An exempt volume that none lists is exempt throughout.
    exempt_periods: list[Document] = field(default_factory=list)
    crashed_processes: list[str] | None = None
    suspicion_times: list[float] | None = None
    false_outliers: list[str] | None = None
    # The size of the volumes whose members were both slowed. They can leave only by a full copy.
    slowed_pair_bytes: int = 0
    p99_period: list[float] = field(default_factory=list)
    dropped_packets: int | None = None
    unmarked_fill_packets: int | None = None


class Measurements:
    def __init__(self, directories: list[Path], run: RunDescription) -> None:
        self.run = run
        self.bench = BenchRecords(find_files(directories, "bench*.json"), run.affected_volumes)
        self.status = StatusRecords(find_files(directories, "status*.jsonl"), self.bench.start_time)
        self.end_seconds = max(self.bench.duration_seconds, float(self.status.times[-1]))
        self.links = LinkRecords(
            find_files(directories, "links*.jsonl"), self.bench.start_time, self.end_seconds
        )
        reference_directories = [directory / REFERENCE_DIRECTORY for directory in directories]
        reference_paths = find_files(reference_directories, "bench*.json")
        self.reference = BenchRecords(reference_paths, None) if reference_paths else None
        self.history_paths = find_files(directories, "*.history")

    def compute_budget_use(self, scope: str, seconds: float) -> Array:
        """Returns the busiest link's budget percentage over `seconds` from each grid time."""
        budgets = self.status.get_highest_budgets(scope, self.links.times, seconds)
        rates = self.links.compute_busiest_rates(scope, seconds)
        # Idle connections carry keep-alives even while a budget of 0 pauses re-copy.
        return np.asarray(100 * rates / np.maximum(budgets, 4096))
