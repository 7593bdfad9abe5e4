"""Runs `buddy simulate-heal` for each bottleneck, and compares it with the best fixed budget.

Usage: python3 benchmarks/heal_matrix.py [--jobs N] [--seed N] [--match REGEX] [--no-search]
"""

import argparse
import hashlib
import json
import math
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

BOTTLENECKS = ("zone", "rack", "server", "disk", "processor")
GROUP_KEYS = ("unaffected_p99_ms", "affected_p99_ms")
PROFILES: dict[str, list[str]] = {
    "small": [],
    "mixed": ["--mixed", "--rate=800"],
    "boot": ["--boot-storm"],
}
COLUMNS = [
    "case",
    *(f"p99 ms, {run}" for run in ("fault-free", "re-copy paused", "default")),
    *(f"over the goal from {run}" for run in ("fault-free", "the higher of both")),
    "suspicions",
    "heal s",
    "best fixed budget s",
]
# By use in percent. After a 3 s outage, most volumes would heal before the measurement.
OUTAGE_SECONDS = {30: 15, 70: 8}
P99_TARGET_MS = 5
MAX_P99_RATIO = 1.2
# Bisecting this range of budgets 6 times finds the best one to within 11%.
BUDGET_RANGE = (2.0**17, 2.0**27)
BISECTION_COUNT = 6

Report = dict[str, Any]


@dataclass(frozen=True)
class Case:
    bottleneck: str
    use_percent: int
    profile: str

    def get_name(self) -> str:
        return f"{self.bottleneck}-{self.use_percent}-{self.profile}"


def run_simulation(options: argparse.Namespace, case: Case, arguments: list[str]) -> Report:
    """Runs with `arguments` are the references, which options.cache may hold."""
    command = ["simulate-heal", "--json", f"--seed={options.seed}", *PROFILES[case.profile]]
    command += [f"--bottleneck={case.bottleneck}", f"--use-percent={case.use_percent}"]
    command += [f"--outage={OUTAGE_SECONDS[case.use_percent]}", *arguments]
    path = None
    if options.cache and arguments:
        path = options.cache / hashlib.sha256(" ".join(command).encode()).hexdigest()
        if path.exists():
            return dict(json.loads(path.read_text()))
    output = subprocess.check_output([options.buddy, *command], text=True)
    if path:
        path.write_text(output)
    return dict(json.loads(output))


def get_worst_p99(run: Report, key: str, report: Report) -> float:
    """Returns the worst window of `run` within the time that `report` covers."""
    return float(max(run["timeline"][key][: len(report["timeline"][key])]))


def compute_p99_excess(report: Report, references: list[Report]) -> float:
    """Returns the worse group's p99 over its goal, so that a calm run has at most 1."""

    def get_goal(key: str) -> float:
        reference_p99 = max(get_worst_p99(run, key, report) for run in references)
        return max(P99_TARGET_MS, MAX_P99_RATIO * reference_p99)

    return max(float(report[key]) / get_goal(key) for key in GROUP_KEYS)


def find_best_heal(options: argparse.Namespace, case: Case, references: list[Report]) -> float:
    """Returns the shortest calm heal with a fixed budget in seconds, or infinity."""
    scope = case.bottleneck if case.bottleneck in ("zone", "rack") else "server"
    low, high = BUDGET_RANGE
    best_seconds = math.inf
    for _ in range(BISECTION_COUNT):
        budget = math.sqrt(low * high)
        settings = [f"{scope}_bytes_per_second={budget:.0f}", "is_latency_feedback_enabled=false"]
        report = run_simulation(options, case, [f"--set={setting}" for setting in settings])
        if compute_p99_excess(report, references) > 1:
            high = budget
        else:
            low = budget
            best_seconds = min(best_seconds, report["heal_seconds"] or math.inf)
    return best_seconds


def format_row(cells: list[str]) -> str:
    return f"| {' | '.join(cells)} |"


def measure_case(options: argparse.Namespace, case: Case) -> str:
    fault_free = run_simulation(options, case, ["--fault-free"])
    # The primaries stay in two zones until the heal has ended, which no budget can change.
    paused = run_simulation(options, case, ["--set=server_bytes_per_second=0"])
    references = [fault_free, paused]
    report = run_simulation(options, case, [])
    runs = (fault_free, paused, report)
    cells = [
        case.get_name(),
        *(f"{max(get_worst_p99(run, key, report) for key in GROUP_KEYS):.1f}" for run in runs),
        *(f"{compute_p99_excess(report, runs):.2f}" for runs in ([fault_free], references)),
        str(report["false_suspicions"]),
        str(report["heal_seconds"] or math.inf),
        "" if options.no_search else str(find_best_heal(options, case, references)),
    ]
    return format_row(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buddy", default=Path(__file__).parents[1] / "build/release/buddy")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--match", default="", help="only the cases whose name matches")
    parser.add_argument("--no-search", action="store_true", help="skip the fixed budgets")
    parser.add_argument("--cache", type=Path, help="a directory that keeps the reference runs")
    options = parser.parse_args()
    cases = [
        Case(bottleneck, use_percent, profile)
        for bottleneck, use_percent, profile in product(BOTTLENECKS, OUTAGE_SECONDS, PROFILES)
        # A boot storm doubles the load, which would exceed the capacity at 70%.
        if (use_percent, profile) != (70, "boot")
    ]
    cases = [case for case in cases if re.search(options.match, case.get_name())]
    print(format_row(COLUMNS), format_row(["---"] * len(COLUMNS)), sep="\n")
    with ThreadPoolExecutor(options.jobs) as pool:
        for row in pool.map(lambda case: measure_case(options, case), cases):
            print(row, flush=True)


if __name__ == "__main__":
    main()
