"""Finds the volumes that faults affect, and the periods in which the stall bound does not apply."""

import math
from collections.abc import Set
from dataclasses import dataclass, replace

from .faults import Step
from .topology import CONTROL_ROLES, Process

# The primary and the buddy of each volume before the load.
Placement = dict[str, tuple[str, str]]
# A start and an end, in seconds from the start of the load.
Interval = tuple[float, float]
CONTROL_MAJORITY = 2
STALL_BOUND_SECONDS = 5


@dataclass(frozen=True)
class ExemptPeriod:
    start: float
    # None if the conditions never return.
    end: float | None
    volumes: list[str]


@dataclass(frozen=True)
class HealthSample:
    """Each volume of `healthy_volumes` was healthy at some time between `start` and `end`."""

    start: float
    end: float
    healthy_volumes: Set[str]


def find_affected_volumes(placement: Placement, steps: list[Step]) -> set[str]:
    servers = {name for step in steps for name in step.get_server_names()}
    return {volume for volume, members in placement.items() if not servers.isdisjoint(members)}


def get_end_time(step: Step) -> float:
    return step.at + (step.event.duration or math.inf)


def find_exempt_periods(
    placement: Placement,
    clients: dict[str, Process],
    steps: list[Step],
    samples: list[HealthSample],
) -> list[ExemptPeriod]:
    """Returns when which volumes were outside the conditions of the stall bound."""
    periods = []
    faults = [step for step in steps if step.is_unplanned()]

    def add_period(start: float, end: float, volumes: set[str]) -> None:
        if volumes:
            periods.append(ExemptPeriod(start, end if end < math.inf else None, sorted(volumes)))

    for fault in faults:
        started = [step for step in faults if step.at <= fault.at]
        if fault.event.action in ("partition", "power-off"):
            cut_off = set(fault.targets)
            volumes = {volume for volume in placement if clients[volume] in cut_off}
            add_period(fault.at, get_end_time(fault), volumes)
        for earlier in started:
            # A rebuild heals a fault that has not ended. The status shows a fault within the bound.
            noticed_time = min(get_end_time(earlier), earlier.at + STALL_BOUND_SECONDS)
            volumes = find_double_failures(placement, earlier, fault)
            for sample in samples:
                if noticed_time < sample.start and sample.end < fault.at:
                    volumes = volumes.difference(sample.healthy_volumes)
            # After a completed failover, only the second member holds every write.
            is_replaced = fault.at - earlier.at > STALL_BOUND_SECONDS
            end = max(get_end_time(fault), 0 if is_replaced else get_end_time(earlier))
            add_period(fault.at, end, volumes)
        # A pair that no step has disturbed needs no control plane.
        for cell in sorted({target.cell for step in started for target in step.targets}):
            if (end := find_control_return_time(confine_steps(started, cell))) > fault.at:
                disturbing = confine_steps([step for step in steps if step.at < end], cell)
                add_period(fault.at, end, find_affected_volumes(placement, disturbing))
    return periods


def confine_steps(steps: list[Step], cell: int) -> list[Step]:
    """Leaves only the targets of `cell`, because a cell's control plane serves no other cell."""
    return [
        replace(step, targets=[target for target in step.targets if target.cell == cell])
        for step in steps
    ]


def find_double_failures(placement: Placement, first: Step, second: Step) -> set[str]:
    """Returns the volumes of which `first` takes one member and `second` the other."""
    first_names, second_names = first.get_server_names(), second.get_server_names()
    return {
        volume
        for volume, members in placement.items()
        if any(a in first_names and b in second_names for a, b in (members, members[::-1]))
    }


def find_control_return_time(faults: list[Step]) -> float:
    """Returns the time from which `faults` leave a majority of the control-plane members up."""
    zone_ends: dict[str, float] = {}
    for fault in faults:
        for target in fault.targets:
            if target.role in CONTROL_ROLES:
                zone_ends[target.zone] = max(zone_ends.get(target.zone, 0), get_end_time(fault))
    ends = sorted(zone_ends.values())
    return ends[-CONTROL_MAJORITY] if len(ends) >= CONTROL_MAJORITY else 0


def get_longest_covered_part(stalls: list[Interval], periods: list[ExemptPeriod]) -> Interval:
    """Returns the longest part of any of `stalls` that lies outside of all `periods`."""
    parts = [(0.0, 0.0)]
    for start, end in stalls:
        for period in sorted(periods, key=lambda period: period.start):
            parts.append((start, min(end, period.start)))
            start = max(start, math.inf if period.end is None else period.end)
        parts.append((start, end))
    return max(parts, key=lambda part: part[1] - part[0])
