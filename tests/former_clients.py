"""Runs NBD clients of every kind on release 0.3.0, which recorded sessions and not attachments.

    /usr/bin/python3 tests/former_clients.py FORMER_EXECUTABLE tests/fixtures/upgrade/clients.tar.xz

The archive also has the gateway's session files. Never replace it.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

from format_fixture import SERVER_COUNT, write_archive
from gateways import Gateway
from harness import Cluster, wait_until
from nbd_tools import start_qemu, try_write
from proxies import start_proxy

# Each volume's name describes its guest.
CURRENT_NAMES = ["direct", "tagged", "anonymous"]
FENCED_NAMES = [f"fenced-{name}" for name in CURRENT_NAMES]
RECREATED_NAMES = ["recreated-direct", "recreated-anonymous"]
UNWRITTEN_NAME = "unwritten-direct"
GUEST_BYTE, SUCCESSOR_BYTE = 0x11, 0x22


def get_export_name(name):
    return f"{name}+vm" if name.endswith("tagged") else name


def start_former_clients(cluster, gateway, stack):
    """Returns each volume's guest. `gateway` must be running the former release."""
    proxy = stack.enter_context(start_proxy(gateway))
    guests = {}

    def start_guests(names):
        for name in names:
            cluster.create_volume(name, "1M")
            guests[name] = stack.enter_context(start_qemu(
                gateway if name.endswith("direct") else proxy, 5, get_export_name(name)))
            assert name == UNWRITTEN_NAME or guests[name].write(GUEST_BYTE)

    start_guests(FENCED_NAMES + RECREATED_NAMES)
    gateway.kill()
    for name in RECREATED_NAMES:
        cluster.run("volume", "delete", name, "--force")
        cluster.create_volume(name, "1M")
    for name in FENCED_NAMES + RECREATED_NAMES:
        wait_until(lambda: try_write(cluster.get_uri(f"{name}+successor"), SUCCESSOR_BYTE),
                   "another client has written")
    gateway.start()
    start_guests([*CURRENT_NAMES, UNWRITTEN_NAME])
    return guests


def create_archive(executable, archive, directory):
    cluster = Cluster(directory, executable=executable)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        cluster.up("--servers", SERVER_COUNT)
        gateway = stack.enter_context(Gateway(cluster, name="host-a", executable=executable))
        start_former_clients(cluster, gateway, stack)
        cluster.run("control", "backup", directory / "control.backup")
        gateway.stop()
    write_archive(archive, directory, {}, "host-a.sock*.sessions")


if __name__ == "__main__":
    if len(sys.argv) != 3 or Path(sys.argv[2]).exists():
        sys.exit("expected the former executable, and an archive that does not exist yet")
    with tempfile.TemporaryDirectory(prefix="buddy-fixture-") as temporary_directory:
        create_archive(*(Path(path).resolve() for path in (*sys.argv[1:], temporary_directory)))
