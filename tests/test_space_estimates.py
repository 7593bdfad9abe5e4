"""A replay or a rollback that fits on its disks is admitted, whatever they have reserved."""

from harness import MIB, SECTOR, wait_until
from test_recovery_space import CLUSTER_OPTIONS, TIMEOUT_SECONDS, create_written_volume


def create_trimmed_volume(cluster, name, size_mib, *members):
    create_written_volume(cluster, name, size_mib, *members)
    with cluster.connect(name) as handle:
        for index in range(size_mib):
            handle.trim(MIB, index * MIB)


def test_volumes_with_snapshots_rejoin_a_mostly_empty_server(create_cluster):
    cluster = create_cluster("--servers", 3, *CLUSTER_OPTIONS)
    names = [f"disk{index}" for index in range(4)]
    for name, server in zip(names, ["server-1", "server-3"] * 2):
        create_written_volume(cluster, name, 5, server, "server-2")
        cluster.run("snapshot", "create", f"{name}@first")
    create_trimmed_volume(cluster, "thin1", 26, "server-1", "server-2")
    create_trimmed_volume(cluster, "thin2", 26, "server-2", "server-3")
    create_trimmed_volume(cluster, "thin3", 30, "server-1", "server-3")
    cluster.kill("server-2")
    for name in names:
        cluster.write_volume(name, b"b" * 4 * MIB)

    def is_overcommitted():
        server = cluster.get_servers()["server-2"]
        return server["reserved_bytes"] >= server["capacity_bytes"]

    wait_until(is_overcommitted, "the reservations of server-2 reach its capacity")
    cluster.start("server-2")
    result = cluster.run("status", "--wait", TIMEOUT_SECONDS, check=False)
    assert result.returncode == 0, result.stderr


def test_rollback_succeeds_on_an_empty_temporary_buddy(create_cluster):
    cluster = create_cluster("--servers", 3, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 16, "server-1", "server-2")
    cluster.run("snapshot", "create", "disk@first")
    cluster.write_volume("disk", b"b" * 16 * MIB)
    create_trimmed_volume(cluster, "thin1", 36, "server-2", "server-3")
    create_trimmed_volume(cluster, "thin2", 36, "server-1", "server-3")
    cluster.kill("server-2")
    for name in ("disk", "thin1"):
        cluster.write_volume(name, SECTOR)
    # The leader learns the spare space from the servers' next heartbeats.
    wait_until(lambda: cluster.run("volume", "rollback", "disk@first", check=False).returncode == 0,
               "the rollback is admitted", 10)
    assert cluster.read_volume("disk", 16 * MIB) == b"a" * 16 * MIB
