"""Copies that no confirmed record lists, but that hold the only version of acknowledged writes."""

import subprocess
import time

import pytest

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import BUDDY, MIB, SECTOR, connect_uri, wait_until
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
    with connect_uri(cluster.get_uri("disk")) as handle:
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


@pytest.mark.parametrize("is_restored", [False, True])
def test_divergence_is_reported_after_a_rebuild(create_cluster, scratch_directory, is_restored):
    cluster = create_cluster("--servers", 3)
    backup = scratch_directory / "control.backup"
    server = continue_from_old_store(cluster, backup)
    cluster.run("settings", "set", "server_wait_seconds=1")
    wait_until(lambda: cluster.get_volume("disk")["state"] == "healthy", "the pair is rebuilt")
    assert cluster.read_volume("disk", len(SECTOR), 19 * 4096) != SECTOR
    if is_restored:
        destroy_control_plane(cluster)
        restore_control_plane(cluster, backup)
        wait_until(lambda: cluster.get_volume("disk")["state"] == "healthy", "the pair reports")
    cluster.start(server)
    if is_restored:
        confirm_restore(cluster)
    cluster.wait_until_healthy()
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported",
               10 if is_restored else 50)


def expect_waiting_drain(cluster, server, reason):
    command = [BUDDY, "server-admin", "drain", server, "--config", cluster.config]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
        try:
            assert any(reason in line for line in drain.stderr), "the drain has ended"
        finally:
            drain.kill()


def test_server_with_a_diverged_copy_is_not_retired(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    server = continue_from_old_store(cluster, scratch_directory / "control.backup")
    cluster.start(server)
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported")
    cluster.wait_until_healthy()
    expect_waiting_drain(cluster, server, "diverged copy")
    cluster.stop(server)
    assert "diverged copy" in cluster.run_failing("server-admin", "remove", server)


def test_only_force_deletes_a_diverged_copy(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    server = continue_from_old_store(cluster, scratch_directory / "control.backup")
    cluster.start(server)
    wait_until(lambda: is_divergence_reported(cluster), "the divergence is reported")
    cluster.wait_until_healthy()
    assert server in cluster.run_failing("volume", "confirm", "disk")
    assert is_divergence_reported(cluster)
    assert server in cluster.run("volume", "confirm", "disk", "--force").stderr
    assert not is_divergence_reported(cluster)
    cluster.run("server-admin", "drain", server)
    cluster.run("server-admin", "remove", server)


def test_server_with_an_unconfirmed_copy_is_not_retired(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    backup = scratch_directory / "control.backup"
    cluster.run("settings", "set", "hold_down_seconds=1")
    cluster.run("control", "backup", backup)
    cluster.up("--servers", 3)
    cluster.run("server-admin", "maintenance", "server-1")
    wait_until(lambda: cluster.run("volume", "create", "disk", "--size", "1M",
                                   check=False).returncode == 0, "the added server accepts copies")
    cluster.write_volume("disk", SECTOR)
    destroy_control_plane(cluster)
    cluster.destroy("server-3")
    restore_control_plane(cluster, backup)
    wait_until(lambda: "disk" in cluster.run("volume", "list").stdout, "the volume is listed")
    expect_waiting_drain(cluster, "server-2", "unconfirmed")
    cluster.stop("server-2")
    assert ": disk;" in cluster.run_failing("server-admin", "remove", "server-2")
    # A new leader has no report of the stopped server.
    controllers = list(cluster.get_processes("controller"))
    cluster.kill(*controllers)
    cluster.start(*controllers)
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0, "a leader")
    assert ": disk;" in cluster.run_failing("server-admin", "remove", "server-2")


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
    with connect_uri(cluster.get_uri("disk")) as handle:
        handle.pwrite(SECTOR, 0)
        destroy_control_plane(cluster)
        cluster.destroy("server-3")
        restore_control_plane(cluster, backup)
        if is_server_in_backup:
            cluster.run("server-admin", "remove", "server-3")
        wait_until(lambda: "disk" in cluster.run("volume", "list").stdout, "the volume is listed")
        cluster.run("control", "confirm", "--lost", "server-3")
        assert cluster.get_volume("disk")["state"] == "unavailable"
        result = cluster.run("volume", "delete", "disk", check=False)
    assert result.returncode != 0
