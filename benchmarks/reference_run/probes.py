"""Measures a host's pauses and the bare network beside the cluster."""

import json
import multiprocessing
import os
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

ECHO_PORT = 6999
ECHO_BYTES = 4096
ECHO_INTERVAL_SECONDS = 0.02
PAUSE_PROBE_SECONDS = 0.02


class EchoServer(socketserver.ThreadingTCPServer):
    """A client host also holds a connection for as long as it needs this host's daemons."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            assert isinstance(self.server, EchoServer)
            self.server.connections.add(self)
            with suppress(ConnectionError):
                while data := self.rfile.read(ECHO_BYTES):
                    self.wfile.write(data)
            self.server.connections.remove(self)

    def __init__(self) -> None:
        super().__init__(("", ECHO_PORT), self.Handler)
        self.connections: set[EchoServer.Handler] = set()


def record_round_trips(host: str, path: Path, stop_event: threading.Event) -> None:
    """Writes a line with the Unix time and the milliseconds of each echo."""
    with socket.create_connection((host, ECHO_PORT)) as connection, path.open("a") as file:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while not stop_event.wait(ECHO_INTERVAL_SECONDS):
            start_time = time.monotonic()
            connection.sendall(bytes(ECHO_BYTES))
            if not connection.recv(ECHO_BYTES, socket.MSG_WAITALL):
                return
            file.write(f"{time.time():.2f} {1000 * (time.monotonic() - start_time):.2f}\n")


def append_pauses(path: Path) -> None:
    """Appends each wake-up that is a whole interval late, until the parent process has exited."""
    parent_pid = os.getppid()
    with path.open("a", buffering=1) as file:
        # The monotonic clock of a frozen virtual machine may stop.
        previous_time = time.time()
        while os.getppid() == parent_pid:
            time.sleep(PAUSE_PROBE_SECONDS)
            due_time, previous_time = previous_time + PAUSE_PROBE_SECONDS, time.time()
            if previous_time - due_time >= PAUSE_PROBE_SECONDS:
                file.write(json.dumps({"start_time": due_time, "end_time": previous_time}) + "\n")


@contextmanager
def record_pauses(path: Path, core_count: int | None) -> Iterator[None]:
    """Runs one process on each core, or on the first `core_count`. Call it before any thread.

    They have real-time priority, so the cluster's own load does not look like a pause.
    """
    path.touch()
    processes = []
    try:
        for core in sorted(os.sched_getaffinity(0))[:core_count]:
            process = multiprocessing.get_context("fork").Process(target=append_pauses, args=[path])
            process.start()
            processes.append(process)
            assert process.pid is not None
            os.sched_setaffinity(process.pid, {core})
            os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()
