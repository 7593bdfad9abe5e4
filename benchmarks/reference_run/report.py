"""Prints the report of a run."""

import math
from collections.abc import Iterator, Sequence
from itertools import product

import numpy as np

from buddy_drill.commands import DrillError
from buddy_drill.measurements import WINDOW_SECONDS

from .figures import list_period_measures, list_periods, list_run_figures
from .goals import Goal, check_reference, list_goals
from .plan import CUT_ZONE
from .records import HostSelection, RunRecords, select_hosts

TITLE_WIDTH = 40
CELL_WIDTH = 10
ROLE_TITLES = {"controller": "the leading controller", "etcd": "etcd's leader"}


def format_cell(value: float | str) -> str:
    if isinstance(value, str):
        return value
    if math.isnan(value):
        return "-"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def print_row(title: str, values: Sequence[float | str], title_width: int = TITLE_WIDTH) -> None:
    cells = (" " + format_cell(value).rjust(CELL_WIDTH - 1) for value in values)
    print(title.ljust(title_width) + "".join(cells))


def describe_cut_role(role: str, cut_count: int, cell_count: int) -> str:
    is_complete = cut_count == cell_count
    text = f"{'with' if is_complete else 'WITHOUT'} {ROLE_TITLES[role]}"
    if cell_count == 1:
        return text
    part = "all" if is_complete else f"{cell_count - cut_count} of"
    return f"{text} of {part} {cell_count} cells"


def describe_hosts(run: RunRecords) -> Iterator[str]:
    plan = run.plan
    if cut_period := plan.get_cut_period():
        counts = run.count_cut_roles()
        roles = (describe_cut_role(role, counts[role], run.cell_count) for role in ROLE_TITLES)
        yield f"Zone {CUT_ZONE} was cut off {' and '.join(roles)}."
        delays = [
            max(cut["start_time"] - cut_period[0], cut["end_time"] - cut_period[1])
            - plan.load_start_time
            for records in run.by_host.values()
            if (cut := records.read_document("cut.json"))
        ]
        delay = max(delays, default=math.nan)
        yield f"{len(delays)} hosts applied and ended the cut within {delay:.2f} s of the plan."
    for host, cell in product(run.hosts.controllers, range(run.cell_count)):
        for sample in run.read_role_samples(host, cell):
            for role in sample["moved_roles"] if sample["end_time"] > 0 else []:
                title = ROLE_TITLES[role] + (f" of cell {cell}" if run.cell_count > 1 else "")
                yield f"At {sample['end_time']:.0f} s, {title} was moved off {host}."
    for host in run.list_missing_hosts():
        yield f"{host} is MISSING: it has no records, or no finished load."
    for host, seconds in run.late_seconds.items():
        if seconds > 0:
            yield f"{host} joined the load {seconds} s late."
    used_hosts = {host for hosts in run.volume_hosts.values() for host in hosts}
    for host in run.hosts.servers:
        if host in run.by_host and host not in used_hosts:
            yield f"{host} had no copy when the load started."
    for host in run.list_stalled_hosts():
        pauses = run.list_long_pauses(host, run.max_pause_seconds)
        start, end = max(pauses, key=lambda pause: pause[1] - pause[0])
        yield f"{host} stalled {len(pauses)} time(s), up to {end - start:.2f} s at {start:.0f} s."
    if not run.list_stalled_hosts():
        yield f"No host paused for over {1000 * run.max_pause_seconds:g} ms."


def print_periods(run: RunRecords, selections: dict[str, HostSelection | None]) -> None:
    periods = list_periods(run)
    print("\n" + " " * TITLE_WIDTH + "".join(f"{name:>{3 * CELL_WIDTH}}" for name in selections))
    print_row("", [*periods] * len(selections))
    columns = [list_period_measures(item) if item else {} for item in selections.values()]
    for title in next(measures for measures in columns if measures):
        values = [
            measures[title](*period) if measures else math.nan
            for measures in columns
            for period in periods.values()
        ]
        print_row(title, values)


def print_gateway_periods(run: RunRecords, stalled_hosts: set[str]) -> None:
    native_hosts = set(run.hosts.clients).difference(run.plan.list_gateway_hosts(run.hosts))
    if not native_hosts.issuperset(run.late_seconds):
        selections = {
            "through gateways": select_hosts(run, native_hosts),
            "without stalled hosts": select_hosts(run, native_hosts | stalled_hosts),
        }
        print_periods(run, selections)


def print_goals(goals: list[Goal], other_goals: list[Goal]) -> None:
    print()
    print_row("", ["all hosts", "reference", "ratio", "limit", "unstalled", "ratio", " verdict"])
    others = {goal.title: goal for goal in other_goals}
    for goal in goals:
        other = others.get(goal.title, Goal("", math.nan, math.nan))
        values = [goal.value, goal.reference, goal.value / goal.reference, goal.limit]
        values += [other.value, other.value / other.reference]
        print_row(goal.title, [*values, goal.get_verdict()])


def print_timeline(selection: HostSelection) -> None:
    status, measures = selection.measurements.status, list_period_measures(selection)
    status_keys = {"Degraded volumes": "degraded", "Commits": "commit_count"}
    print("\nBy second: " + "; ".join([*measures, *status_keys]))
    for start in range(0, int(selection.plan.duration) - WINDOW_SECONDS + 1, WINDOW_SECONDS):
        end = start + WINDOW_SECONDS
        values = [measure(start, end) for measure in measures.values()]
        for key in status_keys.values():
            values.append(float(np.interp(end, status.times, status.get_series(key))))
        print_row(str(start), values, title_width=4)


def print_report(run: RunRecords, references: dict[str, RunRecords], has_timeline: bool) -> bool:
    """Returns whether every host has records, and all of them together show every promise kept."""
    for event, reference in references.items():
        check_reference(run, reference, event)
    stalled_hosts = set(run.list_stalled_hosts())
    complete, unstalled = select_hosts(run, set()), select_hosts(run, stalled_hosts)
    if complete is None:
        raise DrillError("no client host has finished its load")
    print("\n".join(describe_hosts(run)))
    print_periods(run, {"all hosts": complete, "without stalled hosts": unstalled})
    print_gateway_periods(run, stalled_hosts)

    print()
    print_row("", ["all hosts", "unstalled"])
    other_figures = dict(list_run_figures(unstalled)) if unstalled else {}
    for title, value in list_run_figures(complete):
        print_row(title, [value, other_figures.get(title, math.nan)])

    goals = list(
        list_goals(complete, {key: select_hosts(item, set()) for key, item in references.items()})
    )
    unstalled_references = {
        event: select_hosts(item, set(item.list_stalled_hosts()))
        for event, item in references.items()
    }
    print_goals(goals, list(list_goals(unstalled, unstalled_references)) if unstalled else [])
    if run.plan.event == "cut":
        for event, option, period in (
            ("none", "--fault-free", "first period"),
            ("outage", "--outage", "second period"),
        ):
            if event not in references:
                print(f"Without {option}, that reference is this run's {period}.")
    if has_timeline:
        print_timeline(complete)
        if stalled_hosts and unstalled:
            print("\nWithout stalled hosts:", end="")
            print_timeline(unstalled)
    are_promises_kept = all(goal.get_verdict() == "met" for goal in goals if goal.is_promise)
    return are_promises_kept and not run.list_missing_hosts()
