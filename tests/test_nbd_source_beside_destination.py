"""A migration's source writes while a destination with its tag is connected."""

import contextlib

import pytest

from gateways import Gateway
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu, try_write

EXPORT_NAME = "disk+vm"


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


@pytest.fixture
def gateways(cluster, policy):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(Gateway(cluster, name=f"host-{index}", multi_connection=policy))
               for index in range(3)]


@pytest.fixture
def source(cluster, gateways):
    """Is connected to gateways[1], and has a permit. Its tag wrote last through gateways[0]."""
    def is_writable():
        with cluster.connect("disk") as handle:
            return not handle.is_read_only()

    with start_qemu(gateways[0], export_name=EXPORT_NAME) as killed_guest:
        assert killed_guest.write(0x11)
    wait_until(is_writable, "gateways[0] has detached")
    with start_qemu(gateways[1], 5, EXPORT_NAME) as guest:
        cluster.run("volume", "allow-handover", "disk")
        yield guest


# With "never", a gateway ignores its clients' processes, as it must for remote ones.
@pytest.mark.parametrize("policy", ["never"])
def test_remote_source_reconnects_beside_a_revoked_destination(cluster, gateways, source):
    with start_qemu(gateways[2], export_name=EXPORT_NAME):
        cluster.run("volume", "allow-handover", "disk", "--revoke")
        gateways[1].stop()
        gateways[1].start()
        assert source.write(0x22)


@pytest.mark.parametrize("policy", ["never"])
def test_second_remote_guest_is_refused_beside_a_source_and_its_destination(
        cluster, gateways, source):
    with start_qemu(gateways[2], export_name=EXPORT_NAME):
        cluster.run("volume", "allow-handover", "disk", "--revoke")
        assert not try_write(gateways[0].get_uri(EXPORT_NAME), 0x33)
        assert source.write(0x22)


@pytest.mark.parametrize("policy", ["local"])
@known_bug("the revoked destination counts as the tag's connection", is_intermittent=True)
def test_killed_source_starts_again_beside_a_revoked_destination(cluster, gateways):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as killed_guest:
        assert killed_guest.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateways[1], export_name=EXPORT_NAME):
            cluster.run("volume", "allow-handover", "disk", "--revoke")
            killed_guest.process.kill()
            killed_guest.process.wait()
            has_written = try_write(gateways[0].get_uri(EXPORT_NAME), 0x22)
    with check_known_bug():
        assert has_written


@pytest.mark.parametrize("policy", ["local"])
@known_bug("the destination's open removes the last writer's record", is_intermittent=True)
def test_moved_source_writes_beside_a_destination_at_its_first_gateway(gateways, source):
    with start_qemu(gateways[0], export_name=EXPORT_NAME):
        has_source_written = source.write(0x22)
    with check_known_bug():
        assert has_source_written
