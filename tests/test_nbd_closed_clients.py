"""When the gateway may close the connection of a client that still awaits replies."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateways import Gateway
from harness import KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, try_write
from proxies import start_proxy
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
def gateway(cluster, multi_connection):
    """Has memory for the reads of all but one of VOLUME_NAMES."""
    for name in VOLUME_NAMES:
        cluster.create_volume(name)
    with Gateway(cluster, total_buffer="128M", multi_connection=multi_connection) as started:
        yield started


def count_remaining_bytes(client):
    size_bytes = 0
    with contextlib.suppress(ConnectionResetError):
        while data := client.socket.recv(MIB):
            size_bytes += len(data)
    return size_bytes


def read_volumes_slowly(gateway, bytes_per_second, name_suffix=""):
    """Returns each reader's received bytes. `bytes_per_second` applies for STALL_SECONDS."""
    def read_volume(name):
        with RawClient(gateway.address) as client:
            assert client.open_export(name + name_suffix)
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


@pytest.mark.parametrize("multi_connection", ["direct"])
def test_slow_reader_of_a_unix_socket_gets_its_whole_reply(gateway):
    received_bytes = read_volumes_slowly(gateway, 256 * KIB)
    assert set(received_bytes) == {REPLY_HEADER_BYTES + REQUEST_BYTES}


@pytest.mark.parametrize("multi_connection", ["never"])
def test_paused_anonymous_reader_blocks_no_later_client(gateway):
    read_volumes_slowly(gateway, 0)
    for name in VOLUME_NAMES:
        assert try_write(gateway.get_uri(f"{name}+vm"), 0x11)
        with RawClient(gateway.address) as client:
            is_open = client.open_export(name)
        assert is_open


@pytest.mark.parametrize("multi_connection", ["direct"])
def test_paused_tagged_reader_blocks_no_later_client_with_its_tag(gateway):
    read_volumes_slowly(gateway, 0, "+tool")
    for name in VOLUME_NAMES:
        assert try_write(gateway.get_uri(f"{name}+vm"), 0x11)
        assert try_write(gateway.get_uri(f"{name}+tool"), 0x22)


@known_bug("an anonymous client of the same host may be the closed process's reconnect",
           is_intermittent=True)
@pytest.mark.parametrize("multi_connection", ["local"])
def test_paused_process_blocks_no_later_client_of_a_proxy(gateway):
    read_volumes_slowly(gateway, 0)
    with start_proxy(gateway) as proxy:
        for name in VOLUME_NAMES:
            assert try_write(gateway.get_uri(f"{name}+vm"), 0x11)
            with RawClient(proxy.address) as client:
                is_open = client.open_export(name)
            with check_known_bug():
                assert is_open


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
    assert reply_count == write_count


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
    assert received_bytes == read_count * (REPLY_HEADER_BYTES + MIB)
