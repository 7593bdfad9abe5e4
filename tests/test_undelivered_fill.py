"""A fill whose blocks never arrive counts as stalled, so that a drain can choose another target."""

from harness import wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from partitions import start_partitionable_cluster
from test_recovery_space import create_written_volume


@known_bug("the chunk that each new connection queues counts as progress", is_intermittent=True)
@in_private_namespaces
def test_fill_stalls_if_its_path_drops_large_packets(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    create_written_volume(cluster, "disk", 4, "server-1", "server-2")
    cluster.wait_until_healthy()

    def has_fill_stalled():
        return any("fill_stalled" in path.read_text()
                   for path in (cluster.directory / "logs").glob("controller-*.log"))

    with network.drop_large_packets(cluster.get_processes()["server-3"]["host"], max_bytes=1500):
        cluster.run("server-admin", "drain", "server-1", "--no-wait")
        wait_until(lambda: "pre-copy" in cluster.get_volume("disk")["waiting_for"],
                   "the fill has been ordered")
        with check_known_bug():
            wait_until(has_fill_stalled, "the leader logs fill_stalled", timeout_seconds=30)
