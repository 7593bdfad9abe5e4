"""Untagged guests behind a relay that neither its name nor its sockets identify as a proxy."""

import contextlib
import socket
import sys

import pytest

import outbound_relay
from gateways import Gateway
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu, start_qemu_io, start_tool, try_write
from proxies import start_proxy_program

for_each_policy = pytest.mark.parametrize("policy", [
    "never", pytest.param("local", marks=known_bug("an unlisted relay counts as a client"))])


@pytest.fixture
def gateway(create_cluster, policy):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with Gateway(cluster, multi_connection=policy) as started:
        yield started


@for_each_policy
def test_only_one_of_two_guests_of_a_loopback_relay_writes(gateway):
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          start_tool(sys.executable, outbound_relay.__file__, gateway.address,
                     listener.getsockname()[1], 2),
          contextlib.ExitStack() as stack):
        listener.settimeout(60)
        guests = []
        for _ in range(2):
            with listener.accept()[0] as connection:
                guests.append(stack.enter_context(start_qemu_io(
                    f"driver=nbd,export=disk,server.type=fd,server.str={connection.fileno()}",
                    pass_fds=[connection.fileno()])))
        assert guests[0].write(0x11)
        has_written = guests[1].write(0x22)
    with check_known_bug():
        assert not has_written


@for_each_policy
def test_stale_guest_behind_a_pipe_relay_never_overwrites(gateway):
    relay = f"EXEC:{sys.executable} {outbound_relay.__file__} {gateway.address},pipes"
    with (start_proxy_program(gateway, lambda address: [
              "socat", f"UNIX-LISTEN:{address},fork,unlink-early", relay]) as proxy,
          start_qemu(proxy, reconnect_seconds=10) as guest):
        assert guest.write(0x11)
        gateway.stop()
        gateway.start()
        wait_until(lambda: try_write(gateway.get_uri("disk+new"), 0x22),
                   "another client has written")
        has_written = guest.write(0xaa)
    with check_known_bug():
        assert not has_written
