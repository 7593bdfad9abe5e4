"""The verdict for a volume whose servers reach each other and the leader, but not its client."""

import time

import nbd

from harness import SECTOR, connect_uri
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster

# Twice the stall bound.
OBSERVATION_SECONDS = 10


@in_private_namespaces
def test_volume_is_not_healthy_while_its_client_reaches_neither_member(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk")
    with connect_uri(cluster.get_uri("disk")) as handle:
        handle.pwrite(SECTOR, 0)
        cluster.wait_until_healthy()
        with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "server")):
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(SECTOR)), 0)
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while time.monotonic() < deadline:
                handle.poll(100)
            assert not handle.aio_command_completed(cookie)
            volume = cluster.get_volume("disk")
        while not handle.aio_command_completed(cookie):
            handle.poll(100)
        cluster.wait_until_healthy()
    assert volume["state"] != "healthy"
