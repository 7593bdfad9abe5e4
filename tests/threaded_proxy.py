"""A proxy for Unix sockets that does not fork.

    threaded_proxy.py ADDRESS TARGET...
"""

import contextlib
import select
import socket
import socketserver
import sys


def create_proxy_server(address, targets):
    """Forwards to the first target that accepts."""

    def forward_bytes(downstream, *_):
        with socket.socket(socket.AF_UNIX) as upstream, contextlib.suppress(OSError):
            if all(upstream.connect_ex(target) != 0 for target in targets):
                return
            peers = {upstream: downstream, downstream: upstream}
            while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 20):
                peers[source].sendall(data)

    server = socketserver.ThreadingUnixStreamServer(address, forward_bytes)
    server.daemon_threads = True
    return server


if __name__ == "__main__":
    create_proxy_server(sys.argv[1], sys.argv[2:]).serve_forever()
