"""A client sends NBD_CMD_DISC while it has outstanding requests."""

import contextlib

import nbd
import pytest

from gateways import get_gateway_name
from harness import KIB, MIB, SECTOR, wait_until

WRITE_COUNT = 200


@pytest.mark.parametrize("has_other_write", [False, True])
def test_writes_before_a_disconnect_succeed_on_a_limited_volume(create_cluster, has_other_write):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "64M", "--iops", 40)
    error_numbers = []

    def record_completion(error):
        error_numbers.append(error.value)
        return 1

    with cluster.connect("disk") as other:
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_uri("disk"))
        handle.pwrite(SECTOR, 0)
        data = nbd.Buffer.from_bytearray(bytearray(SECTOR))
        for index in range(WRITE_COUNT):
            handle.aio_pwrite(data, index * 4 * KIB, completion=record_completion)
        # libnbd shuts down its sending side after NBD_CMD_DISC, and still reads the replies.
        handle.aio_disconnect()
        while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            handle.poll(-1)
        if has_other_write:
            other.pwrite(SECTOR, 32 * MIB)
        with contextlib.suppress(nbd.Error):
            while handle.aio_in_flight() > 0:
                handle.poll(-1)
    assert error_numbers == [0] * WRITE_COUNT


@pytest.mark.parametrize("connection_count", [1, 2])
def test_connections_that_disconnect_together_finish(create_cluster, connection_count):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    handles = [nbd.NBD() for _ in range(connection_count)]
    for handle in handles:
        handle.connect_uri(cluster.get_uri("disk"))
    data = nbd.Buffer.from_bytearray(bytearray(SECTOR))
    # The pause only ensures that the gateway finds the commands together.
    cluster.pause(get_gateway_name(cluster))
    for index, handle in enumerate(handles):
        handle.aio_pwrite(data, index * MIB)
        handle.aio_disconnect()
    cluster.resume(get_gateway_name(cluster))

    def are_closed():
        for handle in handles:
            with contextlib.suppress(nbd.Error):
                handle.poll(0)
        return all(handle.aio_is_closed() for handle in handles)

    wait_until(are_closed, "the gateway has closed every connection", timeout_seconds=20)
    for index in range(connection_count):
        assert cluster.read_volume("disk", len(SECTOR), index * MIB) == SECTOR
