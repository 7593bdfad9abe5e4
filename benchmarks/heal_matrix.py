"""Runs `buddy simulate-heal` for each bottleneck, and compares it with the best fixed budget.

Usage: python3 benchmarks/heal_matrix.py [--jobs N] [--seeds N...] [--match REGEX] [--no-search]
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
    # The load per server and the network of the reference run on separate machines.
    "machines": ["--jitter", "--volumes=900", "--rate=3200"],
}
COLUMNS = [
    "case",
    "seed",
    *(f"p99 ms, {period}" for period in ("fault-free", "hold-down", "after the heal")),
    "p99 over its goal",
    "suspicions",
    "heal s",
    "primaries back s",
    "best fixed budget s",
]
# The profiles and the outage in seconds, by use in percent. A boot storm doubles the load, which
# would exceed the capacity at 70%.
LOADS = {30: (("small", "mixed", "boot"), 15), 70: (("small", "mixed"), 8)}
WINDOW_SECONDS = 10
MAX_P99_RATIO = 1.2
MAX_P99_INCREASE_MS = 1
MAX_HEAL_RATIO = 1.5
# Bisecting this range of budgets 5 times finds the best one to within 19%.
BUDGET_RANGE = (2.0**19, 2.0**27)
BISECTION_COUNT = 5

Report = dict[str, Any]


@dataclass(frozen=True)
class Case:
    bottleneck: str
    use_percent: int
    profile: str
    outage_seconds: int
    seed: int

    def get_name(self) -> str:
        return f"{self.bottleneck}-{self.use_percent}-{self.profile}"


def run_simulation(options: argparse.Namespace, case: Case, arguments: list[str]) -> Report:
    """Runs with `arguments` are the references, which options.cache may hold."""
    command = ["simulate-heal", "--json", f"--seed={case.seed}", *PROFILES[case.profile]]
    command += [f"--bottleneck={case.bottleneck}", f"--use-percent={case.use_percent}"]
    command += [f"--outage={case.outage_seconds}", *arguments]
    path = None
    if options.cache and arguments:
        path = options.cache / hashlib.sha256(" ".join(command).encode()).hexdigest()
        if path.exists():
            return dict(json.loads(path.read_text()))
    output = subprocess.check_output([options.buddy, *command], text=True)
    if path:
        path.write_text(output)
    return dict(json.loads(output))


def make_timeout_argument(report: Report) -> str:
    """Makes another run cover the same time as `report`."""
    return f"--timeout={len(report['timeline'][GROUP_KEYS[0]]) + WINDOW_SECONDS - 1}"


def compute_p99_goal(fault_free_ms: float) -> float:
    return max(MAX_P99_RATIO * fault_free_ms, fault_free_ms + MAX_P99_INCREASE_MS)


def find_best_heal(options: argparse.Namespace, case: Case, report: Report,
                   goals: dict[str, float]) -> str:
    """Describes the shortest heal with a fixed budget that meets `goals` or equals `report`."""
    scope = case.bottleneck if case.bottleneck in ("zone", "rack") else "server"

    def run_with_budget(budget: float) -> Report:
        return run_simulation(options, case, [
            f"--set={scope}_bytes_per_second={budget:.0f}",
            "--set=is_latency_feedback_enabled=false", make_timeout_argument(report)])

    low, high = BUDGET_RANGE
    fastest_seconds = run_with_budget(high)["heal_seconds"] or 0
    if (report["heal_seconds"] or math.inf) <= MAX_HEAL_RATIO * fastest_seconds:
        return f"at least {fastest_seconds}"
    best_seconds = math.inf
    for _ in range(BISECTION_COUNT):
        budget = math.sqrt(low * high)
        run = run_with_budget(budget)
        if any(run[key] > max(goals[key], report[key]) for key in GROUP_KEYS):
            high = budget
        else:
            low = budget
            best_seconds = min(best_seconds, run["heal_seconds"] or math.inf)
    return "none" if best_seconds == math.inf else str(best_seconds)


def format_row(cells: list[str]) -> str:
    return f"| {' | '.join(cells)} |"


def measure_case(options: argparse.Namespace, case: Case) -> str:
    report = run_simulation(options, case, [])
    fault_free = run_simulation(options, case, ["--fault-free", make_timeout_argument(report)])
    goals = {key: compute_p99_goal(fault_free[key]) for key in GROUP_KEYS}
    worse_key = max(GROUP_KEYS, key=lambda key: float(report[key]) / goals[key])
    cells = [
        case.get_name(),
        str(case.seed),
        *(f"{p99:.1f}"
          for p99 in (fault_free[worse_key], report["hold_down_p99_ms"], report[worse_key])),
        f"{report[worse_key] / goals[worse_key]:.2f}",
        str(report["false_suspicions"]),
        *(str(report[key] or math.inf) for key in ("heal_seconds", "primary_return_seconds")),
        "" if options.no_search else find_best_heal(options, case, report, goals),
    ]
    return format_row(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buddy", default=Path(__file__).parents[1] / "build/release/buddy")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--match", default="", help="only the cases whose name matches")
    parser.add_argument("--no-search", action="store_true", help="skip the fixed budgets")
    parser.add_argument("--cache", type=Path, help="a directory that keeps the reference runs")
    options = parser.parse_args()
    cases = [
        Case(bottleneck, use_percent, profile, outage_seconds, seed)
        for seed, bottleneck in product(options.seeds, BOTTLENECKS)
        for use_percent, (profiles, outage_seconds) in LOADS.items() for profile in profiles
    ]
    cases += [Case("processor", 50, "machines", 40, seed) for seed in options.seeds]
    cases = [case for case in cases if re.search(options.match, case.get_name())]
    print(format_row(COLUMNS), format_row(["---"] * len(COLUMNS)), sep="\n")
    with ThreadPoolExecutor(options.jobs) as pool:
        for row in pool.map(lambda case: measure_case(options, case), cases):
            print(row, flush=True)


if __name__ == "__main__":
    main()
