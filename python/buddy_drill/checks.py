"""Checks a run's measurements against the promises, the scenario's limits and its goals."""

import itertools
import json
import math
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from .commands import Document, DrillError, get_buddy_path
from .measurements import (
    DETECTION_SECONDS,
    GRID_SECONDS,
    GROUPS,
    SCOPES,
    WINDOW_SECONDS,
    Array,
    BenchRecords,
    Measurements,
    VolumeRecord,
)
from .samplers import is_healthy
from .scenario import Scenario
from .stall_conditions import ExemptPeriod, get_longest_covered_part

# Connections open and caches fill in the first seconds of a load.
WARM_UP_SECONDS = 2
# A fault may come early, and it also stalls the requests that were due just before it.
FAULT_TIME_MARGIN_SECONDS = 3
HEAL_TIME_FACTOR = 1.25
# The write p99 is calm if it is within either of these.
MAX_P99_RATIO = 1.2
P99_TARGET_MS = 5


@dataclass(frozen=True)
class Figure:
    """A measured value. `key` names its threshold in [limits] and [goals]."""

    key: str
    title: str
    value: float
    unit: str = ""
    notes: list[str] = field(default_factory=list)
    # The threshold that `true` selects.
    computed_threshold: float = 0


@dataclass(frozen=True)
class Verdict:
    figure: Figure
    threshold: float
    # A promise or a limit, whose breach fails the drill, rather than a goal.
    is_required: bool

    def is_minimum(self) -> bool:
        return self.figure.key.startswith("min_")

    def is_met(self) -> bool:
        value = self.figure.value
        return value >= self.threshold if self.is_minimum() else value <= self.threshold


def format_bytes(byte_count: float) -> str:
    return f"{byte_count / 2**20:,.1f} MiB"


def make_failure_figure(key: str, title: str, failures: Document, notes: list[str]) -> Figure:
    return Figure(key, title, failures["count"], notes=notes + failures["examples"][:3])


def measure_failures(measurements: Measurements) -> Iterator[Figure]:
    """Yields the counts that must be zero in every run."""
    bench = measurements.bench
    read_count = sum(result["reads"]["count"] for result in bench.results)
    write_count = sum(result["writes"]["count"] for result in bench.results)
    verified = format_bytes(sum(result["verified_bytes"] for result in bench.results))
    for key, title, note in (
        ("wrong_reads", "Wrong reads", f"of {read_count:,}"),
        ("lost_writes", "Lost writes", f"of {write_count:,}; {verified} read back"),
        ("client_errors", "Client errors", f"in {read_count + write_count:,} requests"),
    ):
        yield make_failure_figure(key, title, bench.sum_failures(key), [note])
    unfinished_count = sum(result["unfinished_count"] for result in bench.results)
    yield Figure("unfinished_requests", "Unfinished requests", unfinished_count)
    if measurements.history_paths:
        command = [get_buddy_path(), "check-history", "--json", *measurements.history_paths]
        process = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if not process.stdout:
            raise DrillError(f"cannot check the histories: {process.stderr.strip()}")
        verdict = json.loads(process.stdout)
        notes = [f"in {verdict['record_count']:,} records"]
        yield make_failure_figure(
            "history_violations", "Linearizability violations", verdict, notes
        )
    if (crashed := measurements.run.crashed_processes) is not None:
        yield Figure("crashed_processes", "Crashed processes", len(crashed), notes=crashed[:5])
    last = measurements.status.samples[-1]
    unhealthy_count = last["degraded"] + last["unavailable"]
    yield Figure("unhealthy_volumes", "Unhealthy volumes at the end", unhealthy_count)


def list_partly_covered_volumes(measurements: Measurements) -> Iterator[VolumeRecord]:
    """Yields each volume that has exempt periods, with its longest stall outside of them."""
    periods: dict[str, list[ExemptPeriod]] = {}
    for period in (ExemptPeriod(**fields) for fields in measurements.run.exempt_periods):
        for name in period.volumes:
            periods.setdefault(name, []).append(period)
    for volume in measurements.bench.volumes:
        if volume.name in periods:
            longest = (volume.stall_start, volume.stall_start + volume.stall_seconds)
            stalls = [longest, *measurements.bench.long_stalls.get(volume.name, [])]
            start, end = get_longest_covered_part(stalls, periods[volume.name])
            yield replace(volume, stall_start=start, stall_seconds=end - start)


