"""Merges the records of all hosts into one report."""

import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from buddy_drill.checks import (
    FAULT_TIME_MARGIN_SECONDS,
    WARM_UP_SECONDS,
    find_worst_p99_ms,
    measure_failures,
    measure_heal_time,
)
from buddy_drill.commands import Document, DrillError
from buddy_drill.measurements import (
    GROUPS,
    WINDOW_SECONDS,
    Measurements,
    RunDescription,
    find_files,
    read_samples,
)

from .plan import CUT_ZONE, Plan

# The primaries are back when the zone has this share of its earlier count.
RETURNED_PRIMARY_SHARE = 0.9

# Computes one figure from the start and the end of a period.
PeriodMeasure = Callable[[float, float], float]


class RunRecords:
    def __init__(self, directories: list[Path]) -> None:
        plan_texts = {path.read_text() for path in find_files(directories, "plan.json")}
        if len(plan_texts) != 1:
            raise DrillError(f"the directories hold {len(plan_texts)} runs, expected 1")
        self.plan = plan = Plan(**json.loads(plan_texts.pop()))
        self.measurements = Measurements(
            directories, RunDescription(fault_time=plan.fault_time, heal_time=plan.heal_time)
        )
        self.bench = self.measurements.bench
        self.tenant_results = [
            json.loads(path.read_text()) for path in find_files(directories, "tenant.json")
        ]
        self._echoes = np.vstack([np.loadtxt(path) for path in find_files(directories, "echo")])
        self._samples = {
            name: [read_samples(path) for path in find_files(directories, f"{name}.jsonl")]
            for name in ("servers", "clients", "primaries")
        }
        if missing := [name for name, samples in self._samples.items() if not samples]:
            raise DrillError(f"the directories hold no {missing[0]}.jsonl")

    def _select_samples(self, name: str, start: float, end: float) -> Iterator[list[Document]]:
        """Yields each host's successful samples in the period."""
        for samples in self._samples[name]:
            yield [
                sample
                for sample in samples
                if start <= sample["start_time"] - self.plan.load_start_time <= end
                and "error" not in sample
            ]

    def compute_host_ratios(
        self, role: str, numerator: str, denominator: str, start: float, end: float
    ) -> list[float]:
        return [
            (last[numerator] - first[numerator]) / (last[denominator] - first[denominator])
            for first, *_, last in self._select_samples(role, start, end)
        ]

    def compute_echo_ms(self, quantile: float, start: float, end: float) -> float:
        times = self._echoes[:, 0] - self.plan.load_start_time
        return float(np.quantile(self._echoes[(times >= start) & (times < end), 1], quantile))

    def find_longest_stall_ms(self, start: float, end: float) -> float:
        """A volume records only its longest stall, so the slowest write counts too."""
        stalls = [
            1000 * volume.stall_seconds
            for volume in self.bench.volumes
            if start <= volume.stall_start < end
        ]
        return max([self.bench.compute_quantile_ms(1, start, end), *stalls])

    def get_status_value(self, key: str, time: float) -> float:
        status = self.measurements.status
        return float(np.interp(time, status.times, status.get_series(key)))

    def list_primary_counts(self, start: float, end: float) -> list[tuple[float, int]]:
        """Returns the cut zone's primaries by time."""
        return [
            (sample["end_time"] - self.plan.load_start_time, sample["primary_counts"][CUT_ZONE])
            for samples in self._select_samples("primaries", start, end)
            for sample in samples
        ]


def list_period_measures(run: RunRecords) -> dict[str, PeriodMeasure]:
    def measure_percent(role: str, key: str) -> PeriodMeasure:
        return lambda *period: 100 * max(run.compute_host_ratios(role, key, "total_ticks", *period))

    def measure_segments(start: float, end: float) -> float:
        rates = run.compute_host_ratios("servers", "received_segments", "end_time", start, end)
        return float(np.mean(rates))

    bench = run.bench
    return {
        "Writes/s": lambda start, end: float(bench.count_writes(start, end).sum()) / (end - start),
        "Write p50, ms": lambda *period: bench.compute_quantile_ms(0.5, *period),
        f"Worst p99, {GROUPS[0]}, ms": lambda *period: find_worst_p99_ms(bench, 0, *period),
        f"Worst p99, {GROUPS[1]}, ms": lambda *period: find_worst_p99_ms(bench, 1, *period),
        "Longest stall, ms": run.find_longest_stall_ms,
        "Bare echo p50, ms": lambda *period: run.compute_echo_ms(0.5, *period),
        "Bare echo p99, ms": lambda *period: run.compute_echo_ms(0.99, *period),
        "Busiest server host, %": measure_percent("servers", "busy_ticks"),
        "Most stolen from one, %": measure_percent("servers", "stolen_ticks"),
        "Busiest client host, %": measure_percent("clients", "busy_ticks"),
        "Segments/s per server host": measure_segments,
    }


