"""Handovers between NBD clients, and a resize that reaches a connected one."""

import time

import nbd
import pytest

from gateways import Gateway
from harness import MIB, connect_uri, wait_until
from nbd_tools import run_tool, start_qemu, try_write


@pytest.fixture
def gateway(cluster):
    cluster.create_volume("disk")
    with Gateway(cluster) as started:
        yield started


@pytest.mark.parametrize("is_same_gateway", [False, True])
def test_first_write_of_destination_fences_source(cluster, gateway, is_same_gateway):
    uri = gateway.get_uri("disk") if is_same_gateway else cluster.get_uri("disk")
    with start_qemu(gateway) as source:
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        assert 590 <= cluster.get_volume("disk")["handover_seconds"] <= 600
        run_tool("qemu-img", "info", uri)
        with connect_uri(uri) as destination:
            assert source.write(0x12)
            assert destination.pread(512, 0) == b"\x12" * 512
            start_time = time.monotonic()
            destination.pwrite(b"d" * 512, 0)
            print(f"first write: {(time.monotonic() - start_time) * 1000:.1f} ms")
            assert cluster.get_volume("disk")["handover_seconds"] == 0
            assert not source.write(0x13)
            assert destination.pread(512, 0) == b"d" * 512


def test_killed_destination_leaves_source_running_and_permit_in_force(cluster, gateway):
    with start_qemu(gateway) as source, Gateway(cluster, name="third") as other_gateway:
        assert source.write(0x10)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(other_gateway):
            assert cluster.get_volume("disk")["standbys"]
        wait_until(lambda: not cluster.get_volume("disk")["standbys"], "the standby has left")
        assert source.write(0x11)
        assert try_write(other_gateway.get_uri("disk"), 0x22)


def test_revoked_permit_leaves_source_running(cluster, gateway):
    with start_qemu(gateway) as source:
        assert source.write(0x10)
        assert "0 s" in cluster.run_failing("volume", "allow-handover", "disk", "--timeout", "0")
        assert "absent" in cluster.run_failing("volume", "allow-handover", "absent")
        cluster.run("volume", "allow-handover", "disk", "--timeout", "1m")
        with cluster.connect("disk") as destination:
            destination.pread(512, 0)
            destination.flush()
            assert len(cluster.get_volume("disk")["standbys"]) == 1
            cluster.run("volume", "allow-handover", "disk", "--revoke")
            assert cluster.get_volume("disk")["handover_seconds"] == 0
            with pytest.raises(nbd.Error, match="not permitted"):
                destination.pwrite(b"d" * 512, 0)
        assert not try_write(cluster.get_uri("disk"), 0x22)
        assert source.write(0x11)


def test_resize_reconnects_only_that_volumes_clients(cluster, gateway):
    cluster.create_volume("other")
    with start_qemu(gateway) as qemu, connect_uri(gateway.get_uri("other")) as other:
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        assert qemu.write(0x11)
        assert "failed" not in qemu.run("truncate 128M")
        assert "wrote 4096/4096" in qemu.run("write -P 0x22 127M 4k")
        other.pwrite(b"x" * 512, 0)
    assert cluster.read_volume("disk", 512, 127 * MIB) == b"\x22" * 512
