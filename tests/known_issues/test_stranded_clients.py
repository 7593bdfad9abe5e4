"""A move keeps a member that each connected client reaches."""

import time

import nbd

from gateways import Gateway
from harness import GATEWAY_NAME, SECTOR
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from operator_partitions import get_host_set, try_command
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import get_host_prefix
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport, list_stalled_writers


def read_after_drain(cluster, network, export, primary):
    """Drains `primary` while the cluster's gateway reaches no other server."""
    other_hosts = get_hosts(cluster, "server") - get_host_set(cluster, primary)
    with network.drop_packets(get_host_set(cluster, GATEWAY_NAME), other_hosts):
        time.sleep(2)
        assert export.read_data(0, len(SECTOR)) == bytes(len(SECTOR))
        try_command(cluster, "server-admin", "drain", primary)
        return export.read_data(0, len(SECTOR))


@known_bug("a move probes no reader")
@in_private_namespaces
def test_drain_keeps_a_member_that_the_only_reader_reaches(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    primary = cluster.create_volume("disk", "1M")["primary"]
    export = TimedExport(cluster, cluster.attach_volume("disk", "--read-only"), STALL_BOUND_SECONDS)
    outcome = read_after_drain(cluster, network, export, primary)
    with check_known_bug():
        assert outcome != "timeout"


@known_bug("a move proceeds if any one shared writer reaches the remaining member")
@in_private_namespaces
def test_drain_keeps_a_member_that_each_shared_writer_reaches(create_cluster, exit_stack):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    volume = cluster.create_volume("disk", "1M")
    export = TimedExport(cluster, cluster.attach_volume("disk", "--shared"), STALL_BOUND_SECONDS)
    gateway = Gateway(cluster)
    gateway.start(get_host_prefix(cluster.get_processes()[volume["buddy"]]["host"]))
    exit_stack.callback(gateway.kill)
    second_writer = nbd.NBD()
    second_writer.connect_uri(gateway.get_uri(
        gateway.attach_volume("--shared", name="second", volume_name="disk")))
    second_writer.pwrite(SECTOR, len(SECTOR))
    assert export.write_data(2 * len(SECTOR), SECTOR) == "ok"
    outcome = read_after_drain(cluster, network, export, volume["primary"])
    with check_known_bug():
        assert outcome != "timeout"


@known_bug("the connection of another volume answers the probe of a move", is_intermittent=True)
@in_private_namespaces
def test_writer_without_controllers_keeps_its_volume_while_both_copies_move(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6, "--set",
                                                   "settings.is_rebalance_enabled=false")
    cluster.run("volume", "create", "other", "--count", 36, "--size", "1M")
    other_exports = {volume["name"]: TimedExport(cluster, volume["name"])
                     for volume in cluster.run_json("volume", "list")}
    assert list_stalled_writers(other_exports) == []
    volume = cluster.create_volume("disk", "1M")
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    assert export.write_data(0, SECTOR) == "ok"
    servers = cluster.get_processes("server")
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "controller")):
        for member in (volume["primary"], volume["buddy"]):
            assert export.write_data(0, SECTOR) == "ok"
            (target,) = (name for name, server in servers.items()
                         if name != member and server["zone"] == servers[member]["zone"])
            try_command(cluster, "volume", "move", "disk", "--from", member, "--to", target)
        outcome = export.write_data(0, SECTOR)
    with check_known_bug():
        assert outcome == "ok"
