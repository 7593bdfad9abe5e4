"""Commands while a volume's primary reaches its buddy and its client, but no controller."""

from namespaces import in_private_namespaces
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers,
                                 wait_for_server_state)
from partitions import start_partitionable_cluster


@in_private_namespaces
def test_refused_deletion_does_not_stall_a_disconnected_primary(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, _ = create_open_volume(cluster)
    cluster.run("snapshot", "create", "disk@monday")
    with cut_from_controllers(cluster, network, primary):
        wait_for_server_state(cluster, primary, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert "has snapshots" in cluster.run_failing("volume", "delete", "disk", "--force")
        assert export.write_data(0, NEW_BLOCK) == "ok"
