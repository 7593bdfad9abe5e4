"""A gateway keeps one order per volume, also across paused, closed and moved connections."""

import contextlib
import fcntl
import os
import signal
import socket
import struct
import termios
import time

import pytest

import raw_nbd
from gateways import PYTHON_DIRECT_CLIENTS, Gateway, list_children
from harness import KIB, MIB, SECTOR, connect_uri, is_stopped, wait_until
from namespaces import in_private_namespaces
from nbd_tools import try_connect
from promises.private_network import apply_rules, run_nft, run_tool
from proxies import start_proxy

BLOCK = 4 * KIB
OLD_DATA, NEW_DATA = b"o" * 512, b"n" * 512
shared_cluster = pytest.mark.shared_cluster


@pytest.fixture
def open_connection(cluster, disk):
    with (Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as gateway,
          contextlib.ExitStack() as stack):
        def open_disk():
            client = stack.enter_context(raw_nbd.RawClient(gateway.address))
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


@shared_cluster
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


def test_writes_keep_their_order_while_the_first_one_waits(cluster, open_connection):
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


@shared_cluster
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


def start_cluster(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    return cluster


def create_export(gateway, options):
    """Returns the bare name if `options` is None."""
    return "disk" if options is None else gateway.attach_volume(*options)


def check_delayed_write(uri, delay_write):
    """`delay_write` is a context manager that ends once its write has reached the gateway.

    The gateway may refuse the reconnect until then.
    """
    def reconnect_and_write():
        if handle := try_connect(uri):
            for data in (OLD_DATA, NEW_DATA):
                handle.pwrite(data, 0)
        return handle

    with delay_write:
        reconnected = reconnect_and_write()
    reconnected = reconnected or wait_until(reconnect_and_write, "the client has reconnected")
    assert reconnected.pread(512, 0) == NEW_DATA
    reconnected.pwrite(SECTOR, 0)


for_each_export = pytest.mark.parametrize("options", [None, [], ["--preempt"], ["--shared"]],
                                          ids=["bare_name", "token", "preemptible", "shared"])


@for_each_export
@in_private_namespaces
def test_write_that_the_network_delays_never_reverts_a_newer_one(create_cluster, options):
    @contextlib.contextmanager
    def delay_write():
        abandoned = try_connect(uri)
        abandoned.pwrite(SECTOR, 0)
        with socket.socket(fileno=os.dup(abandoned.aio_get_fd())) as connection:
            with apply_rules(f"tcp sport {connection.getsockname()[1]} "
                             f"tcp dport {gateway.address[1]} drop;"):
                abandoned.aio_pwrite(OLD_DATA, 0)
                connection.shutdown(socket.SHUT_WR)
                yield
            # The kernel retransmits the write. The gateway answers it or closes the connection.
            connection.settimeout(60)
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)

    with Gateway(start_cluster(create_cluster), "tcp") as gateway:
        uri = gateway.get_uri(create_export(gateway, options))
        check_delayed_write(uri, delay_write())


@contextlib.contextmanager
def pause_relay(proxy):
    """Pauses the only relay, whose client must close in the body, and awaits its exit."""
    (relay_pid,) = list_children(proxy)
    os.kill(relay_pid, signal.SIGSTOP)
    wait_until(lambda: is_stopped(relay_pid), "the relay has stopped")
    yield
    os.kill(relay_pid, signal.SIGCONT)
    wait_until(lambda: relay_pid not in list_children(proxy), "the relay has exited")


@shared_cluster
@for_each_export
def test_write_that_a_proxy_delays_never_reverts_a_newer_one(gateway, options):
    @contextlib.contextmanager
    def delay_write():
        with raw_nbd.RawClient(proxy.address) as abandoned:
            assert abandoned.open_export(export_name)
            with pause_relay(proxy):
                abandoned.send_write(0, OLD_DATA)
                abandoned.socket.close()
                yield

    export_name = create_export(gateway, options)
    with start_proxy(gateway) as proxy:
        check_delayed_write(proxy.get_uri(export_name), delay_write())


@shared_cluster
@pytest.mark.parametrize("is_same_token", [False, True])
def test_delayed_disconnect_does_not_harm_the_next_guest(gateway, other_gateway, is_same_token):
    export_name = gateway.attach_volume("--preempt")
    with start_proxy(gateway) as proxy, raw_nbd.RawClient(proxy.address) as predecessor:
        assert predecessor.open_export(export_name)
        predecessor.send_write(0, OLD_DATA)
        assert predecessor.receive_error_number() == 0
        with pause_relay(proxy):
            predecessor.send_command(raw_nbd.COMMAND_DISCONNECT)
            predecessor.socket.close()
            if not is_same_token:
                export_name = other_gateway.attach_volume("--replace", "vm", name="new")
            successor = try_connect(other_gateway.get_uri(export_name))
            successor.pwrite(SECTOR, 0)
    with connect_uri(gateway.get_uri("disk+ro")) as reader:
        assert reader.pread(512, 0) == SECTOR
    successor.pwrite(NEW_DATA, 0)


def list_local_ports(pid):
    lines = run_tool("ss", "-Htnp").splitlines()
    return [line.split()[3].rpartition(":")[2] for line in lines if f"pid={pid}," in line]


def replace_rules(*rules):
    """Atomically changes the rules of the enclosing `apply_rules`."""
    run_nft("flush chain ip partition rules;"
            + "".join(f"add rule ip partition rules {rule};" for rule in rules))


@in_private_namespaces
def test_guest_writes_although_the_first_write_of_its_killed_gateway_is_delayed(create_cluster):
    cluster = start_cluster(create_cluster)
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        broken = stack.enter_context(raw_nbd.RawClient(gateway.address))
        assert broken.open_export("disk")
        ports = list_local_ports(gateway.process.pid)
        port_set = f"{{ {', '.join(ports)} }}"
        outbound_rule = f"tcp sport {port_set} drop"
        # Incoming data would make the kernel reset the closed sockets and discard their queues.
        inbound_rule = f"tcp dport {port_set} tcp flags & psh == psh drop"
        # Without SYN packets, the gateway cannot repeat the write on another connection.
        with apply_rules(f"{outbound_rule}; {inbound_rule}; tcp flags == syn drop;"):
            broken.send_write(0, OLD_DATA)
            time.sleep(0.1)
            gateway.kill()
            replace_rules(outbound_rule, inbound_rule)
            gateway.start()
            reconnected = stack.enter_context(raw_nbd.RawClient(gateway.address))
            assert reconnected.open_export("disk")
            port_filter = " or ".join(f"sport = {port}" for port in ports)
            replace_rules(inbound_rule)
            wait_until(lambda: not run_tool("ss", "-Htn", "state", "fin-wait-1", port_filter),
                       "the kernel has retransmitted the killed gateway's messages")
        reconnected.send_write(0, SECTOR)
        assert reconnected.receive_error_number() == 0
