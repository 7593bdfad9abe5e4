"""A forced deletion says if it has locked the name."""

from harness import MIB
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from operator_partitions import NEW_BLOCK, create_open_volume, get_host_set
from partitions import start_partitionable_cluster
from promises.private_network import ROUTER_ADDRESS


@known_bug("the forced deletion discards the error of its reservation")
@in_private_namespaces
def test_forced_deletion_of_a_working_volume_reports_that_it_locks_the_name(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, buddy = create_open_volume(cluster)
    # Only the commands run on the router.
    with network.drop_packets(get_host_set(cluster, primary, buddy), [ROUTER_ADDRESS]):
        export.handle.pwrite(NEW_BLOCK, 0)
        result = cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk", MIB)
    is_locked = cluster.inspect_volume("disk")["is_locked"]
    with check_known_bug():
        assert not is_locked or "lock" in result.stdout + result.stderr, result
