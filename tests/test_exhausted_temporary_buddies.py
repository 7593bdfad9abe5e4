"""Writes that lack spare space continue on any server that can store them."""

import time
from pathlib import Path

from harness import KIB, MIB, SECTOR, wait_until
from test_recovery_space import CLUSTER_OPTIONS, create_written_volume
from timed_export import TimedExport

TIMEOUT_SECONDS = 15


def reserve_space(cluster, size_mib, *members):
    """Creates an unwritten volume on the servers `members`."""
    name = "-".join(members)
    create_written_volume(cluster, name, 1, *members)
    cluster.run("volume", "resize", name, "--size", f"{size_mib}M")


def test_writes_continue_on_a_fourth_temporary_buddy(create_cluster):
    cluster = create_cluster("--servers", 8, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 40, "server-1", "server-2")
    for number in (3, 5, 7):  # Each of these six servers keeps about 9 MiB of spare space.
        reserve_space(cluster, 73, f"server-{number}", f"server-{number + 1}")
    cluster.wait_until_healthy()
    cluster.kill("server-2")
    outcome, _ = TimedExport(cluster, "disk", TIMEOUT_SECONDS).fill_range(0, 40 * MIB, b"b")
    assert outcome == "ok"


def test_waiting_write_continues_when_a_member_returns_from_maintenance(create_cluster):
    cluster = create_cluster("--servers", 4, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 1, "server-1", "server-2")
    create_written_volume(cluster, "busy", 24, "server-1", "server-2")
    reserve_space(cluster, 73, "server-3", "server-4")
    cluster.wait_until_healthy()
    cluster.run("settings", "set", "hold_down_seconds=300")
    cluster.run("server-admin", "maintenance", "server-2")
    cluster.kill("server-2")
    disk, busy = (TimedExport(cluster, name) for name in ("disk", "busy"))
    assert disk.write_data(0, SECTOR) == "ok"
    log_paths = [Path(cluster.get_processes()[name]["log_file"])
                 for name in ("server-3", "server-4")]

    def is_spare_space_exhausted():
        return all("spare_space_changed" in path.read_text() for path in log_paths)

    # A waiting write of "busy" would return that volume to server-2, which frees spare space.
    busy.timeout_seconds = disk.timeout_seconds = TIMEOUT_SECONDS
    for offset in range(0, 24 * MIB, 256 * KIB):
        if is_spare_space_exhausted():
            break
        busy.write_data(offset, b"b" * 256 * KIB)
        time.sleep(0.05)  # The servers write their logs asynchronously.
    wait_until(is_spare_space_exhausted, "server-3 and server-4 have no spare space")
    cluster.start("server-2")
    outcome = disk.write_data(0, SECTOR)
    assert outcome == "ok"
