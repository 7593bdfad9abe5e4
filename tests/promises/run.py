#!/usr/bin/env python3
"""Injects faults into a private cluster under recorded load, and checks the promises.

Needs root or unprivileged user namespaces. Exits with status 1 if a promise is broken.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import idle_faults  # noqa: E402, F401 (registers its faults)
import snapshot_faults  # noqa: E402, F401 (registers its faults, and those of guest_faults)
from check import Verdict, check_promises, print_verdicts  # noqa: E402
from faults import FAULTS  # noqa: E402
from recorders import stop_recorders  # noqa: E402
from testbed import Testbed  # noqa: E402

MAX_LOAD_SECONDS = 3600
REQUESTS_PER_SECOND = 60


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, help="a new directory for the records and the logs")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32),
                        help="selects the faults' targets")
    parser.add_argument("--private-directory", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("faults", nargs="*", default=list(FAULTS),
                        help=f"default: {' '.join(FAULTS)}")
    arguments = parser.parse_args()
    if unknown := set(arguments.faults) - set(FAULTS):
        parser.error(f"unknown faults {sorted(unknown)}, expected some of {list(FAULTS)}")
    return arguments


def run_in_private_namespaces():
    """The kernel ends every process of the new PID namespace when this process ends."""
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    with tempfile.TemporaryDirectory(prefix="buddy-promises-") as directory:
        # The shell is the namespace's first process, which reaps the orphaned daemons.
        return subprocess.run(["setpriv", "--pdeathsig", "KILL", "unshare", *user_options, "--net",
                               "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit',
                               "sh", sys.executable, *sys.argv, "--private-directory", directory],
                              check=False).returncode


def inject_fault(testbed, name):
    """Returns the violations of the fault's own expectations, and of the recovery from it."""
    violations = []
    start = time.monotonic()
    with testbed.log_fault(name):
        try:
            with testbed.snapshots.take_in_background(testbed.snapshot_volumes):
                FAULTS[name](testbed)
                time.sleep(1)  # Longer than the failure detection, so that the status is current.
                testbed.wait_until_healthy()
        except AssertionError as error:
            violations.append(f"{name}: {error!r}")
    violations += [f"{name}: {process} has exited"
                   for process, entry in testbed.cluster.get_processes().items()
                   if not entry["pid"]]
    print(f"{name}: {time.monotonic() - start:.0f} s, load average {os.getloadavg()[0]:.0f}",
          *violations, flush=True)
    return violations


def run_faults(testbed, names):
    testbed.scan_volumes("write-all")
    recorders = testbed.start_load("--duration", MAX_LOAD_SECONDS, "--rate", REQUESTS_PER_SECOND)
    time.sleep(1)
    violations = []
    for name in names:
        # A fault that fails may not have undone itself.
        if violations := inject_fault(testbed, name):
            break
    stop_recorders(recorders)
    try:
        testbed.read_both_copies()
    except AssertionError as error:
        violations.append(repr(error))
    return Verdict(f"healthy after each of {len(names)} faults; both copies read", violations)


def main():
    arguments = parse_arguments()
    if arguments.private_directory is None:
        return run_in_private_namespaces()
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="buddy-records-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    print(f"seed {arguments.seed}, output in {output_directory}", flush=True)
    testbed = Testbed(arguments.private_directory, output_directory, arguments.seed)
    try:
        recovery_verdict = run_faults(testbed, arguments.faults)
    finally:
        capture = testbed.stop_capture()
        testbed.operations.close()
        testbed.cluster.down()
        shutil.copytree(testbed.cluster.directory / "logs", output_directory / "logs")
        (output_directory / "faults.json").write_text(json.dumps(testbed.faults, indent=1))
        (output_directory / "links.json").write_text(json.dumps(capture))
    verdicts = check_promises(testbed.record_paths, testbed.faults, capture)
    return print_verdicts(verdicts | {"recovery": recovery_verdict})


if __name__ == "__main__":
    sys.exit(main())
