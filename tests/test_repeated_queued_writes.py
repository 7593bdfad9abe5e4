"""A shared NBD writer repeats several unanswered writes to one block."""

import struct

import pytest

from gateways import Gateway
from harness import wait_until
from raw_nbd import COMMAND_WRITE, REQUEST_MAGIC, RawClient

BLOCK_BYTES = 4096
OTHER_DATA = b"X" * BLOCK_BYTES
WRITE_COUNT = 3


def send_writes(client, blocks):
    client.socket.sendall(b"".join(
        struct.pack(">IHHQQI", REQUEST_MAGIC, 0, COMMAND_WRITE, cookie, 0, len(data)) + data
        for cookie, data in enumerate(blocks)))


@pytest.mark.parametrize("fault", ["closed_connection", "gateway_crash"])
def test_repetition_of_queued_writes_reverts_no_write(create_cluster, fault):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    other = cluster.open_export(cluster.attach_volume("disk", "--shared", name="other"))
    # The first write is sent at once. The others wait for it, and so could be merged.
    blocks = [bytes([ord("A") + index]) * BLOCK_BYTES for index in range(WRITE_COUNT)]
    with Gateway(cluster) as gateway:
        export_name = gateway.attach_volume("--shared")
        with RawClient(gateway.address) as client:
            assert client.open_export(export_name)
            send_writes(client, blocks)
            wait_until(lambda: other.pread(BLOCK_BYTES, 0) == blocks[-1], "the writes are stored")
            other.pwrite(OTHER_DATA, 0)
            if fault == "gateway_crash":
                gateway.restart()
        with RawClient(gateway.address) as client:
            assert client.open_export(export_name)
            send_writes(client, blocks)
            error_numbers = [client.receive_error_number() for _ in blocks]
    assert other.pread(1, 0) == OTHER_DATA[:1], f"error_numbers={error_numbers}"
