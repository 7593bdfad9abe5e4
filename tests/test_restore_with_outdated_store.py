"""An outdated copy of a store says nothing about the store's later volumes."""

import pytest

from control_plane import confirm_restore, destroy_control_plane, has_finding, restore_control_plane
from etcd_members import get_finding_messages, read_log
from harness import SECTOR, wait_until
from namespaces import run_tool
from test_restore_with_previous_store import wait_for_servers

SERVERS = ("server-1", "server-2")
LATER_STORE_REASON = "has changes that the restore has not seen"


def get_store_path(cluster, name):
    return cluster.directory / "data" / name / "loop-0.store"


def list_quarantined_stores(cluster):
    return list(cluster.directory.glob("data/*/*.quarantined-*"))


def create_written_volume(cluster, name):
    wait_until(lambda: cluster.run("volume", "create", name, "--size", "1M",
                                   check=False).returncode == 0, "both servers accept a volume")
    cluster.write_volume(name, SECTOR)


def write_temporary_volume(cluster, name):
    """Advances both stores, and makes them record the cluster's identifier."""
    create_written_volume(cluster, name)
    cluster.run("volume", "delete", name, "--force")


def copy_stores(cluster):
    cluster.stop(*SERVERS)
    for name in SERVERS:
        run_tool("cp", "--sparse=always", get_store_path(cluster, name),
                 cluster.directory / f"outdated-{name}")
    cluster.start(*SERVERS)


def restore_with_outdated_stores(cluster, backup):
    """Only the current stores, which it moves aside, hold the volume `later`."""
    create_written_volume(cluster, "later")
    destroy_control_plane(cluster)
    cluster.kill(*SERVERS)
    for name in SERVERS:
        get_store_path(cluster, name).rename(cluster.directory / f"current-{name}")
        (cluster.directory / f"outdated-{name}").rename(get_store_path(cluster, name))
    restore_control_plane(cluster, backup)
    cluster.start(*SERVERS)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    wait_for_servers(cluster)


def start_with_current_stores(cluster):
    cluster.kill(*SERVERS)
    for name in SERVERS:
        (cluster.directory / f"current-{name}").rename(get_store_path(cluster, name))
    cluster.start(*SERVERS)


def check_later_volume_returns(cluster):
    wait_until(lambda: "later" in cluster.run("volume", "list").stdout, "the volume is recorded")
    cluster.wait_until_healthy()
    assert cluster.read_volume("later", len(SECTOR)) == SECTOR


@pytest.mark.parametrize("is_declared_lost", [False, True])
def test_outdated_store_does_not_satisfy_the_inventory(create_cluster, is_declared_lost):
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    write_temporary_volume(cluster, "first")
    copy_stores(cluster)
    write_temporary_volume(cluster, "second")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    restore_with_outdated_stores(cluster, backup)

    if is_declared_lost:
        wait_until(lambda: cluster.run("control", "confirm", "--lost", SERVERS[0], "--lost",
                                       SERVERS[1], check=False).returncode == 0,
                   "the restore is confirmed")
    else:
        def are_both_servers_named():
            message = cluster.run_failing("control", "confirm")
            return all(name in message for name in SERVERS)

        wait_until(are_both_servers_named, "the refusal names both servers")
    start_with_current_stores(cluster)
    if not is_declared_lost:
        confirm_restore(cluster)
    check_later_volume_returns(cluster)
    assert len(list_quarantined_stores(cluster)) == len(SERVERS)


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_current_store_is_kept_after_a_restore_with_its_outdated_copy(create_cluster, is_confirmed):
    """Nothing reveals a copy that is later than the backup, until the current store returns."""
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    write_temporary_volume(cluster, "first")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    copy_stores(cluster)
    restore_with_outdated_stores(cluster, backup)
    if is_confirmed:
        confirm_restore(cluster)
        # The copies get higher positions than the current stores, and a later process.
        for index in range(5):
            write_temporary_volume(cluster, f"temporary-{index}")
        cluster.kill(*SERVERS)
        cluster.start(*SERVERS)
        write_temporary_volume(cluster, "last")

    start_with_current_stores(cluster)
    wait_until(lambda: list_quarantined_stores(cluster) or
               all(LATER_STORE_REASON in read_log(cluster, name) for name in SERVERS),
               "both current stores have registered")
    assert not list_quarantined_stores(cluster)
    wait_until(lambda: LATER_STORE_REASON in get_finding_messages(cluster), "status reports them")

    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    confirm_restore(cluster)
    check_later_volume_returns(cluster)
