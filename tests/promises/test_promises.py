"""Short runs of run.py. The complete one is `tests/promises/run_all.py`."""

import json
import subprocess
import sys
from pathlib import Path

from check import check_promises


def run_faults(output_directory, *faults):
    subprocess.run([sys.executable, Path(__file__).with_name("run.py"), "--output",
                    output_directory, *faults], check=True, timeout=600)


def test_promises_hold_and_a_corrupted_record_fails(scratch_directory):
    run_faults(scratch_directory, "partition_leader_zone", "force_attach", "kill_every_process")

    # The last two records are final reads of the volumes, and of the snapshots.
    paths = sorted(scratch_directory.glob("*.jsonl"))
    for path in paths[-2:]:
        entries = [json.loads(line) for line in path.read_text().splitlines()]
        run = next(run for entry in entries for run in entry.get("runs", []) if run[0])
        run[0] = 0
        path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    verdicts = check_promises(paths, [])
    assert verdicts["linearizability"].violations and verdicts["snapshots"].violations


def test_promises_hold_under_gray_failures(scratch_directory):
    run_faults(scratch_directory, "partition_clients_from_primary", "saturate_slow_link",
               "starve_server")


def test_promises_hold_for_reconnecting_guests(scratch_directory):
    run_faults(scratch_directory, "start_second_guests", "replace_guests_of_paused_gateway",
               "recreate_volumes_of_guests", "roll_back_volumes_of_guests")


def test_promises_hold_with_cells_and_both_releases(scratch_directory):
    run_faults(scratch_directory, "--combined", "revoke_key_while_primary_reaches_only_peers")
