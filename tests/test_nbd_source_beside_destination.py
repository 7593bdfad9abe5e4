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


def wait_for_detach(cluster):
    def is_writable():
        with cluster.connect("disk") as handle:
            return not handle.is_read_only()

    wait_until(is_writable, "the holder's gateway has detached")


def kill_guest(guest):
    guest.process.kill()
    guest.process.wait()


@pytest.fixture
def source(cluster, gateways):
    """Is connected to gateways[1], and has a permit. Its tag wrote last through gateways[0]."""
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as killed_guest:
        assert killed_guest.write(0x11)
    wait_for_detach(cluster)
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


@pytest.fixture
def revoked_migration(cluster, gateways):
    """The holder at gateways[0], and its destination at gateways[1]."""
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as holder:
        assert holder.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as destination:
            cluster.run("volume", "allow-handover", "disk", "--revoke")
            yield holder, destination


@pytest.mark.parametrize("policy", ["local"])
@known_bug("the revoked destination counts as the tag's connection", is_intermittent=True)
def test_killed_source_starts_again_beside_a_revoked_destination(
        cluster, gateways, revoked_migration):
    holder, destination = revoked_migration
    kill_guest(holder)
    has_written = try_write(gateways[0].get_uri(EXPORT_NAME), 0x22)
    with check_known_bug():
        assert has_written
    wait_for_detach(cluster)
    assert not destination.write(0x33)


@pytest.mark.parametrize("policy", ["local"])
def test_revoked_destination_writes_only_after_its_source_has_left(gateways, revoked_migration):
    holder, destination = revoked_migration
    assert not try_write(gateways[2].get_uri(EXPORT_NAME), 0x22)
    assert not destination.write(0x33)
    kill_guest(holder)
    assert not try_write(gateways[0].get_uri("disk+other"), 0x44)
    wait_until(lambda: destination.write(0x33), "the destination writes")
    assert not try_write(gateways[0].get_uri(EXPORT_NAME), 0x55)


@pytest.mark.parametrize("policy", ["local"])
def test_no_process_takes_a_running_sources_session_beside_a_revoked_destination(
        gateways, revoked_migration):
    holder, _ = revoked_migration
    gateways[0].stop()
    gateways[0].start()
    assert not try_write(gateways[0].get_uri(EXPORT_NAME), 0x22)
    assert holder.write(0x33)


@pytest.mark.parametrize("policy", ["local"])
@known_bug("the destination's open removes the last writer's record", is_intermittent=True)
def test_moved_source_writes_beside_a_destination_at_its_first_gateway(gateways, source):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as destination:
        has_source_written = source.write(0x22)
        with check_known_bug():
            assert has_source_written
        assert destination.write(0x33)
        assert not source.write(0x44)


@pytest.mark.parametrize("policy", ["local"])
@known_bug("an attach of the owner's tag ignores the moved source", is_intermittent=True)
def test_revoked_destination_does_not_fence_a_moved_source(cluster, gateways, source):
    with start_qemu(gateways[2], export_name=EXPORT_NAME) as destination:
        cluster.run("volume", "allow-handover", "disk", "--revoke")
        has_destination_written = destination.write(0x33)
        with check_known_bug():
            assert not has_destination_written
        assert source.write(0x22)


@pytest.mark.parametrize("policy", ["local"])
@known_bug("a first write revokes only the former users of its own claim", is_intermittent=True)
def test_new_session_of_a_tag_fences_the_earlier_sessions_first_process(cluster, gateways):
    with start_qemu(gateways[0], export_name=EXPORT_NAME) as stale_guest:
        assert stale_guest.write(0x11)
        gateways[0].stop()
        gateways[0].start()
        with start_qemu(gateways[0], export_name=EXPORT_NAME) as second_guest:
            kill_guest(second_guest)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as destination:
            kill_guest(destination)
        with start_qemu(gateways[0], export_name=EXPORT_NAME) as third_guest:
            assert third_guest.write(0x22)
        has_stale_guest_written = stale_guest.write(0x33)
    with check_known_bug():
        assert not has_stale_guest_written
