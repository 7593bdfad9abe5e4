"""Handovers and takeovers of a volume whose last writer's tag has a second session."""

import contextlib

import pytest

from gateways import Gateway
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu, try_write


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


@pytest.fixture
def source_gateway(cluster):
    with Gateway(cluster, name="source") as gateway:
        yield gateway


@pytest.fixture
def destination_gateway(cluster):
    with Gateway(cluster, name="destination") as gateway:
        yield gateway


@pytest.fixture
def idle_source(cluster, source_gateway):
    """The holder, which has not reconnected since its gateway restarted."""
    with start_qemu(source_gateway, 10, "disk+vm") as source:
        assert source.write(0x11)
        source_gateway.stop()
        source_gateway.start()
        # The refusal waits until the gateway has reported its idle holder.
        wait_until(lambda: not is_writable(cluster), "the idle holder has the volume")
        yield source


@pytest.fixture
def moved_source(cluster, source_gateway):
    """A connected guest that has only read, and whose tag wrote last through another gateway."""
    with Gateway(cluster) as former_gateway:
        with start_qemu(former_gateway, export_name="disk+vm") as killed_guest:
            assert killed_guest.write(0x11)
        wait_until(lambda: is_writable(cluster), "former_gateway has detached")
        with start_qemu(source_gateway, export_name="disk+vm") as source:
            assert "read 4096/4096" in source.run("read 0 4k")
            yield source


def is_writable(cluster):
    with cluster.connect("disk") as handle:
        return not handle.is_read_only()


@contextlib.contextmanager
def start_destination_beside_reader(cluster, gateway):
    cluster.run("volume", "allow-handover", "disk")
    with cluster.connect("disk"), start_qemu(gateway, export_name="disk+vm") as destination:
        yield destination


@pytest.mark.usefixtures("idle_source")
def test_destination_with_an_idle_sources_tag_uses_up_the_permit(cluster, destination_gateway):
    with start_destination_beside_reader(cluster, destination_gateway) as destination:
        assert destination.write(0x22)
        has_other_written = try_write(cluster.get_uri("disk+other"), 0xaa)
    assert not has_other_written


def test_revoked_destination_cannot_use_a_later_permit(cluster, idle_source, destination_gateway):
    with start_destination_beside_reader(cluster, destination_gateway) as destination:
        cluster.run("volume", "allow-handover", "disk", "--revoke")
        assert idle_source.write(0x12)
        cluster.run("volume", "allow-handover", "disk")
        has_destination_written = destination.write(0xaa)
    assert not has_destination_written


def test_destination_survives_a_moved_sources_write(cluster, moved_source, destination_gateway):
    with start_destination_beside_reader(cluster, destination_gateway) as destination:
        assert moved_source.write(0x12)
        has_destination_written = destination.write(0x22)
    assert has_destination_written


@pytest.mark.usefixtures("moved_source")
def test_handover_of_a_moved_source_uses_up_a_renewed_permit(cluster, destination_gateway):
    cluster.run("volume", "allow-handover", "disk")
    with start_qemu(destination_gateway, export_name="disk+destination") as destination:
        cluster.run("volume", "allow-handover", "disk")
        assert destination.write(0x22)
        has_other_written = try_write(cluster.get_uri("disk+other"), 0xaa)
    assert not has_other_written


@known_bug("only a session that has written becomes an idle holder")
@pytest.mark.usefixtures("moved_source")
def test_moved_guest_is_an_idle_holder_after_a_gateway_restart(cluster, source_gateway):
    source_gateway.stop()
    source_gateway.start()
    has_other_written = try_write(cluster.get_uri("disk+other"), 0xaa)
    with check_known_bug():
        assert not has_other_written


@pytest.mark.usefixtures("moved_source")
def test_second_guest_with_the_tag_of_a_moved_guest_cannot_write(cluster):
    has_other_written = try_write(cluster.get_uri("disk+vm"), 0xaa)
    assert not has_other_written
