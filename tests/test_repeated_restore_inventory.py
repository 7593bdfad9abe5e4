"""`buddy control confirm` needs the stores of the servers that the backup lacks."""

from control_plane import destroy_control_plane, has_finding, restore_control_plane
from harness import wait_until


def wait_until_server_is_up(cluster, name):
    wait_until(lambda: cluster.get_servers().get(name, {}).get("state") == "up", f"{name} is up")


def test_repeated_restore_waits_for_the_store_of_an_added_server(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.up("--servers", 3)
    wait_until_server_is_up(cluster, "server-3")
    destroy_control_plane(cluster)
    cluster.kill("server-3")
    (cluster.directory / "data/server-3").rename(cluster.directory / "unmounted")
    restore_control_plane(cluster, backup)
    cluster.start("server-3")
    wait_until_server_is_up(cluster, "server-3")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    for name in cluster.get_processes("server"):
        wait_until_server_is_up(cluster, name)
    result = cluster.run("control", "confirm", check=False)
    assert result.returncode != 0
    assert "server-3" in result.stderr
