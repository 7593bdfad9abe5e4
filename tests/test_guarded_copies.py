"""Copies that no confirmed record lists, but that hold the only version of acknowledged writes."""

import subprocess
import time

import pytest

from control_plane import destroy_control_plane, restore_control_plane
from harness import BUDDY, MIB, SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from test_status import get_findings


def is_divergence_reported(cluster):
    return "volumes_diverged" in get_findings(cluster.get_status())


def continue_from_old_store(cluster, backup):
    """Vouches for an old store. Returns the stopped server that has the lost writes."""
    cluster.run("settings", "set", "hold_down_seconds=1", "is_rebalance_enabled=false")
    cluster.disable_latency_feedback()
    volume = cluster.create_volume("disk", "8M")
    primary, buddy = volume["primary"], volume["buddy"]
    controllers = list(cluster.get_processes("controller"))
    store = cluster.directory / "data" / primary / "loop-0.store"
    old_store = store.with_suffix(".old")
    with cluster.connect("disk") as handle:
        handle.pwrite(bytes([1]) * MIB, 0)
        cluster.run("control", "backup", backup)
        cluster.kill(*controllers)  # They would record the store's later position.
        cluster.pause(primary)
        subprocess.run(["cp", "--sparse=always", store, old_store], check=True)
        cluster.resume(primary)
        for index in range(20):
            handle.pwrite(SECTOR * 8, index * 4096)
            time.sleep(0.05)
    cluster.kill(primary, buddy)
    old_store.rename(store)
    cluster.start(*controllers, primary)
    wait_until(lambda: primary in cluster.run("vouch", "--dry-run", check=False).stdout,
               "the restarted server waits")
    cluster.run("vouch")
    wait_until(lambda: cluster.get_volume("disk")["epoch"] > volume["epoch"],
               "the absent member is replaced")
    return buddy


@pytest.mark.parametrize("is_restored", [False, True])
def test_divergence_is_reported_until_confirmed(create_cluster, scratch_directory, is_restored):
    cluster = create_cluster("--servers", 3)
    backup = scratch_directory / "control.backup"
    cluster.start(continue_from_old_store(cluster, backup))
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported")
    cluster.wait_until_healthy()
    if is_restored:
        destroy_control_plane(cluster)
        restore_control_plane(cluster, backup)
        wait_until(lambda: cluster.run("control", "confirm", check=False).returncode == 0,
                   "every server has reported")
    cluster.wait_until_healthy()
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported")


@known_bug("drain and an unforced remove succeed for a server that keeps a diverged copy")
def test_server_with_a_diverged_copy_is_not_retired(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    server = continue_from_old_store(cluster, scratch_directory / "control.backup")
    cluster.start(server)
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported")
    cluster.wait_until_healthy()
    drain = subprocess.run(
        ["timeout", "5", BUDDY, "server-admin", "drain", server, "--config", cluster.config])
    cluster.stop(server)
    removal = cluster.run("server-admin", "remove", server, check=False)
    with check_known_bug():
        assert drain.returncode != 0 and removal.returncode != 0


@pytest.mark.parametrize("is_server_in_backup", [True, False])
def test_deletion_of_an_unconfirmed_volume_needs_force(create_cluster, scratch_directory,
                                                       is_server_in_backup):
    cluster = create_cluster("--servers", 2)
    backup = scratch_directory / "control.backup"
    cluster.run("settings", "set", "hold_down_seconds=1")
    cluster.run("control", "backup", backup)
    cluster.up("--servers", 3)
    if is_server_in_backup:
        cluster.run("control", "backup", backup)
    cluster.run("server-admin", "maintenance", "server-1")
    wait_until(lambda: cluster.run("volume", "create", "disk", "--size", "1M",
                                   check=False).returncode == 0, "the added server accepts copies")
    with cluster.connect("disk") as handle:
        handle.pwrite(SECTOR, 0)
        destroy_control_plane(cluster)
        cluster.destroy("server-3")
        restore_control_plane(cluster, backup)
        if is_server_in_backup:
            cluster.run("server-admin", "remove", "server-3")
        wait_until(lambda: "disk" in cluster.run("volume", "list").stdout, "the volume is listed")
        cluster.run("control", "confirm")
        assert cluster.get_volume("disk")["state"] == "unavailable"
        result = cluster.run("volume", "delete", "disk", check=False)
    assert result.returncode != 0
