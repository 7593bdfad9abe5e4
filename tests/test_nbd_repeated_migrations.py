"""A guest keeps its tag through several gateways, and has not written since its first move."""

import contextlib

import pytest

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_qemu, try_write

EXPORT_NAME = "disk+vm"
# With "never", a gateway ignores its clients' processes, as it must for remote ones.
POLICIES = ["local", "never"]


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


@pytest.fixture
def policy():
    return "local"


@pytest.fixture
def gateways(cluster, policy):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(Gateway(cluster, name=f"host-{index}", multi_connection=policy))
               for index in range(3)]


@pytest.fixture
def moved_guest(cluster, gateways):
    """Has only read through gateways[1]. Its tag wrote last through gateways[0]."""
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as killed_guest:
        assert killed_guest.write(0x11)
    wait_until(lambda: is_writable(cluster), "gateways[0] has detached")
    with start_qemu(gateways[1], export_name=EXPORT_NAME) as guest:
        assert "read 4096/4096" in guest.run("read 0 4k")
        yield guest


def is_writable(cluster):
    with cluster.connect("disk") as handle:
        return not handle.is_read_only()


def allow_handover(cluster):
    cluster.run("volume", "allow-handover", "disk")


def wait_until_detached(cluster, gateway):
    def has_detached():
        # `holder` also names a gateway with only a broken session, which `standbys` then lists.
        volume = cluster.get_volume("disk")
        holder = volume["holder"] or ""
        return f"(pid {gateway.process.pid})" not in holder or holder in volume["standbys"]

    wait_until(has_detached, "the source's gateway has detached")


def migrate_during_first_write(cluster, source, destination_gateway):
    """Returns whether the destination can write after `source` has written under the permit."""
    allow_handover(cluster)
    with start_qemu(destination_gateway, export_name=EXPORT_NAME) as destination:
        assert source.write(0x22)
        return destination.write(0x33)


@pytest.mark.parametrize("command", ["write", "read"])
def test_guest_migrates_back_to_the_gateway_of_its_killed_source(cluster, gateways, command):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as source:
        assert "4096/4096" in source.run(f"{command} 0 4k")
        allow_handover(cluster)
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as guest:
            source.process.kill()
            source.process.wait()
            wait_until_detached(cluster, gateways[0])
            has_destination_written = migrate_during_first_write(cluster, guest, gateways[0])
    assert has_destination_written


def test_second_permit_survives_the_first_write_of_the_first_destination(cluster, gateways):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as source:
        assert source.write(0x11)
        allow_handover(cluster)
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as guest:
            source.send("quit")
            wait_until_detached(cluster, gateways[0])
            has_destination_written = migrate_during_first_write(cluster, guest, gateways[2])
    assert has_destination_written


def test_permit_just_after_an_idle_source_has_ended_is_for_the_next_migration(cluster, gateways):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as source:
        assert source.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        allow_handover(cluster)
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as guest:
            source.process.kill()
            source.process.wait()
            assert migrate_during_first_write(cluster, guest, gateways[2])


@pytest.mark.parametrize("policy", POLICIES)
def test_source_reconnects_beside_a_destination_whose_permit_has_expired(cluster, gateways):
    with start_qemu(gateways[0], 30, EXPORT_NAME) as source:
        assert source.write(0x11)
        allow_handover(cluster)
        with start_qemu(gateways[1], 30, EXPORT_NAME) as destination:
            cluster.run("volume", "allow-handover", "disk", "--timeout", "1s")
            wait_until(lambda: not cluster.get_volume("disk")["handover_seconds"],
                       "the permit has expired")
            cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
            assert "read 4096/4096" in destination.run("read 0 4k")
            assert source.write(0x22)
            assert destination.write(0x33)


@pytest.mark.parametrize("policy", POLICIES)
def test_second_guest_with_the_tag_cannot_write_through_the_first_gateway(gateways, moved_guest):
    uri = gateways[0].get_uri(EXPORT_NAME)
    assert not try_write(uri, 0xaa)
    moved_guest.process.kill()
    wait_until(lambda: try_write(uri, 0xbb), "the tag has written through gateways[0]")


@pytest.mark.parametrize("policy", POLICIES)
def test_second_guest_with_the_tag_cannot_write_through_a_gateway_where_it_only_read(
        cluster, gateways, moved_guest):
    moved_guest.process.kill()
    wait_until(lambda: is_writable(cluster), "gateways[1] has released the volume")
    with start_qemu(gateways[2], export_name=EXPORT_NAME) as guest:
        assert not try_write(gateways[1].get_uri(EXPORT_NAME), 0xaa)
        assert guest.write(0x12)


@pytest.mark.usefixtures("moved_guest")
def test_second_guest_with_the_tag_cannot_write_after_a_failover(cluster, gateways):
    cluster.kill(cluster.get_volume("disk")["primary"])
    has_other_written = try_write(gateways[2].get_uri(EXPORT_NAME), 0xaa)
    assert not has_other_written
