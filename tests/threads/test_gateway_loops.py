"""Concurrent clients on all of a gateway's loops. The stage `threads` adds ThreadSanitizer."""

import concurrent.futures
import contextlib
import http.client
import random
import socket
import threading
import time
from pathlib import Path

import nbd
import pytest

from gateways import Gateway
from harness import KIB, wait_until
from test_monitoring import fetch_text
from verified_load import create_volumes

REQUEST_COUNT = 8
VOLUME_BYTES = 256 * KIB
REGION_BYTES = VOLUME_BYTES // REQUEST_COUNT


def count_event_loops(process_id):
    count = 0
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # A connection has closed.
            count += "io_uring" in str(path.readlink())
    return count


class Client:
    """Each connection starts on the gateway's first loop, and moves to the loop of its volume."""

    def __init__(self, uri):
        self.uri = uri
        self.connection_count = 0
        self.expected = bytearray(VOLUME_BYTES)

    def run_connection(self):
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(self.uri)
        if self.connection_count % 2:
            handle.opt_info()
        handle.opt_go()
        is_equal = handle.pread(VOLUME_BYTES, 0) == self.expected
        assert is_equal, f"{self.uri} differs from the acknowledged writes"
        cookies = []
        for offset in range(0, VOLUME_BYTES, REGION_BYTES):
            data = random.randbytes(random.choice([512, 4 * KIB, REGION_BYTES]))
            self.expected[offset:offset + len(data)] = data
            cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset))
        for cookie in cookies:
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
        if self.connection_count % 3:
            handle.shutdown()
        else:  # The socket closes with a request outstanding.
            handle.aio_pread(nbd.Buffer(VOLUME_BYTES), 0)
        self.connection_count += 1


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_clients_reconnect_on_several_loops_until_the_gateway_stops(create_cluster, transport):
    cluster = create_cluster("--servers", 3)
    names = create_volumes(cluster, 16, VOLUME_BYTES)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        metrics_address = f"127.0.0.1:{listener.getsockname()[1]}"
    is_stopping = threading.Event()
    replacement_lock = threading.Lock()

    def repeat_until_stop(function, *arguments):
        try:
            while True:
                function(*arguments)
                time.sleep(0.005)
        except (nbd.Error, OSError, http.client.HTTPException):
            if not is_stopping.is_set():
                raise

    def fetch_metrics():
        with replacement_lock:  # The old process closes its HTTP connections when it exits.
            fetch_text(metrics_address, "/metrics")

    def query_exports():
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(gateway.get_uri(names[0]))
        for name in random.sample(names, 4):
            handle.set_export_name(name)
            handle.opt_info()
            assert handle.get_size() == VOLUME_BYTES

    def wait_for_connections():
        targets = {client: client.connection_count + 6 for client in clients}

        def has_progressed():
            for future in filter(concurrent.futures.Future.done, futures):
                future.result()
            return all(client.connection_count >= count for client, count in targets.items())

        wait_until(has_progressed, "every client has reconnected")

    with (concurrent.futures.ThreadPoolExecutor(len(names) + 5) as executor,
          Gateway(cluster, transport, metrics_address=metrics_address) as gateway):
        clients = [Client(gateway.get_uri(gateway.attach_volume(volume_name=name)))
                   for name in names]
        tasks = [[client.run_connection] for client in clients]
        tasks += [[query_exports]] * 4 + [[fetch_metrics]]
        futures = [executor.submit(repeat_until_stop, *task) for task in tasks]
        wait_for_connections()
        for _ in range(3):
            with replacement_lock:
                gateway.replace()
            wait_for_connections()
        cluster.kill("server-1")
        wait_for_connections()
        assert count_event_loops(gateway.process.pid) >= 4
        is_stopping.set()
        gateway.stop()  # ThreadSanitizer reports a race in the exit status.
        for future in futures:
            future.result()
