"""Records a gateway's state files with their cluster, in an archive that every later version opens.

    /usr/bin/python3 tests/gateway_state_fixture.py tests/fixtures/upgrade/gateway-state-N.tar.xz

Run it once for each release that changes those files, and never replace an existing archive.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

from format_fixture import SERVER_COUNT, write_archive
from gateways import Gateway
from harness import Cluster
from nbd_tools import start_qemu
from proxies import start_proxy
from vhost_user import STATUS_OK, WRITE, FrontEnd, attach_socket

GUEST_BYTE = 0x11


def create_portable_gateway(cluster):
    """Returns a gateway that stores no path of this machine, and the prefix of its command."""
    gateway = Gateway(cluster, name="host-a", listen=["unix:/proc/self/cwd/host-a.sock"])
    return gateway, ["env", "--chdir", cluster.directory]


def create_archive(archive, directory):
    """The volumes `resumed` and `recreated` have unidentified NBD clients, and `vhost` a socket."""
    cluster = Cluster(directory)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        cluster.up("--servers", SERVER_COUNT)
        gateway, prefix = create_portable_gateway(cluster)
        gateway.start(prefix)
        stack.callback(gateway.kill)
        proxy = stack.enter_context(start_proxy(gateway))
        for name in ("resumed", "recreated", "vhost"):
            cluster.create_volume(name, "1M")
        for name in ("resumed", "recreated"):
            assert stack.enter_context(start_qemu(proxy, 5, name)).write(GUEST_BYTE)
        socket_name = Path(attach_socket(cluster, gateway.name, volume_name="vhost")).name
        guest = stack.enter_context(FrontEnd(str(directory / socket_name)))
        number = guest.submit(WRITE, 0, bytes([GUEST_BYTE]) * 512)
        assert guest.wait_for_result(number)[0] == STATUS_OK
        gateway.kill()

        cluster.run("volume", "delete", "recreated", "--force")
        cluster.create_volume("recreated", "1M")
        cluster.run("control", "backup", directory / "control.backup")
    write_archive(archive, directory, {}, "host-a-state/*")


if __name__ == "__main__":
    if len(sys.argv) != 2 or Path(sys.argv[1]).exists():
        sys.exit("expected one argument: the path of an archive that does not exist yet")
    with tempfile.TemporaryDirectory(prefix="buddy-fixture-") as temporary_directory:
        create_archive(Path(sys.argv[1]).resolve(), Path(temporary_directory))
