"""Restores of the control plane after the loss of every etcd and controller disk."""

import concurrent.futures
import fcntl
import signal
import subprocess

import pytest

from control_plane import (bootstrap_etcd, confirm_restore, destroy_control_plane, has_finding,
                           restore_control_plane)
from harness import MIB, SECTOR, wait_until
from verified_load import VerifiedLoad, create_volumes


@pytest.mark.quick
def test_restored_backup_serves_later_writes_and_reuses_no_epoch(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    with VerifiedLoad(cluster, create_volumes(cluster, 6)) as load:
        cluster.run_failing("control", "backup", scratch_directory / "missing" / backup.name)
        cluster.run("control", "backup", backup)
        assert backup.stat().st_mode & 0o077 == 0
        cluster.run_failing("control", "restore", backup)
        old_volume = cluster.get_volume("disk0")

        destroy_control_plane(cluster)
        load.wait_for_progress()
        restore_control_plane(cluster, backup)
        cluster.run("control", "confirm")
        cluster.wait_until_healthy()

        cluster.kill(old_volume["primary"])
        load.wait_for_progress()
        assert cluster.get_volume("disk0")["epoch"] > old_volume["epoch"]


def test_changes_after_backup_survive_restart_of_every_server(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    cluster.run("settings", "set", "hold_down_seconds=1", "is_rebalance_enabled=false")
    names = create_volumes(cluster, 6)
    cluster.run("control", "backup", backup)
    cluster.create_volume("late", "8M")
    cluster.run("volume", "resize", "late", "--size", "16M")
    with VerifiedLoad(cluster, [*names, "late"]) as load:
        cluster.disable_latency_feedback()
        cluster.run("server-admin", "drain", cluster.get_volume("disk0")["buddy"])
        cluster.kill(cluster.get_volume("disk0")["primary"])
        load.wait_for_progress()
    old_epoch = cluster.get_volume("disk0")["epoch"]

    servers_and_gateway = [*cluster.get_processes("server"), *cluster.get_processes("gateway")]
    destroy_control_plane(cluster)
    cluster.kill(*servers_and_gateway)
    restore_control_plane(cluster, backup)
    cluster.start(*servers_and_gateway)
    wait_until(lambda: any(finding["code"] == "restore_unconfirmed"
                           for finding in cluster.get_status()["findings"]),
               "the status reports the unconfirmed restore")
    cluster.run("control", "confirm")
    wait_until(lambda: cluster.get_status()["volumes"]["healthy"] == 7, "every volume heals")
    load.verify_volumes()
    assert cluster.get_volume("disk0")["epoch"] > old_epoch
    assert cluster.get_volume("late")["size_bytes"] == 16 * MIB


def test_volume_with_lost_member_needs_forced_confirmation(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    cluster.run("control", "backup", backup)
    lost = cluster.create_volume("disk")["primary"]
    cluster.write_volume("disk", SECTOR)
    destroy_control_plane(cluster)
    cluster.destroy(lost)
    restore_control_plane(cluster, backup)

    wait_until(lambda: cluster.run_json("volume", "list"), "the volume is listed")
    assert cluster.get_volume("disk")["state"] == "unavailable"
    assert lost in cluster.run_failing("volume", "confirm", "disk", "--force")
    cluster.run("server-admin", "remove", lost)
    assert "--force" in cluster.run_failing("volume", "confirm", "disk")
    cluster.run("volume", "confirm", "disk", "--force")
    cluster.run("control", "confirm")
    cluster.wait_until_healthy()
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_deleted_volume_with_snapshots_can_be_deleted_again(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    volume = cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@monday")
    cluster.run("control", "backup", backup)
    cluster.run("snapshot", "delete", "disk@monday")
    cluster.run("volume", "delete", "disk")
    cluster.kill(volume["buddy"])
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)

    assert cluster.get_volume("disk")["state"] == "unavailable"
    assert "control confirm" in cluster.run_failing("volume", "delete", "disk", "--force")
    assert ": disk;" in cluster.run_failing("server-admin", "remove", volume["buddy"])
    cluster.run("server-admin", "remove", volume["buddy"], "--force")
    cluster.run("control", "confirm")
    assert "--force" in cluster.run_failing("volume", "delete", "disk")
    cluster.run("volume", "delete", "disk", "--force")
    assert cluster.run_json("volume", "list") == []


def back_up_control_plane(cluster):
    backup = cluster.directory / "control.backup"
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    cluster.run("control", "backup", backup)
    return backup


def get_members(volume):
    return [volume["primary"], volume["buddy"]]


def wait_until_listed(cluster, name):
    wait_until(lambda: name in {entry["name"] for entry in cluster.run_json("volume", "list")},
               f"{name} is listed")


# With one server in the backup, the forced volumes have no replacement for their absent members.
@pytest.mark.parametrize("server_count", [1, 2])
def test_forced_confirmation_keeps_the_other_volumes_of_an_added_server(create_cluster,
                                                                        server_count):
    cluster = create_cluster("--servers", 2)
    if server_count == 1:
        cluster.run("server-admin", "remove", "server-1")
        cluster.kill("server-1")
    backup = back_up_control_plane(cluster)
    cluster.up("--servers", 4, "--no-start")
    added = {"server-3", "server-4"}
    cluster.start(*added)
    wait_until(lambda: added <= set(cluster.get_servers()), "the added servers have registered")
    names = {}
    for index in range(100):
        members = added.intersection(get_members(cluster.create_volume(f"disk{index}", "1M")))
        names.setdefault(frozenset(members), f"disk{index}")
        if len([key for key in names if key]) == 3:
            break
    for name in names.values():
        cluster.write_volume(name, SECTOR)
    destroy_control_plane(cluster)
    cluster.kill(*added)
    restore_control_plane(cluster, backup)

    for server in added:
        name = names[frozenset({server})]
        wait_until_listed(cluster, name)
        cluster.run("volume", "confirm", name, "--force")
    if server_count == 1:
        cluster.run("server-admin", "remove", "server-1")
    cluster.start(*added)
    confirm_restore(cluster)
    for name in names.values():
        assert cluster.read_volume(name, len(SECTOR)) == SECTOR
    for server in added:
        assert not list(cluster.directory.glob(f"data/{server}/*quarantined*"))


def test_export_waits_for_the_current_size_and_snapshot(create_cluster):
    cluster = create_cluster("--servers", 4)
    members = get_members(cluster.create_volume("disk", "4M"))
    cluster.run("snapshot", "create", "disk@daily")
    backup = back_up_control_plane(cluster)
    cluster.run("volume", "resize", "disk", "--size", "8M")
    cluster.write_volume("disk", SECTOR, 4 * MIB)
    cluster.run("snapshot", "delete", "disk@daily")
    cluster.run("snapshot", "create", "disk@daily")
    destroy_control_plane(cluster)
    cluster.pause(*members)
    restore_control_plane(cluster, backup)
    cluster.run("control", "confirm-names", "disk")

    def get_size(export):
        with cluster.connect(export) as handle:
            return handle.get_size()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        sizes = [pool.submit(get_size, export) for export in ("disk+ro", "disk@daily")]
        finished, _ = concurrent.futures.wait(sizes, timeout=3)
        cluster.resume(*members)
        assert [size.result() for size in sizes] == [8 * MIB] * 2
        assert not finished


def test_unconfirmed_volume_is_neither_cloned_nor_resized(create_cluster):
    cluster = create_cluster("--servers", 4)
    members = get_members(cluster.create_volume("disk", "4M"))
    cluster.run("snapshot", "create", "disk@daily")
    backup = back_up_control_plane(cluster)
    destroy_control_plane(cluster)
    cluster.kill(*members)
    restore_control_plane(cluster, backup)
    assert "control confirm" in cluster.run_failing("volume", "clone", "disk@daily", "copy")
    for name in members:
        cluster.run("server-admin", "remove", name, "--force")
    confirm_restore(cluster)
    assert "unconfirmed" in cluster.run_failing("volume", "clone", "disk@daily", "copy")
    assert "unconfirmed" in cluster.run_failing("volume", "resize", "disk", "--size", "+1M")


@pytest.mark.parametrize("are_servers_paused", [False, True])
def test_second_restore_of_one_backup_continues_above_the_first(create_cluster, are_servers_paused):
    cluster = create_cluster("--servers", 3)
    servers = list(cluster.get_processes("server"))
    backup = back_up_control_plane(cluster)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    confirm_restore(cluster)
    first = cluster.create_volume("first", "4M")
    cluster.write_volume("first", SECTOR)

    destroy_control_plane(cluster)
    if are_servers_paused:
        cluster.pause(*servers)
    restore_control_plane(cluster, backup)
    cluster.resume(*servers)
    confirm_restore(cluster)
    second = cluster.create_volume("second", "4M")
    assert second["id"] > first["id"]
    assert get_term(second) > get_term(first)
    assert cluster.read_volume("first", len(SECTOR)) == SECTOR


def get_term(volume):
    return volume["epoch"] >> 40


def test_vouch_releases_members_that_restarted_before_an_earlier_restore(create_cluster):
    cluster = create_cluster("--servers", 3)
    members = get_members(cluster.create_volume("disk", "4M"))
    cluster.write_volume("disk", SECTOR)
    backup = back_up_control_plane(cluster)

    def restore_until_vouch_is_advised():
        restore_control_plane(cluster, backup)
        wait_until(lambda: "buddy vouch" in cluster.run_failing("volume", "confirm", "disk"),
                   "both members have reported")

    destroy_control_plane(cluster)
    cluster.kill(*cluster.get_processes("server"))
    cluster.start(*members)
    restore_until_vouch_is_advised()
    destroy_control_plane(cluster)
    restore_until_vouch_is_advised()
    assert {disk["server_name"] for disk in cluster.run_json("vouch")["disks"]} == set(members)
    cluster.run("control", "confirm-names", "disk")
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_backup_replaces_the_empty_cluster_of_a_controller_without_restore_mode(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", SECTOR)
    backup = back_up_control_plane(cluster)
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.start(*cluster.get_processes("controller"))
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "a controller has created a cluster")
    cluster.run("control", "restore", backup)
    confirm_restore(cluster)
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_empty_cluster_after_a_lost_log_is_reported_and_replaces_no_backup(create_cluster):
    cluster = create_cluster("--servers", 2)
    for _ in range(4):
        leader = cluster.get_status()["control"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
        cluster.wait_until_healthy()
    backup = back_up_control_plane(cluster)
    content = backup.read_bytes()
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.start(*cluster.get_processes("controller"))
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "a controller has created a cluster")
    assert "no server" in cluster.run_failing("control", "backup", backup)
    assert backup.read_bytes() == content
    wait_until(lambda: has_finding(cluster, "no_cluster"), "the lost log is reported")


def test_confirmation_names_the_remedy_for_a_refused_server(create_cluster):
    cluster = create_cluster("--servers", 3)
    backup = back_up_control_plane(cluster)
    destroy_control_plane(cluster)
    cluster.kill("server-2", "server-3")
    stores = [cluster.directory / f"data/server-{index}/loop-0.store" for index in (2, 3)]
    stores[0].rename(stores[1].with_suffix(".other"))
    stores[1].rename(stores[0])
    stores[1].with_suffix(".other").rename(stores[1])
    cluster.start("server-2", "server-3")
    restore_control_plane(cluster, backup)
    wait_until(lambda: "move its store back" in cluster.run_failing("control", "confirm"),
               "the error has the reason for the refusal")


def test_old_disk_is_not_used_while_an_added_server_is_missing(create_cluster):
    cluster = create_cluster("--servers", 2)
    primary, buddy = get_members(cluster.create_volume("disk", "4M"))
    backup = back_up_control_plane(cluster)
    store = cluster.directory / "data" / primary / "loop-0.store"
    with cluster.connect("disk") as handle:
        handle.pwrite(bytes(len(SECTOR)), 0)
        cluster.pause(primary)
        subprocess.run(["cp", "--sparse=always", store, store.with_suffix(".old")], check=True)
        cluster.resume(primary)
        cluster.up("--servers", 3)
        cluster.kill(buddy)
        handle.pwrite(SECTOR, 0)
    destroy_control_plane(cluster)
    cluster.kill(primary, "server-3")
    store.with_suffix(".old").rename(store)
    cluster.start(primary, buddy)
    restore_control_plane(cluster, backup)
    wait_until(lambda: "server-3" in cluster.run_failing("control", "confirm"),
               "the refusal names the missing server")
    cluster.run_failing("volume", "confirm", "disk")
    cluster.start("server-3")
    confirm_restore(cluster, "--lost", primary)  # Its current store no longer exists.
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_added_server_without_its_store_does_not_satisfy_the_inventory(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = back_up_control_plane(cluster)
    cluster.up("--servers", 3)
    destroy_control_plane(cluster)
    cluster.kill("server-3")
    store = cluster.directory / "data/server-3/loop-0.store"
    store.rename(store.with_suffix(".moved"))
    cluster.start("server-3")
    restore_control_plane(cluster, backup)
    wait_until(lambda: cluster.get_servers().get("server-3", {}).get("state") == "up",
               "the empty store has registered")
    assert "server-3" in cluster.run_failing("control", "confirm")
    cluster.kill("server-3")
    store.with_suffix(".moved").rename(store)
    cluster.start("server-3")
    confirm_restore(cluster)


def test_one_loop_of_an_added_server_does_not_satisfy_the_inventory(create_cluster):
    cluster = create_cluster("--servers", 2, "--loops", 2)
    backup = back_up_control_plane(cluster)
    cluster.up("--servers", 3)
    destroy_control_plane(cluster)
    cluster.kill("server-3")
    with open(cluster.directory / "data/server-3/loop-1.store", "rb") as store:
        # The lease blocks the second loop's open(), as a long recovery would. SIGURG is ignored.
        fcntl.fcntl(store, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(store, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        cluster.start("server-3")
        restore_control_plane(cluster, backup)
        wait_until(lambda: [server["state"] for server in cluster.get_servers().values()]
                   == ["up"] * 3, "the first loop has registered")
        wait_until(lambda: "'server-3'" in cluster.run_failing("control", "confirm"),
                   "the refusal names the server")
    confirm_restore(cluster)
    assert cluster.get_servers()["server-3"]["disk_count"] == 2


def test_confirmation_accounts_for_every_server_of_a_current_inventory(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.kill("server-3")
    cluster.run("server-admin", "remove", "server-3")
    backup = back_up_control_plane(cluster)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    wait_until(lambda: "'server-3'" in cluster.run_failing("control", "confirm"),
               "the refusal names the server that may have rejoined after the backup")
    inventory = cluster.directory / "other-servers.txt"
    assert "buddy init" in cluster.run_failing("control", "confirm", "--inventory", inventory)
    inventory.write_text("server-1\n")
    assert "server-2" in cluster.run_failing("control", "confirm", "--inventory", inventory)
    cluster.run("control", "confirm", "--lost", "server-3")
    cluster.create_volume("disk", "4M")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_running_server_that_the_backup_lists_as_removed_keeps_serving(create_cluster, is_stopped):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("earlier", "1M")  # Its copy keeps the store from being quarantined.
    backup = cluster.directory / "control.backup"
    if is_stopped:
        cluster.stop("server-2")
        wait_until(lambda: cluster.get_servers()["server-2"]["state"] != "up", "server-2 is down")
    cluster.run("server-admin", "remove", "server-2", "--force")
    cluster.run("control", "backup", backup)
    cluster.run("server-admin", "activate", "server-2")
    cluster.start("server-2")
    wait_until(lambda: cluster.run("volume", "create", "disk", "--size", "1M",
                                   check=False).returncode == 0, "both servers accept a volume")
    handle = cluster.open_export("disk")
    handle.pwrite(SECTOR, 0)
    log_path = cluster.directory / "logs/server-2.log"
    reopen_count = log_path.read_text().count("disk_reopened")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    cluster.run("server-admin", "activate", "server-2")
    wait_until(lambda: cluster.get_servers()["server-2"]["state"] == "up", "server-2 is up")
    assert log_path.read_text().count("disk_reopened") == reopen_count
    handle.pwrite(SECTOR, len(SECTOR))
    confirm_restore(cluster)
    cluster.wait_until_healthy()
    assert handle.pread(2 * len(SECTOR), 0) == 2 * SECTOR
