"""A longer path is no queue, so the client keeps its requests within the stall bound."""

import time

from harness import GATEWAY_NAME, KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from packet_delays import PacketDelay, needs_packet_delays
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS, QueuedWriter
from timed_export import TimedExport

pytestmark = needs_packet_delays


@known_bug("the probe takes several round trips", is_intermittent=True)
@in_private_namespaces
def test_round_trip_of_over_a_second_is_not_multiplied(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 2)
    delay = PacketDelay(get_hosts(cluster, "gateway"))
    cluster.create_volume("disk")
    writer = QueuedWriter(cluster.open_export("disk"), 16, 4 * KIB)
    writer.measure_longest_write(1)
    delay.set_round_trip(1.1)
    longest_seconds = writer.measure_longest_write(25)
    with check_known_bug():
        assert longest_seconds <= STALL_BOUND_SECONDS


@known_bug("TCP's slow start can count as a loss", is_intermittent=True)
@in_private_namespaces
def test_large_write_fits_the_stall_bound_in_a_failover_on_long_links(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    delay = PacketDelay(get_hosts(cluster, "gateway") | get_hosts(cluster, "server"))
    cluster.create_volume("disk")
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    for divisor in (16, 8, 4, 2, 1):  # A sudden delay would cause a failover of its own.
        delay.set_round_trip(0.2 / divisor)
        time.sleep(1.2)
        export.handle.pwrite(SECTOR, 0)
    cluster.wait_until_healthy()
    processes = cluster.get_processes()
    with network.drop_packets([processes[GATEWAY_NAME]["host"]],
                              [processes[cluster.get_volume("disk")["primary"]]["host"]]):
        outcome = export.write_data(0, b"w" * MIB)
    with check_known_bug():
        assert outcome == "ok"


@known_bug("the writer stalls if the processors are saturated too", is_intermittent=True)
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
    longest_seconds = writer.measure_longest_write(12)
    with check_known_bug():
        assert longest_seconds <= STALL_BOUND_SECONDS
