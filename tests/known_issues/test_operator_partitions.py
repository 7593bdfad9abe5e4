"""The operator's commands during lasting partial partitions, and a restore after a removal."""

import pytest

from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from operator_partitions import cut_from_controllers, try_command, wait_for_server_state
from partitions import start_partitionable_cluster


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
