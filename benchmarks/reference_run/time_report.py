"""Prints where the time of a run with a cut went."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import fmean

from buddy_drill.commands import DrillError

from .figures import Figures, list_periods
from .phases import Phase, list_phases, list_resume_seconds
from .plan import CUT_ZONE
from .records import HostSelection, RunRecords
from .report import print_row

TAIL_QUANTILE = 0.9


def find_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1] if ordered else math.nan


def sum_increases(run: RunRecords, hosts: Iterable[str], start: float, end: float) -> Counter[str]:
    """Sums the hosts' counters over the whole seconds that cover the period."""
    totals: Counter[str] = Counter()
    for host in hosts:
        samples = [
            sample
            for sample in run.counters.get(host, [])
            if math.floor(start) <= round(sample["start_time"]) <= math.ceil(end)
        ]
        if samples:
            totals.update({key: samples[-1][key] - samples[0][key] for key in samples[0]})
    return totals


def divide_counters(totals: Counter[str], numerator: str, denominator: str) -> float:
    return totals[numerator] / (totals[denominator] or math.nan)


def list_time_shares(totals: Counter[str]) -> Figures:
    """The first six rows are shares of all cores' time, and add up to 100."""
    product_ticks = totals["user_ticks"] + totals["system_ticks"]
    other_ticks = totals["busy_ticks"] - totals["stolen_ticks"] - product_ticks
    for title, ticks in (
        ("Product, computing, %", totals["user_ticks"]),
        ("Product, in the kernel, %", totals["system_ticks"]),
        ("Interrupts, other processes, %", other_ticks),
        ("Taken by the hypervisor, %", totals["stolen_ticks"]),
        ("Idle during disk I/O, %", totals["disk_wait_ticks"]),
        ("Idle, %", totals["total_ticks"] - totals["busy_ticks"] - totals["disk_wait_ticks"]),
    ):
        yield title, 100 * ticks / (totals["total_ticks"] or math.nan)
    yield "Wait for a core per wake-up, ms", divide_counters(totals, "run_queue_ms", "time_slices")
    yield "Disk busy, %", divide_counters(totals, "device_busy_ms", "end_time") / 10
    for title, key in (
        ("Device writes/s per host", "device_writes"),
        ("Received segments/s per host", "received_segments"),
        ("Retransmissions/s per host", "retransmitted_segments"),
        ("New connections/s per host", "opened_connections"),
    ):
        yield title, divide_counters(totals, key, "end_time")


def list_phase_figures(run: RunRecords, phase: Phase) -> Figures:
    """Time shares cover the phase until 90% of its hosts have finished."""
    seconds = phase.finish_seconds
    tail_start = find_quantile(seconds.values(), TAIL_QUANTILE)
    yield "Hosts", len(seconds)
    yield "Limit, s", phase.limit_seconds
    yield "Half had finished, s", find_quantile(seconds.values(), 0.5)
    yield "90% had finished, s", tail_start
    yield "The last had finished, s", find_quantile(seconds.values(), 1)
    end = min(run.plan.duration, phase.start + tail_start)
    yield from list_time_shares(sum_increases(run, seconds, phase.start, end))
    for title, hosts in (
        ("last 10%", [host for host in seconds if seconds[host] > tail_start]),
        ("others", [host for host in seconds if seconds[host] <= tail_start]),
    ):
        totals = sum_increases(run, hosts, phase.start, end)
        stolen_share = divide_counters(totals, "stolen_ticks", "total_ticks")
        yield f"Taken from the {title}, %", 100 * stolen_share
        mean_work = fmean(phase.work.values()) if hosts else 0
        work = fmean(phase.work[host] for host in hosts) / mean_work if mean_work else math.nan
        yield f"Work of the {title} / mean", work


def list_write_figures(selection: HostSelection, start: float, end: float) -> Figures:
    """A write needs two round trips and one durable device write. Shares are of uncut servers."""
    run = selection.run
    hosts = set(run.hosts.servers).difference(run.hosts.list_zone(CUT_ZONE))
    totals = sum_increases(run, hosts, start, end)
    write_ms = divide_counters(totals, "device_write_ms", "device_writes")
    device_ms = write_ms + divide_counters(totals, "device_flush_ms", "device_flushes")
    yield "Write p50, ms", selection.bench.compute_quantile_ms(0.5, start, end)
    yield "  limit", 2 * selection.compute_echo_ms(0.5, start, end) + device_ms
    yield "Write p99, ms", selection.bench.compute_quantile_ms(0.99, start, end)
    # One of two round trips is in its slowest 0.5% for 1% of the writes.
    slow_ms, median_ms = (selection.compute_echo_ms(item, start, end) for item in (0.995, 0.5))
    yield "  limit", slow_ms + median_ms + device_ms
    yield "Device write and flush, ms", device_ms
    yield from list_time_shares(totals)


def print_columns(title: str, columns: dict[str, Figures]) -> None:
    print()
    print_row(title, list(columns))
    for cells in zip(*columns.values()):
        print_row(cells[0][0], [value for _, value in cells])


def print_time_report(run: RunRecords) -> None:
    if run.plan.event != "cut":
        raise DrillError(f"the run has --event {run.plan.event}, expected cut for --time")
    selection = HostSelection(run, set())
    phases = {phase.title: list_phase_figures(run, phase) for phase in list_phases(selection)}
    print_columns("Phases", phases)
    resume_seconds = list_resume_seconds(selection).values()
    quantiles = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "longest": 1}
    print()
    print_row("", list(quantiles))
    values = [find_quantile(resume_seconds, quantile) for quantile in quantiles.values()]
    print_row("Probed volumes resumed, s", values)
    periods = list_periods(run).items()
    print_columns("Writes", {key: list_write_figures(selection, *item) for key, item in periods})
