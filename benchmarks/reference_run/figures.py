"""Computes the figures of one selection of hosts. NaN means that its records lack a figure."""

import math
from collections.abc import Callable, Iterator
from itertools import combinations

import numpy as np

from buddy_drill.checks import (
    FAULT_TIME_MARGIN_SECONDS,
    WARM_UP_SECONDS,
    find_worst_p99_ms,
    measure_failures,
)
from buddy_drill.commands import Document
from buddy_drill.measurements import GROUPS, SCOPES, WINDOW_SECONDS
from buddy_drill.stall_conditions import CONTROL_MAJORITY, Interval

from .disk_use import estimate_host_bytes
from .plan import CUT_ZONE
from .records import HostSelection, RunRecords

# The primaries are back when the zone has this share of its earlier count.
RETURNED_PRIMARY_SHARE = 0.9
# The stall bound requires links that answer within this time.
MAX_LINK_DELAY_SECONDS = 0.4

# Computes one figure from the start and the end of a period.
PeriodMeasure = Callable[[float, float], float]
Figures = Iterator[tuple[str, float]]


def list_periods(run: RunRecords) -> dict[str, Interval]:
    """The first period starts when every client has joined, if that leaves it one window."""
    plan = run.plan
    event_start = plan.fault_time - FAULT_TIME_MARGIN_SECONDS
    full_load_time = max(run.late_seconds.values()) + WARM_UP_SECONDS
    return {
        "before": (min(full_load_time, event_start - WINDOW_SECONDS), event_start),
        plan.event: (event_start, plan.heal_time),
        "after": (plan.heal_time, plan.duration),
    }


def find_p99_ms(selection: HostSelection, group: int, start: float, end: float) -> float:
    return find_worst_p99_ms(selection.bench, group, start, end) or math.nan


def find_highest_percent(
    selection: HostSelection, hosts: list[str], key: str, start: float, end: float
) -> float:
    ratios = selection.compute_host_ratios(hosts, key, "total_ticks", start, end)
    return 100 * max(ratios, default=math.nan)


def list_period_measures(selection: HostSelection) -> dict[str, PeriodMeasure]:
    bench, hosts = selection.bench, selection.run.hosts

    def measure_percent(role_hosts: list[str], key: str) -> PeriodMeasure:
        return lambda start, end: find_highest_percent(selection, role_hosts, key, start, end)

    def measure_write_rate(start: float, end: float) -> float:
        seconds = selection.count_kept_seconds(start, end)
        return float(bench.count_writes(start, end).sum()) / (seconds or math.nan)

    def compute_quantile_ms(quantile: float, start: float, end: float) -> float:
        has_writes = bench.count_writes(start, end).any()
        return bench.compute_quantile_ms(quantile, start, end) if has_writes else math.nan

    def find_period_stall_ms(start: float, end: float) -> float:
        """A volume records only its longest stall, so the slowest write counts too."""
        stalls = [
            1000 * volume.stall_seconds
            for volume in selection.volumes
            if start <= volume.stall_start < end
        ]
        return float(np.fmax.reduce([compute_quantile_ms(1, start, end), *stalls]))

    def measure_segments(start: float, end: float) -> float:
        keys = ("received_segments", "end_time")
        rates = list(selection.compute_host_ratios(hosts.servers, *keys, start, end))
        return sum(rates) / (len(rates) or math.nan)

    return {
        "Seconds": selection.count_kept_seconds,
        "Writes/s": measure_write_rate,
        "Write p50, ms": lambda *period: compute_quantile_ms(0.5, *period),
        f"Worst p99, {GROUPS[0]}, ms": lambda *period: find_p99_ms(selection, 0, *period),
        f"Worst p99, {GROUPS[1]}, ms": lambda *period: find_p99_ms(selection, 1, *period),
        "Longest stall, ms": find_period_stall_ms,
        "Bare echo p50, ms": lambda *period: selection.compute_echo_ms(0.5, *period),
        "Bare echo p99, ms": lambda *period: selection.compute_echo_ms(0.99, *period),
        "Busiest server host, %": measure_percent(hosts.servers, "busy_ticks"),
        "Most stolen from one, %": measure_percent(hosts.servers, "stolen_ticks"),
        "Busiest client host, %": measure_percent(hosts.clients, "busy_ticks"),
        "Segments/s per server host": measure_segments,
        "New etcd terms": selection.run.count_etcd_terms,
    }


