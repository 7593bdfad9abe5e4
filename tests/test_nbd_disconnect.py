"""A client sends NBD_CMD_DISC, or is killed, while it has outstanding requests."""

import contextlib
import socket
import sys

import nbd
import pytest

from gateways import PYTHON_DIRECT_CLIENTS, Gateway
from harness import KIB, MIB, SECTOR, connect_uri, wait_until
from nbd_tools import run_tool, start_tool, try_write
from raw_nbd import COMMAND_DISCONNECT, COMMAND_READ, REPLY_HEADER_BYTES, RawClient

pytestmark = pytest.mark.shared_cluster
WRITE_COUNT = 200


@pytest.fixture
def gateway(cluster):
    with Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as started:
        yield started


@pytest.mark.parametrize("has_other_write", [False, True])
def test_writes_before_a_disconnect_succeed_on_a_limited_volume(cluster, gateway, has_other_write):
    cluster.create_volume("disk", "64M", "--iops", 40)
    error_numbers = []

    def record_completion(error):
        error_numbers.append(error.value)
        return 1

    with connect_uri(gateway.get_uri("disk")) as other:
        handle = nbd.NBD()
        handle.connect_uri(gateway.get_uri("disk"))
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
def test_connections_that_disconnect_together_finish(cluster, gateway, connection_count):
    cluster.create_volume("disk")
    handles = [nbd.NBD() for _ in range(connection_count)]
    for handle in handles:
        handle.connect_uri(gateway.get_uri("disk"))
    data = nbd.Buffer.from_bytearray(bytearray(SECTOR))
    # The pause only ensures that the gateway finds the commands together.
    with gateway.pause():
        for index, handle in enumerate(handles):
            handle.aio_pwrite(data, index * MIB)
            handle.aio_disconnect()

    def are_closed():
        for handle in handles:
            with contextlib.suppress(nbd.Error):
                handle.poll(0)
        return all(handle.aio_is_closed() for handle in handles)

    wait_until(are_closed, "the gateway has closed every connection", timeout_seconds=20)
    for index in range(connection_count):
        assert cluster.read_volume("disk", len(SECTOR), index * MIB) == SECTOR


def test_writes_before_a_disconnect_succeed_although_a_reader_opens(cluster, gateway):
    write_count = 100
    cluster.create_volume("disk", "64M", "--iops", 16)
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        client.send_write(0, SECTOR)
        assert client.receive_error_number() == 0
        for index in range(write_count):
            client.send_write(index * 8 * KIB, SECTOR)
        # As libnbd's shutdown does.
        client.send_command(COMMAND_DISCONNECT)
        client.socket.shutdown(socket.SHUT_WR)
        run_tool("nbdinfo", "--size", gateway.get_uri("disk"))
        reply_count = client.count_remaining_bytes() // REPLY_HEADER_BYTES
    assert reply_count == write_count


def test_split_reads_before_a_disconnect_succeed(cluster, gateway):
    read_count = 2
    cluster.create_volume("disk", "64M", "--bandwidth", "2M")
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        for _ in range(read_count):
            client.send_command(COMMAND_READ, 0, MIB)
        client.send_command(COMMAND_DISCONNECT)
        client.socket.shutdown(socket.SHUT_WR)
        received_bytes = client.count_remaining_bytes()
    assert received_bytes == read_count * (REPLY_HEADER_BYTES + MIB)


def test_reads_before_a_disconnect_succeed_although_the_next_client_writes(cluster, gateway):
    read_count, read_bytes = 3, 32 * KIB
    # Each read delays the next by 1 s.
    cluster.create_volume("disk", "64M", "--bandwidth", read_bytes)
    with RawClient(gateway.address) as predecessor:
        assert predecessor.open_export("disk")
        predecessor.send_write(0, SECTOR)
        assert predecessor.receive_error_number() == 0
        for _ in range(read_count):
            predecessor.send_command(COMMAND_READ, 0, read_bytes)
        predecessor.send_command(COMMAND_DISCONNECT)
        for _ in range(read_count - 1):
            assert predecessor.receive_error_number() == 0
            predecessor.receive_bytes(read_bytes)
        assert try_write(gateway.get_uri("disk"), 0x22)
        assert predecessor.count_remaining_bytes() == REPLY_HEADER_BYTES + read_bytes


@pytest.mark.parametrize("read_count", [0, 8])
def test_killed_client_releases_a_limited_volume(cluster, read_count):
    cluster.create_volume("disk", "256M", "--bandwidth", "256K")
    script = ("cookie = h.aio_zero(200 << 20, 0, flags=nbd.CMD_FLAG_NO_HOLE)\n"
              f"for _ in range({read_count}): h.aio_pread(nbd.Buffer(32 << 20), 0)\n"
              "while not h.aio_command_completed(cookie): h.poll(-1)")
    with Gateway(cluster) as second:
        with start_tool(sys.executable, "-m", "nbd", "-u", cluster.get_uri("disk"), "-c", script):
            wait_until(lambda: cluster.get_volume("disk")["used_bytes"], "the zeroing runs")
        wait_until(lambda: try_write(second.get_uri("disk"), 0x11), "the next client writes",
                   timeout_seconds=15 if read_count else 60)
