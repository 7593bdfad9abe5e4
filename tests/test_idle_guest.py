"""Faults that begin while a guest sends nothing."""

import subprocess
import time

from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import apply_rules, run_tool
from test_client_library_calls import LibraryClient, shell_program  # noqa: F401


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
            time.sleep(4)  # Longer than the primary's timeout for a silent client.
            with connect_uri(second_gateway.get_uri("disk")) as competitor:
                assert competitor.is_read_only()
            holder.pwrite(SECTOR, 0)


@in_private_namespaces
def test_idle_library_client_prevents_a_deletion_after_a_partition(
        create_cluster, shell_program):  # noqa: F811
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    (host,) = get_hosts(cluster, "gateway")
    with start_tool("ip", "netns", "exec", host, shell_program, cluster.config, 5,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        client = LibraryClient(process)
        client.attach_volume("disk")
        assert client.call_method("read", "disk") == "ok"
        with network.drop_packets({host}, get_hosts(cluster, "server")):
            volume = cluster.get_volume("disk")
            cluster.kill(volume["primary"])
            wait_until(lambda: cluster.get_volume("disk")["epoch"] > volume["epoch"], "a failover")
            time.sleep(14)  # The client's announcement times out.
        time.sleep(10)  # The client stays idle while its connections recover.
        result = cluster.run("volume", "delete", "disk", check=False)
        read_result = client.call_method("read", "disk")
    assert (result.returncode, read_result) == (1, "ok")
