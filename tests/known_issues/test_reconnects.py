"""Known issues of clients that reconnect."""

import contextlib

from gateways import Gateway
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import REFUSAL_SECONDS, start_qemu, start_qemu_io, start_tool, try_write


@known_bug("the disconnect command of a remote re-exporter looks like that of a tool")
def test_guest_of_a_restarted_remote_reexporter_does_not_count_as_new(cluster, disk):
    path = cluster.directory / "reexported.sock"

    @contextlib.contextmanager
    def start_reexporter():
        with start_tool("qemu-nbd", "--persistent", "-f", "raw", "-k", path, uri) as process:
            wait_until(lambda: process.poll() is not None or cluster.get_roles("disk"),
                       "qemu-nbd has opened the volume or failed")
            yield
            process.terminate()
            process.wait()

    with Gateway(cluster, "tcp") as gateway, contextlib.ExitStack() as stack:
        uri = gateway.get_uri("disk")
        with start_reexporter():
            guest = stack.enter_context(start_qemu_io(
                f"driver=nbd,server.type=unix,server.path={path},"
                f"reconnect-delay={10 * REFUSAL_SECONDS}"))
            assert guest.write(1)
        has_other_written = try_write(uri, 2)
        with start_reexporter():
            has_guest_written = guest.write(1)
    with check_known_bug():
        assert not (has_other_written and has_guest_written)


@known_bug("the primary asks the gateway's former process, which no longer exists")
def test_resize_succeeds_for_an_idle_guest_of_a_restarted_gateway(cluster, gateway):
    with start_qemu(gateway, 30, gateway.attach_volume()) as guest:
        assert guest.write(1)
        gateway.restart()
        result = cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect",
                             check=False)
    with check_known_bug():
        assert result.returncode == 0, result.stderr
