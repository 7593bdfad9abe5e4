"""Drives the `buddy` executable and local clusters from end-to-end tests."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import nbd

REPOSITORY = Path(__file__).resolve().parent.parent
BUDDY = Path(os.environ.get("BUDDY_EXECUTABLE", REPOSITORY / "build/release/buddy"))
NEXT_BUDDY = BUDDY.with_name("buddy-next")  # This product with the test-only next version.
KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB
SECTOR = b"data" * 128
GATEWAY_NAME = "gateway-1"


def is_stopped(process_id):
    states = []
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(OSError):  # The thread has ended.
            states.append(path.read_text().rpartition(") ")[2][0])
    return set(states) <= {"T", "Z"}


def wait_until(condition, description, timeout_seconds=60):
    """Polls `condition` and returns its first truthy result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"not within {timeout_seconds} s: {description}"
        time.sleep(0.1)
    return result


def run_buddy(*arguments, config=None, check=True, executable=BUDDY, **options):
    """Runs one command. `config` is passed as BUDDY_CONFIG."""
    environment = {key: value for key, value in os.environ.items() if key != "BUDDY_CONFIG"}
    if config is not None:
        environment["BUDDY_CONFIG"] = str(config)
    command = [str(executable), *map(str, arguments)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300,
                            **options)
    assert not check or result.returncode == 0, f"{command}: {result.stderr}"
    return result


def get_error(result):
    """Returns the message of a command that must have failed with one line on standard error."""
    assert result.returncode in (1, 2), result
    assert result.stdout == ""
    assert result.stderr.startswith("error: ") and result.stderr.count("\n") == 1, result.stderr
    return result.stderr


def is_bare_name(export_name):
    return "+" not in export_name and "@" not in export_name


