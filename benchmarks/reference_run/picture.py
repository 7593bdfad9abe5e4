"""Draws the verdicts and the timelines of a run, with the panels of the drills."""

from pathlib import Path

from buddy_drill.plot import ReportRow, draw_report

from .goals import Goal, list_goals
from .records import HostSelection, RunRecords
from .report import format_cell

PROMISE_LABELS = {"met": "kept", "missed": "BROKEN"}


def make_row(goal: Goal) -> ReportRow:
    verdict = goal.get_verdict()
    label = PROMISE_LABELS[verdict] if goal.is_promise else verdict
    limit = f"at most {format_cell(goal.limit)}"
    title = goal.title.replace("  ", "p99, ", 1)
    return ReportRow(label, title, format_cell(goal.value), limit, notes="")


def draw_picture(run: RunRecords, references: dict[str, RunRecords], path: Path) -> None:
    selection, plan = HostSelection(run, set()), run.plan
    goals = list_goals(
        selection, {event: HostSelection(item, set()) for event, item in references.items()}
    )
    judged_goals = [goal for goal in goals if goal.get_verdict() in PROMISE_LABELS]
    sections = {
        heading: [make_row(goal) for goal in judged_goals if goal.is_promise == is_promise]
        for heading, is_promise in (("Promises", True), ("Goals", False))
    }
    write_rate = sum(result["writes"]["per_second"] for result in selection.bench.results)
    title = f"{run.server_count:,} servers, {plan.volume_count:,} volumes"
    summary = (
        f"{len(run.hosts.list_all())} hosts, {run.cell_count} cell(s), {write_rate:,.0f} writes/s."
        f' The event "{plan.event}" is shaded, and lasts {plan.heal_time - plan.fault_time:g} s.'
    )
    draw_report(selection.measurements, title, summary, sections, path)