def measure_stalls(measurements: Measurements) -> Iterator[Figure]:
    run = measurements.run
    exempt_names = set(run.exempt_volumes)
    volumes = measurements.bench.volumes
    covered = [volume for volume in volumes if volume.name not in exempt_names]
    if checked := [*covered, *list_partly_covered_volumes(measurements)]:
        worst = max(checked, key=lambda volume: volume.stall_seconds)
        notes = [
            f"{worst.name} at {worst.stall_start:.1f} s",
            f"{len(volumes) - len(covered):,} of {len(volumes):,} volumes outside the conditions",
        ]
        yield Figure("stall_seconds", "Longest stall", worst.stall_seconds, "s", notes)
    # A quiet volume without a probe may have stalled unseen, and would flatter the percentile.
    sampled = [volume for volume in covered if volume.is_affected and volume.is_probed]
    if stalls := sorted(volume.stall_seconds for volume in sampled):
        p99 = stalls[math.ceil(0.99 * len(stalls)) - 1]
        notes = [f"median {stalls[len(stalls) // 2]:.2f} s over {len(stalls):,} volumes"]
        yield Figure("stall_p99_seconds", "Stall of 99% of affected volumes", p99, "s", notes)
    if exempt := [volume for volume in volumes if volume.name in exempt_names]:
        # A short stall long after the heal counts with its length, not with its distance from it.
        delay = max(
            min(item.stall_start + item.stall_seconds - (run.heal_time or 0), item.stall_seconds)
            for item in exempt
        )
        longest = max(volume.stall_seconds for volume in exempt)
        notes = [f"{len(exempt):,} volumes, longest stall {longest:.1f} s"]
        title = "Outside the conditions: heal to service"
        yield Figure("resume_seconds", title, max(delay, 0), "s", notes)


def measure_failover(measurements: Measurements) -> Iterator[Figure]:
    """Uses the controller's counts, which include the quiet volumes that had no probe."""
    status, fault_time = measurements.status, measurements.run.fault_time
    if fault_time is None:
        return
    affected_count = sum(volume.is_affected for volume in measurements.bench.volumes)
    # A volume is unknown for up to 3 s after a silent failure, although it does not serve.
    are_all_serving = status.get_series("unavailable") + status.get_series("unknown") == 0
    is_finished = (
        (status.times > fault_time)
        & (status.get_series("degraded") >= affected_count)
        & are_all_serving
    )
    end_time = min(status.times[is_finished], default=math.inf)
    seconds = end_time - fault_time
    # Volumes that become unavailable later count too, from the last reply that showed none.
    clean_indexes = np.flatnonzero(are_all_serving)
    for previous, following in itertools.pairwise(clean_indexes):
        if following > previous + 1 and status.times[previous] >= end_time:
            seconds = max(seconds, status.times[following] - status.times[previous])
    yield Figure("failover_seconds", "Failover of all volumes, by status", seconds, "s")


def find_worst_p99_ms(bench: BenchRecords, group: int, start: float, end: float) -> float:
    """Returns 0 if the period has no writes."""
    windows = bench.compute_p99_ms(group, start, end, WINDOW_SECONDS)
    return float(np.nan_to_num(windows).max(initial=0))


def measure_latency(measurements: Measurements) -> Iterator[Figure]:
    run, bench, reference = measurements.run, measurements.bench, measurements.reference
    period = "after the heal" if run.heal_time is not None else "worst window"
    start = run.heal_time if run.heal_time is not None else WARM_UP_SECONDS
    end = math.inf
    if run.p99_period:
        start, end = run.p99_period
        period = f"from {start:g} s to {end:g} s"
    baseline_end = (run.fault_time or 0) - FAULT_TIME_MARGIN_SECONDS
    for group, name in enumerate(GROUPS):
        p99 = find_worst_p99_ms(bench, group, start, end)
        if p99 == 0:
            continue
        # Without a list of affected volumes, all of them count as unaffected before the fault.
        baselines = (
            find_worst_p99_ms(reference, index, start, end)
            if reference
            else find_worst_p99_ms(bench, index, WARM_UP_SECONDS, baseline_end)
            for index in (group, 0)
        )
        baseline = next((value for value in baselines if value > 0), 0)
        threshold = max(MAX_P99_RATIO * baseline, P99_TARGET_MS)
        yield Figure("write_p99_ms", f"Write p99 {period}, {name}", p99, "ms", [], threshold)
        if baseline:
            origin = "in the reference run" if reference else "before the fault"
            notes = [f"{baseline:.2f} ms {origin}"]
            title = f"  against no fault, {name}"
            yield Figure("write_p99_ratio", title, p99 / baseline, "x", notes, threshold / baseline)


def measure_congestion(measurements: Measurements) -> Iterator[Figure]:
    run = measurements.run
    if run.suspicion_times is not None:
        start = 0 if run.heal_time is None else run.heal_time + DETECTION_SECONDS
        count = sum(time > start for time in run.suspicion_times)
        yield Figure("false_suspicions", "False suspicions after the heal", count)
    if (names := run.false_outliers) is not None:
        yield Figure("false_outliers", "Servers wrongly found slow", len(names), "", names)
    if run.dropped_packets is not None:
        yield Figure("dropped_packets", "Queue overflows after the last event", run.dropped_packets)
    if (unmarked_count := run.unmarked_fill_packets) is not None:
        yield Figure("unmarked_fill_packets", "Fill packets without low priority", unmarked_count)


