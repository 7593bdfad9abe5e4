"""Runs NBD client programs from tests."""

import contextlib
import json
import re
import subprocess

import nbd

# How long QEMU retries before a test concludes that it is refused.
REFUSAL_SECONDS = 2


def run_tool(*arguments, **options):
    """Returns the standard output of a program that must succeed."""
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=300,
                            **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout} {result.stderr}"
    return result.stdout


@contextlib.contextmanager
def start_tool(*arguments, **options):
    """Yields a background process, and kills it afterwards if it is still running."""
    with subprocess.Popen(list(map(str, arguments)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def get_map(uri):
    """Returns (offset, length, description) for each extent of the export."""
    extents = json.loads(run_tool("nbdinfo", "--map", "--json", uri))
    return [(extent["offset"], extent["length"], extent["description"]) for extent in extents]


def get_reconnecting_options(socket, volume_name):
    """Returns QEMU's block options for an export that it reconnects to."""
    return (f"driver=nbd,server.type=unix,server.path={socket},export={volume_name},"
            "reconnect-delay=120,discard=unmap")


def try_write(uri, byte):
    """Writes the first block from a new process, and returns whether that succeeded."""
    command = ["qemu-io", "-f", "raw", "-c", f"write -P {byte} 0 4k", uri]
    return subprocess.run(command, capture_output=True).returncode == 0


def try_connect(uri):
    """Returns a writable handle, or None where QEMU would repeat its reconnect."""
    handle = nbd.NBD()
    with contextlib.suppress(nbd.Error):
        handle.connect_uri(uri)
        return handle.shutdown() if handle.is_read_only() else handle
    return None


def get_refusal(uri):
    """Returns the message of a handshake that the gateway must refuse by its policy."""
    result = subprocess.run(["qemu-img", "info", "-f", "raw", uri], capture_output=True, text=True)
    assert result.returncode != 0 and "Denied by server" in result.stderr, result
    return result.stderr


class QemuIo:
    """An interactive qemu-io, which reconnects and resends as a guest's QEMU does."""

    def __init__(self, process):
        self.process = process
        self.read_output()

    def read_output(self):
        output = ""
        while not output.endswith("qemu-io> "):
            letter = self.process.stdout.read(1)
            assert letter, f"qemu-io has exited: {output}"
            output += letter
        return output

    def send(self, command):
        print(command, file=self.process.stdin, flush=True)

    def run(self, command):
        self.send(command)
        return self.read_output()

    def write(self, byte):
        return "wrote 4096/4096" in self.run(f"write -P {byte} 0 4k")

    def read(self):
        """Returns the first byte, or None after an error."""
        match = re.search(r"00000000:  (..)", self.run("read -v 0 512"))
        return match and int(match[1], 16)

    def quit(self):
        self.process.communicate("quit\n")

    def kill(self):
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def start_qemu(gateway, reconnect_seconds=REFUSAL_SECONDS, export_name="disk"):
    with start_qemu_io(gateway.get_qemu_options(export_name, reconnect_seconds)) as qemu:
        yield qemu


@contextlib.contextmanager
def start_qemu_io(block_options, *arguments, **options):
    with start_tool("qemu-io", *arguments, "--image-opts", block_options, stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options) as process:
        yield QemuIo(process)
