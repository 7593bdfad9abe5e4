"""Other volumes' clients while unread replies occupy a gateway's memory."""

import contextlib
import subprocess

import pytest

from gateways import Gateway
from harness import MIB, wait_until
from known_bugs import check_known_bug, known_bug
from raw_nbd import COMMAND_READ, COMMAND_WRITE, RawClient

REQUEST_BYTES = 32 * MIB


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@pytest.fixture
def gateway(cluster, sources):
    """Has one unread reply for each export name in `sources`."""
    for name in {"disk", *sources}:
        cluster.create_volume(name.partition("+")[0])
    with Gateway(cluster, total_buffer="128M") as started, contextlib.ExitStack() as stack:
        for name in sources:
            reader = stack.enter_context(RawClient(started.address))
            assert reader.open_export(name)
            reader.send_command(COMMAND_READ, 0, REQUEST_BYTES)
            assert reader.receive_error_number() == 0
        yield started


def run_write(uri, length_bytes):
    """Returns the exit status, which is 124 after a timeout."""
    return subprocess.run(["timeout", "20", "qemu-io", "-f", "raw",
                           "-c", f"write 0 {length_bytes}", uri]).returncode


@pytest.mark.parametrize("sources", ["", "aa", "abc"])
def test_large_write_succeeds(gateway):
    assert run_write(gateway.get_uri("disk"), REQUEST_BYTES) == 0


@pytest.mark.parametrize("sources", ["", "aa", "abc"])
def test_small_write_succeeds_after_a_client_has_closed_during_a_large_one(gateway):
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        client.send_command(COMMAND_WRITE, 0, REQUEST_BYTES, bytes(4096))
    assert run_write(gateway.get_uri("disk"), 4096) == 0


@pytest.mark.parametrize("sources", ["aa", "abc"])
def test_holder_that_closes_during_a_large_write_admits_another_gateway(cluster, gateway):
    with RawClient(gateway.address) as client:
        assert client.open_export("disk")
        client.send_write(0, bytes(4096))
        assert client.receive_error_number() == 0
        client.send_command(COMMAND_WRITE, 0, REQUEST_BYTES, bytes(4096))
    wait_until(lambda: run_write(cluster.get_uri("disk"), 4096) == 0, "the volume is writable")


@known_bug("a paused client with a tag keeps its memory")
@pytest.mark.parametrize("sources", [["a+reader", "b+reader", "c+reader"]])
def test_large_write_succeeds_despite_paused_tagged_readers(gateway):
    exit_status = run_write(gateway.get_uri("disk"), REQUEST_BYTES)
    with check_known_bug():
        assert exit_status == 0
