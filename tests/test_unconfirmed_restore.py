"""Requests that arrive between a restore and `buddy control confirm`."""

import concurrent.futures
import time

import nbd

from api_client import Api
from control_plane import (confirm_restore, destroy_control_plane, has_finding,
                           restore_control_plane)
from harness import MIB, SECTOR, connect_uri, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster

NEW_SECTOR = b"new!" * 128


def get_members(volume):
    return [volume["primary"], volume["buddy"]]


def back_up_control_plane(cluster):
    backup = cluster.directory / "control.backup"
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    cluster.run("control", "backup", backup)
    return backup


def try_read_sector(cluster, export):
    """Returns None if the opening or the read fails."""
    try:
        return cluster.read_volume(export, len(SECTOR))
    except nbd.Error:
        return None


def test_name_never_opens_a_deleted_volume_while_its_successor_is_absent(create_cluster):
    cluster = create_cluster("--servers", 4)
    old_members = get_members(cluster.create_volume("disk", "4M"))
    cluster.write_volume("disk", SECTOR)
    backup = back_up_control_plane(cluster)
    cluster.kill(*old_members)
    wait_until(lambda: all(cluster.get_servers()[name]["state"] != "up" for name in old_members),
               "both members are down")
    cluster.run("volume", "delete", "disk", "--force")
    new_members = get_members(cluster.create_volume("disk", "4M"))
    cluster.write_volume("disk", NEW_SECTOR)

    destroy_control_plane(cluster)
    cluster.kill(*new_members)
    cluster.start(*old_members)
    restore_control_plane(cluster, backup)
    wait_until(lambda: "buddy vouch" in cluster.run_failing("volume", "confirm", "disk"),
               "both members of the deleted volume have reported")
    cluster.run("vouch")  # No disk is an old copy.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        read = pool.submit(try_read_sector, cluster, "disk")
        concurrent.futures.wait([read], timeout=5)
        cluster.start(*new_members)
        confirm_restore(cluster)
    # The opening may wait or fail.
    assert read.result() in (None, NEW_SECTOR)


@in_private_namespaces
def test_name_never_opens_a_volume_that_was_deleted_during_a_partition(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 4)
    old_members = get_members(cluster.create_volume("disk", "4M"))
    cluster.write_volume("disk", SECTOR)
    backup = back_up_control_plane(cluster)
    old_hosts = {cluster.get_processes()[name]["host"] for name in old_members}
    with network.drop_packets(old_hosts, get_hosts(cluster) - old_hosts):
        wait_until(lambda: all(cluster.get_servers()[name]["state"] != "up"
                               for name in old_members), "both members are down")
        cluster.run("volume", "delete", "disk", "--force")
        new_members = get_members(cluster.create_volume("disk", "4M"))
        cluster.write_volume("disk", NEW_SECTOR)
        destroy_control_plane(cluster)
        cluster.kill(*new_members)
        time.sleep(4)  # The connections time out, so that they cannot deliver the deletion.
    restore_control_plane(cluster, backup)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        read = pool.submit(try_read_sector, cluster, "disk")
        concurrent.futures.wait([read], timeout=10)
        cluster.start(*new_members)
        confirm_restore(cluster)
    assert read.result() in (None, NEW_SECTOR)


def test_only_confirmed_names_open_or_change_while_a_server_is_absent(create_cluster):
    cluster = create_cluster("--servers", 4)
    cluster.run("server-admin", "maintenance", "server-4")
    primary = cluster.create_volume("first", "4M")["primary"]
    cluster.create_volume("second", "4M")
    backup = back_up_control_plane(cluster)
    cluster.kill("server-4")
    with connect_uri(cluster.get_uri("first")) as handle:
        destroy_control_plane(cluster)
        restore_control_plane(cluster, backup)
        wait_until(lambda: cluster.get_status()["volumes"]["healthy"] == 2, "both pairs report")
        # A connected guest needs no name, even for its first write and a failover.
        cluster.kill(primary)
        handle.pwrite(SECTOR, 0)

    def expect_refused_changes(name):
        for command in (["volume", "resize", name, "--size", "+1M"],
                        ["volume", "delete", name, "--force"],
                        ["snapshot", "create", f"{name}@refused"]):
            assert "confirm-names" in cluster.run_failing(*command)

    assert "'third'" in cluster.run_failing("control", "confirm-names", "first", "third")
    expect_refused_changes("first")
    cluster.run("control", "confirm-names", "first")
    assert cluster.read_volume("first", len(SECTOR)) == SECTOR
    expect_refused_changes("second")
    cluster.run("control", "confirm-names", "--all")
    cluster.write_volume("second", SECTOR)

    cluster.run("control", "backup", backup)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    expect_refused_changes("first")


