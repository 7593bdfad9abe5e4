"""A rollback or a deletion without `--force` observes the readers that are not connected to the
primary."""

import contextlib

import pytest

from gateways import Gateway
from harness import connect_uri
from nbd_tools import start_qemu_io, try_write

WRITTEN_BYTE = 0x11


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk", "1M")
    started.run("snapshot", "create", "disk@empty")
    return started


@pytest.fixture(params=["read_only_export", "void_claim"])
def start_reader(request, cluster):
    """Returns a context manager for a QEMU that cannot write, and has read another's write."""
    @contextlib.contextmanager
    def start_qemu_reader(gateway, export_name="disk+reader"):
        block = bytes([WRITTEN_BYTE]) * 4096
        with contextlib.ExitStack() as stack:
            with connect_uri(cluster.get_uri("disk+writer")) as writer:
                if request.param == "read_only_export":
                    writer.pwrite(block, 0)
                reader = stack.enter_context(
                    start_qemu_io(gateway.get_qemu_options(export_name), "--read-only"))
                writer.pwrite(block, 0)
            check_first_block(reader, WRITTEN_BYTE)
            yield reader
    return start_qemu_reader


def check_first_block(reader, expected_byte):
    output = reader.run(f"read -P {expected_byte} 0 4k")
    assert "read 4096/4096" in output and "failed" not in output


def check_refusal(cluster, *arguments):
    result = cluster.run("volume", *arguments, check=False)
    assert result.returncode != 0
    assert "is attached" in result.stderr


def test_reader_of_a_killed_gateway_counts_after_another_client(cluster, start_reader):
    with Gateway(cluster) as gateway:
        with start_reader(gateway) as reader:
            gateway.kill()
            assert try_write(cluster.get_uri("disk"), WRITTEN_BYTE)
            check_refusal(cluster, "delete", "disk")
            gateway.start()
            check_refusal(cluster, "rollback", "disk@empty")
            check_first_block(reader, WRITTEN_BYTE)
        cluster.run("volume", "rollback", "disk@empty")


@pytest.mark.parametrize("export_name", ["disk+reader", "disk"])
def test_reader_that_may_reconnect_prevents_only_an_unforced_rollback(
        cluster, start_reader, export_name):
    # With this policy, the gateway knows no client's process, as with one on another host.
    with Gateway(cluster, multi_connection="never") as gateway:
        with start_reader(gateway, export_name) as reader:
            cluster.run("volume", "resize", "disk", "--size", "1M", "--reconnect")
            check_refusal(cluster, "rollback", "disk@empty")
            cluster.run("volume", "rollback", "disk@empty", "--force")
            cluster.run("volume", "rollback", "disk@empty")
            if export_name != "disk":
                check_first_block(reader, 0)
                reader.process.kill()
                check_refusal(cluster, "rollback", "disk@empty")
        cluster.run("snapshot", "delete", "disk@empty")
        cluster.run("volume", "delete", "disk")
