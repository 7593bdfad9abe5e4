"""Additional gateways on the router, which clients reach in each way that identifies them."""

import contextlib
import itertools
import json
import signal
import subprocess

from harness import BUDDY, wait_until
from private_network import ROUTER_ADDRESS
from transports import connect_socket

# The gateway identifies the process of a client only with the first.
TRANSPORTS = ("unix", "loopback", "remote")
# Each of these processes is a single recorder's client, and relays no other.
DIRECT_CLIENTS = ["python*", "qemu-storage-daemon", "qemu-img", "nbdinfo"]
PORTS = itertools.count(10809)


class PrivateGateway:
    def __init__(self, cluster):
        port = next(PORTS)
        self.name = f"gateway-{port}"
        socket_path = cluster.directory / f"{port}.sock"
        addresses = [f"127.0.0.1:{port}", f"{ROUTER_ADDRESS}:{port}"]
        self.uris = dict(zip(TRANSPORTS, [f"nbd+unix:///?socket={socket_path}",
                                          *(f"nbd://{address}" for address in addresses)]))
        settings = {"name": self.name, "listen": [f"unix:{socket_path}", *addresses],
                    "state_directory": str(cluster.directory / self.name),
                    "direct_clients": DIRECT_CLIENTS}
        self.config = cluster.directory / f"{self.name}.toml"
        self.config.write_text(f"{cluster.config.read_text()}\n[gateway]\n" + "".join(
            f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        self.log_path = cluster.directory / f"logs/{self.name}.log"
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
