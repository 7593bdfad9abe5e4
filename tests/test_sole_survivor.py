"""`buddy etcd --sole-survivor` with a log that lacks the last committed records."""

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import SECTOR, wait_until

LOST_PROCESSES = ["controller-1", "controller-2", "etcd-1", "etcd-2"]
NEW_SECTOR = b"new!" * 128


def start_sole_survivor(cluster, *other_names):
    cluster.start("etcd-3", "--flag", "sole-survivor")
    cluster.start(*LOST_PROCESSES, *other_names)
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "a controller leads")


def test_control_plane_returns_with_the_volumes_that_the_log_lacks(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("first", "4M")
    cluster.kill("etcd-3")
    cluster.create_volume("second", "4M")
    with cluster.connect("second") as handle:
        handle.pwrite(SECTOR, 0)
        cluster.destroy(*LOST_PROCESSES)
        start_sole_survivor(cluster)
        confirm_restore(cluster)
        cluster.wait_until_healthy()
        cluster.kill(cluster.get_volume("second")["primary"])
        assert handle.pread(len(SECTOR), 0) == SECTOR


def test_replaced_member_waits_for_its_successors(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    replaced = cluster.create_volume("disk", "4M")["buddy"]
    others = [name for name in cluster.get_processes("server") if name != replaced]
    cluster.write_volume("disk", SECTOR)
    # The survivor, its controller and the replaced member never learn of the failover.
    cluster.kill("etcd-3", "controller-3")
    cluster.kill(replaced)
    cluster.write_volume("disk", NEW_SECTOR)
    cluster.destroy(*LOST_PROCESSES)
    cluster.kill(*others)

    start_sole_survivor(cluster, "controller-3", replaced)
    assert "unconfirmed" in cluster.run_failing("volume", "confirm", "disk")
    cluster.start(*others)
    confirm_restore(cluster)
    assert cluster.read_volume("disk", len(NEW_SECTOR)) == NEW_SECTOR


def test_unreported_volume_keeps_its_name_and_identifier(create_cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    cluster = create_cluster("--servers", 4)
    cluster.kill("etcd-3", "controller-3")
    old_volume = cluster.create_volume("old", "4M")
    cluster.write_volume("old", SECTOR)
    members = [old_volume["primary"], old_volume["buddy"]]
    cluster.destroy(*LOST_PROCESSES)
    cluster.kill(*members)

    start_sole_survivor(cluster, "controller-3")
    assert "control confirm" in cluster.run_failing("volume", "create", "old", "--size", "4M")
    # A backup of this state must not count the unreported volume as deleted.
    cluster.run("control", "backup", backup)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    cluster.start(*members)
    confirm_restore(cluster)
    assert cluster.create_volume("new", "4M")["id"] != old_volume["id"]
    cluster.write_volume("new", NEW_SECTOR)
    assert cluster.read_volume("old", len(SECTOR)) == SECTOR
