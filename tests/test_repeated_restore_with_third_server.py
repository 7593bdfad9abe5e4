"""The runbook repeats a restore that has used outdated stores. Other servers saw the first one."""

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import run_tool
from test_restore_with_outdated_store import (check_later_volume_returns, create_written_volume,
                                              get_store_path, list_quarantined_stores)


def save_store(cluster, name, version):
    run_tool("cp", "--sparse=always", get_store_path(cluster, name),
             cluster.directory / f"{version}-{name}")


def restore_with_stores(cluster, backup, names, version):
    for name in names:
        (cluster.directory / f"{version}-{name}").rename(get_store_path(cluster, name))
    restore_control_plane(cluster, backup)
    cluster.start(*names)


@known_bug("a current store lacks the epochs of the first restore", is_intermittent=True)
def test_repeated_restore_keeps_the_current_stores(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    servers = list(cluster.get_processes("server"))
    for index in range(4):
        create_written_volume(cluster, f"earlier-{index}")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    for name in servers:
        save_store(cluster, name, "outdated")
    create_written_volume(cluster, "later")
    volume = cluster.get_volume("later")
    members = (volume["primary"], volume["buddy"])
    destroy_control_plane(cluster)
    cluster.kill(*members)
    for name in members:
        save_store(cluster, name, "current")
    restore_with_stores(cluster, backup, members, "outdated")
    # After a chance failover, the first restore detects an outdated store, and requires --lost.
    confirm_restore(cluster, "--lost", members[0], "--lost", members[1])
    wait_until(lambda: list_quarantined_stores(cluster) or
               cluster.run("status", "--wait", "1s", check=False).returncode == 0,
               "the first restore has finished")

    destroy_control_plane(cluster)
    cluster.kill(*members)
    for path in list_quarantined_stores(cluster):
        path.unlink()
    restore_with_stores(cluster, backup, members, "current")
    wait_until(lambda: list_quarantined_stores(cluster) or
               cluster.run("control", "confirm", check=False).returncode == 0,
               "the second restore has checked every store")
    with check_known_bug():
        assert not list_quarantined_stores(cluster)
    check_later_volume_returns(cluster)
