"""Untagged guests behind a relay that has an unknown name and does not listen."""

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

for_each_policy = pytest.mark.parametrize("policy, loads_libnbd", [
    ("never", True), ("local", False),
    pytest.param("local", True, marks=known_bug("a relay that looks like a client counts as one"))])


@pytest.fixture
def relay_command(loads_libnbd):
    prefix = ["env", "LD_PRELOAD=libnbd.so.0"] if loads_libnbd else []
    return [*prefix, sys.executable, outbound_relay.__file__]


@pytest.fixture
def gateway(create_cluster, policy):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with Gateway(cluster, multi_connection=policy) as started:
        yield started


@for_each_policy
def test_only_one_of_two_guests_of_a_loopback_relay_writes(gateway, relay_command):
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          start_tool(*relay_command, gateway.address, listener.getsockname()[1], 2),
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
def test_stale_guest_behind_a_pipe_relay_never_overwrites(gateway, relay_command):
    relay = f"EXEC:{' '.join(relay_command)} {gateway.address},pipes"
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
