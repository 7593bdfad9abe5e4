"""`ok-to-stop` while a link is cut that the stop would make necessary."""

import time

import pytest

from etcd_members import MEMBERS, call_member
from known_bugs import expensive
from namespaces import in_private_namespaces
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers,
                                 get_host_set, wait_for_server_state)
from partitions import get_hosts, start_partitionable_cluster

# etcd notices a silent peer after 5 s.
ETCD_DETECTION_SECONDS = 6


@pytest.mark.parametrize("unreached_role, reason", [
    ("gateway", "does not reach its other member"), ("spare", "reaches no server")],
    ids=["gateway", "spare"])
@in_private_namespaces
def test_primary_may_not_stop_while_its_buddy_is_cut_off(create_cluster, unreached_role, reason):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    unreached_hosts = (get_hosts(cluster, "gateway") if unreached_role == "gateway" else
                       get_hosts(cluster, "server") - get_host_set(cluster, primary, buddy))
    with network.drop_packets(get_host_set(cluster, buddy), unreached_hosts):
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert reason in cluster.run_failing("server-admin", "ok-to-stop", primary)
    cluster.run("server-admin", "ok-to-stop", primary, "--wait", 30)
    cluster.stop(primary)
    assert export.write_data(0, NEW_BLOCK) == "ok"


@in_private_namespaces
def test_disconnected_primary_may_not_stop_while_its_client_misses_the_buddy(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    with (network.drop_packets(get_hosts(cluster, "gateway"), get_host_set(cluster, buddy)),
          cut_from_controllers(cluster, network, primary)):
        wait_for_server_state(cluster, primary, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert "not ok to stop" in cluster.run_failing("server-admin", "ok-to-stop", primary)


@expensive
@in_private_namespaces
def test_primary_may_not_stop_while_an_idle_client_misses_the_buddy_and_the_leader(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    unreached_hosts = get_host_set(cluster, buddy, cluster.get_status()["control"]["leader"])
    with network.drop_packets(get_hosts(cluster, "gateway"), unreached_hosts):
        assert export.write_data(0, NEW_BLOCK) == "ok"
        time.sleep(70)  # The leader keeps the gateway's subscription for about 60 s.
        assert "does not reach its other member" in cluster.run_failing(
            "server-admin", "ok-to-stop", primary)


@in_private_namespaces
def test_primary_may_not_stop_while_the_only_spare_drops_large_packets(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    (spare_host,) = get_hosts(cluster, "server") - get_host_set(cluster, primary, buddy)
    with network.drop_large_packets(spare_host, 1400):
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert "not ok to stop" in cluster.run_failing("server-admin", "ok-to-stop", primary)


@in_private_namespaces
def test_etcd_leader_may_not_stop_while_the_other_members_are_separated(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.run("status", "--wait", 60)
    statuses = {name: call_member(cluster, name, "maintenance/status") for name in MEMBERS}
    (member,) = (name for name, status in statuses.items()
                 if status["leader"] == status["header"]["member_id"])
    controller = member.replace("etcd", "controller")
    while (leader := cluster.get_status()["control"]["leader"]) != controller:
        cluster.stop(leader)
        cluster.get_status()
        cluster.start(leader)
        cluster.run("status", "--wait", 60)
    first_host, second_host = get_hosts(cluster, "etcd") - get_host_set(cluster, member)
    command = ("server-admin", "ok-to-stop", member)
    with network.drop_packets({first_host}, {second_host}):
        time.sleep(3)
        assert "etcd members" in cluster.run_failing(*command, controller)
        time.sleep(ETCD_DETECTION_SECONDS - 3)
        assert "etcd members" in cluster.run_failing(*command)
    cluster.run(*command, controller, "--wait", 30)
