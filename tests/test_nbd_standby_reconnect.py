"""A client reconnects during a live migration."""

import contextlib

import nbd
import pytest

from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import get_reconnecting_options, start_qemu, start_qemu_io


@pytest.mark.parametrize("export_name", [
    "disk+vm",
    pytest.param("disk", marks=known_bug("an anonymous standby is refused after its permit"))])
def test_standby_stays_writable_after_its_permit_has_expired(create_cluster, export_name):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")

    def is_read_only(uri):
        with connect_uri(uri) as handle:
            return handle.is_read_only()

    # With this policy, an untagged client is anonymous, as one on another host is.
    with Gateway(cluster, multi_connection="never") as gateway, cluster.connect("disk") as source:
        uri = gateway.get_uri(export_name)
        source.pwrite(SECTOR, 0)
        cluster.run("volume", "allow-handover", "disk", "--timeout", "10s")
        destination = nbd.NBD()
        destination.connect_uri(uri)
        assert not destination.is_read_only()
        wait_until(lambda: is_read_only(gateway.get_uri("disk+probe")), "the permit has expired")
        gateway.stop()
        gateway.start()

        # QEMU rejects a read-only reconnect, and repeats it without end.
        reconnected = nbd.NBD()
        with contextlib.suppress(nbd.Error):
            reconnected.connect_uri(uri)
        with check_known_bug():
            assert reconnected.aio_is_ready()
        assert not reconnected.is_read_only()
        reconnected.pwrite(SECTOR, 0)


@pytest.mark.parametrize("export_name", ["disk+vm", "disk"])
def test_standby_survives_a_reconnect_of_the_holder(create_cluster, export_name):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with (Gateway(cluster, multi_connection="never") as gateway,
          start_qemu(gateway, reconnect_seconds=30, export_name=export_name) as source):
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu_io(get_reconnecting_options(cluster.socket, "disk")) as destination:
            gateway.stop()
            gateway.start()
            assert source.write(0x12)
            assert destination.write(0x22)
