"""Other volumes' clients while unread replies occupy a gateway's memory."""

import contextlib
import subprocess

import pytest

from gateways import Gateway
from harness import MIB
from known_bugs import check_known_bug, known_bug
from raw_nbd import COMMAND_READ, COMMAND_WRITE, RawClient

REQUEST_BYTES = 32 * MIB

for_each_reader_count = pytest.mark.parametrize("reader_count", [
    0, pytest.param(2, marks=known_bug("unread replies keep their memory without a timeout"))])


@pytest.fixture
def gateway(create_cluster, reader_count):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("source")
    cluster.create_volume("disk")
    with Gateway(cluster, total_buffer="128M") as started, contextlib.ExitStack() as stack:
        for _ in range(reader_count):
            reader = stack.enter_context(RawClient(started.address))
            assert reader.open_export("source")
            reader.send_command(COMMAND_READ, 0, REQUEST_BYTES)
            assert reader.receive_error_number() == 0
        yield started


def check_write_succeeds(gateway, length_bytes):
    result = subprocess.run(["timeout", "20", "qemu-io", "-f", "raw",
                             "-c", f"write 0 {length_bytes}", gateway.get_uri("disk")])
    assert result.returncode in (0, 124), "expected success or a timeout"
    with check_known_bug():
        assert result.returncode == 0


@for_each_reader_count
def test_large_write_succeeds(gateway):
    check_write_succeeds(gateway, REQUEST_BYTES)


@for_each_reader_count
def test_small_write_succeeds_after_a_client_has_closed_during_a_large_one(gateway):
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        client.send_command(COMMAND_WRITE, 0, REQUEST_BYTES, bytes(4096))
    check_write_succeeds(gateway, 4096)