def find_isolated_volumes(run: RunRecords) -> set[str]:
    """Returns the volumes of which the event cuts off both members."""
    cut_hosts = set(run.hosts.list_zone(CUT_ZONE) if run.plan.get_cut_period() else [])
    return {name for name, hosts in run.volume_hosts.items() if cut_hosts.issuperset(hosts[:2])}


def intersect_intervals(first: list[Interval], second: list[Interval]) -> list[Interval]:
    parts = ((max(a[0], b[0]), min(a[1], b[1])) for a in first for b in second)
    return [(start, end) for start, end in parts if start < end]


def find_paused_volumes(run: RunRecords) -> set[str]:
    """Returns the volumes that a pause, alone or with the cut, took out of the bound's conditions.

    Their client paused, or one member was unreachable together with the other or with a majority
    of some cell's control hosts.
    """
    absences = {
        host: run.list_long_pauses(host, MAX_LINK_DELAY_SECONDS) for host in run.hosts.list_all()
    }
    if cut_period := run.plan.get_cut_period():
        for host in run.hosts.list_zone(CUT_ZONE):
            absences[host].append(cut_period)
    control_absences = [
        interval
        for cell in range(run.cell_count)
        for first, second in combinations(
            run.hosts.map_control_hosts(cell).values(), CONTROL_MAJORITY
        )
        for interval in intersect_intervals(absences[first], absences[second])
    ]
    return {
        name
        for name, (primary, buddy, client) in run.volume_hosts.items()
        if absences[client]
        or intersect_intervals(absences[primary], absences[buddy])
        or intersect_intervals(absences[primary] + absences[buddy], control_absences)
    } - find_isolated_volumes(run)


def find_stall_p99_ms(selection: HostSelection) -> float:
    """A quiet volume without a probe may have stalled unseen, and would flatter the percentile."""
    isolated = find_isolated_volumes(selection.run)
    stalls = sorted(
        1000 * volume.stall_seconds
        for volume in selection.volumes
        if volume.is_affected and volume.is_probed and volume.name not in isolated
    )
    return stalls[math.ceil(0.99 * len(stalls)) - 1] if stalls else math.nan


def find_longest_stall_ms(selection: HostSelection) -> float:
    isolated = find_isolated_volumes(selection.run)
    stalls = (item.stall_seconds for item in selection.volumes if item.name not in isolated)
    return 1000 * max(stalls, default=math.nan)


def list_unhealthy_counts(selection: HostSelection) -> list[tuple[float, int]]:
    """Returns them by time. Omitted volumes count while the status has too many to name."""
    status = selection.measurements.status

    def count_volumes(sample: Document) -> int:
        if selection.omitted_volumes and "unhealthy_volumes" in sample:
            return len(set(sample["unhealthy_volumes"]) - selection.omitted_volumes)
        return int(sample["degraded"] + sample["unavailable"])

    return list(zip(status.times, map(count_volumes, status.samples)))


def find_heal_seconds(selection: HostSelection) -> float:
    heal_time = selection.plan.heal_time
    counts = list_unhealthy_counts(selection)
    times = (time for time, count in counts if time > heal_time and count == 0)
    return min(times, default=math.inf) - heal_time


def find_primary_return_time(selection: HostSelection) -> float:
    hosts = selection.hosts.keys() & selection.run.hosts.list_zone(CUT_ZONE)
    counts = [
        (sample["end_time"], sum(sample["primary_counts"].get(host, 0) for host in hosts))
        for sample in selection.run.cluster.read_samples("primaries.jsonl")
    ]
    earlier_counts = [count for time, count in counts if time < selection.plan.fault_time]
    if not earlier_counts or earlier_counts[-1] == 0:
        return math.nan
    return_times = (
        time
        for time, count in counts
        if time > selection.plan.heal_time and count >= RETURNED_PRIMARY_SHARE * earlier_counts[-1]
    )
    return float(min(return_times, default=math.inf))


