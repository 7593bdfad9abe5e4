"""The replacement of a killed idle guest whose session an earlier release has recorded."""

from gateways import Gateway
from nbd_tools import start_qemu, try_write
from test_upgraded_idle_guest import upgrade_gateway


def test_killed_upgraded_guest_is_replaced_at_once(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with Gateway(cluster) as gateway:
        with start_qemu(gateway) as guest:
            assert guest.write(0x11)
            upgrade_gateway(gateway, former_version=2)
            assert not try_write(gateway.get_uri("disk"), 0x22)
        has_replacement_written = try_write(gateway.get_uri("disk"), 0x33)
    assert has_replacement_written
