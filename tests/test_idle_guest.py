"""Faults that begin while a guest sends nothing."""

import time

from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import apply_rules, run_tool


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


@in_private_namespaces
def test_holder_keeps_its_volume_after_a_firewall_drops_its_connection(create_cluster):
    cluster, _ = start_partitionable_cluster(
        create_cluster, "--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    (gateway_host,) = get_hosts(cluster, "gateway")
    with Gateway(cluster) as second_gateway, cluster.connect("disk") as holder:
        holder.pwrite(SECTOR, 0)
        primary_host = cluster.get_processes()[cluster.get_volume("disk")["primary"]]["host"]
        sockets = run_tool("ss", "--net", gateway_host, "-Htn", "dst", primary_host)
        ports = ", ".join(line.split()[3].split(":")[1] for line in sockets.splitlines())
        with apply_rules(f"ip saddr {gateway_host} tcp sport {{ {ports} }} drop;"
                         f"ip daddr {gateway_host} tcp dport {{ {ports} }} drop;"):
            time.sleep(4)  # The holder counts as connected for 3 s after its last frame.
            with connect_uri(second_gateway.get_uri("disk")) as competitor:
                assert competitor.is_read_only()
            holder.pwrite(SECTOR, 0)