def test_relative_resize_of_an_unconfirmed_volume_grows_it_or_fails(create_cluster):
    cluster = create_cluster("--servers", 3)
    members = get_members(cluster.create_volume("disk", "4M"))
    backup = back_up_control_plane(cluster)
    cluster.run("volume", "resize", "disk", "--size", "8M")
    cluster.write_volume("disk", SECTOR, 4 * MIB)
    destroy_control_plane(cluster)
    cluster.kill(*members)
    restore_control_plane(cluster, backup)

    resize = cluster.run("volume", "resize", "disk", "--size", "+2M", check=False)
    cluster.start(*members)
    confirm_restore(cluster)
    with cluster.connect("disk") as handle:
        size_bytes = handle.get_size()
    assert size_bytes == (10 if resize.returncode == 0 else 8) * MIB


def force_outdated_configuration(create_cluster):
    """Returns a cluster whose absent server-2 and server-3 have a later configuration."""
    cluster = create_cluster("--servers", 2)
    backup = back_up_control_plane(cluster)
    cluster.run("server-admin", "drain", "server-2")
    cluster.up("--servers", 3)
    wait_until(lambda: "server-3" in cluster.get_servers(), "the added server has registered")
    assert set(get_members(cluster.create_volume("disk", "4M"))) == {"server-1", "server-3"}
    cluster.write_volume("disk", SECTOR)
    cluster.run("snapshot", "create", "disk@daily")
    cluster.run("server-admin", "activate", "server-2")
    cluster.kill("server-1")
    cluster.write_volume("disk", NEW_SECTOR)
    cluster.run("server-admin", "remove", "server-1")
    wait_until(lambda: cluster.get_volume("disk")["state"] == "healthy", "the pair is rebuilt")
    cluster.run("snapshot", "delete", "disk@daily")
    cluster.run("snapshot", "create", "disk@daily")

    destroy_control_plane(cluster)
    cluster.kill("server-2", "server-3")
    cluster.start("server-1")
    restore_control_plane(cluster, backup)
    wait_until(lambda: cluster.run_json("volume", "list"), "the volume is listed")
    cluster.run("volume", "confirm", "disk", "--force")
    return cluster


def test_withdrawn_confirmation_takes_the_snapshots_of_the_later_configuration(create_cluster):
    cluster = force_outdated_configuration(create_cluster)
    # No server can replace server-3, so its return withdraws the confirmation.
    cluster.start("server-3")
    wait_until(lambda: "server-3" in cluster.get_servers(), "the added server has returned")
    cluster.start("server-2")
    confirm_restore(cluster)
    assert cluster.read_volume("disk", len(NEW_SECTOR)) == NEW_SECTOR
    assert try_read_sector(cluster, "disk@daily") == NEW_SECTOR


def test_withdrawn_confirmation_reports_no_lost_writes(create_cluster):
    cluster = force_outdated_configuration(create_cluster)
    cluster.start("server-2")
    wait_until(lambda: has_finding(cluster, "volumes_diverged"), "the skipped copy is reported")
    cluster.start("server-3")
    confirm_restore(cluster)
    wait_until(lambda: cluster.get_volume("disk")["state"] == "healthy", "the volume is healthy")
    assert cluster.read_volume("disk", len(NEW_SECTOR)) == NEW_SECTOR
    wait_until(lambda: not has_finding(cluster, "volumes_diverged"), "the report has ended", 3)


def test_commands_do_not_deny_a_later_volume_of_absent_servers(create_cluster):
    cluster = create_cluster("--servers", 3)
    backup = back_up_control_plane(cluster)
    volume = cluster.create_volume("later", "1M")
    destroy_control_plane(cluster)
    cluster.stop(*get_members(volume))
    restore_control_plane(cluster, backup)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    errors = [cluster.run_failing("volume", command, "later") for command in ("show", "delete")]
    assert not any("does not exist" in error for error in errors)


def test_snapshots_of_the_backup_are_not_reported_as_current(create_cluster):
    cluster = create_cluster("--servers", 3)
    api = Api(cluster)
    volume = api.create_volume("disk")
    group = {"snapshots": [{"volume": "disk", "volume_id": volume["id"], "name": "deleted"}]}
    api.call("POST", "/snapshot-groups", group)
    backup = back_up_control_plane(cluster)
    cluster.run("snapshot", "delete", "disk@deleted")
    path = "/volumes/disk/snapshots/later"
    snapshot = api.call("PUT", path, {"volume_id": volume["id"]})
    destroy_control_plane(cluster)
    cluster.kill(volume["buddy"], volume["primary"])
    restore_control_plane(cluster, backup)
    wait_until(lambda: not cluster.run("control", "confirm-names", "--all", check=False).returncode,
               "the leader trusts its log")
    wait_until(lambda: api.send("GET", "/volumes/disk").status == 200, "the API has a leader")
    assert [api.send("GET", path).code, api.send("GET", "/volumes/disk/snapshots").code,
            api.send("DELETE", path, id=snapshot["id"]).code] == [
        "unavailable", "unavailable", "failed_precondition"]
    assert api.send("POST", "/snapshot-groups", group).code == "unavailable"
    assert "are unknown" in cluster.run_failing("snapshot", "list", "disk")
