"""Runs NBD client programs from tests."""

import contextlib
import json
import subprocess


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
