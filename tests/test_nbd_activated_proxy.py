"""A proxy that has inherited its listening socket, as under systemd's socket activation."""

import copy
import os
import socket
import subprocess
import sys

import pytest

from gateways import Gateway
from nbd_tools import QemuIo, start_qemu, start_tool, try_write

# Its arguments are the listener's descriptor and the gateway's socket.
PROXY_SOURCE = """
import select, socket, sys
listener, peers = socket.socket(fileno=int(sys.argv[1])), {}
while True:
    source = select.select([listener, *peers], [], [])[0][0]
    if source is listener:
        downstream, upstream = listener.accept()[0], socket.socket(socket.AF_UNIX)
        upstream.connect(sys.argv[2])
        peers.update({downstream: upstream, upstream: downstream})
    elif data := source.recv(1 << 20):
        peers[source].sendall(data)
    else:
        peers.pop(peers.pop(source))
"""
# Sends a listener of its network namespace through its standard input.
LISTENER_SOURCE = """
import signal, socket, subprocess
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
listener = socket.create_server(("127.0.0.1", 0))
socket.send_fds(socket.socket(fileno=0), [b"x"], [listener.fileno()])
signal.pause()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
@pytest.mark.parametrize("prefix", [
    pytest.param([], id="shared_network"),
    pytest.param(["unshare", "--net"], id="private_network")])
def test_guests_behind_the_proxy_have_one_writer(create_cluster, prefix):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with Gateway(cluster) as gateway, socket.create_server(("127.0.0.1", 0)) as listener:
        proxy = copy.copy(gateway)
        proxy.family, proxy.address = socket.AF_INET, listener.getsockname()
        with (start_tool(*prefix, sys.executable, "-c", PROXY_SOURCE, listener.fileno(),
                         gateway.address, pass_fds=[listener.fileno()]),
              start_qemu(proxy) as first):
            assert first.write(0x11)
            results = try_write(proxy.get_uri("disk"), 0xaa), first.write(0x12)
            assert results == (False, True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_guests_behind_a_listener_in_another_network_have_one_writer(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    receiver, sender = socket.socketpair()
    with receiver, sender, start_tool("unshare", "--net", sys.executable, "-c", LISTENER_SOURCE,
                                      stdin=sender) as container:
        listener = socket.socket(fileno=socket.recv_fds(receiver, 1, 1)[1][0])
        command = ["nsenter", f"--net=/proc/{container.pid}/ns/net", "qemu-io", "-f", "raw",
                   f"nbd://127.0.0.1:{listener.getsockname()[1]}/disk"]
        with (listener,
              start_tool(sys.executable, "-c", PROXY_SOURCE, listener.fileno(), cluster.socket,
                         pass_fds=[listener.fileno()]),
              start_tool(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process):
            first = QemuIo(process)
            assert first.write(0x11)
            assert subprocess.run([*command, "-c", "write 0 4k"]).returncode != 0
            assert first.write(0x12)
