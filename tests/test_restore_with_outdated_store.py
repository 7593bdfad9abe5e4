"""A copy of a store from before the backup says nothing about the store's later volumes."""

import time

from control_plane import destroy_control_plane, has_finding, restore_control_plane
from harness import SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import run_tool
from test_restore_with_previous_store import wait_for_servers

CONFIRM_TIMEOUT_SECONDS = 30


def write_temporary_volume(cluster, name):
    """Advances both stores, and makes them record the cluster's identifier."""
    wait_until(lambda: cluster.run("volume", "create", name, "--size", "1M",
                                   check=False).returncode == 0, "both servers accept a volume")
    cluster.write_volume(name, SECTOR)
    cluster.run("volume", "delete", name, "--force")


def try_confirm_restore(cluster):
    """Returns whether `control confirm` succeeds within CONFIRM_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + CONFIRM_TIMEOUT_SECONDS
    while cluster.run("control", "confirm", check=False).returncode != 0:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


@known_bug("`control confirm` accepts servers that run with outdated copies of their stores")
def test_outdated_store_does_not_satisfy_the_inventory(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    stores = {name: cluster.directory / "data" / name / "loop-0.store"
              for name in cluster.get_processes("server")}
    write_temporary_volume(cluster, "first")
    cluster.stop(*stores)
    for name, store in stores.items():
        run_tool("cp", "--sparse=always", store, cluster.directory / f"outdated-{name}")
    cluster.start(*stores)
    write_temporary_volume(cluster, "second")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.create_volume("later", "1M")
    cluster.write_volume("later", SECTOR)

    destroy_control_plane(cluster)
    cluster.kill(*stores)
    for name, store in stores.items():
        store.rename(cluster.directory / f"current-{name}")
        (cluster.directory / f"outdated-{name}").rename(store)
    restore_control_plane(cluster, backup)
    cluster.start(*stores)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    wait_for_servers(cluster)
    is_confirmed = try_confirm_restore(cluster)
    volume_list = cluster.run("volume", "list").stdout
    with check_known_bug():
        assert not is_confirmed or "later" in volume_list
