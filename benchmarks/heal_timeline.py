"""Runs a drill with one fault, and prints what its heal costs in each second.

Usage: PYTHONPATH=python python3 benchmarks/heal_timeline.py -- full-cell [DRILL_OPTION...]
The columns are rates per second, cores, and the write p99 of the affected and the other volumes.
"""

import contextlib
import json
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from buddy_drill.checks import FAULT_TIME_MARGIN_SECONDS, WARM_UP_SECONDS
from buddy_drill.measurements import Array, BenchRecords, StatusRecords
from harness import MIB, BenchmarkError, create_parser, read_process_cpu_seconds, run_main

PROGRAMS = ("server", "controller", "etcd", "bench")
STATUS_SCALES = {"replacement_count": 1, "renewal_count": 1, "replay_bytes": MIB, "append_count": 1}
HEADER = "s rejoins swaps MiB appends kpackets servers controllers etcd bench affected_ms other_ms"
PHASE_SHARES = (0.5, 0.9, 1)
REPORT_TITLES = ("BROKEN", "heal, affected", "fault, affected", "Heal to", "Replay /")


def list_descendants(pid: int) -> Iterator[int]:
    with contextlib.suppress(OSError):  # The process has exited.
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, path.read_text().split()):
                yield child
                yield from list_descendants(child)


def read_process_counters(pid: int) -> dict[str, float]:
    """Returns its CPU seconds by program, and for a server the packets of its namespace."""
    executable, *arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    words = [Path(executable).name, *arguments[:1]]
    counters = {name: read_process_cpu_seconds(pid) for name in PROGRAMS if name in words}
    if "server" in counters:
        rows = [line.split() for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]]
        counters["packets"] = sum(int(row[2]) + int(row[10]) for row in rows)
    return counters


def sample_counters(drill: subprocess.Popen[bytes]) -> dict[float, Counter[str]]:
    """Returns the sums of read_process_counters by Unix time, until the drill ends."""
    samples: dict[float, Counter[str]] = {}
    counters: dict[int, dict[str, float]] = {}
    while drill.poll() is None:
        time.sleep(1 - time.time() % 1)
        totals = samples[time.time()] = Counter()
        for pid in list_descendants(drill.pid):
            with contextlib.suppress(OSError):
                counters[pid] = read_process_counters(pid)
        for values in counters.values():
            totals.update(values)
    return samples


class Timeline:
    """Times are seconds from the start of the load."""

    def __init__(self, directory: Path, samples: dict[float, Counter[str]]) -> None:
        self.bench = BenchRecords(sorted(directory.glob("bench*.json")), None)
        self.status = StatusRecords([directory / "status.jsonl"], self.bench.start_time)
        run = json.loads((directory / "run.json").read_text())
        self.fault_time: float = run["fault_time"]
        self.heal_time: float = run["heal_time"]
        self.sample_times = np.array(list(samples)) - self.bench.start_time
        self.counters = {key: np.array([sample[key] for sample in samples.values()])
                         for key in ("packets", *PROGRAMS)}

    def format_row(self, start: float, end: float) -> str:
        def compute_rate(times: Array, totals: Array) -> float:
            return float(np.diff(np.interp([start, end], times, totals))[0] / (end - start))

        counts = [compute_rate(self.status.times, self.status.get_series(key)) / scale
                  for key, scale in STATUS_SCALES.items()]
        packets, *cores = (compute_rate(self.sample_times, totals)
                           for totals in self.counters.values())
        p99s = [self.bench.compute_p99_ms(group, start, end, end - start)[0] for group in (1, 0)]
        integers = (start - self.heal_time, *counts, packets / 1e3)
        return " ".join([f"{value:.0f}" for value in integers]
                        + [f"{value:.1f}" for value in (*cores, *p99s)])

    def format_phase(self, name: str, totals: Array) -> str:
        """Says when `totals` had made each of PHASE_SHARES of its change since the heal."""
        is_after_heal = self.status.times > self.heal_time + 1
        changes = np.abs(totals[is_after_heal] - totals[is_after_heal][0])
        times = self.status.times[is_after_heal] - self.heal_time
        ends = [times[np.argmax(changes >= share * changes[-1])] for share in PHASE_SHARES]
        return f"{name}: {changes[-1]:.0f}, by {', '.join(f'{end:.0f}' for end in ends)} s"

    def print_rows(self, step_seconds: int) -> None:
        print(HEADER)
        print(self.format_row(WARM_UP_SECONDS, self.fault_time - FAULT_TIME_MARGIN_SECONDS))
        print(self.format_row(self.fault_time + FAULT_TIME_MARGIN_SECONDS, self.heal_time))
        last_start = int(self.bench.duration_seconds) - step_seconds
        for start in range(int(self.heal_time), last_start + 1, step_seconds):
            print(self.format_row(start, start + step_seconds))
        for name, key in (("rejoins", "replacement_count"), ("two copies", "degraded"),
                          ("swaps", "renewal_count")):
            print(self.format_phase(name, self.status.get_series(key)))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--step-seconds", type=int, default=1)
    parser.add_argument("drill_arguments", nargs="+")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        output_directory = Path(directory) / "drill"
        command = [arguments.buddy, "drill", "run", *arguments.drill_arguments]
        with subprocess.Popen([*command, "--output", output_directory],
                              stdout=subprocess.DEVNULL) as drill:
            samples = sample_counters(drill)
        if drill.returncode > 1:
            raise BenchmarkError(f"the drill exited with status {drill.returncode}")
        Timeline(output_directory, samples).print_rows(arguments.step_seconds)
        for line in (output_directory / "report.txt").read_text().splitlines():
            if any(title in line for title in REPORT_TITLES):
                print(" ".join(line.split()))


if __name__ == "__main__":
    run_main(main)
