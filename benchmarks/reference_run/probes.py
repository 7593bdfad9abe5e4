"""Measures a host and the bare network beside the cluster."""

import socket
import socketserver
import threading
import time
from pathlib import Path

from buddy_drill.commands import Document

ECHO_PORT = 6999
ECHO_BYTES = 4096
ECHO_INTERVAL_SECONDS = 0.02


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            while data := self.rfile.read(ECHO_BYTES):
                self.wfile.write(data)

    def __init__(self) -> None:
        super().__init__(("", ECHO_PORT), self.Handler)


def record_round_trips(host: str, path: Path, stop_event: threading.Event) -> None:
    """Writes a line with the Unix time and the milliseconds of each echo."""
    with socket.create_connection((host, ECHO_PORT)) as connection, path.open("w") as file:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while not stop_event.wait(ECHO_INTERVAL_SECONDS):
            start_time = time.monotonic()
            connection.sendall(bytes(ECHO_BYTES))
            if not connection.recv(ECHO_BYTES, socket.MSG_WAITALL):
                return
            file.write(f"{time.time():.2f} {1000 * (time.monotonic() - start_time):.2f}\n")


def read_host_counters() -> Document:
    """Returns cumulative processor ticks and TCP segments."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    return {
        "total_ticks": sum(ticks),
        "busy_ticks": sum(ticks) - ticks[3] - ticks[4],
        "stolen_ticks": ticks[7],
        "received_segments": int(values[names.index("InSegs")]),
    }
