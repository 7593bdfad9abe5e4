#!/usr/bin/env python3
"""Injects faults into a private cluster under recorded load, and checks the promises.

Needs root or unprivileged user namespaces. Exits with status 1 if a promise is broken.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import cell_faults  # noqa: E402, F401 (registers its faults, and those of attachment_faults)
import idle_faults  # noqa: E402, F401 (registers its faults)
import key_faults  # noqa: E402, F401 (registers its faults)
import snapshot_faults  # noqa: E402, F401 (registers its faults, and those of guest_faults)
import upgrade_faults  # noqa: E402, F401 (registers its faults)
from check import Verdict, check_promises, print_verdicts  # noqa: E402
from faults import COMBINED_FAULTS, FAULTS  # noqa: E402
from recorders import stop_recorders  # noqa: E402
from testbed import Testbed  # noqa: E402

MAX_LOAD_SECONDS = 3600
REQUESTS_PER_SECOND = 60
# It cannot be undone.
LAST_FAULT = "finalize_upgrade"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, help="a new directory for the records and the logs")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32),
                        help="selects the faults' targets")
    parser.add_argument("--combined", action="store_true",
                        help="add cells, the next release, vhost-user guests and key rotations")
    parser.add_argument("--cells", type=int, default=2, choices=range(2, 5),
                        help="with --combined")
    parser.add_argument("--claims", type=Path,
                        help="a directory through which several runs divide the faults")
    parser.add_argument("--private-directory", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("faults", nargs="*", help=f"default: {' '.join(FAULTS)}. With --combined "
                                                  f"also: {' '.join(COMBINED_FAULTS)}")
    arguments = parser.parse_args()
    known = [*FAULTS, *COMBINED_FAULTS] if arguments.combined else list(FAULTS)
    if unknown := set(arguments.faults) - set(known):
        parser.error(f"unknown faults {sorted(unknown)}, expected some of {known}")
    arguments.faults = sorted(arguments.faults or known, key=lambda name: name == LAST_FAULT)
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
    rotation, description = contextlib.nullcontext(), ""
    if testbed.is_combined:
        testbed.cell = testbed.random.randrange(testbed.cell_count)
        rotation = testbed.keys.rotate_in_background(testbed.random)
        volumes = testbed.get_volumes().values()
        description = (f", cell {testbed.cell}, {testbed.cluster.count_mixed_pairs(volumes)} of "
                       f"{len(volumes)} pairs on both releases")
    with testbed.log_fault(name):
        try:
            with testbed.snapshots.take_in_background(testbed.snapshot_volumes), rotation:
                (FAULTS | COMBINED_FAULTS)[name](testbed)
                time.sleep(1)  # Longer than the failure detection, so that the status is current.
                testbed.wait_until_healthy()
        except AssertionError as error:
            traceback.print_exc()
            violations.append(f"{name}: {error!r}")
    violations += [f"{name}: {process} has exited"
                   for process, entry in testbed.cluster.get_processes().items()
                   if not entry["pid"]]
    violations += [f"{name}: {gateway.name} has exited with {gateway.process.returncode}"
                   for gateway in testbed.standing_gateways
                   if gateway.process.poll() is not None]
    print(f"{name}: {time.monotonic() - start:.0f} s, load average {os.getloadavg()[0]:.0f}"
          f"{description}", *violations, flush=True)
    return violations


def claim_faults(names, directory):
    for name in names:
        with contextlib.suppress(FileExistsError):
            if directory:
                (directory / name).touch(exist_ok=False)
            yield name


def run_faults(testbed, names):
    testbed.scan_volumes("write-all")
    recorders = testbed.start_load("--duration", MAX_LOAD_SECONDS, "--rate", REQUESTS_PER_SECOND)
    time.sleep(1)
    violations = []
    healed_count = 0
    for name in names:
        # A fault that fails may not have undone itself.
        if violations := inject_fault(testbed, name):
            break
        healed_count += 1
    stop_recorders(recorders)
    try:
        testbed.read_both_copies()
    except AssertionError as error:
        violations.append(repr(error))
    background_count = sum(fault.get("is_background", False) for fault in testbed.faults)
    return Verdict(f"healthy after {healed_count} faults, with {background_count} node faults and "
                   f"{testbed.keys.rotation_count} key rotations beside them", violations)


def main():
    arguments = parse_arguments()
    if arguments.private_directory is None:
        return run_in_private_namespaces()
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="buddy-records-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    print(f"seed {arguments.seed}, output in {output_directory}", flush=True)
    testbed = Testbed(arguments.private_directory, output_directory, arguments.seed,
                      arguments.cells if arguments.combined else 1)
    try:
        recovery_verdict = run_faults(testbed, claim_faults(arguments.faults, arguments.claims))
    finally:
        capture = testbed.stop_capture()
        testbed.operations.close()
        testbed.cluster.down()
        shutil.copytree(testbed.cluster.directory / "logs", output_directory / "logs")
        (output_directory / "faults.json").write_text(json.dumps(testbed.faults, indent=1))
        (output_directory / "links.json").write_text(json.dumps(capture))
    verdicts = check_promises(testbed.get_record_paths(), testbed.faults, capture)
    return print_verdicts(verdicts | {"recovery": recovery_verdict})


if __name__ == "__main__":
    sys.exit(main())
