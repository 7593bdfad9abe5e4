"""A longer path is no queue, so the client keeps its requests within the stall bound."""

from harness import KIB
from namespaces import in_private_namespaces
from packet_delays import PacketDelay, needs_packet_delays
from partitions import start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS, QueuedWriter

pytestmark = needs_packet_delays


@in_private_namespaces
def test_failover_to_a_slightly_longer_path_fits_the_stall_bound(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 3, "--capacity", "1G")
    volume = cluster.create_volume("disk")
    servers = cluster.get_processes("server")
    (spare,) = set(servers) - {volume["primary"], volume["buddy"]}
    # On an existing connection, the kernel's BBR would keep the former round trip for 10 s.
    cluster.stop(spare)
    PacketDelay([servers[spare]["host"]], round_trip_seconds=0.02)
    cluster.start(spare)
    cluster.wait_until_healthy()
    writer = QueuedWriter(cluster.open_export("disk"), 32, 512 * KIB)
    writer.measure_longest_write(1)
    cluster.kill(volume["buddy"])
    assert writer.measure_longest_write(12) <= STALL_BOUND_SECONDS
