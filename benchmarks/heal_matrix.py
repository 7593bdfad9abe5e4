"""Runs `buddy simulate-heal` for each bottleneck, and judges the write p99 and the time to heal.

Usage: python3 benchmarks/heal_matrix.py [--jobs N] [--seeds N...] [--match REGEX]
docs/results.md defines the goals and the columns.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

BOTTLENECKS = ("zone", "rack", "server", "disk", "processor")
GROUP_KEYS = ("unaffected_p99_ms", "affected_p99_ms")
SPARE_ZONE_BYTES_PER_SECOND = 4 * 2**20
PROFILES: dict[str, list[str]] = {
    "small": [],
    "mixed": ["--mixed", "--rate=800"],
    "boot": ["--boot-storm"],
    # The load per server and the network of the reference run on separate machines.
    "machines": ["--jitter", "--volumes=900", "--rate=3200"],
    "long": ["--servers=6", "--volumes=120", "--rate=600"],
    # The hardware has capacity to spare, so the budget sets the time to heal.
    "spare": [f"--set=zone_bytes_per_second={SPARE_ZONE_BYTES_PER_SECOND}"],
}
# The profile, the use in percent, and the outage in seconds. A boot storm doubles the load, which
# would exceed the capacity at 70%.
LOADS = (("small", 30, 15), ("mixed", 30, 15), ("boot", 30, 15), ("small", 70, 8), ("mixed", 70, 8),
         ("long", 20, 600), ("long", 50, 600))
COLUMNS = [
    "case", "seed", "p99 ms: fault-free", "outage continued", "after the heal",
    "over its goal", "over the fault-free goal", "the same, primaries back",
    "longest write ms: fault-free", "after the heal", "heal s: 99%", "all", "primaries back s",
    "suspicions", "misses",
]
WINDOW_SECONDS = 10
MIN_REFERENCE_SECONDS = 60
MAX_P99_RATIO = 1.2
MAX_P99_INCREASE_MS = 1
# Above this use, two zones cannot keep the fault-free p99 even without re-copy.
MAX_LIGHT_USE_PERCENT = 25
MAX_P99_HEAL_SECONDS = 600
MAX_HEAL_SECONDS = 1800
HOLD_DOWN_SECONDS = 5
MAX_BUDGET_TIME_RATIO = 1.25

Report = dict[str, Any]


@dataclass(frozen=True)
class Case:
    bottleneck: str
    profile: str
    use_percent: int
    outage_seconds: int
    seed: int

    def get_name(self) -> str:
        return f"{self.bottleneck}-{self.use_percent}-{self.profile}"


def list_cases(seeds: list[int]) -> list[Case]:
    # Each of the long profile's servers has its own rack.
    cases = [Case(bottleneck, *load, seed)
             for seed, load, bottleneck in product(seeds, LOADS, BOTTLENECKS)
             if (bottleneck, load[0]) != ("rack", "long")]
    cases += [Case("processor", "machines", 50, 40, seed) for seed in seeds]
    return cases + [Case("zone", "spare", 2, 15, seed) for seed in seeds]


def run_simulation(buddy: Path, case: Case, *arguments: str) -> Report:
    command = [str(buddy), "simulate-heal", "--json", f"--seed={case.seed}"]
    command += [f"--bottleneck={case.bottleneck}", f"--use-percent={case.use_percent}"]
    command += [f"--outage={case.outage_seconds}", *PROFILES[case.profile], *arguments]
    return dict(json.loads(subprocess.check_output(command, text=True)))


def compute_goal_ratio(p99_ms: float, reference_ms: float) -> float:
    return p99_ms / max(MAX_P99_RATIO * reference_ms, reference_ms + MAX_P99_INCREASE_MS)


def compute_worst_ratio(report: Report, reference: Report, first_window: int = 0) -> float:
    """The worse group's p99 from `first_window` on, over the goal that `reference` sets."""
    return max(compute_goal_ratio(max(report["timeline"][key][first_window:]), reference[key])
               for key in GROUP_KEYS)


def get_seconds(report: Report, key: str) -> float:
    return math.inf if report[key] is None else float(report[key])


def is_heal_timely(case: Case, report: Report) -> bool:
    heal_seconds = get_seconds(report, "heal_seconds")
    if case.profile == "spare":
        budget_seconds: float = report["timeline"]["replay_bytes"][-1] / SPARE_ZONE_BYTES_PER_SECOND
        return heal_seconds <= HOLD_DOWN_SECONDS + MAX_BUDGET_TIME_RATIO * budget_seconds
    return (get_seconds(report, "p99_heal_seconds") <= MAX_P99_HEAL_SECONDS
            and heal_seconds <= MAX_HEAL_SECONDS)


def format_row(cells: list[str]) -> str:
    return f"| {' | '.join(cells)} |"


def measure_case(buddy: Path, case: Case) -> list[str]:
    """Returns the cells of COLUMNS."""
    report = run_simulation(buddy, case, f"--timeout={MAX_HEAL_SECONDS}")
    # The references cover the same windows. After a short outage they may end sooner, which saves
    # time and can only lower their worst p99.
    observed_seconds = len(report["timeline"][GROUP_KEYS[0]]) + WINDOW_SECONDS - 1
    timeout = f"--timeout={min(observed_seconds, max(case.outage_seconds, MIN_REFERENCE_SECONDS))}"
    fault_free = run_simulation(buddy, case, "--fault-free", timeout)
    is_light = case.use_percent <= MAX_LIGHT_USE_PERCENT
    reference = fault_free if is_light else run_simulation(buddy, case, "--no-heal", timeout)
    ratio = compute_worst_ratio(report, reference)
    return_seconds = get_seconds(report, "primary_return_seconds")
    settled_ratio = math.inf
    if return_seconds < MAX_HEAL_SECONDS - WINDOW_SECONDS:
        settled_ratio = compute_worst_ratio(report, fault_free, math.ceil(return_seconds))
    key = max(GROUP_KEYS, key=lambda key: compute_goal_ratio(report[key], reference[key]))
    verdicts = {"p99": ratio <= 1, "later p99": settled_ratio <= 1,
                "time": is_heal_timely(case, report), "suspicions": not report["false_suspicions"]}
    return [
        case.get_name(),
        str(case.seed),
        f"{fault_free[key]:.1f}",
        "" if is_light else f"{reference[key]:.1f}",
        f"{report[key]:.1f}",
        *(f"{value:.2f}"
          for value in (ratio, compute_worst_ratio(report, fault_free), settled_ratio)),
        *(f"{run['max_latency_ms']:.0f}" for run in (fault_free, report)),
        *(f"{get_seconds(report, name):.0f}"
          for name in ("p99_heal_seconds", "heal_seconds", "primary_return_seconds")),
        str(report["false_suspicions"]),
        ", ".join(name for name, is_met in verdicts.items() if not is_met),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buddy", type=Path,
                        default=Path(__file__).parents[1] / "build/release/buddy")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--match", default="", help="only the cases whose name matches")
    options = parser.parse_args()
    cases = [case for case in list_cases(options.seeds)
             if re.search(options.match, case.get_name())]
    print(format_row(COLUMNS), format_row(["---"] * len(COLUMNS)), sep="\n")
    miss_count = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for cells in pool.map(lambda case: measure_case(options.buddy, case), cases):
            print(format_row(cells), flush=True)
            miss_count += bool(cells[-1])
    print(f"\n{len(cases) - miss_count} of {len(cases)} cases meet every goal.")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
