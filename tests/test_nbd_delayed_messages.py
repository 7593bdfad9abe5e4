"""A message of an ended connection arrives after a later connection's handshake."""

import contextlib
import errno
import os
import select
import signal
import socket
import time

import nbd
import pytest

import raw_nbd
from gateways import Gateway
from harness import SECTOR, connect_uri, is_stopped, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from promises.private_network import ROUTER_ADDRESS, apply_rules, run_nft, run_tool
from proxies import list_children, start_proxy


def start_cluster(create_cluster):
    cluster = create_cluster("--servers", 2, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    return cluster


@pytest.mark.parametrize("policy, export_name", [
    ("local", "disk"), ("local", "disk+vm"), ("always", "disk+vm")])
@in_private_namespaces
def test_delayed_write_of_an_abandoned_connection_never_reverts_a_newer_one(create_cluster, policy,
                                                                            export_name):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = start_cluster(create_cluster)
    old_data, new_data = b"o" * 512, b"n" * 512
    with Gateway(cluster, "tcp", multi_connection=policy) as gateway:
        abandoned, reconnected = nbd.NBD(), nbd.NBD()
        abandoned.connect_uri(gateway.get_uri(export_name))
        abandoned.pwrite(SECTOR, 0)
        with socket.socket(fileno=os.dup(abandoned.aio_get_fd())) as connection:
            with apply_rules(f"tcp sport {connection.getsockname()[1]} "
                             f"tcp dport {gateway.address[1]} drop;"):
                abandoned.aio_pwrite(old_data, 0)
                connection.shutdown(socket.SHUT_WR)
                reconnected.connect_uri(gateway.get_uri(export_name))
                for data in (old_data, new_data):
                    reconnected.pwrite(data, 0)
            # The kernel retransmits the write. The gateway answers it or closes the connection.
            connection.settimeout(60)
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)
        assert reconnected.pread(512, 0) == new_data


@pytest.mark.parametrize("policy", ["local", pytest.param("always", marks=known_bug(
    "a reconnect counts as an additional connection, so the abandoned one stays open",
    is_intermittent=True))])
def test_write_that_a_proxy_delays_never_reverts_a_newer_one(create_cluster, policy):
    cluster = start_cluster(create_cluster)
    old_data, new_data = b"o" * 512, b"n" * 512
    with Gateway(cluster, multi_connection=policy) as gateway, start_proxy(gateway) as proxy:
        with raw_nbd.RawClient(proxy.address) as abandoned:
            assert abandoned.open_export("disk+vm")
            (relay_pid,) = list_children(proxy)
            os.kill(relay_pid, signal.SIGSTOP)
            wait_until(lambda: is_stopped(relay_pid), "the relay has stopped")
            abandoned.send_write(0, old_data)
        with connect_uri(proxy.get_uri("disk+vm")) as reconnected:
            for data in (old_data, new_data):
                reconnected.pwrite(data, 0)
            os.kill(relay_pid, signal.SIGCONT)
            wait_until(lambda: relay_pid not in list_children(proxy), "the relay has exited")
            data = reconnected.pread(512, 0)
    assert data in (old_data, new_data)
    with check_known_bug():
        assert data == new_data


# A holder whose gateway is descheduled for 3 s counts as absent, and the write then succeeds.
@known_bug("a first write waits only 3 s for the detach of a holder that has ended",
           is_intermittent=True)
def test_only_guest_writes_although_its_predecessors_disconnect_is_delayed(create_cluster):
    cluster = start_cluster(create_cluster)
    with (Gateway(cluster) as gateway, start_proxy(gateway) as proxy,
          raw_nbd.RawClient(cluster.socket) as successor):
        with raw_nbd.RawClient(proxy.address) as predecessor:
            assert predecessor.open_export("disk+old")
            predecessor.send_write(0, SECTOR)
            assert predecessor.receive_error_number() == 0
            (relay_pid,) = list_children(proxy)
            for pid in (gateway.process.pid, relay_pid):
                os.kill(pid, signal.SIGSTOP)
                wait_until(lambda: is_stopped(pid), f"process {pid} has stopped")
            predecessor.send_command(raw_nbd.COMMAND_DISCONNECT)

        def is_writable():
            with cluster.connect("disk+probe") as handle:
                return not handle.is_read_only()

        wait_until(is_writable, "the paused gateway counts as absent")
        assert successor.open_export("disk+new")
        gateway.process.send_signal(signal.SIGCONT)
        with connect_uri(gateway.get_uri("disk+reader")) as reader:
            assert reader.pread(len(SECTOR), 0) == SECTOR  # The gateway reaches the primary.
        successor.send_write(0, SECTOR)
        select.select([successor.socket], [], [], 10)
        os.kill(relay_pid, signal.SIGCONT)
        error_number = successor.receive_error_number()
    assert error_number in (0, errno.EPERM)
    with check_known_bug():
        assert error_number == 0


@in_private_namespaces
def test_anonymous_guest_writes_although_its_abandoned_write_is_delayed(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    run_tool("ip", "address", "add", ROUTER_ADDRESS, "dev", "lo")
    with Gateway(start_cluster(create_cluster), "tcp") as gateway:
        def connect_as_remote_client():
            handle = nbd.NBD()
            handle.set_export_name("disk")
            stream = socket.create_connection(gateway.address, source_address=(ROUTER_ADDRESS, 0))
            handle.connect_socket(stream.detach())
            return handle

        port = gateway.address[1]
        abandoned = connect_as_remote_client()
        abandoned.pwrite(SECTOR, 0)
        with socket.socket(fileno=os.dup(abandoned.aio_get_fd())) as connection:
            with apply_rules(f"tcp sport {connection.getsockname()[1]} tcp dport {port} drop;"):
                abandoned.aio_pwrite(SECTOR, 0)
                connection.shutdown(socket.SHUT_WR)
                reconnected = connect_as_remote_client()
                assert not reconnected.is_read_only()
            connection.settimeout(60)
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)
        reconnected.pwrite(SECTOR, 0)


def list_local_ports(pid):
    lines = run_tool("ss", "-Htnp").splitlines()
    return [line.split()[3].rpartition(":")[2] for line in lines if f"pid={pid}," in line]


def replace_rules(*rules):
    """Atomically changes the rules of the enclosing `apply_rules`."""
    run_nft("flush chain ip partition rules;"
            + "".join(f"add rule ip partition rules {rule};" for rule in rules))


@in_private_namespaces
def test_anonymous_guest_writes_although_its_killed_gateways_attach_is_delayed(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = start_cluster(create_cluster)
    with Gateway(cluster, multi_connection="never") as gateway, contextlib.ExitStack() as stack:
        broken = stack.enter_context(raw_nbd.RawClient(gateway.address))
        assert broken.open_export("disk")
        ports = list_local_ports(gateway.process.pid)
        port_set = f"{{ {', '.join(ports)} }}"
        outbound_rule = f"tcp sport {port_set} drop"
        # Incoming data would make the kernel reset the closed sockets and discard their queues.
        inbound_rule = f"tcp dport {port_set} tcp flags & psh == psh drop"
        # Without SYN packets, the gateway cannot repeat the attach on another connection.
        with apply_rules(f"{outbound_rule}; {inbound_rule}; tcp flags == syn drop;"):
            broken.send_write(0, SECTOR)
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
