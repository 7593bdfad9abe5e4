"""A gateway's other clients beside slow or paused readers, and beside many handshakes."""

import contextlib
import resource
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateways import Gateway
from harness import KIB, MIB, SECTOR, wait_until
from nbd_tools import try_write
from raw_nbd import (
    COMMAND_DISCONNECT,
    COMMAND_READ,
    COMMAND_WRITE,
    REPLY_HEADER_BYTES,
    RawClient,
)
from timed_export import TimedExport
from verified_load import create_volumes

pytestmark = pytest.mark.shared_cluster
REQUEST_BYTES = 32 * MIB
VOLUME_NAMES = "abcd"
# Twice the gateway's timeout for a client without progress.
STALL_SECONDS = 6
STALL_BOUND_SECONDS = 5


@pytest.fixture
def gateway(cluster, disk):
    """Has memory for the reads of all but one of VOLUME_NAMES."""
    for name in VOLUME_NAMES:
        cluster.create_volume(name)
    with Gateway(cluster, total_buffer="128M") as started:
        yield started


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
            return size_bytes + client.count_remaining_bytes()

    with ThreadPoolExecutor(len(VOLUME_NAMES)) as executor:
        return list(executor.map(read_volume, VOLUME_NAMES))


def test_slow_reader_of_a_unix_socket_gets_its_whole_reply(gateway):
    received_bytes = read_volumes_slowly(gateway, 256 * KIB)
    assert set(received_bytes) == {REPLY_HEADER_BYTES + REQUEST_BYTES}


def test_paused_reader_blocks_no_later_client(cluster, gateway):
    read_volumes_slowly(gateway, 0)
    for name in VOLUME_NAMES:
        assert try_write(gateway.get_uri(name), 0x11)
        with RawClient(gateway.address) as client:
            assert client.open_export(name)
        assert try_write(gateway.get_uri(gateway.attach_volume(volume_name=name)), 0x22)


@pytest.fixture
def unread_replies(gateway, sources, exit_stack):
    """One for each entry of `sources`. An upper-case letter opens that volume with a token."""
    for source in sources:
        reader = exit_stack.enter_context(RawClient(gateway.address))
        assert reader.open_export(gateway.attach_volume(volume_name=source.lower())
                                  if source.isupper() else f"{source}+ro")
        reader.send_command(COMMAND_READ, 0, REQUEST_BYTES)
        assert reader.receive_error_number() == 0


def run_write(uri, length_bytes):
    """Returns the exit status, which is 124 after a timeout."""
    return subprocess.run(["timeout", "20", "qemu-io", "-f", "raw",
                           "-c", f"write 0 {length_bytes}", uri]).returncode


@pytest.mark.usefixtures("unread_replies")
@pytest.mark.parametrize("sources", ["", "aa", "abc", "ABC"])
def test_large_write_succeeds(gateway):
    assert run_write(gateway.get_uri("disk"), REQUEST_BYTES) == 0


@pytest.mark.usefixtures("unread_replies")
@pytest.mark.parametrize("sources", ["", "aa", "abc"])
def test_small_write_succeeds_after_a_client_has_closed_during_a_large_one(gateway):
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        client.send_command(COMMAND_WRITE, 0, REQUEST_BYTES, bytes(4096))
    assert run_write(gateway.get_uri("disk"), 4096) == 0


@pytest.mark.usefixtures("unread_replies")
@pytest.mark.parametrize("sources", ["aa", "abc"])
def test_token_reconnects_after_closing_during_a_large_write(gateway):
    export_name = gateway.attach_volume()
    with RawClient(gateway.address) as client:
        assert client.open_export(export_name)
        client.send_write(0, bytes(4096))
        assert client.receive_error_number() == 0
        client.send_command(COMMAND_WRITE, 0, REQUEST_BYTES, bytes(4096))
    wait_until(lambda: run_write(gateway.get_uri(export_name), 4096) == 0, "the token writes")


def test_process_with_many_connections_stalls_no_guest(cluster, exit_stack):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    *names, last_name = create_volumes(cluster, 17, "1M")
    guests = [TimedExport(cluster, name, STALL_BOUND_SECONDS) for name in names]
    for _ in range(1500):
        connection = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(str(cluster.socket))
        connection.sendall(struct.pack(">I", 1))  # NBD_FLAG_C_FIXED_NEWSTYLE
    assert [guest.write_data(0, SECTOR) for guest in guests] == ["ok"] * len(guests)
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", cluster.get_uri(last_name)],
                   check=True, timeout=STALL_BOUND_SECONDS)
