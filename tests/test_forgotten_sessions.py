"""A volume's table of NBD sessions is bounded, and evicts the oldest."""

import subprocess
import time

from gateways import Gateway
from harness import KIB
from nbd_tools import start_qemu, try_write
from proxies import start_single_process_proxy
from raw_nbd import RawClient

MAX_SESSION_COUNT = 256


def write_without_disconnect(gateway, export_name):
    with RawClient(gateway.address) as client:
        assert client.open_export(export_name)
        client.send_write(0, b"\x22" * 4 * KIB)
        assert client.receive_error_number() == 0


def test_fenced_tag_never_writes_through_a_second_gateway_after_many_writers(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, reconnect_seconds=20, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        first.stop()
        for index in range(MAX_SESSION_COUNT):
            write_without_disconnect(second, f"disk+writer{index}")
        assert not guest.write(0xaa)
        guest.process.kill()
        refusal = subprocess.run(["qemu-img", "info", second.get_uri("disk+vm")],
                                 capture_output=True)
        assert b"buddy volume forget-clients disk" in refusal.stderr
        cluster.run("volume", "forget-clients", "disk")
        assert try_write(second.get_uri("disk+vm"), 0x33)


def test_guest_that_is_fenced_after_forget_clients_cannot_write(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    with (Gateway(cluster, name="first") as first, Gateway(cluster) as second,
          start_single_process_proxy(first, second) as proxy, start_qemu(proxy) as guest):
        assert guest.write(0x11)
        time.sleep(3)  # The primary has stopped waiting for the clients of an earlier epoch.
        first.kill()
        cluster.run("volume", "forget-clients", "disk")
        assert try_write(second.get_uri("disk+replacement"), 0x22)
        assert not guest.write(0x33)
    assert cluster.read_volume("disk+check", 1) == b"\x22"
