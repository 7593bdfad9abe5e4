"""Another client's first write follows the handshake of the holder's reconnect."""

import contextlib
import errno

from gateways import Gateway
from harness import SECTOR, wait_until
from raw_nbd import RawClient

# Each volume is one attempt at the race.
VOLUME_COUNT = 16


def write_after_reconnect(cluster, holder_gateway, volume_name, stack):
    """Returns the client whose write awaits its reply. `stack` closes it and the holder."""
    def is_writable():
        with cluster.connect(f"{volume_name}+probe") as handle:
            return not handle.is_read_only()

    cluster.create_volume(volume_name, "1M")
    with RawClient(holder_gateway.address) as broken:
        assert broken.open_export(f"{volume_name}+vm")
        broken.send_write(0, SECTOR)
        assert broken.receive_error_number() == 0
    wait_until(is_writable, "the holder counts as disconnected")
    other_client = stack.enter_context(RawClient(cluster.socket))
    assert other_client.open_export(f"{volume_name}+other")
    holder = stack.enter_context(RawClient(holder_gateway.address))
    assert holder.open_export(f"{volume_name}+vm")
    other_client.send_write(0, SECTOR)
    return other_client


def test_holder_keeps_its_volume_as_soon_as_it_has_reconnected(create_cluster):
    cluster = create_cluster("--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    # With "never", the gateway ignores the holder's process, as it must for a remote one.
    with Gateway(cluster, multi_connection="never") as gateway, contextlib.ExitStack() as stack:
        clients = [write_after_reconnect(cluster, gateway, f"disk-{index}", stack)
                   for index in range(VOLUME_COUNT)]
        error_numbers = [client.receive_error_number() for client in clients]
    assert set(error_numbers) <= {0, errno.EPERM}
    assert error_numbers == VOLUME_COUNT * [errno.EPERM]
