"""A rebuild chooses another target if the survivor cannot reach the first."""

from harness import SECTOR, wait_until
from namespaces import in_private_namespaces
from partitions import start_partitionable_cluster
from test_recovery_space import CLUSTER_OPTIONS, create_written_volume


@in_private_namespaces
def test_rebuild_replaces_a_target_that_the_survivor_cannot_reach(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 16, "server-1", "server-2")
    # The temporary buddy is in zone-3, which has no space for a full copy.
    create_written_volume(cluster, "other", 1, "server-3", "server-6")
    cluster.run("volume", "resize", "other", "--size", "70M")
    cluster.wait_until_healthy()
    hosts = [{cluster.get_processes()[name]["host"]} for name in ("server-1", "server-5")]
    with network.drop_packets(*hosts):
        cluster.kill("server-2")
        cluster.write_volume("disk", SECTOR)
        wait_until(
            lambda: cluster.run("server-admin", "remove", "server-2", check=False).returncode == 0,
            "server-2 is removed")
        wait_until(lambda: cluster.get_volume("disk")["state"] == "healthy",
                   "the volume is rebuilt")
