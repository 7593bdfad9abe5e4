#!/usr/bin/env python3
"""Runs every fault of run.py, with and without --combined, divided among concurrent clusters.

Prints each cluster's verdicts. Exits with status 1 if a promise is broken or a fault has not run.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from run import COMBINED_FAULTS, FAULTS

# These take over a minute. They start first, so that all clusters finish at about the same time.
LONG_FAULTS = {"drain_with_fast_clocks", "overlap_random_faults", "take_upgrade_back",
               "kill_primaries_of_idle_holders", "pause_primaries_of_idle_holders",
               "compete_with_idle_holders", "partition_idle_holders_from_primaries",
               "lose_control_plane_of_each_cell", "partition_primary_with_slow_clock",
               "fail_buddy_of_template"}
FAULT_NAMES = {"basic": list(FAULTS), "combined": [*COMBINED_FAULTS, *FAULTS]}


def start_runs(output_directory, name, cluster_count, *options):
    claim_directory = output_directory / f"{name}-claims"
    claim_directory.mkdir(parents=True)
    for index in range(cluster_count):
        with open(output_directory / f"{name}-{index}.log", "x") as log:
            yield Path(log.name), subprocess.Popen(
                [sys.executable, Path(__file__).with_name("run.py"), *options, "--claims",
                 claim_directory, "--output", output_directory / f"{name}-{index}",
                 *sorted(FAULT_NAMES[name], key=lambda fault: fault not in LONG_FAULTS)],
                stdout=log, stderr=subprocess.STDOUT)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--basic-clusters", type=int, default=1, help="each needs about 1.5 cores")
    parser.add_argument("--combined-clusters", type=int, default=1, help="each needs about 2 cores")
    parser.add_argument("output", type=Path, help="a new directory for the records and the logs")
    arguments = parser.parse_args()
    runs = [*start_runs(arguments.output, "basic", arguments.basic_clusters),
            *start_runs(arguments.output, "combined", arguments.combined_clusters, "--combined")]
    failed_count = 0
    for log_path, process in runs:
        failed_count += process.wait() != 0
        print(f"== {log_path.stem}\n{log_path.read_text()}", flush=True)
    omitted = [f"{name}/{fault}" for name, faults in FAULT_NAMES.items() for fault in faults
               if not (arguments.output / f"{name}-claims/{fault}").exists()]
    print(f"{failed_count} of {len(runs)} clusters have failed. Omitted faults: {omitted}")
    return int(bool(failed_count or omitted))


if __name__ == "__main__":
    sys.exit(main())
