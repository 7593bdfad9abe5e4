"""A client's rights when it changes its gateway, or cannot be told from another client."""

import contextlib
import glob
import os

import pytest

from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu, try_write
from proxies import start_single_process_proxy


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


def is_writable(uri):
    with connect_uri(uri) as handle:
        return not handle.is_read_only()


@pytest.mark.parametrize("destination_name", ["disk+destination", "disk"])
def test_second_guest_is_read_only_after_a_failed_migration(cluster, destination_name):
    # With this policy, an untagged client is anonymous, as one on another host is.
    with (Gateway(cluster) as gateway, start_qemu(gateway) as holder,
          Gateway(cluster, name="third", multi_connection="never") as remote):
        assert holder.write(0x11)
        cluster.run("volume", "allow-handover", "disk", "--timeout", "10s")
        with start_qemu(remote, export_name=destination_name) as killed_destination:
            assert "read 4096/4096" in killed_destination.run("read 0 4k")
        wait_until(lambda: not is_writable(remote.get_uri("disk+probe")), "the permit has expired")
        assert holder.write(0x12)
        results = try_write(remote.get_uri("disk"), 0xaa), holder.write(0x13)
        assert results == (False, True)


@pytest.mark.parametrize("changes_gateway", [
    False, pytest.param(True, marks=known_bug("the moved holder uses up the permit"))])
def test_standby_survives_a_move_of_the_holder(cluster, changes_gateway):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, reconnect_seconds=30, export_name="disk+source") as source):
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(second, export_name="disk+destination") as destination:
            first.kill()
            if not changes_gateway:
                first.start()
            assert source.write(0x12)
            has_written = destination.write(0x22)
            with check_known_bug():
                assert has_written


def test_destination_with_the_tag_of_a_disconnected_source_uses_up_the_permit(cluster):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_qemu(first, export_name="disk+vm") as source):
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(second, export_name="disk+other") as other:
            first.kill()
            with start_qemu(second, export_name="disk+vm") as destination:
                first.start()
                assert source.write(0x12)
                assert destination.write(0x22)
                assert not source.write(0x13)
                assert not other.write(0xaa)
                assert destination.write(0x23)


@pytest.mark.parametrize("writes_through_second", [
    False, pytest.param(True, marks=known_bug("a tag's own write fences its earlier session"))])
def test_tagged_guest_returns_to_its_first_gateway(cluster, writes_through_second):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, reconnect_seconds=10, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        first.kill()
        assert "4096/4096" in guest.run("write 0 4k" if writes_through_second else "read 0 4k")
        first.start()
        second.kill()
        has_written = guest.write(0x13)
        with check_known_bug():
            assert has_written


@pytest.mark.parametrize("has_expired", [False, True])
def test_handover_uses_up_a_renewed_permit(cluster, has_expired):
    with Gateway(cluster) as gateway, start_qemu(gateway) as source:
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateway) as destination:
            assert "read 4096/4096" in destination.run("read 0 4k")
            if has_expired:
                cluster.run("volume", "allow-handover", "disk", "--timeout", "1s")
                wait_until(lambda: not cluster.get_volume("disk")["handover_seconds"],
                           "the permit has expired")
            cluster.run("volume", "allow-handover", "disk")
            with start_qemu(gateway) as other:
                assert "read 4096/4096" in other.run("read 0 4k")
                assert destination.write(0x22)
                assert (other.write(0xaa), destination.write(0x23)) == (False, True)


def test_moved_guest_keeps_its_volume_while_it_only_reads(cluster):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, reconnect_seconds=30, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        first.kill()
        assert "read 4096/4096" in guest.run("read 0 4k")
        assert not try_write(cluster.get_uri("disk"), 0x22)
        assert not try_write(second.get_uri("disk"), 0x22)
        assert guest.write(0x12)


@pytest.mark.parametrize("policy", ["local", pytest.param("never", marks=known_bug(
    "an anonymous reconnect that only reads looks like another client", is_intermittent=True))])
