#!/usr/bin/env python3
"""Alternates runs of measures.py, and prints each figure's median and range."""

import argparse
import shlex
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", metavar="ARGUMENTS",
                        help="the arguments of one benchmarks/run, such as 'nbd --buddy OLD'")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each (default: 3)")
    options = parser.parse_args()
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    for _ in range(options.rounds):
        for variant in options.variants:
            command = [str(Path(__file__).with_name("run")), *shlex.split(variant)]
            result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
            if result.returncode != 0:
                sys.exit(f"'{variant}' exited with {result.returncode}")
            for name, *figures in map(str.split, result.stdout.splitlines()):
                for key, value in (figure.split("=") for figure in figures):
                    samples[variant, f"{name} {key}"].append(float(value))
    for (variant, figure), values in samples.items():
        median = statistics.median(values)
        print(f"{variant}: {figure} {median:g} ({min(values):g}-{max(values):g})")


if __name__ == "__main__":
    main()
