"""Compares the figures of a run with the promises and the goals."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

from buddy_drill.checks import MAX_P99_RATIO, P99_TARGET_MS
from buddy_drill.commands import DrillError
from buddy_drill.measurements import GROUPS
from buddy_drill.stall_conditions import STALL_BOUND_SECONDS

from .figures import (
    find_highest_percent,
    find_longest_stall_ms,
    find_p99_ms,
    find_primary_return_time,
    find_stall_p99_ms,
    list_budget_percents,
    list_failure_counts,
    list_heal_figures,
    list_periods,
)
from .plan import Plan
from .records import HostSelection, RunRecords

# The stall of 99% of the affected volumes and of all, by whether all leaders were cut off.
STALL_GOALS_MS = {True: (750, 1500), False: (500, 1000)}
P99_MARGIN_MS = 1
# Above this use, two zones that carry the load of three raise the p99 by more than its margin.
BUSY_PERCENT = 25
# After this long, the failovers no longer show in the outage's latencies.
FAILOVER_SECONDS = 5
MAX_REPLAY_RATIO = 1.1

# Selections of the runs with the events "none" and "outage", where they are available.
References = dict[str, HostSelection | None]


@dataclass(frozen=True)
class Goal:
    title: str
    value: float
    limit: float
    is_promise: bool = False
    # False for a comparison that is only reported at this run's load.
    is_applicable: bool = True
    reference: float = math.nan

    def get_verdict(self) -> str:
        if not self.is_applicable:
            return "not judged"
        if math.isnan(self.value) or math.isnan(self.limit):
            return "not measured"
        return "met" if self.value <= self.limit else "missed"


def check_reference(run: RunRecords, reference: RunRecords, event: str) -> None:
    def normalize_plan(plan: Plan) -> Plan:
        return replace(plan, event="", load_start_time=0, tenant_volume_count=0)

    if reference.plan.event != event:
        raise DrillError(f"a reference has --event {reference.plan.event}, expected {event}")
    expected, actual = (vars(normalize_plan(item.plan)) for item in (run, reference))
    if differences := [f"{key} {actual[key]}" for key in expected if actual[key] != expected[key]]:
        raise DrillError(
            f"the reference with --event {event} has {', '.join(differences)}, expected the run's"
        )


def list_latency_goals(selection: HostSelection, references: References) -> Iterator[Goal]:
    """Without a reference run, the run's own first period or its own outage takes that place."""
    plan, before = selection.plan, list_periods(selection.run)["before"]
    after = (plan.heal_time, plan.duration)
    servers = selection.run.hosts.servers
    is_busy = find_highest_percent(selection, servers, "busy_ticks", *before) > BUSY_PERCENT
    own_periods = {"none": before, "outage": (plan.fault_time + FAILOVER_SECONDS, plan.heal_time)}
    return_time = find_primary_return_time(selection)

    def compare_p99(title: str, group: int, start: float, event: str, is_applicable: bool) -> Goal:
        source = references.get(event, selection)
        period = after if event in references else own_periods[event]
        reference_ms = find_p99_ms(source, group, *period) if source else math.nan
        limit_ms = max(MAX_P99_RATIO * reference_ms, reference_ms + P99_MARGIN_MS)
        value_ms = find_p99_ms(selection, group, start, plan.duration)
        return Goal(title, value_ms, limit_ms, is_applicable=is_applicable, reference=reference_ms)

    for group, name in enumerate(GROUPS):
        p99_ms = find_p99_ms(selection, group, *after)
        yield Goal(f"p99 after the heal, {name}, ms", p99_ms, P99_TARGET_MS, False, not is_busy)
        yield compare_p99(f"  {name}, against no fault", group, after[0], "none", not is_busy)
        yield compare_p99(f"  {name}, against the outage", group, after[0], "outage", is_busy)
        yield compare_p99(f"  {name}, once primaries are back", group, return_time, "none", is_busy)


def list_goals(selection: HostSelection, references: References) -> Iterator[Goal]:
    run = selection.run
    failure_count = sum(count for _, count in list_failure_counts(selection))
    yield Goal("Failures of any kind", failure_count, 0, is_promise=True)
    budget_percent = max(percent for _, percent in list_budget_percents(selection))
    yield Goal("Budget use, worst 10 s, %", budget_percent, 100, is_promise=True)
    longest_ms = find_longest_stall_ms(selection)
    yield Goal("Stall bound, ms", longest_ms, 1000 * STALL_BOUND_SECONDS, is_promise=True)
    if run.plan.get_cut_period():
        has_all_leaders = run.count_cut_roles().total() == 2 * run.cell_count
        p99_goal_ms, longest_goal_ms = STALL_GOALS_MS[has_all_leaders]
        yield Goal("Stall of 99% of the affected, ms", find_stall_p99_ms(selection), p99_goal_ms)
        yield Goal("Longest stall, ms", longest_ms, longest_goal_ms)
    if run.plan.event == "cut":
        yield from list_latency_goals(selection, references)
        figures = dict(list_heal_figures(selection))
        for title, limit in (
            ("Replayed / changed bytes", MAX_REPLAY_RATIO),
            ("Full copies, bytes", 0),
        ):
            yield Goal(title, figures[title], limit)
