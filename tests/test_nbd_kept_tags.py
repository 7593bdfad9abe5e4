"""Handovers and takeovers of a volume whose last writer's tag has a second session."""

import contextlib

import pytest

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_qemu, try_write
from raw_nbd import RawClient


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
def former_gateway(cluster):
    """The tag wrote last through it, from a guest that has been killed."""
    with Gateway(cluster) as gateway:
        with start_qemu(gateway, export_name="disk+vm") as killed_guest:
            assert killed_guest.write(0x11)
        wait_until(lambda: is_writable(cluster), "former_gateway has detached")
        yield gateway


@pytest.fixture
def moved_source(former_gateway, source_gateway):
    """A connected guest that has only read, and whose tag wrote last through `former_gateway`."""
    with start_qemu(source_gateway, 30, "disk+vm") as source:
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


def close_connections(cluster):
    cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")


@pytest.mark.parametrize("end_gateway", [Gateway.stop, Gateway.kill])
def test_moved_guest_is_an_idle_holder_after_a_gateway_restart(cluster, source_gateway,
                                                               moved_source, end_gateway):
    end_gateway(source_gateway)
    source_gateway.start()
    assert not try_write(cluster.get_uri("disk+other"), 0xaa)
    assert not try_write(source_gateway.get_uri("disk+third"), 0xaa)
    assert moved_source.write(0x12)


def test_moved_guest_is_an_idle_holder_from_a_resize_until_it_ends(cluster, moved_source):
    close_connections(cluster)
    assert not try_write(cluster.get_uri("disk+other"), 0xaa)
    moved_source.process.kill()
    moved_source.process.wait()
    assert is_writable(cluster)


@pytest.mark.usefixtures("moved_source")
def test_tag_of_an_idle_moved_guest_continues_through_another_gateway(cluster):
    close_connections(cluster)
    wait_until(lambda: try_write(cluster.get_uri("disk+vm"), 0x12), "the tag has written")


@pytest.mark.usefixtures("moved_source")
def test_idle_moved_guest_yields_to_a_forced_rollback(cluster):
    cluster.run("snapshot", "create", "disk@old")
    close_connections(cluster)
    wait_until(lambda: cluster.run("volume", "rollback", "disk@old", "--force",
                                   check=False).returncode == 0, "the rollback has succeeded")


@pytest.mark.usefixtures("former_gateway")
def test_moved_client_that_has_closed_is_no_idle_holder_after_a_gateway_restart(cluster):
    with Gateway(cluster, name="direct", multi_connection="direct") as gateway:
        with RawClient(gateway.address) as client:
            assert client.open_export("disk+vm")
            assert not is_writable(cluster)
        wait_until(lambda: is_writable(cluster), "the gateway has seen the close")
        gateway.stop()
        gateway.start()
        assert try_write(gateway.get_uri("disk+other"), 0xaa)


@pytest.mark.usefixtures("moved_source")
def test_second_guest_with_the_tag_of_a_moved_guest_cannot_write(cluster):
    has_other_written = try_write(cluster.get_uri("disk+vm"), 0xaa)
    assert not has_other_written
