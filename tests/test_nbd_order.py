"""A gateway keeps one order per volume, also across paused, closed and moved connections."""

import contextlib
import fcntl
import socket
import struct
import termios

import pytest

import raw_nbd
from gateways import Gateway
from harness import KIB, MIB, wait_until

BLOCK = 4 * KIB


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 2)


@pytest.fixture
def open_connection(cluster):
    cluster.create_volume("disk", "64M")
    with contextlib.ExitStack() as stack:
        def open_disk():
            client = stack.enter_context(raw_nbd.RawClient(cluster.directory / "nbd.sock"))
            assert client.open_export("disk")
            return client

        yield open_disk


@contextlib.contextmanager
def pause_servers(cluster):
    servers = cluster.get_processes("server")
    cluster.pause(*servers)
    try:
        yield
    finally:
        cluster.resume(*servers)


def wait_until_read(client):
    wait_until(lambda: fcntl.ioctl(client.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4),
               "the gateway has read the request")


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_write_of_a_closed_connection_does_not_revert_a_newer_one(cluster, open_connection,
                                                                  is_half_closed):
    first, second = open_connection(), open_connection()
    first.send_write(MIB, b"0" * BLOCK)
    assert first.receive_error_number() == 0
    # The unread replies fill the connection's buffers, so the last write waits.
    for _ in range(2):
        first.send_command(raw_nbd.COMMAND_READ, 32 * MIB, 32 * MIB - 2 * KIB)
    first.send_write(0, b"1" * BLOCK)
    wait_until_read(first)
    first.socket.shutdown(socket.SHUT_WR if is_half_closed else socket.SHUT_RDWR)
    for data in (b"1", b"2"):
        second.send_write(0, data * BLOCK)
        assert second.receive_error_number() == 0
    while first.socket.recv(MIB):
        pass
    second.send_command(raw_nbd.COMMAND_READ, 0, BLOCK)
    assert (second.receive_error_number(), second.receive_bytes(BLOCK)) == (0, b"2" * BLOCK)


def test_writes_keep_their_order_while_the_volume_attaches(cluster, open_connection):
    first, second = open_connection(), open_connection()
    writes = [(first, BLOCK, b"0"), (second, 0, b"1"), (first, 0, b"2")]
    with pause_servers(cluster):
        for client, offset, data in writes:
            client.send_write(offset, data * BLOCK)
            wait_until_read(client)
    assert [client.receive_error_number() for client, _, _ in writes] == [0] * len(writes)
    assert cluster.read_volume("disk", 2 * BLOCK)[::BLOCK] == b"20"


def test_first_writes_are_executed_although_a_disconnect_follows(cluster, open_connection):
    client = open_connection()
    with pause_servers(cluster):
        for index in range(3):
            client.send_write(index * BLOCK, b"a" * BLOCK)
        client.send_command(raw_nbd.COMMAND_DISCONNECT)
        client.socket.shutdown(socket.SHUT_WR)
        wait_until_read(client)
    assert [client.receive_error_number() for _ in range(3)] == [0] * 3
    assert cluster.read_volume("disk", 3 * BLOCK) == b"a" * 3 * BLOCK


def test_open_fails_on_every_loop_if_a_selected_snapshot_has_been_deleted(cluster):
    contexts = ["qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b"]
    with Gateway(cluster) as gateway:
        for name in ("disk", "data", "logs"):
            cluster.create_volume(name, "1M")
            for snapshot in "abc":
                cluster.run("snapshot", "create", f"{name}@{snapshot}")
            with raw_nbd.RawClient(gateway.address) as client:
                assert client.run_option(raw_nbd.OPTION_STRUCTURED_REPLY)
                assert client.run_option(
                    raw_nbd.OPTION_SET_META_CONTEXT,
                    raw_nbd.encode_string(f"{name}@c") + struct.pack(">I", len(contexts))
                    + b"".join(map(raw_nbd.encode_string, contexts)))
                cluster.run("snapshot", "delete", f"{name}@a")
                assert not client.open_export(f"{name}@c")


def test_write_and_a_disconnecting_connection_do_not_wait_for_each_other(cluster, open_connection):
    first, second = open_connection(), open_connection()
    with pause_servers(cluster):
        second.send_write(0, b"1" * BLOCK)
        wait_until_read(second)
        first.send_write(0, b"2" * BLOCK)
        first.send_command(raw_nbd.COMMAND_DISCONNECT)
        wait_until_read(first)
        first.socket.shutdown(socket.SHUT_WR)
    assert [client.receive_error_number() for client in (first, second)] == [0, 0]
