"""The operator's commands during lasting partial partitions, and a restore after a removal."""

import time

import pytest

from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers,
                                 get_host_set, try_command, wait_for_server_state)
from partitions import get_hosts, start_partitionable_cluster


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
