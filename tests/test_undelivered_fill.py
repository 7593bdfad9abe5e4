"""A fill whose blocks never arrive counts as stalled, so that a drain can choose another target."""

from harness import wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import apply_rules
from test_recovery_space import create_written_volume

# Below the links' MTU of 1,500, so that no block arrives.
MAX_PACKET_BYTES = 1400


@in_private_namespaces
def test_fill_stalls_if_its_path_drops_large_packets(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 3)
    create_written_volume(cluster, "disk", 4, "server-1", "server-2")
    cluster.wait_until_healthy()

    def has_fill_stalled():
        assert cluster.get_volume("disk")["fill_sent_bytes"] == 0
        return any("fill_stalled" in path.read_text()
                   for path in (cluster.directory / "logs").glob("controller-*.log"))

    sources = ", ".join(get_hosts(cluster, "server"))
    target = cluster.get_processes()["server-3"]["host"]
    with apply_rules(f"ip saddr {{ {sources} }} ip daddr {target} "
                     f"ip length > {MAX_PACKET_BYTES} drop;"):
        cluster.run("server-admin", "drain", "server-1", "--no-wait")
        wait_until(lambda: "pre-copy" in cluster.get_volume("disk")["waiting_for"],
                   "the fill has been ordered")
        wait_until(has_fill_stalled, "the leader logs fill_stalled", timeout_seconds=30)
        assert "server-3, which makes no progress" in cluster.get_volume("disk")["waiting_for"]
