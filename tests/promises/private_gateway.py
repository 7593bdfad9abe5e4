"""Additional gateways on the router, which clients reach in each way that identifies them."""

import contextlib
import itertools
import json
import signal
import subprocess

from harness import BUDDY, wait_until
from private_network import ROUTER_ADDRESS
from transports import connect_socket

# The gateway identifies a client of the first two by its process, and of the last only by a tag.
TRANSPORTS = ("unix", "loopback", "remote")
PORTS = itertools.count(10809)


class PrivateGateway:
    """`settings` are [gateway] keys."""

    def __init__(self, cluster, **settings):
        port = next(PORTS)
        socket_path = cluster.directory / f"{port}.sock"
        addresses = [f"127.0.0.1:{port}", f"{ROUTER_ADDRESS}:{port}"]
        self.uris = dict(zip(TRANSPORTS, [f"nbd+unix:///?socket={socket_path}",
                                          *(f"nbd://{address}" for address in addresses)]))
        settings["listen"] = [f"unix:{socket_path}", *addresses]
        self.config = cluster.directory / f"gateway-{port}.toml"
        self.config.write_text(f"{cluster.config.read_text()}\n[gateway]\n" + "".join(
            f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        self.log_path = cluster.directory / f"logs/gateway-{port}.log"
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def is_listening(self):
        assert self.process.poll() is None, f"the gateway of {self.config} has exited"
        with contextlib.suppress(OSError), connect_socket(self.uris["remote"]) as connection:
            return bool(connection.recv(1))
        return False

    def start(self):
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen([BUDDY, "gateway", "--config", self.config], stderr=log)
        wait_until(self.is_listening, f"the gateway of {self.config} listens")

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def restart(self, signal_number):
        self.stop(signal_number)
        self.start()

    @contextlib.contextmanager
    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)
