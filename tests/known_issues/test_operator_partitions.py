"""The operator's commands during lasting partial partitions, and a restore after a removal."""

import time

import pytest

from etcd_members import MEMBERS, call_member
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers,
                                 get_host_set, stop_if_accepted, try_command,
                                 wait_for_server_state)
from partitions import get_hosts, start_partitionable_cluster


@known_bug("ok-to-stop knows only the leader's own links")
@pytest.mark.parametrize("unreached_role", ["gateway", "spare"])
@in_private_namespaces
def test_volume_serves_after_an_accepted_stop_beside_a_cut_link(create_cluster, unreached_role):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    unreached_hosts = (get_hosts(cluster, "gateway") if unreached_role == "gateway" else
                       get_hosts(cluster, "server") - get_host_set(cluster, primary, buddy))
    with network.drop_packets(get_host_set(cluster, buddy), unreached_hosts):
        time.sleep(3)
        assert export.write_data(0, NEW_BLOCK) == "ok"
        stop_if_accepted(cluster, primary)
        outcome = export.write_data(0, NEW_BLOCK)
    with check_known_bug():
        assert outcome == "ok"


@known_bug("ok-to-stop does not check that the remaining etcd members reach each other",
           is_intermittent=True)
@in_private_namespaces
def test_leader_remains_after_an_accepted_stop_beside_a_cut_link(create_cluster):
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
    with network.drop_packets({first_host}, {second_host}):
        time.sleep(3)
        stop_if_accepted(cluster, member, controller)
        has_leader = try_command(cluster, "status")
    with check_known_bug():
        assert has_leader


@known_bug("a drain does not check that the writer reaches a new member")
@in_private_namespaces
def test_drain_keeps_a_member_that_the_writer_reaches(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, _ = create_open_volume(cluster)
    other_hosts = get_hosts(cluster, "server") - get_host_set(cluster, primary)
    with network.drop_packets(get_hosts(cluster, "gateway"), other_hosts):
        time.sleep(2)
        assert export.write_data(0, NEW_BLOCK) == "ok"
        try_command(cluster, "server-admin", "drain", primary)
        outcome = export.write_data(0, NEW_BLOCK)
    with check_known_bug():
        assert outcome == "ok"


@known_bug("a primary that reaches no controller never learns that its reservation has ended")
@in_private_namespaces
def test_refused_deletion_does_not_stall_a_disconnected_primary(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, _ = create_open_volume(cluster)
    cluster.run("snapshot", "create", "disk@monday")
    with cut_from_controllers(cluster, network, primary):
        wait_for_server_state(cluster, primary, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert "has snapshots" in cluster.run_failing("volume", "delete", "disk", "--force")
        outcome = export.write_data(0, NEW_BLOCK)
    with check_known_bug():
        assert outcome == "ok"


@known_bug("a primary that reaches no controller gets no request of a rollback or a snapshot")
@pytest.mark.parametrize("command", ["volume rollback disk@monday", "snapshot create disk@tuesday"],
                         ids=["rollback", "snapshot"])
@in_private_namespaces
def test_lineage_change_finishes_with_a_disconnected_primary(create_cluster, command):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    primary = cluster.create_volume("disk", "4M")["primary"]
    cluster.run("snapshot", "create", "disk@monday")
    with cut_from_controllers(cluster, network, primary):
        wait_for_server_state(cluster, primary, "disconnected")
        has_succeeded = try_command(cluster, *command.split())
    with check_known_bug():
        assert has_succeeded


@known_bug("an unstarted volume stays on a primary that reaches no other server")
@in_private_namespaces
def test_new_volumes_start_beside_a_server_without_peers(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    isolated_hosts = get_host_set(cluster, "server-1")
    with network.drop_packets(isolated_hosts, get_hosts(cluster, "server") - isolated_hosts):
        has_succeeded = try_command(cluster, "volume", "create", "disk", "--count", 12, "--size",
                                    "4M", timeout_seconds=15)
        assert len(cluster.run_json("volume", "list")) == 12
    with check_known_bug():
        assert has_succeeded