def list_outage_figures(run: RunRecords) -> Iterator[tuple[str, float]]:
    plan, status = run.plan, run.measurements.status
    affected = [volume for volume in run.bench.volumes if volume.is_affected]
    yield "Affected volumes", len(affected)
    stalls = [1000 * volume.stall_seconds for volume in affected]
    yield "Stall of 99% of them, ms", float(np.quantile(stalls, 0.99))
    yield "Heal to two copies, s", measure_heal_time(run.measurements, plan.heal_time).value
    _, initial_count = run.list_primary_counts(0, plan.fault_time - 1)[-1]
    return_times = [
        time - plan.heal_time
        for time, count in run.list_primary_counts(plan.heal_time, math.inf)
        if count >= RETURNED_PRIMARY_SHARE * initial_count
    ]
    yield "Heal to primaries back, s", min(return_times, default=math.inf)
    changed_bytes = sum(volume.changed_bytes for volume in affected)
    yield "Replayed / changed bytes", status.get_increase("replay_bytes") / changed_bytes
    yield "Full copies, bytes", status.get_increase("full_copy_bytes")


def list_run_figures(run: RunRecords) -> Iterator[tuple[str, float]]:
    results = run.bench.results
    for key, title in (("send_delays", "Load generator's delay"), ("client_waits", "Client wait")):
        # Releases up to 0.2.0 do not measure the client's wait.
        p99_ms = max(result[key]["p99_ms"] if key in result else math.nan for result in results)
        yield f"{title} p99, ms", p99_ms
    if run.plan.event == "cut":
        yield from list_outage_figures(run)
    else:
        counts = [run.get_status_value("commit_count", time) for time in (0, run.plan.duration - 1)]
        yield "Reconfigurations", counts[1] - counts[0]
    if run.tenant_results:
        rate = sum(result["bytes_per_second"] for result in run.tenant_results)
        yield "Tenant, MiB/s", rate / 2**20


def format_row(title: str, values: list[float], title_width: int = 34) -> str:
    cells = (f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}" for value in values)
    return title.ljust(title_width) + "".join(f"{cell:>10}" for cell in cells)


def print_report(directories: list[Path], has_timeline: bool) -> bool:
    """Returns whether every request succeeded with the right data, and every volume healed."""
    run = RunRecords(directories)
    plan, measures = run.plan, list_period_measures(run)
    periods = {
        "before": (WARM_UP_SECONDS, plan.fault_time - FAULT_TIME_MARGIN_SECONDS),
        plan.event: (plan.fault_time - FAULT_TIME_MARGIN_SECONDS, plan.heal_time),
        "after": (plan.heal_time, plan.duration),
    }
    print(format_row("", []) + "".join(f"{name:>10}" for name in periods))
    for title, measure in measures.items():
        print(format_row(title, [measure(*period) for period in periods.values()]))
    failures = [(figure.title, figure.value) for figure in measure_failures(run.measurements)]
    for title, value in [*list_run_figures(run), *failures]:
        print(format_row(title, [value]))
    if has_timeline:
        measures["Degraded volumes"] = lambda _, end: run.get_status_value("degraded", end)
        measures["Commits"] = lambda _, end: run.get_status_value("commit_count", end)
        print("\nBy second: " + "; ".join(measures))
        for start in range(0, int(plan.duration) - WINDOW_SECONDS + 1, WINDOW_SECONDS):
            values = [measure(start, start + WINDOW_SECONDS) for measure in measures.values()]
            print(format_row(str(start), values, title_width=4))
    return not any(value for _, value in failures)