def measure_budget(measurements: Measurements) -> Iterator[Figure]:
    if not measurements.links.is_present:
        yield Figure("budget_percent", "Budget use", math.nan, "%", ["no links*.jsonl"])
        return
    uses = {scope: measurements.compute_budget_use(scope, WINDOW_SECONDS) for scope in SCOPES}
    busiest: Array = np.max(list(uses.values()), axis=0)
    notes = [", ".join(f"{scope} {use.max():.0f}%" for scope, use in uses.items())]
    yield Figure("budget_percent", "Budget use, worst 10 s", busiest.max(), "%", notes)

    # The windows between the times at which 5% and 90% of the bytes had been copied.
    totals = measurements.links.compute_total_bytes()
    first, last = np.searchsorted(totals, [0.05 * totals[-1], 0.9 * totals[-1]])
    windows = busiest[first:max(last - round(WINDOW_SECONDS / GRID_SECONDS), first + 1)]
    yield Figure("min_budget_use_percent", "Budget use, median 10 s", np.median(windows), "%")


def measure_heal_time(measurements: Measurements, heal_time: float) -> Figure:
    status, links = measurements.status, measurements.links
    healthy = np.array([is_healthy(sample) for sample in status.samples])
    # The controller may notice a fault only after heal_time, if that is also the fault's time.
    unhealthy_times = status.times[~healthy & (status.times > heal_time)]
    healthy_times = status.times[healthy & (status.times > min(unhealthy_times, default=heal_time))]
    seconds = min(healthy_times, default=math.inf) - heal_time

    # How long the busiest link needs for the bytes that it carried after the heal.
    start = min(int(np.searchsorted(links.times, heal_time)), len(links.times) - 2)
    span = links.times[-1] - links.times[start]
    implied_seconds = max(
        links.compute_busiest_rates(scope, span)[start]
        * span
        / max(status.samples[-1][f"{scope}_bytes_per_second"], 1)
        for scope in SCOPES
    )
    hold_down_seconds = measurements.run.hold_down_seconds
    notes = [f"hold-down {hold_down_seconds:g} s, the budget implies {implied_seconds:.1f} s"]
    threshold = hold_down_seconds + HEAL_TIME_FACTOR * implied_seconds
    return Figure("heal_seconds", "Heal to two complete copies", seconds, "s", notes, threshold)


def measure_recovery(measurements: Measurements) -> Iterator[Figure]:
    status = measurements.status
    if measurements.run.heal_time is not None:
        yield measure_heal_time(measurements, measurements.run.heal_time)
    full_copy_bytes = status.get_increase("full_copy_bytes")
    needed_bytes = min(full_copy_bytes, measurements.run.slowed_pair_bytes)
    notes = [f"beyond {format_bytes(needed_bytes)} for volumes on two slowed servers"]
    yield Figure(
        "full_copy_bytes",
        "Full copies",
        full_copy_bytes - needed_bytes,
        "B",
        notes if needed_bytes else [],
    )
    volumes = measurements.bench.volumes
    if changed_bytes := sum(volume.changed_bytes for volume in volumes if volume.is_affected):
        replay_bytes = status.get_increase("replay_bytes")
        notes = [f"{format_bytes(replay_bytes)} for {format_bytes(changed_bytes)}"]
        yield Figure(
            "replay_ratio", "Replay / changed bytes", replay_bytes / changed_bytes, "x", notes
        )
    used_bytes = status.get_series("used_bytes")
    # Servers report their use every few seconds, so the first samples may miss part of the prefill.
    baseline = max(used_bytes[status.times <= (measurements.run.fault_time or 0)], default=0)
    if baseline > 0:
        spare_percent = 100 * (used_bytes.max() / baseline - 1)
        notes = [f"of {format_bytes(baseline)} stored"]
        yield Figure("spare_space_percent", "Spare space used", spare_percent, "%", notes)
    capacity_bytes = np.maximum(status.get_series("capacity_bytes"), 1)
    free_percent = 100 * (1 - (used_bytes / capacity_bytes).max())
    yield Figure("min_free_space_percent", "Least free space", free_percent, "%")


def evaluate_run(measurements: Measurements, scenario: Scenario) -> list[Verdict]:
    verdicts = [Verdict(figure, 0, is_required=True) for figure in measure_failures(measurements)]
    measures = (
        measure_stalls,
        measure_failover,
        measure_budget,
        measure_latency,
        measure_congestion,
        measure_recovery,
    )
    figures = [figure for measure in measures for figure in measure(measurements)]
    for thresholds, is_required in ((scenario.get_limits(), True), (scenario.get_goals(), False)):
        for figure in figures:
            threshold = thresholds.get(figure.key, False)
            if threshold is not False:
                threshold = figure.computed_threshold if threshold is True else threshold
                verdicts.append(Verdict(figure, threshold, is_required))
    # A limit that the scenario sets is not met by default.
    for key in scenario.limits.keys() - {figure.key for figure in figures}:
        if scenario.limits[key] is not False:
            missing = Figure(key, key, math.nan, notes=["not measurable in this run"])
            verdicts.append(Verdict(missing, scenario.limits[key], is_required=True))
    return verdicts
