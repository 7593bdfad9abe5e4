"""Writes report.txt, report.json and report.png."""

import json
import math
from pathlib import Path

from .checks import Verdict, format_bytes, evaluate_run
from .measurements import Measurements
from .plot import ReportRow, draw_report
from .scenario import Scenario


def format_quantity(value: float, unit: str) -> str:
    if math.isnan(value):
        return "unknown"
    if math.isinf(value):
        return "never"
    if unit == "B":
        return format_bytes(value) if value >= 2**20 else f"{value:,.0f} B"
    number = f"{value:,.0f}" if value >= 1000 else f"{round(value, 3):.4g}"
    return number + (unit if unit in ("", "%", "x") else f" {unit}")


def make_row(verdict: Verdict) -> ReportRow:
    figure = verdict.figure
    labels = ("BROKEN", "kept") if verdict.is_required else ("missed", "met")
    relation = "at least" if verdict.is_minimum() else "at most"
    return ReportRow(
        label=labels[int(verdict.is_met())],
        title=figure.title,
        value=format_quantity(figure.value, figure.unit),
        threshold=f"{relation} {format_quantity(verdict.threshold, figure.unit)}",
        notes="; ".join(figure.notes),
    )


def describe_run(measurements: Measurements) -> str:
    bench = measurements.bench
    write_rate = sum(result["writes"]["per_second"] for result in bench.results)
    affected_count = sum(volume.is_affected for volume in bench.volumes)
    send_delay_ms = max(result["send_delays"]["p99_ms"] for result in bench.results)
    return (
        f"{measurements.run.environment}. {len(bench.volumes):,} volumes, {affected_count:,}"
        f" affected.\n{write_rate:,.0f} writes/s for {bench.duration_seconds:g} s; p99 of the"
        f" bench's own send delay {send_delay_ms:.2f} ms; slowest status query"
        f" {measurements.status.longest_query_seconds:.2f} s."
    )


def write_report(measurements: Measurements, scenario: Scenario, output_directory: Path) -> bool:
    """Also prints the report. Returns whether every promise was kept."""
    verdicts = evaluate_run(measurements, scenario)
    broken_count = sum(verdict.is_required and not verdict.is_met() for verdict in verdicts)
    outcome = f"{broken_count} BROKEN" if broken_count else "every promise kept"
    title = f"{scenario.name}: {outcome}"
    summary = f"{scenario.description}\n{describe_run(measurements)}".strip()
    sections = {
        heading: [make_row(verdict) for verdict in verdicts if verdict.is_required == is_required]
        for heading, is_required in (("Promises", True), ("Goals", False))
    }

    lines = [title, summary]
    for heading, rows in sections.items():
        lines += ["", heading]
        for row in rows:
            verdict_text = f"  {row.label:<7}{row.title:<41}{row.value:>11}  {row.threshold:<17}"
            lines.append((verdict_text + row.notes).rstrip())
    text = "\n".join(lines) + "\n"
    print("\n" + text)
    (output_directory / "report.txt").write_text(text)
    entries = [
        {
            "key": verdict.figure.key,
            "title": verdict.figure.title.strip(),
            "value": float(verdict.figure.value) if math.isfinite(verdict.figure.value) else None,
            "threshold": float(verdict.threshold),
            "is_required": verdict.is_required,
            "is_met": bool(verdict.is_met()),
        }
        for verdict in verdicts
    ]
    document = {"name": scenario.name, "is_passed": not broken_count, "verdicts": entries}
    (output_directory / "report.json").write_text(json.dumps(document, indent=2) + "\n")
    draw_report(measurements, title, summary, sections, output_directory / "report.png")
    print(f"Report and timelines: {output_directory / 'report.png'}")
    return broken_count == 0
