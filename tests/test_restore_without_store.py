"""`buddy control confirm` needs the stores of the servers that the backup lists."""

from control_plane import destroy_control_plane, has_finding, restore_control_plane
from harness import wait_until
from known_bugs import check_known_bug, known_bug


@known_bug("an empty store replaces a disk that has not reported its later volumes")
def test_restore_waits_for_the_store_of_a_recorded_server(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.create_volume("later", "1M")
    destroy_control_plane(cluster)
    names = list(cluster.get_processes("server"))
    cluster.kill(*names)
    for name in names:
        (cluster.directory / "data" / name).rename(cluster.directory / f"moved-{name}")
    restore_control_plane(cluster, backup)
    cluster.start(*names)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    wait_until(lambda: all(server["state"] == "up" for server in cluster.get_servers().values()),
               "every server is up")
    result = cluster.run("control", "confirm", check=False)
    with check_known_bug():
        assert result.returncode != 0
    assert all(name in result.stderr for name in names)
