"""The token of a TCP client whose host has failed."""

import os
import socket
import time

import nbd

from gateways import Gateway
from harness import MIB, wait_until
from known_bugs import check_known_bug, expensive, known_bug
from namespaces import in_private_namespaces, run_tool
from nbd_tools import try_write

READ_BYTES = 16 * MIB


@expensive
@known_bug("with unsent replies, the gateway waits for two of TCP's zero-window probes",
           is_intermittent=True)
@in_private_namespaces
def test_token_of_a_dead_client_with_unread_replies_opens_again(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with Gateway(cluster, "tcp") as gateway:
        uri = gateway.get_uri(gateway.attach_volume())
        handle = nbd.NBD()
        handle.connect_uri(uri)
        handle.pwrite(os.urandom(READ_BYTES), 0)
        with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
            port = connection.getsockname()[1]
        handle.aio_pread(nbd.Buffer(READ_BYTES), 0)
        time.sleep(30)  # The interval between the probes grows.
        run_tool("nft", "add table inet host; "
                 "add chain inet host input { type filter hook input priority 0; }; "
                 f"add rule inet host input tcp dport {port} drop; "
                 f"add rule inet host input tcp sport {port} drop")
        with check_known_bug():
            wait_until(lambda: try_write(uri, 0x11), "the token opens", 20)
