"""Draws the verdicts and the timelines of a run as one picture."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

# Debian's matplotlib has no type annotations.
from matplotlib.figure import Figure  # type: ignore[import]
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter  # type: ignore[import]

from .measurements import GRID_SECONDS, GROUPS, SCOPES, Measurements

Axes = Any

BLUE, ORANGE, GREEN, RED, GREY = "#0072b2", "#e69f00", "#00875f", "#c62828", "#666666"
LABEL_COLORS = {"kept": GREEN, "met": GREEN, "missed": "#b86e00", "BROKEN": RED}
RATE_SECONDS = 2
MAX_LABELLED_EVENT_COUNT = 8


@dataclass(frozen=True)
class ReportRow:
    label: str
    title: str
    value: str
    threshold: str
    notes: str


def draw_latency(axes: Axes, measurements: Measurements) -> None:
    bench = measurements.bench
    # Long runs are drawn in the 10 s windows that the goal is about.
    seconds = max(bench.sample_seconds, 10 if bench.duration_seconds > 900 else 1)
    axes.set_title(f"Write p99 per {seconds:g} s (ms)", loc="left")
    for group, (name, color) in enumerate(zip(GROUPS, (BLUE, ORANGE))):
        p99 = bench.compute_p99_ms(group, 0, np.inf, seconds)
        axes.plot(bench.times[: len(p99)] + seconds / 2, p99, color=color, label=name)
    axes.axhline(5, color=GREY, linestyle="--", linewidth=0.8, label="5 ms")
    axes.set_yscale("log")
    low, high = axes.get_ylim()
    axes.set_ylim(min(low, 1), max(high, 10))
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 3), numticks=20))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())


def draw_volumes(axes: Axes, measurements: Measurements) -> None:
    bench, status = measurements.bench, measurements.status
    axes.set_title("Volumes", loc="left")
    axes.fill_between(
        bench.times,
        bench.stalled_counts,
        step="post",
        color=RED,
        alpha=0.5,
        linewidth=0,
        label="stalled over 0.5 s",
    )
    for key, color in (("degraded", ORANGE), ("unavailable", "black")):
        axes.plot(status.times, status.get_series(key), color=color, label=key)


def draw_budget_use(axes: Axes, measurements: Measurements) -> None:
    axes.set_title(f"Re-copy on the busiest link per {RATE_SECONDS} s (% of budget)", loc="left")
    times = measurements.links.times + RATE_SECONDS / 2
    for scope, color in zip(SCOPES, (BLUE, ORANGE, GREEN)):
        axes.plot(
            times, measurements.compute_budget_use(scope, RATE_SECONDS), color=color, label=scope
        )
    axes.axhline(100, color=GREY, linestyle="--", linewidth=0.8, label="budget")


def draw_recopy_rate(axes: Axes, measurements: Measurements) -> None:
    axes.set_title("Re-copy in the whole cluster (MiB/s)", loc="left")
    totals = measurements.links.compute_total_bytes() / 2**20
    length = round(RATE_SECONDS / GRID_SECONDS)
    rates = (totals[length:] - totals[:-length]) / RATE_SECONDS
    times = measurements.links.times[:-length] + RATE_SECONDS / 2
    axes.plot(times, rates, color=BLUE, label="fill ports")


def draw_space(axes: Axes, measurements: Measurements) -> None:
    status = measurements.status
    axes.set_title("Space (GiB)", loc="left")
    used_gib = status.get_series("used_bytes") / 2**30
    axes.plot(status.times, used_gib, color=ORANGE, label="stored")
    free_gib = status.get_series("capacity_bytes") / 2**30 - used_gib
    if free_gib.min() < 4 * used_gib.max():
        axes.plot(status.times, free_gib, color=BLUE, label="free")
    else:
        axes.plot([], [], " ", label=f"at least {free_gib.min():,.0f} GiB free")


def draw_control_requests(axes: Axes, measurements: Measurements) -> None:
    status = measurements.status
    axes.set_title("Control plane (per second)", loc="left")
    is_new_term = np.diff(status.get_series("term")) != 0
    for key, label, color in (
        ("partner_request_count", "partner requests", BLUE),
        ("commit_count", "commits", ORANGE),
        ("append_count", "log appends", GREEN),
    ):
        # The counts restart with each term.
        counts = status.get_series(key)
        increments = np.where(is_new_term, counts[1:], np.diff(counts))
        rates = increments / np.maximum(np.diff(status.times), 0.1)
        axes.plot(status.times[1:], rates, color=color, label=label)


def mark_events(axes: Axes, measurements: Measurements, has_labels: bool) -> None:
    run = measurements.run
    if run.fault_time is not None and run.heal_time is not None:
        axes.axvspan(run.fault_time, run.heal_time, color="black", alpha=0.06, linewidth=0)
    for event in run.events:
        axes.axvline(event["at"], color=GREY, linewidth=0.5, alpha=0.6)
        if has_labels and len(run.events) <= MAX_LABELLED_EVENT_COUNT:
            axes.annotate(
                event["description"][:32],
                (event["at"], 0.98),
                xycoords=("data", "axes fraction"),
                xytext=(2, 0),
                textcoords="offset points",
                rotation=90,
                va="top",
                size=8,
                color=GREY,
            )


def draw_verdicts(axes: Axes, heading: str, rows: list[ReportRow], line_count: int) -> None:
    axes.axis("off")
    axes.set_ylim(line_count, 0)
    axes.set_title(heading, loc="left", weight="bold")
    for index, row in enumerate(rows):
        y = index + 0.7
        axes.text(0, y, row.label, color=LABEL_COLORS[row.label], weight="bold")
        axes.text(0.12, y, row.title)
        axes.text(0.76, y, row.value, ha="right", weight="bold")
        axes.text(0.79, y, row.threshold, color=GREY)


def draw_report(
    measurements: Measurements,
    title: str,
    summary: str,
    sections: dict[str, list[ReportRow]],
    path: Path,
) -> None:
    figure = Figure(figsize=(14, 12.5))
    is_broken = any(row.label == "BROKEN" for rows in sections.values() for row in rows)
    figure.text(0.05, 0.965, title, size=20, weight="bold", color=RED if is_broken else GREEN)
    figure.text(0.05, 0.953, summary, va="top", color=GREY)
    grid = figure.add_gridspec(
        4,
        2,
        left=0.05,
        right=0.98,
        top=0.865,
        bottom=0.045,
        hspace=0.3,
        wspace=0.12,
        height_ratios=(1.25, 1, 1, 1),
    )
    line_count = max(10, *(len(rows) for rows in sections.values()))
    for column, (heading, rows) in enumerate(sections.items()):
        draw_verdicts(figure.add_subplot(grid[0, column]), heading, rows, line_count)
    panels = (
        draw_latency,
        draw_volumes,
        draw_budget_use,
        draw_recopy_rate,
        draw_space,
        draw_control_requests,
    )
    for index, draw_panel in enumerate(panels):
        axes = figure.add_subplot(grid[1 + index // 2, index % 2])
        draw_panel(axes, measurements)
        mark_events(axes, measurements, has_labels=draw_panel is draw_recopy_rate)
        axes.set_xlim(0, measurements.end_seconds)
        if draw_panel is not draw_latency:
            axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        if index >= len(panels) - 2:
            axes.set_xlabel("seconds from the start of the load")
        axes.legend(loc="best", frameon=False, fontsize=9)
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=100)
