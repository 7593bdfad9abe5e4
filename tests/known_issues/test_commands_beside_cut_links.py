"""Known issues of `ok-to-stop` and the API in partial partitions."""

import contextlib
import time

import pytest

from api_client import Api
from harness import GATEWAY_NAME, MIB
from known_bugs import check_known_bug, expensive, known_bug
from namespaces import in_private_namespaces
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers,
                                 get_host_set, stop_if_accepted, wait_for_server_state)
from partitions import get_hosts, start_partitionable_cluster


def write_after_stop_of_disconnected_primary(create_cluster, is_buddy_cut_off):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    with contextlib.ExitStack() as stack:
        if is_buddy_cut_off:
            stack.enter_context(
                network.drop_packets(get_hosts(cluster, "gateway"), get_host_set(cluster, buddy)))
        stack.enter_context(cut_from_controllers(cluster, network, primary))
        wait_for_server_state(cluster, primary, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        stop_if_accepted(cluster, primary)
        return export.write_data(0, NEW_BLOCK)


@known_bug("ok-to-stop ignores the clients of a stopping member that reaches no controller",
           is_intermittent=True)
@in_private_namespaces
def test_volume_serves_after_an_accepted_stop_of_a_disconnected_primary(create_cluster):
    outcome = write_after_stop_of_disconnected_primary(create_cluster, is_buddy_cut_off=True)
    with check_known_bug():
        assert outcome == "ok"


def write_after_stop_beside_idle_guest(create_cluster, is_leader_cut_off):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    unreached_hosts = get_host_set(cluster, buddy)
    if is_leader_cut_off:
        unreached_hosts |= get_host_set(cluster, cluster.get_status()["control"]["leader"])
    with network.drop_packets(get_hosts(cluster, "gateway"), unreached_hosts):
        assert export.write_data(0, NEW_BLOCK) == "ok"
        time.sleep(70)  # The leader keeps the gateway's subscription for about 60 s.
        stop_if_accepted(cluster, primary)
        return export.write_data(0, NEW_BLOCK)


@expensive
@known_bug("ok-to-stop ignores an idle client that does not reach the leader", is_intermittent=True)
@in_private_namespaces
def test_idle_guest_writes_after_an_accepted_stop_beside_a_cut_link(create_cluster):
    outcome = write_after_stop_beside_idle_guest(create_cluster, is_leader_cut_off=True)
    with check_known_bug():
        assert outcome == "ok"


def write_after_stop_beside_low_mtu(create_cluster, max_packet_bytes):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    (spare_host,) = get_hosts(cluster, "server") - get_host_set(cluster, primary, buddy)
    with network.drop_large_packets(spare_host, max_packet_bytes):
        time.sleep(3)
        assert export.write_data(0, NEW_BLOCK) == "ok"
        stop_if_accepted(cluster, primary)
        return export.write_data(0, NEW_BLOCK)


@known_bug("ok-to-stop probes the links between servers only with small packets",
           is_intermittent=True)
@in_private_namespaces
def test_volume_serves_after_an_accepted_stop_beside_a_spare_with_a_low_mtu(create_cluster):
    outcome = write_after_stop_beside_low_mtu(create_cluster, max_packet_bytes=1400)
    with check_known_bug():
        assert outcome == "ok"


def list_attachments_after_heal(create_cluster, sends_fence):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    api = Api(cluster)
    api.create_volume("disk", MIB)
    connection = api.connect()
    api.send("GET", "/status", connection=connection)
    connection.sock.settimeout(1)
    with network.drop_packets(get_hosts(cluster, "api"), get_hosts(cluster, "controller")):
        if sends_fence:
            with pytest.raises(TimeoutError):
                api.send("POST", f"/gateways/{GATEWAY_NAME}/fence", None, connection)
        connection.close()
        cluster.run("volume", "fence", "--gateway", GATEWAY_NAME)
        cluster.attach_volume("disk")
    time.sleep(8)  # The daemon reconnects.
    return [attachment["name"] for attachment in cluster.get_attachments("disk")]


@known_bug("the daemon checks the caller's connection only before it waits for the leader",
           is_intermittent=True)
@in_private_namespaces
def test_daemon_without_a_leader_executes_no_fence_whose_caller_has_timed_out(create_cluster):
    names = list_attachments_after_heal(create_cluster, sends_fence=True)
    with check_known_bug():
        assert names == ["test"]
