"""Additional gateways for a local cluster."""

import contextlib
import json
import os
import socket
import subprocess
import tomllib
from pathlib import Path

import nbd

from harness import BUDDY, wait_until

GATEWAY_EXECUTABLE = os.environ.get("BUDDY_GATEWAY_EXECUTABLE", BUDDY)
PID_NAMESPACE_PREFIX = ["unshare", "--map-current-user", "--pid", "--mount-proc", "--kill-child"]


def get_gateway_name(cluster):
    (name,) = cluster.get_processes("gateway")
    return name


def try_connect(socket_path, volume_name):
    """Returns a connected handle, or None."""
    handle = nbd.NBD()
    try:
        handle.connect_uri(f"nbd+unix:///{volume_name}?socket={socket_path}")
    except nbd.Error:
        return None
    return handle


class Gateway:
    """A gateway with the given [gateway] settings, on a Unix socket or a loopback TCP port."""

    def __init__(self, cluster, transport="unix", name="second", **settings):
        if transport == "unix":
            self.family, self.address = socket.AF_UNIX, str(cluster.directory / f"{name}.sock")
            listen = f"unix:{self.address}"
        else:
            with socket.create_server(("127.0.0.1", 0)) as listener:
                self.family, self.address = socket.AF_INET, listener.getsockname()
            listen = f"127.0.0.1:{self.address[1]}"
        self.tables = {"cluster": tomllib.loads(cluster.config.read_text())["cluster"],
                       "gateway": {"listen": [listen]}}
        self.config = cluster.directory / f"{name}-gateway.toml"
        self.change_settings(**settings)
        self.process = None

    def change_settings(self, **settings):
        """Takes effect at the next start."""
        self.tables["gateway"].update(settings)
        self.config.write_text("".join(
            f"[{title}]\n" + "".join(f"{key} = {json.dumps(item)}\n" for key, item in table.items())
            for title, table in self.tables.items()))

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()

    def is_listening(self):
        assert self.process.poll() is None, "the gateway has exited"
        # A killed gateway's listener outlives its process for a moment, but sends no greeting.
        with socket.socket(self.family) as probe, contextlib.suppress(OSError):
            probe.connect(self.address)
            return bool(probe.recv(1))
        return False

    def start(self, prefix=()):
        self.process = subprocess.Popen(
            [*prefix, GATEWAY_EXECUTABLE, "gateway", "--config", self.config])
        wait_until(self.is_listening, "the gateway listens")

    def stop(self):
        self.process.terminate()
        assert self.process.wait(timeout=60) == 0

    def kill(self):
        self.process.kill()
        self.process.wait()

    def find_session_file(self):
        """Returns the only one that has records."""
        pattern = (f"{Path(self.address).name}.*sessions" if self.family == socket.AF_UNIX
                   else f"*:{self.address[1]}.*sessions")
        (path,) = (path for path in self.config.parent.glob(pattern) if path.stat().st_size > 0)
        return path

    def get_uri(self, export_name):
        if self.family == socket.AF_UNIX:
            return f"nbd+unix:///{export_name}?socket={self.address}"
        return f"nbd://127.0.0.1:{self.address[1]}/{export_name}"

    def get_qemu_options(self, export_name, reconnect_seconds=120):
        server = (f"unix,server.path={self.address}" if self.family == socket.AF_UNIX
                  else f"inet,server.host=127.0.0.1,server.port={self.address[1]}")
        return (f"driver=nbd,server.type={server},export={export_name},"
                f"reconnect-delay={reconnect_seconds}")


@contextlib.contextmanager
def start_second_gateway(cluster, **settings):
    """Yields the socket of an additional gateway with the given [gateway] settings."""
    with Gateway(cluster, **settings) as gateway:
        socket_path = cluster.directory / "second.sock"
        assert socket_path.stat().st_mode & 0o077 == 0
        yield socket_path
        gateway.stop()
