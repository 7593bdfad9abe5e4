"""The effect of a volume's records of earlier NBD clients on later ones."""

import nbd
import pytest

from gateways import Gateway
from harness import connect_uri, wait_until
from nbd_tools import start_qemu, try_write
from proxies import start_single_process_proxy


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


@pytest.mark.parametrize("export_name", ["disk+new", "disk"])
def test_gateway_survives_a_client_that_needs_a_tag(cluster, export_name):
    # With this policy, an untagged client is anonymous, as one on another host is.
    with Gateway(cluster, multi_connection="never") as gateway, start_qemu(gateway) as reader:
        assert try_write(gateway.get_uri("disk+writer"), 0x22)
        assert try_write(gateway.get_uri(export_name), 0x33) == (export_name != "disk")
        assert "read 4096/4096" in reader.run("read 0 4k")


def test_forgetting_a_killed_anonymous_client_admits_later_ones(cluster):
    with Gateway(cluster, multi_connection="never") as gateway:
        with start_qemu(gateway) as killed_guest:
            assert killed_guest.write(0x11)
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")
        assert not try_write(gateway.get_uri("disk"), 0x33)
        gateway.stop()
        gateway.find_session_file().unlink()
        gateway.start()
        assert not try_write(gateway.get_uri("disk"), 0x33)
        cluster.run("volume", "forget-clients", "disk")
        assert try_write(gateway.get_uri("disk"), 0x33)


def test_forgetting_an_anonymous_last_writer_admits_every_later_one(cluster):
    with Gateway(cluster, multi_connection="never") as gateway:
        with start_qemu(gateway) as killed_guest:
            assert killed_guest.write(0x11)
        gateway.stop()
        gateway.find_session_file().unlink()
        gateway.start()
        cluster.run("volume", "forget-clients", "disk", "--force")
        for pattern in (0x22, 0x33, 0x44):
            assert try_write(gateway.get_uri("disk"), pattern)


@pytest.mark.parametrize("has_written", [True, False])
def test_tag_writes_after_its_former_gateway_has_returned(cluster, has_written):
    with Gateway(cluster) as former, Gateway(cluster, name="third") as current:
        with start_qemu(former, export_name="disk+vm") as crashed_guest:
            assert not has_written or crashed_guest.write(0x11)
            former.kill()
        wait_until(lambda: try_write(current.get_uri("disk+vm"), 0x22), "the guest has moved")
        former.start()
        # The volume gets the former gateway's updates before it admits this client.
        with connect_uri(former.get_uri("disk+probe")):
            pass
        assert try_write(current.get_uri("disk+vm"), 0x33)


@pytest.mark.parametrize("reader_count", [16, 256])
def test_fenced_guest_stays_fenced_after_many_other_clients(cluster, reader_count):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        first.kill()
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")
        for index in range(reader_count):
            # It closes without NBD_CMD_DISC, as fio does.
            nbd.NBD().connect_uri(cluster.get_uri(f"disk+reader{index}"))
        assert not guest.write(0xaa)
