"""Acknowledged data survives lost servers, and stale copies never serve."""

import os
import signal
import subprocess
import time

import pytest

from harness import MIB, wait_until
from verified_load import VerifiedLoad, create_volumes


def wait_for_state(cluster, state):
    wait_until(lambda: cluster.get_volume("disk")["state"] == state, f"the volume is {state}")


def get_recopy(cluster):
    return cluster.get_status()["recopy"]


def create_gap(cluster, size_bytes):
    """Fills a volume, kills its buddy, and overwrites 1 MiB, which only a new buddy receives.

    Returns the original description of the volume, and the expected data.
    """
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    volume = cluster.create_volume("disk", "1G")
    old_data, new_data = os.urandom(size_bytes), os.urandom(MIB)
    cluster.write_volume("disk", old_data)
    cluster.kill(volume["buddy"])
    cluster.write_volume("disk", new_data)
    assert cluster.get_volume("disk")["retained"] == [volume["buddy"]]
    return volume, new_data + old_data[MIB:]


def assert_serves_nothing(cluster):
    """A read must fail or wait for longer than the bound on a failover's stall."""
    wait_for_state(cluster, "unavailable")
    command = ["qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", cluster.get_uri("disk")]
    with pytest.raises(subprocess.SubprocessError):
        subprocess.run(command, check=True, timeout=8, capture_output=True)
    volume = cluster.get_volume("disk")
    assert volume["state"] == "unavailable" and volume["reason"]


@pytest.mark.quick
def test_stale_copy_alone_serves_nothing(cluster):
    original, expected = create_gap(cluster, 4 * MIB)
    current = cluster.get_volume("disk")
    cluster.kill(current["primary"], current["buddy"])
    cluster.start(original["buddy"])
    assert_serves_nothing(cluster)

    cluster.start(current["primary"], current["buddy"])
    assert cluster.read_volume("disk", len(expected)) == expected
    cluster.wait_until_healthy()


def test_primary_destroyed_during_a_gap_loses_nothing(cluster):
    original, expected = create_gap(cluster, 4 * MIB)
    cluster.destroy(original["primary"])
    assert_serves_nothing(cluster)
    # The retained copy is absent, so nothing shows that it is intact.
    assert "disk" in cluster.run_failing("server-admin", "remove", original["primary"])
    cluster.run("server-admin", "remove", original["primary"], "--force")
    assert "disk" in cluster.run_failing("server-admin", "remove", original["buddy"])

    cluster.start(original["buddy"])
    assert cluster.read_volume("disk", len(expected)) == expected
    cluster.wait_until_healthy()


def test_remove_starts_a_full_copy_within_the_budget(cluster):
    budget, size_bytes = 4 * MIB, 48 * MIB
    cluster.run("budget", "set", "--server", "0")
    original, expected = create_gap(cluster, size_bytes)
    cluster.destroy(original["buddy"])
    cluster.run("server-admin", "remove", original["buddy"])
    assert get_recopy(cluster)["full_copy_bytes"] == 0

    start_time = time.monotonic()
    cluster.run("budget", "set", "--server", budget)

    def is_copied():
        status = cluster.get_status()
        assert status["recopy"]["full_copy_bytes"] <= budget * (time.monotonic() - start_time + 0.1)
        return status["volumes"]["healthy"] == 1

    wait_until(is_copied, "the full copy finishes", 120)
    wait_until(lambda: get_recopy(cluster)["full_copy_bytes"] >= size_bytes - MIB, "it is counted")
    cluster.destroy(original["primary"])
    assert cluster.read_volume("disk", size_bytes) == expected


def test_old_buddy_that_returns_during_a_full_copy_is_used(cluster):
    size_bytes = 96 * MIB
    cluster.run("budget", "set", "--server", "1MiB/s")
    original, expected = create_gap(cluster, size_bytes)
    cluster.run("settings", "set", "server_wait_seconds=1", "outage_wait_seconds=1")
    wait_until(lambda: get_recopy(cluster)["full_copy_bytes"] > 0, "a full copy starts")

    cluster.start(original["buddy"])
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    assert original["buddy"] in (volume["primary"], volume["buddy"])
    assert get_recopy(cluster)["full_copy_bytes"] < size_bytes / 2
    cluster.destroy(original["primary"])
    assert cluster.read_volume("disk", size_bytes) == expected


@pytest.mark.quick
def test_killing_every_process_under_load_loses_nothing(cluster):
    load = VerifiedLoad(cluster, create_volumes(cluster, 6))
    load.start()
    for process in cluster.get_processes().values():
        os.kill(process["pid"], signal.SIGKILL)
    load.thread.join()
    assert not isinstance(load.error, AssertionError)

    cluster.up()
    load.verify_volumes()
    cluster.wait_until_healthy()
    load.verify_volumes()
