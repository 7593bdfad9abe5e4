"""Takeovers for a server that reaches the standby controllers but not the leader."""

from harness import SECTOR
from namespaces import in_private_namespaces
from partitions import start_partitionable_cluster
from timed_export import TimedExport
from verified_load import create_volumes

STALL_BOUND_SECONDS = 5


@in_private_namespaces
def test_each_controller_takes_over_once_for_an_unanswered_report(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 9)
    hosts = {name: process["host"] for name, process in cluster.get_processes().items()}
    for name in create_volumes(cluster, 3, "1M"):
        export = TimedExport(cluster, name, 2 * STALL_BOUND_SECONDS)
        assert export.write_data(0, SECTOR) == "ok"
        cluster.wait_until_healthy()
        volume = cluster.get_volume(name)
        leader = cluster.get_status()["control"]["leader"]
        with network.drop_packets({hosts[volume["primary"]]}, {hosts[leader]}):
            cluster.kill(volume["buddy"])
            outcome = export.write_data(0, SECTOR)
        cluster.start(volume["buddy"])
        assert outcome == "ok"
