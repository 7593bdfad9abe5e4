"""A store that was replaced before the backup says nothing about the volumes of its successor."""

import pytest

from control_plane import destroy_control_plane, has_finding, restore_control_plane
from etcd_members import read_log
from harness import SECTOR, wait_until


def wait_for_servers(cluster):
    wait_until(lambda: all(server["state"] == "up" for server in cluster.get_servers().values()),
               "every server is up")


def start_until_accepted(cluster, names):
    offsets = {name: len(read_log(cluster, name)) for name in names}
    cluster.start(*names)
    wait_until(lambda: all("registration_accepted" in read_log(cluster, name)[offset:]
                           for name, offset in offsets.items()), "every server is accepted")


@pytest.mark.parametrize("has_started_empty", [False, True])
def test_previous_store_does_not_satisfy_the_inventory(create_cluster, has_started_empty):
    cluster = create_cluster("--servers", 2)
    stores = {name: cluster.directory / "data" / name / "loop-0.store"
              for name in cluster.get_processes("server")}
    cluster.create_volume("first", "1M")
    cluster.write_volume("first", SECTOR)  # Both stores then record the cluster's identifier.
    cluster.run("volume", "delete", "first", "--force")
    cluster.stop(*stores)
    for name, store in stores.items():
        store.rename(cluster.directory / f"previous-{name}")
    cluster.start(*stores)
    wait_for_servers(cluster)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.create_volume("later", "1M")
    cluster.write_volume("later", SECTOR)

    destroy_control_plane(cluster)
    cluster.kill(*stores)
    restore_control_plane(cluster, backup)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    if has_started_empty:
        for store in stores.values():
            store.unlink()
        start_until_accepted(cluster, stores)
        cluster.kill(*stores)
    for name, store in stores.items():
        (cluster.directory / f"previous-{name}").rename(store)
    start_until_accepted(cluster, stores)
    wait_for_servers(cluster)
    result = cluster.run("control", "confirm", check=False)
    assert result.returncode != 0
    assert all(name in result.stderr for name in stores)