def test_untagged_guest_keeps_its_volume_while_its_new_session_only_reads(cluster, policy):
    with (Gateway(cluster, multi_connection=policy) as gateway,
          start_qemu(gateway, reconnect_seconds=30) as guest):
        assert guest.write(0x11)
        gateway.kill()
        session_paths = glob.glob(f"{gateway.address}*.sessions")
        assert session_paths
        for path in session_paths:
            os.unlink(path)
        gateway.start()
        assert "read 4096/4096" in guest.run("read 0 4k")
        gateway.kill()
        gateway.start()
        assert "read 4096/4096" in guest.run("read 0 4k")
        has_other_written = try_write(cluster.get_uri("disk+other"), 0x22)
        with check_known_bug():
            assert not has_other_written
        assert guest.write(0x12)


def test_moved_guest_keeps_its_volume_through_a_failover_until_it_ends(cluster):
    with Gateway(cluster) as first, Gateway(cluster, name="third") as second:
        with start_qemu(first, export_name="disk+vm") as guest:
            assert guest.write(0x11)
        wait_until(lambda: is_writable(cluster.get_uri("disk")), "the first gateway has detached")
        with connect_uri(second.get_uri("disk+reader")):
            with start_qemu(second, export_name="disk+vm") as guest:
                cluster.kill(cluster.get_volume("disk")["primary"])
                assert not try_write(cluster.get_uri("disk"), 0x22)
            wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "the volume is free")


@known_bug("behind a proxy, an idle guest and a killed one look alike", is_intermittent=True)
def test_idle_guest_behind_a_proxy_keeps_its_volume_after_a_gateway_restart(cluster):
    with (Gateway(cluster) as gateway, start_single_process_proxy(gateway) as proxy,
          start_qemu(proxy, reconnect_seconds=30, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        gateway.stop()
        gateway.start()
        has_other_written = try_write(cluster.get_uri("disk"), 0x22)
        with check_known_bug():
            assert not has_other_written


def test_handover_uses_up_a_permit_that_replaced_an_expired_one(cluster):
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        with cluster.connect("disk") as source:
            source.pwrite(SECTOR, 0)
            cluster.run("volume", "allow-handover", "disk")
            destination = stack.enter_context(start_qemu(gateway))
            assert "read 4096/4096" in destination.run("read 0 4k")
            cluster.run("volume", "allow-handover", "disk", "--timeout", "1s")
            wait_until(lambda: not cluster.get_volume("disk")["handover_seconds"],
                       "the permit has expired")
            cluster.run("volume", "allow-handover", "disk")
            other = stack.enter_context(start_qemu(gateway))
            assert "read 4096/4096" in other.run("read 0 4k")
        wait_until(lambda: "gateway-1" not in (cluster.get_volume("disk")["holder"] or ""),
                   "the source has detached")
        assert destination.write(0x22)
        assert not other.write(0xaa)


def test_renewed_permit_admits_no_client_after_its_handover(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway) as source:
        assert source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateway) as destination:
            assert "read 4096/4096" in destination.run("read 0 4k")
            cluster.run("volume", "allow-handover", "disk")
            assert destination.write(0x22)
            assert not try_write(cluster.get_uri("disk"), 0x33)
            assert destination.write(0x23)
            cluster.run("volume", "allow-handover", "disk")
            assert try_write(cluster.get_uri("disk"), 0x33)


@pytest.mark.parametrize("options", [
    pytest.param({}, id="local"),
    pytest.param({"multi_connection": "never"}, id="remote",
                 marks=known_bug("the killed destination may still reconnect"))])
def test_repeated_migration_with_the_same_tag_writes_after_a_revocation(cluster, options):
    with (Gateway(cluster) as first, Gateway(cluster, name="third", **options) as second,
          start_qemu(first, export_name="disk+vm") as source):
        assert source.write(1)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(second, export_name="disk+vm") as killed_destination:
            assert "read 4096/4096" in killed_destination.run("read 0 4k")
        cluster.run("volume", "allow-handover", "disk", "--revoke")
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(second, export_name="disk+vm") as destination:
            assert "read 4096/4096" in destination.run("read 0 4k")
            assert source.write(2)
            is_written = destination.write(3)
            assert source.write(4) != is_written
    with check_known_bug():
        assert is_written
