"""A proxy for Unix sockets that does not fork.

    threaded_proxy.py ADDRESS TARGET...
"""

import contextlib
import select
import socket
import socketserver
import sys
from pathlib import Path


def create_proxy_server(address, targets):
    """Forwards to the first target that accepts. The server's `upstreams` are those sockets."""

    def forward_bytes(downstream, *_):
        with socket.socket(socket.AF_UNIX) as upstream, contextlib.suppress(OSError):
            if all(upstream.connect_ex(target) != 0 for target in targets):
                return
            server.upstreams.append(upstream)
            peers = {upstream: downstream, downstream: upstream}
            while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 20):
                peers[source].sendall(data)

    Path(address).unlink(missing_ok=True)
    server = socketserver.ThreadingUnixStreamServer(address, forward_bytes)
    server.daemon_threads = True
    server.upstreams = []
    return server


if __name__ == "__main__":
    create_proxy_server(sys.argv[1], sys.argv[2:]).serve_forever()
