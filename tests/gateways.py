"""Additional gateways for a local cluster."""

import contextlib
import copy
import json
import os
import shutil
import signal
import socket
import subprocess
import tomllib
import uuid
from pathlib import Path

from harness import BUDDY, is_stopped, wait_until

GATEWAY_EXECUTABLE = os.environ.get("BUDDY_GATEWAY_EXECUTABLE", BUDDY)
PID_NAMESPACE_PREFIX = ["unshare", "--map-current-user", "--pid", "--mount-proc", "--kill-child"]
# Without capabilities and outside the group, root cannot see a process that has them.
HIDEPID_PREFIX = ["unshare", "--mount", "sh", "-c",
                  "mount -t proc -o hidepid=2,gid=4242 proc /proc && "
                  'exec setpriv --bounding-set=-all,+ipc_lock --inh-caps=-all "$@"', "sh"]
# With these, a gateway identifies the test's own process, which may then have several connections.
PYTHON_DIRECT_CLIENTS = ["python*", "qemu-io"]


def get_gateway_name(cluster):
    (name,) = cluster.get_processes("gateway")
    return name


def list_children(server):
    pid = server.process.pid
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()


def format_toml(value):
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml, value))}]"
    if isinstance(value, dict):
        return f"{{{', '.join(f'{key} = {format_toml(item)}' for key, item in value.items())}}}"
    return json.dumps(value)


class Gateway:
    """A gateway with the given [gateway] settings, on a Unix socket or a loopback TCP port."""

    def __init__(self, cluster, transport="unix", name="second", executable=GATEWAY_EXECUTABLE,
                 **settings):
        self.name, self.executable = name, executable
        self.state_directory = cluster.directory / f"{name}-state"
        self.delete_state()  # An earlier test may have used this cluster.
        if transport == "unix":
            self.family, self.address = socket.AF_UNIX, str(cluster.directory / f"{name}.sock")
            listen = f"unix:{self.address}"
        else:
            self.family, self.address = socket.AF_INET, find_free_address()
            listen = f"127.0.0.1:{self.address[1]}"
        self.tables = {"gateway": {"name": name, "listen": [listen],
                                   "state_directory": str(self.state_directory), **settings}}
        self.config = cluster.directory / f"{name}-gateway.toml"
        self.join_cluster(cluster)
        self.process = None

    def join_cluster(self, cluster):
        """Takes effect at the next start."""
        self.cluster = cluster
        table = self.tables["cluster"] = tomllib.loads(cluster.config.read_text())["cluster"]
        table["key_file"] = str(cluster.directory / table["key_file"])
        self.change_settings()

    def change_settings(self, **settings):
        """Takes effect at the next start."""
        self.tables["gateway"].update(settings)
        self.config.write_text("".join(
            f"[{title}]\n" + "".join(f"{key} = {format_toml(item)}\n"
                                     for key, item in table.items())
            for title, table in self.tables.items()))

    def add_tcp_address(self):
        """Takes effect at the next start. The result has the addressing methods of a Gateway."""
        server = copy.copy(self)
        server.family, server.address = socket.AF_INET, find_free_address()
        self.change_settings(
            listen=[*self.tables["gateway"]["listen"], f"127.0.0.1:{server.address[1]}"])
        return server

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
            [*prefix, self.executable, "gateway", "--config", self.config])
        wait_until(self.is_listening, "the gateway listens")

    def start_replacement(self, executable=None):
        """Returns the old process."""
        old_process, self.process = self.process, subprocess.Popen(
            [executable or self.executable, "gateway", "--config", self.config, "--replace"])
        return old_process

    def replace(self, executable=None):
        assert self.start_replacement(executable).wait(timeout=60) == 0
        assert self.process.poll() is None

    def stop(self):
        self.process.terminate()
        assert self.process.wait(timeout=60) == 0

    def kill(self):
        """A gateway in its own pid namespace is the child of `process`, which waits for it."""
        for pid in list_children(self) if self.process.poll() is None else []:
            os.kill(pid, signal.SIGKILL)
            self.process.wait()
        self.process.kill()
        self.process.wait()

    def restart(self, prefix=()):
        self.kill()
        self.start(prefix)

    def start_in_new_boot(self):
        """The gateway sees a new boot identifier, as after a reboot of its host."""
        path = self.config.with_suffix(".boot_id")
        path.write_text(f"{uuid.uuid4()}\n")
        self.start(["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", "sh", "-c",
                    f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"])

    @contextlib.contextmanager
    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(self.process.pid), "the gateway has stopped")
        yield
        self.process.send_signal(signal.SIGCONT)

    def delete_state(self):
        shutil.rmtree(self.state_directory, ignore_errors=True)

    def attach_volume(self, *options, name="vm", volume_name="disk"):
        """Returns the export name of a token for this gateway."""
        return self.cluster.attach_volume(volume_name, *options, name=name, gateway=self.name)

    def get_uri(self, export_name):
        if self.family == socket.AF_UNIX:
            return f"nbd+unix:///{export_name}?socket={self.address}"
        return f"nbd://127.0.0.1:{self.address[1]}/{export_name}"

    def get_qemu_options(self, export_name, reconnect_seconds=120):
        server = (f"unix,server.path={self.address}" if self.family == socket.AF_UNIX
                  else f"inet,server.host=127.0.0.1,server.port={self.address[1]}")
        return (f"driver=nbd,server.type={server},export={export_name},"
                f"reconnect-delay={reconnect_seconds}")
