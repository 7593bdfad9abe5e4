"""Additional gateways, which clients reach in each way that identifies them."""

import contextlib
import itertools
import json
import re
import signal
import subprocess

from harness import wait_until
from private_network import ROUTER_ADDRESS, get_host_prefix
from transports import connect_socket

# The gateway identifies the process of a client only with the first.
TRANSPORTS = ("unix", "loopback", "remote")
# Each of these processes is a single recorder's client, and relays no other.
DIRECT_CLIENTS = ["python*", "qemu-storage-daemon", "qemu-img", "nbdinfo"]
PORTS = itertools.count(10809)


class PrivateGateway:
    """Runs on `host`, or on the router. Only in a combined run does it have a key of its own."""

    def __init__(self, testbed, may_self_attach=True, host=None):
        cluster = self.cluster = testbed.cluster
        self.host = host
        port = next(PORTS)
        self.name = f"gateway-{port}"
        socket_path = cluster.directory / f"{port}.sock"
        addresses = [f"127.0.0.1:{port}", f"{host or ROUTER_ADDRESS}:{port}"]
        self.uris = dict(zip(TRANSPORTS, [f"nbd+unix:///?socket={socket_path}",
                                          *(f"nbd://{address}" for address in addresses)]))
        self.settings = {"name": self.name, "listen": [f"unix:{socket_path}", *addresses],
                         "state_directory": str(cluster.directory / self.name),
                         "direct_clients": DIRECT_CLIENTS}
        self.config = cluster.directory / f"{self.name}.toml"
        self.write_config(testbed.keys.create_gateway_key(self.name, may_self_attach)
                          if testbed.is_combined else None)
        self.log_path = cluster.directory / f"logs/{self.name}.log"
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def write_config(self, key_path):
        self.key_path = key_path
        text = self.cluster.config.read_text()
        if key_path:
            text = re.sub("key_file = .*", f'key_file = "{key_path}"', text)
        self.config.write_text(f"{text}\n[gateway]\n" + "".join(
            f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()))

    def is_listening(self):
        assert self.process.poll() is None, f"the gateway of {self.config} has exited"
        with contextlib.suppress(OSError), connect_socket(self.uris["remote"]) as connection:
            return bool(connection.recv(1))
        return False

    def start_process(self, executable, *options):
        with open(self.log_path, "a") as log:
            return subprocess.Popen([*get_host_prefix(self.host), executable, "gateway", "--config",
                                     self.config, *options], stderr=log)

    def replace(self, executable=None):
        """By default with the other release. The new process exits if no cell has a leader."""
        def attempt_replacement():
            process = self.start_process(executable, "--replace")
            wait_until(lambda: process.poll() is not None or self.process.poll() is not None,
                       f"one process of {self.name} exits")
            return process.poll() is None and process

        executable = executable or self.cluster.get_other_executable(self.process.pid)
        process = wait_until(attempt_replacement, f"{self.name} is replaced")
        assert self.process.returncode == 0, f"{self.name} exited with {self.process.returncode}"
        self.process = process

    def start(self):
        self.process = self.start_process(self.cluster.choose_executable())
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
