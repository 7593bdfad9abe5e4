"""`buddy control confirm` needs the stores of the servers that the backup lists."""

from control_plane import confirm_restore, destroy_control_plane, has_finding, restore_control_plane
from harness import SECTOR, wait_until


def test_restore_waits_for_the_store_of_a_recorded_server(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.create_volume("later", "1M")
    cluster.write_volume("later", SECTOR)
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
    error = cluster.run_failing("control", "confirm")
    assert all(name in error for name in names)

    cluster.kill(*names)
    for name in names:
        (cluster.directory / f"moved-{name}/loop-0.store").rename(
            cluster.directory / "data" / name / "loop-0.store")
    cluster.start(*names)
    confirm_restore(cluster)
    assert cluster.read_volume("later", len(SECTOR)) == SECTOR
