"""Measures the cost of servers with many copies: when idle, and in a zone's outage and heal.

Run it on few cores, as in `taskset -c 0-3 python3 benchmarks/dense_heal.py`. See docs/recovery.md.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import BenchmarkError, CpuMeter, create_parser, print_figures, run_main, start_cluster

SCENARIO = Path(__file__).resolve().parents[1] / "scenarios/heal/dense.toml"
IDLE_SERVER_COUNT = 3
# Outlasts the first report of the copies and the stores' last checkpoints.
SETTLE_SECONDS = 10
IDLE_SECONDS = 20


def measure_idle_servers(arguments: argparse.Namespace) -> None:
    with start_cluster(arguments.buddy, arguments.directory, "--servers", IDLE_SERVER_COUNT,
                       "--capacity=64G") as cluster:
        for copy_count in (0, 2 * arguments.volumes // arguments.servers):
            if copy_count:
                cluster.run("volume", "create", "idle-", "--size=1M",
                            "--count", copy_count * IDLE_SERVER_COUNT // 2)
            time.sleep(SETTLE_SECONDS)
            meter = CpuMeter(server=cluster.get_pids("server"))
            time.sleep(IDLE_SECONDS)
            share = meter.read_used_seconds()["server"] / IDLE_SECONDS / IDLE_SERVER_COUNT
            print_figures("idle_server", {"copies": copy_count, "cpu_percent": 100 * share})


def sum_increments(samples: list[dict[str, Any]], key: str) -> int:
    """The leader's counts restart with each term."""
    return sum(new[key] - (old[key] if old["term"] == new["term"] else 0)
               for old, new in zip(samples, samples[1:]))


def measure_heal(arguments: argparse.Namespace) -> None:
    idle_count = arguments.volumes - arguments.open_volumes
    overrides = {
        "cluster.servers": arguments.servers, "volumes.count": arguments.open_volumes,
        "cluster.commands": [f"volume create idle- --count {idle_count} --size 1M"],
        "load.duration": arguments.seconds}
    with tempfile.TemporaryDirectory(prefix="buddy-benchmark-") as temporary_directory:
        output_directory = arguments.output or Path(temporary_directory)
        exit_status = subprocess.call(
            [arguments.buddy, "drill", SCENARIO, f"--output={output_directory}",
             *(f"--set={key}={json.dumps(value)}" for key, value in overrides.items())])
        if not (output_directory / "report.json").exists():
            raise BenchmarkError(f"the drill exited with {exit_status} and wrote no report")
        report = json.loads((output_directory / "report.json").read_text())
        lines = (output_directory / "status.jsonl").read_text().splitlines()
    samples = [sample for sample in map(json.loads, lines) if "error" not in sample]
    values = {verdict["key"]: verdict["value"] for verdict in report["verdicts"]}
    commit_count = sum_increments(samples, "commit_count")
    print_figures("heal", {
        "commits": commit_count,
        "requests_per_commit": sum_increments(samples, "partner_request_count") / commit_count,
        **{key: values[key] or float("inf") for key in ("stall_seconds", "heal_seconds")}})
    if not report["is_passed"]:
        raise BenchmarkError("the drill has broken a promise")


def main() -> None:
    measures = {"idle": measure_idle_servers, "heal": measure_heal}
    parser = create_parser(__doc__)
    parser.add_argument("--only", choices=measures, help="run this measure alone")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--volumes", type=int, default=18_000)
    parser.add_argument("--open-volumes", type=int, default=8000, help="those that have a client")
    parser.add_argument("--seconds", type=int, default=140, help="of load; the heal is at 50")
    parser.add_argument("--output", type=Path, help="keep the drill's records in this directory")
    arguments = parser.parse_args()
    for name in [arguments.only] if arguments.only else measures:
        measures[name](arguments)


if __name__ == "__main__":
    run_main(main)
