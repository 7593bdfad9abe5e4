"""Many writes of one shared NBD writer to one block keep the stall bound."""

import time

from harness import KIB
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from packet_delays import PacketDelay, needs_packet_delays
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS

pytestmark = needs_packet_delays

WRITE_COUNT = 128


@known_bug("writes with different digests are not merged, so each takes a round trip")
@in_private_namespaces
def test_shared_writes_to_one_block_fit_the_stall_bound(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk")
    handle = cluster.open_export(cluster.attach_volume("disk", "--shared"))
    PacketDelay(get_hosts(cluster, "gateway"), round_trip_seconds=0.06)
    start_time = time.monotonic()
    for index in range(WRITE_COUNT):
        handle.aio_pwrite(bytes([index]) * 4 * KIB, 0)
    while handle.aio_in_flight():
        handle.poll(1000)
    with check_known_bug():
        assert time.monotonic() - start_time <= STALL_BOUND_SECONDS