@contextlib.contextmanager
def connect_uri(uri):
    """Yields a connected libnbd handle."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    yield handle
    handle.shutdown()


class Cluster:
    """A local cluster in `directory`. `run_options` go to run_buddy."""

    def __init__(self, directory, **run_options):
        self.directory = Path(directory)
        self.config = self.directory / "cluster.toml"
        self.socket = self.directory / "nbd.sock"
        self.run_options = run_options

    def run(self, *arguments, check=True):
        return run_buddy(*arguments, config=self.config, check=check, **self.run_options)

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def run_failing(self, *arguments):
        return get_error(self.run(*arguments, check=False))

    def up(self, *arguments):
        return self.run("cluster", "up", "--dir", self.directory, *arguments)

    def down(self):
        self.run("cluster", "down", "--dir", self.directory)

    def start(self, *names):
        self.run("cluster", "start", "--dir", self.directory, *names)

    def stop(self, *names):
        """Stops the processes with SIGTERM, and waits for them to exit."""
        self.run("cluster", "stop", "--dir", self.directory, *names)

    def kill(self, *names):
        """Stops the processes with SIGKILL, and waits for them to exit."""
        self.run("cluster", "stop", "--dir", self.directory, "--timeout", "0", *names)

    def destroy(self, *names):
        """Kills the processes and deletes their data directories."""
        self.kill(*names)
        processes = self.get_processes()
        subprocess.run(["rm", "-r", *(processes[name]["data_directory"] for name in names)],
                       check=True)

    def link_data_directories(self, parent_directory, *names):
        """Replaces the processes' empty data directories with links into `parent_directory`."""
        processes = self.get_processes()
        for name in names:
            (parent_directory / name).mkdir()
            directory = Path(processes[name]["data_directory"])
            directory.rmdir()
            directory.symlink_to(parent_directory / name)

    def send_signal(self, signal_number, *names):
        processes = self.get_processes()
        for name in names:
            os.kill(processes[name]["pid"], signal_number)

    def pause(self, *names):
        self.send_signal(signal.SIGSTOP, *names)
        # One thread takes the signal, and the others run until it has been scheduled.
        processes = self.get_processes()
        for name in names:
            wait_until(lambda: is_stopped(processes[name]["pid"]), f"{name} has stopped")

    def resume(self, *names):
        self.send_signal(signal.SIGCONT, *names)

    def disable_latency_feedback(self):
        """On an overloaded machine, the feedback may slow the move of a busy volume to 16 KiB/s."""
        self.run("settings", "set", "is_latency_feedback_enabled=false")

    def get_processes(self, role=None):
        """Returns the entries of `cluster ps` by name."""
        entries = self.run_json("cluster", "ps", "--dir", self.directory)
        return {entry["name"]: entry for entry in entries if role in (None, entry["role"])}

    def get_control_names(self, cell):
        """Returns the names of the cell's controllers and etcd members."""
        return [name for name, entry in self.get_processes().items()
                if entry["role"] in ("controller", "etcd") and entry["cell"] == cell]

    def get_servers(self):
        return {server["name"]: server for server in self.run_json("server-admin", "list")}

    def get_status(self):
        return self.run_json("status")

    def get_volume(self, name):
        return self.run_json("volume", "show", name)

    def create_volume(self, name, size="64M", *arguments):
        return self.run_json("volume", "create", name, "--size", size, *arguments)

    def wait_until_healthy(self, timeout_seconds=120):
        self.run("status", "--wait", timeout_seconds, "--volumes-only")

    def get_uri(self, volume_name):
        return f"nbd+unix:///{volume_name}?socket={self.socket}"

    def attach_volume(self, volume_name, *options, name="test", gateway=GATEWAY_NAME):
        """Returns the export name of the attachment's token."""
        return self.run_json("volume", "attach", volume_name, "--name", name, "--gateway", gateway,
                             *options)["export"]

    def inspect_volume(self, volume_name):
        """Like get_volume, but waits until the primary has answered for the attachments."""
        def get_inspected_volume():
            volume = self.get_volume(volume_name)
            return volume["attachments"] is not None and volume
        return wait_until(get_inspected_volume, f"the attachments of {volume_name} are known")

    def get_attachments(self, volume_name):
        return self.inspect_volume(volume_name)["attachments"]

    def get_roles(self, volume_name):
        """Returns the sorted roles of the volume's attachments."""
        return sorted(entry["role"] for entry in self.get_attachments(volume_name))

    def wait_for_roles(self, volume_name, *roles):
        wait_until(lambda: self.get_roles(volume_name) == list(roles), f"the roles are {roles}")

    def open_export(self, export_name):
        """Returns a libnbd handle. A bare name gets a token, whose earlier connection closes."""
        if is_bare_name(export_name):
            export_name = self.attach_volume(export_name, "--preempt")
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri(export_name))
        return handle

    @contextlib.contextmanager
    def connect(self, export_name):
        """As open_export, but disconnects and detaches afterwards."""
        handle = self.open_export(export_name)
        yield handle
        handle.shutdown()
        if is_bare_name(export_name):
            self.run("volume", "detach", export_name, "test")

    def write_volume(self, name, data, offset=0):
        with self.connect(name) as handle:
            for start in range(0, len(data), 4 * MIB):
                handle.pwrite(data[start:start + 4 * MIB], offset + start)

    def read_volume(self, name, length, offset=0):
        with self.connect(f"{name}+ro" if is_bare_name(name) else name) as handle:
            return b"".join(handle.pread(min(4 * MIB, length - start), offset + start)
                            for start in range(0, length, 4 * MIB))

    def read_byte(self, name):
        """Returns the value with which the first block is filled."""
        (byte,) = set(self.read_volume(name, 4 * KIB))
        return byte

    def print_logs(self, line_count=25):
        for path in sorted((self.directory / "logs").glob("*.log")):
            lines = path.read_text(errors="replace").splitlines()
            print(f"--- {path.name}", *lines[-line_count:], sep="\n")
