"""A relay to a Unix socket that neither listens nor forks, like one end of a tunnel.

    outbound_relay.py TARGET               # Forwards standard input and output.
    outbound_relay.py TARGET PORT COUNT    # Forwards COUNT connections to a loopback PORT.
"""

import os
import select
import socket
import sys


def forward_bytes(target, descriptor_pairs):
    """Connects each (input, output) pair to `target`. Returns at the first end of file."""
    outputs = {}
    for input_descriptor, output_descriptor in descriptor_pairs:
        upstream = socket.socket(socket.AF_UNIX)
        upstream.connect(target)
        descriptor = upstream.detach()
        outputs |= {input_descriptor: descriptor, descriptor: output_descriptor}
    while data := os.read(source := select.select(outputs, [], [])[0][0], 1 << 16):
        while data:
            data = data[os.write(outputs[source], data):]


def connect_loopback(port, count):
    descriptors = [socket.create_connection(("127.0.0.1", port)).detach() for _ in range(count)]
    return zip(descriptors, descriptors)


if __name__ == "__main__":
    forward_bytes(sys.argv[1],
                  connect_loopback(*map(int, sys.argv[2:])) if sys.argv[2:] else [(0, 1)])
