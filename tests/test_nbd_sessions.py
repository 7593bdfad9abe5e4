"""A client's session outlasts changes to its gateway's settings, files and address."""

import pytest

from gateways import Gateway
from nbd_tools import start_qemu, try_write


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


def test_export_that_is_no_longer_shared_has_one_writer(cluster):
    with (Gateway(cluster, shared_exports=["disk"]) as gateway, start_qemu(gateway) as first,
          start_qemu(gateway) as second):
        assert first.write(0x11) and second.write(0x22)
        gateway.stop()
        gateway.change_settings(shared_exports=[])
        gateway.start()
        for guest in (first, second):
            assert "read 4096/4096" in guest.run("read 0 4k")
        assert [guest.write(0x33) for guest in (first, second, first)] == [True, False, True]


def test_session_file_with_a_zeroed_sector_refuses_every_client(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.stop()
        with gateway.find_session_file().open("r+b") as file:
            file.write(bytes(512))
        gateway.start()
        assert not guest.write(0x12)
        assert not try_write(gateway.get_uri("disk"), 0x22)
