"""A volume's table of NBD sessions is bounded, and evicts the oldest."""

from gateways import Gateway
from harness import KIB
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu
from proxies import start_single_process_proxy
from raw_nbd import RawClient

MAX_SESSION_COUNT = 256


def write_without_disconnect(gateway, export_name):
    with RawClient(gateway.address) as client:
        assert client.open_export(export_name)
        client.send_write(0, b"\x22" * 4 * KIB)
        assert client.receive_error_number() == 0


@known_bug("later sessions that end without DISC evict the record of a fenced tag")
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
        has_written = guest.write(0xaa)
        with check_known_bug():
            assert not has_written
