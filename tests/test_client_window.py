"""A longer path is no queue, so the client keeps its requests within the stall bound."""

from harness import KIB
from namespaces import in_private_namespaces
from packet_delays import PacketDelay, needs_packet_delays
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS, QueuedWriter

pytestmark = needs_packet_delays


@in_private_namespaces
def test_round_trip_of_over_a_second_is_not_multiplied(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 2)
    delay = PacketDelay(get_hosts(cluster, "gateway"))
    cluster.create_volume("disk")
    writer = QueuedWriter(cluster.open_export("disk"), 16, 4 * KIB)
    writer.measure_longest_write(1)
    delay.set_round_trip(1.1)
    longest_seconds = writer.measure_longest_write(25)
    assert longest_seconds <= STALL_BOUND_SECONDS
