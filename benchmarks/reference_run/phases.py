"""Finds when each host finished each phase of a cut, and the least time that the phase needs."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .figures import RETURNED_PRIMARY_SHARE, list_periods
from .plan import CUT_ZONE
from .records import HostSelection, RunRecords

# One each for etcd's election, the takeover's log entry, a partner request, the buddy's
# preparation, the commit, its log entry, a client's connection and its attach. Two for the write.
FAILOVER_ROUND_TRIP_COUNT = 10
# A host has finished its replay with this share of its bytes, because keep-alives count as well.
FINISHED_REPLAY_SHARE = 0.99


@dataclass(frozen=True)
class Phase:
    title: str
    start: float
    # The least duration on these hosts, or NaN.
    limit_seconds: float
    # By host, from `start`. A host that never finished has infinity.
    finish_seconds: dict[str, float]
    # By host, in the phase's own unit.
    work: dict[str, float]


def list_resume_seconds(selection: HostSelection) -> dict[str, float]:
    """Returns the time from the cut to the completed probe of each probed, affected volume."""
    affected = {volume.name for volume in selection.volumes if volume.is_affected}
    return {
        name: milliseconds / 1000
        for result in selection.bench.results
        for name, milliseconds in result.get("resume_ms", {}).items()
        if name in affected
    }


def compute_failover_limit_seconds(selection: HostSelection) -> float:
    """A silence proves nothing until it is longer than the echo's p99."""
    period = list_periods(selection.run)["before"]
    median_ms, p99_ms = (selection.compute_echo_ms(quantile, *period) for quantile in (0.5, 0.99))
    return (p99_ms + FAILOVER_ROUND_TRIP_COUNT * median_ms) / 1000


def measure_failover(selection: HostSelection, title: str, hosts: list[str]) -> Phase:
    """A host has finished when the last probed volume with a member or its client there resumed."""
    run, included_hosts = selection.run, set(hosts)
    seconds: dict[str, list[float]] = defaultdict(list)
    for name, resume_seconds in list_resume_seconds(selection).items():
        for host in included_hosts.intersection(run.volume_hosts[name]):
            seconds[host].append(resume_seconds)
    return Phase(
        title,
        run.plan.fault_time,
        compute_failover_limit_seconds(selection),
        {host: max(values) for host, values in seconds.items()},
        {host: len(values) for host, values in seconds.items()},
    )


def list_received_bytes(run: RunRecords, host: str) -> list[tuple[float, int]]:
    """Returns the time and the increase of each sample of the host's re-copy after the heal."""
    return [
        (
            sample["end_time"],
            sum(
                byte_count
                for link, byte_count in sample["bytes"].items()
                if link.startswith("server/") and link.endswith("/in")
            ),
        )
        for sample in run.by_host[host].read_samples("links.jsonl")
        if sample["end_time"] > run.plan.heal_time
    ]


def measure_replay(selection: HostSelection, hosts: list[str]) -> Phase:
    """The limit is the hold-down, and the zone's budget for all replayed bytes."""
    run, measurements = selection.run, selection.measurements
    finish_seconds, total_bytes = {}, {}
    for host in hosts:
        samples = list_received_bytes(run, host)
        total_bytes[host] = float(sum(byte_count for _, byte_count in samples))
        remaining_bytes = FINISHED_REPLAY_SHARE * total_bytes[host]
        for time, byte_count in samples:
            remaining_bytes -= byte_count
            if remaining_bytes <= 0:
                finish_seconds[host] = time - run.plan.heal_time
                break
    budget = measurements.status.get_series("zone_bytes_per_second").max()
    limit_seconds = measurements.run.hold_down_seconds + sum(total_bytes.values()) / budget
    return Phase("replay", run.plan.heal_time, limit_seconds, finish_seconds, total_bytes)


def measure_primary_return(selection: HostSelection, hosts: list[str], limit: float) -> Phase:
    plan = selection.plan
    earlier_counts: Counter[str] = Counter()
    finish_seconds = dict.fromkeys(hosts, math.inf)
    for sample in selection.run.cluster.read_samples("primaries.jsonl"):
        counts: Counter[str] = Counter(sample["primary_counts"])
        seconds = sample["end_time"] - plan.heal_time
        if sample["end_time"] < plan.fault_time:
            earlier_counts = counts
        for host in hosts if seconds > 0 else []:
            if counts[host] >= RETURNED_PRIMARY_SHARE * earlier_counts[host]:
                finish_seconds[host] = min(finish_seconds[host], seconds)
    work = {host: float(earlier_counts[host]) for host in hosts}
    return Phase("primaries", plan.heal_time, limit, finish_seconds, work)


def list_phases(selection: HostSelection) -> Iterator[Phase]:
    run = selection.run
    cut_hosts = run.hosts.list_zone(CUT_ZONE)
    servers = [host for host in run.hosts.servers if host in run.by_host]
    yield measure_failover(selection, "failover", [h for h in servers if h not in cut_hosts])
    yield measure_failover(selection, "clients", run.hosts.clients)
    returned_hosts = [host for host in servers if host in cut_hosts]
    replay = measure_replay(selection, returned_hosts)
    yield replay
    yield measure_primary_return(selection, returned_hosts, replay.limit_seconds)
