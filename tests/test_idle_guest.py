"""A fault that begins while a guest sends nothing."""

import time

from harness import SECTOR, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster


@in_private_namespaces
def test_second_connection_confirms_a_partition_from_the_primary(create_cluster):
    cluster, network = start_partitionable_cluster(
        create_cluster, "--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(SECTOR, 0)
        primary = cluster.get_volume("disk")["primary"]
        time.sleep(2)  # The channel is idle after 1 s.
        with network.drop_packets(get_hosts(cluster, "gateway"),
                                  {cluster.get_processes()[primary]["host"]}):
            handle.pwrite(SECTOR, len(SECTOR))
            assert handle.pread(2 * len(SECTOR), 0) == 2 * SECTOR
            assert cluster.get_volume("disk")["primary"] != primary
    log_path = cluster.directory / "logs/gateway-1.log"
    wait_until(lambda: "server_path_cut" in log_path.read_text(), "the gateway logs the cut")
