"""A volume's table of NBD sessions is bounded, and evicts the oldest."""

import subprocess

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
