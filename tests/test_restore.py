"""Restores of the control plane after the loss of every etcd and controller disk."""

from harness import MIB, SECTOR, wait_until
from verified_load import VerifiedLoad, create_volumes


def destroy_control_plane(cluster):
    cluster.destroy(*cluster.get_processes("controller"), *cluster.get_processes("etcd"))


def restore_control_plane(cluster, backup):
    members = cluster.get_processes("etcd")
    for name in members:
        cluster.run("etcd", "--authorize-bootstrap", "--config",
                    cluster.directory / f"config/etcd/{name}.toml")
    cluster.start(*members)
    cluster.start(*cluster.get_processes("controller"), "--flag", "restore")
    cluster.run("control", "restore", backup)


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
    cluster.run("server-admin", "remove", volume["buddy"])
    cluster.run("control", "confirm")
    assert "--force" in cluster.run_failing("volume", "delete", "disk")
    cluster.run("volume", "delete", "disk", "--force")
    assert cluster.run_json("volume", "list") == []
