"""Records clients of release 0.3.0 at two gateways, whose rights only the whole records show.

    /usr/bin/python3 tests/former_rights.py FORMER_EXECUTABLE tests/fixtures/upgrade/rights.tar.xz

All clients use a proxy, so that later processes can stand in for them. Never replace the archive.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

from format_fixture import SERVER_COUNT, write_archive
from gateways import Gateway
from harness import Cluster, wait_until
from nbd_tools import start_qemu, start_qemu_io
from proxies import start_proxy

GATEWAY_NAMES = ["host-a", "host-b"]
# The volume with the first identifier. It has a writer at host-a and a reader at host-b.
FIRST_NAME = "remote"
GUEST_BYTE = 0x11


def start_clients(cluster, gateways, stack):
    first, second = (stack.enter_context(start_proxy(gateway)) for gateway in gateways)

    def start_client(proxy, export_name):
        return stack.enter_context(start_qemu(proxy, 5, export_name))

    def start_guest(export_name):
        cluster.create_volume(export_name.partition("+")[0], "1M")
        guest = start_client(first, export_name)
        assert guest.write(GUEST_BYTE)
        return guest

    start_guest(FIRST_NAME)
    reader = stack.enter_context(start_qemu_io(second.get_qemu_options(FIRST_NAME), "-r"))
    assert reader.read() == GUEST_BYTE

    for name in ("deleted", "recreated"):
        start_guest(name)
        cluster.run("volume", "delete", name, "--force")
    cluster.create_volume("recreated", "1M")

    for name in ("permitted", "revoked"):
        start_guest(f"{name}+source")
        cluster.run("volume", "allow-handover", name)
        start_client(second, f"{name}+destination")
    cluster.run("volume", "allow-handover", "revoked", "--revoke")

    guest = start_guest("unmigrated+vm")
    cluster.run("volume", "allow-handover", "unmigrated")
    start_client(second, "unmigrated+vm").kill()
    assert guest.write(GUEST_BYTE)

    # The first gateway never learns that this guest has lost its volume.
    start_guest("moved+vm")
    gateways[0].kill()
    wait_until(lambda: start_client(second, "moved+vm").write(GUEST_BYTE), "the VM has moved")


def create_archive(executable, archive, directory):
    cluster = Cluster(directory, executable=executable)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        cluster.up("--servers", SERVER_COUNT)
        gateways = [stack.enter_context(Gateway(cluster, name=name, executable=executable))
                    for name in GATEWAY_NAMES]
        start_clients(cluster, gateways, stack)
        cluster.run("control", "backup", directory / "control.backup")
        gateways[1].stop()
    write_archive(archive, directory, {}, "host-?.sock*.sessions")


if __name__ == "__main__":
    if len(sys.argv) != 3 or Path(sys.argv[2]).exists():
        sys.exit("expected the former executable, and an archive that does not exist yet")
    with tempfile.TemporaryDirectory(prefix="buddy-fixture-") as temporary_directory:
        create_archive(*(Path(path).resolve() for path in (*sys.argv[1:], temporary_directory)))
