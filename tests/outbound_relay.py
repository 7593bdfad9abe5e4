"""Forwards standard input and output to a Unix socket, like one end of a tunnel.

    outbound_relay.py TARGET
"""

import os
import select
import socket
import sys


def forward_bytes(target):
    """Returns at the first end of file."""
    with socket.socket(socket.AF_UNIX) as upstream:
        upstream.connect(target)
        outputs = {sys.stdin.fileno(): upstream.fileno(), upstream.fileno(): sys.stdout.fileno()}
        while data := os.read(source := select.select(outputs, [], [])[0][0], 1 << 16):
            while data:
                data = data[os.write(outputs[source], data):]


if __name__ == "__main__":
    forward_bytes(sys.argv[1])
