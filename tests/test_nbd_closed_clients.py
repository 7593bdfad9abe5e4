"""The gateway closes the connection of a client that still awaits replies."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateways import Gateway
from harness import KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, try_write
from raw_nbd import COMMAND_DISCONNECT, COMMAND_READ, RawClient

REQUEST_BYTES = 32 * MIB
REPLY_HEADER_BYTES = 16
VOLUME_NAMES = "abcd"
# Twice the gateway's timeout for a client without progress.
STALL_SECONDS = 6


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@pytest.fixture
def gateway(cluster):
    """Has memory for the reads of all but one of VOLUME_NAMES."""
    for name in VOLUME_NAMES:
        cluster.create_volume(name)
    with Gateway(cluster, total_buffer="128M", multi_connection="never") as started:
        yield started


def count_remaining_bytes(client):
    size_bytes = 0
    with contextlib.suppress(ConnectionResetError):
        while data := client.socket.recv(MIB):
            size_bytes += len(data)
    return size_bytes


def read_volumes_slowly(gateway, bytes_per_second):
    """Returns each reader's received bytes. `bytes_per_second` applies for STALL_SECONDS."""
    def read_volume(name):
        with RawClient(gateway.address) as client:
            assert client.open_export(name)
            client.send_command(COMMAND_READ, 0, REQUEST_BYTES)
            size_bytes = 0
            deadline = time.monotonic() + STALL_SECONDS
            while time.monotonic() < deadline:
                size_bytes += len(client.socket.recv(bytes_per_second // 16))
                time.sleep(1 / 16)
            with contextlib.suppress(BrokenPipeError):
                client.send_command(COMMAND_DISCONNECT)
            return size_bytes + count_remaining_bytes(client)

    with ThreadPoolExecutor(len(VOLUME_NAMES)) as executor:
        return list(executor.map(read_volume, VOLUME_NAMES))


@known_bug("reading from the kernel's send buffer does not count as progress", is_intermittent=True)
def test_slow_reader_of_a_unix_socket_gets_its_whole_reply(gateway):
    received_bytes = read_volumes_slowly(gateway, 256 * KIB)
    with check_known_bug():
        assert set(received_bytes) == {REPLY_HEADER_BYTES + REQUEST_BYTES}


@known_bug("the close of a paused reader leaves a broken session", is_intermittent=True)
def test_paused_anonymous_reader_blocks_no_later_client(gateway):
    read_volumes_slowly(gateway, 0)
    for name in VOLUME_NAMES:
        assert try_write(gateway.get_uri(f"{name}+vm"), 0x11)
        with RawClient(gateway.address) as client:
            is_open = client.open_export(name)
        with check_known_bug():
            assert is_open


@known_bug("an open closes a holder that has shut down its sending side", is_intermittent=True)
def test_writes_before_a_disconnect_succeed_although_a_reader_opens(cluster):
    write_count = 100
    cluster.create_volume("disk", "64M", "--iops", 16)
    with RawClient(cluster.socket) as client:
        assert client.open_export("disk")
        client.send_write(0, SECTOR)
        assert client.receive_error_number() == 0
        for index in range(write_count):
            client.send_write(index * 8 * KIB, SECTOR)
        # As libnbd's shutdown does.
        client.send_command(COMMAND_DISCONNECT)
        client.socket.shutdown(socket.SHUT_WR)
        run_tool("nbdinfo", "--size", cluster.get_uri("disk"))
        reply_count = count_remaining_bytes(client) // REPLY_HEADER_BYTES
    with check_known_bug():
        assert reply_count == write_count


@known_bug("the input resumes after NBD_CMD_DISC, and its end clears the command queue",
           is_intermittent=True)
def test_split_reads_before_a_disconnect_succeed(cluster):
    read_count = 2
    cluster.create_volume("disk", "64M", "--bandwidth", "2M")
    with RawClient(cluster.socket) as client:
        assert client.open_export("disk")
        for _ in range(read_count):
            client.send_command(COMMAND_READ, 0, MIB)
        client.send_command(COMMAND_DISCONNECT)
        client.socket.shutdown(socket.SHUT_WR)
        received_bytes = count_remaining_bytes(client)
    with check_known_bug():
        assert received_bytes == read_count * (REPLY_HEADER_BYTES + MIB)
