"""An anonymous client of a shared export reconnects while one of its writes is delayed."""

import contextlib
import os
import socket

import nbd

from gateways import Gateway
from harness import SECTOR
from namespaces import in_private_namespaces
from promises.private_network import ROUTER_ADDRESS, apply_rules, run_tool


def connect_as_remote_client(gateway):
    handle = nbd.NBD()
    handle.set_export_name("disk")
    stream = socket.create_connection(gateway.address, source_address=(ROUTER_ADDRESS, 0))
    handle.connect_socket(stream.detach())
    return handle


@in_private_namespaces
def test_delayed_write_never_reverts_a_newer_one_on_a_shared_export(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    run_tool("ip", "address", "add", ROUTER_ADDRESS, "dev", "lo")
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    old_data, new_data = b"o" * 512, b"n" * 512
    with Gateway(cluster, "tcp", shared_exports=["disk"]) as gateway:
        abandoned = connect_as_remote_client(gateway)
        abandoned.pwrite(SECTOR, 0)
        with socket.socket(fileno=os.dup(abandoned.aio_get_fd())) as connection:
            source_port = connection.getsockname()[1]
            with apply_rules(f"tcp sport {source_port} tcp dport {gateway.address[1]} drop;"):
                abandoned.aio_pwrite(old_data, 0)
                connection.shutdown(socket.SHUT_WR)
                reconnected = connect_as_remote_client(gateway)
                reconnected.pwrite(old_data, 0)
                reconnected.pwrite(new_data, 0)
            connection.settimeout(60)
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)
        data = reconnected.pread(len(new_data), 0)
    assert data == new_data