def list_budget_percents(selection: HostSelection) -> Figures:
    """Uses the kernel's counters of the fill sockets."""
    measurements = selection.measurements
    for scope in SCOPES:
        uses = measurements.compute_budget_use(scope, WINDOW_SECONDS)
        percent = float(uses.max()) if measurements.links.is_present else math.nan
        yield f"Budget use of a {scope}, worst 10 s, %", percent


def list_failure_counts(selection: HostSelection) -> Figures:
    """Yields the counts that must be zero."""
    for figure in measure_failures(selection.measurements):
        if figure.key != "unhealthy_volumes":
            yield figure.title, figure.value
    if selection.plan.event != "outage":
        yield "Unhealthy volumes at the end", list_unhealthy_counts(selection)[-1][1]
    crashes = (records.read_document("crashes.json") for records in selection.hosts.values())
    yield "Crashed processes", sum(len(crash.get("names", [])) for crash in crashes)


def list_heal_figures(selection: HostSelection) -> Figures:
    run, status = selection.run, selection.measurements.status
    yield "Heal to two copies, s", find_heal_seconds(selection)
    yield "Heal to primaries back, s", find_primary_return_time(selection) - run.plan.heal_time
    # The cluster counts re-copied bytes only in total, so a part of the volumes has no ratio.
    is_complete = not selection.omitted_volumes and not run.list_missing_hosts()
    changed_bytes = sum(volume.changed_bytes for volume in selection.volumes if volume.is_affected)
    replay_bytes = status.get_increase("replay_bytes") if is_complete else math.nan
    yield "Replayed / changed bytes", replay_bytes / (changed_bytes or math.nan)
    yield "Full copies, bytes", status.get_increase("full_copy_bytes")
    fill_bytes = selection.measurements.links.compute_total_bytes()[-1]
    reported_bytes = replay_bytes + status.get_increase("full_copy_bytes")
    yield "Kernel's / cluster's re-copied bytes", fill_bytes / (reported_bytes or math.nan)


def list_run_figures(selection: HostSelection) -> Figures:
    run, plan, results = selection.run, selection.plan, selection.bench.results
    names = {volume.name for volume in selection.volumes}
    yield "Volumes", len(names)
    yield "  outside the conditions: both cut off", len(names & find_isolated_volumes(run))
    yield "  outside the conditions: by a pause", len(names & find_paused_volumes(run))
    yield "Longest stall, ms", find_longest_stall_ms(selection)
    for key, title in (("send_delays", "Load generator's delay"), ("client_waits", "Client wait")):
        # Neither a load through a gateway nor a release up to 0.2.0 measures the client's wait.
        values = (result[key]["p99_ms"] for result in results if result.get(key, {}).get("count"))
        yield f"{title} p99, ms", max(values, default=math.nan)
    if plan.get_cut_period():
        yield "Affected volumes", sum(volume.is_affected for volume in selection.volumes)
        yield "Stall of 99% of them, ms", find_stall_p99_ms(selection)
    else:
        status = selection.measurements.status
        counts = np.interp([0, plan.duration - 1], status.times, status.get_series("commit_count"))
        yield "Reconfigurations", counts[1] - counts[0]
    if plan.event == "cut":
        yield from list_heal_figures(selection)
    yield from list_budget_percents(selection)
    if plan.tenant_volume_count > 0:
        tenants = (records.read_document("tenant.json") for records in selection.hosts.values())
        yield "Tenant, MiB/s", sum(item.get("bytes_per_second", 0) for item in tenants) / 2**20
    store_bytes = [item["store_bytes"] for host in selection.hosts for item in run.counters[host]]
    estimated_bytes = estimate_host_bytes(plan, len(run.hosts.servers), run.server_count)
    yield "Fullest disk / its estimate", max(store_bytes, default=math.nan) / estimated_bytes
    yield "Read back, MiB", sum(result["verified_bytes"] for result in results) / 2**20
    yield from list_failure_counts(selection)
