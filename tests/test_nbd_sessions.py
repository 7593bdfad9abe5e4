"""A client's session outlasts changes to its gateway's settings, files and address."""

import contextlib
import sys

import nbd
import pytest

from gateways import Gateway
from harness import KIB, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, start_qemu, start_qemu_io, try_write
from proxies import start_single_process_proxy


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


def check_guest_is_fenced(cluster, guest):
    assert not guest.write(0xaa)
    assert cluster.read_volume("disk", 4 * KIB) == b"\x22" * 4 * KIB


def is_writable(cluster):
    with cluster.connect("disk") as handle:
        return not handle.is_read_only()


def write_as_new_client(cluster):
    wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
@pytest.mark.parametrize("has_written", [False, True])
def test_stale_guest_never_overwrites_through_a_second_gateway(cluster, export_name, has_written):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, export_name=export_name) as guest):
        assert not has_written or guest.write(0x11)
        first.kill()
        write_as_new_client(cluster)
        check_guest_is_fenced(cluster, guest)


def test_tagged_guest_continues_through_a_second_gateway_and_frees_its_tag(cluster):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy):
        with start_qemu(proxy, reconnect_seconds=30, export_name="disk+vm") as guest:
            assert guest.write(0x11)
            assert not try_write(second.get_uri("disk+vm"), 0xaa)
            first.kill()
            assert guest.write(0x12)
            guest.process.communicate("quit\n")
        wait_until(lambda: not cluster.get_volume("disk")["is_attached"], "the guest has left")
        write_as_new_client(cluster)
        assert try_write(cluster.get_uri("disk+vm"), 0x33)


def test_fenced_tag_outlasts_a_restart_of_every_server(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway, export_name="disk+vm") as guest:
        assert guest.write(0x11)
        gateway.kill()
    write_as_new_client(cluster)
    servers = list(cluster.get_processes("server"))
    cluster.kill(*servers)
    cluster.start(*servers)
    wait_until(lambda: try_write(cluster.get_uri("disk+new"), 0x22), "the volume serves")
    assert not try_write(cluster.get_uri("disk+vm"), 0xaa)


def test_migration_keeps_the_tag_of_a_guest_that_has_not_written_yet(cluster):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_qemu(first, export_name="disk+vm") as source):
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(second, export_name="disk+vm") as destination:
            assert source.write(0x11)
            assert destination.write(0x22)
            check_guest_is_fenced(cluster, source)


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
def test_stale_guest_never_overwrites_after_a_change_of_the_listen_address(cluster, export_name):
    with Gateway(cluster, "tcp") as gateway, start_qemu(gateway, export_name=export_name) as guest:
        assert guest.write(0x11)
        gateway.stop()
        gateway.change_settings(listen=[f"localhost:{gateway.address[1]}"])
        gateway.start()
        write_as_new_client(cluster)
        check_guest_is_fenced(cluster, guest)


def test_guest_whose_session_file_is_lost_writes_until_another_client_has(cluster):
    def restart_without_session_file():
        gateway.stop()
        gateway.find_session_file().unlink()
        gateway.start()

    with Gateway(cluster) as gateway, start_qemu(gateway, reconnect_seconds=10) as guest:
        for byte in (0x11, 0x12):
            assert guest.write(byte)
            restart_without_session_file()
        write_as_new_client(cluster)
        check_guest_is_fenced(cluster, guest)
        assert try_write(gateway.get_uri("disk"), 0x33)


def test_killed_guests_start_again_and_leave_the_volume_unattached(cluster):
    with Gateway(cluster) as gateway:
        for byte in (0x11, 0x12, 0x13):
            with start_qemu(gateway) as guest:
                assert guest.write(byte)
        wait_until(lambda: not cluster.get_volume("disk")["is_attached"], "the guest has left")
    cluster.run("volume", "delete", "disk")


@pytest.mark.parametrize("has_written, has_proxy", [(False, False), (True, False), (True, True)])
def test_guest_counts_as_attached_while_its_gateway_is_stopped(cluster, has_written, has_proxy):
    cluster.run("snapshot", "create", "disk@empty")
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        server = stack.enter_context(start_single_process_proxy(gateway)) if has_proxy else gateway
        guest = stack.enter_context(start_qemu(server, reconnect_seconds=30))
        assert not has_written or guest.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        if has_proxy or not has_written:
            wait_until(lambda: is_writable(cluster), "the gateway has detached")
        gateway.stop()
        cluster.kill(cluster.get_volume("disk")["primary"])
        cluster.read_volume("disk", 4 * KIB)
        assert "is attached to" in cluster.run_failing("volume", "rollback", "disk@empty")
        cluster.run("snapshot", "delete", "disk@empty")
        assert "is attached to" in cluster.run_failing("volume", "delete", "disk")
        gateway.start()
        assert guest.write(0x12)


def delete_by_force(cluster):
    cluster.run("volume", "delete", "disk", "--force")


def delete_after_another_write(cluster):
    write_as_new_client(cluster)
    cluster.run("volume", "delete", "disk")


def delete_with_an_unused_successor(cluster):
    delete_by_force(cluster)
    cluster.create_volume("disk")
    cluster.run("volume", "delete", "disk")


def delete_without_servers(cluster):
    servers = list(cluster.get_servers())
    cluster.pause(*servers)
    delete_by_force(cluster)
    cluster.resume(*servers)
    cluster.run("status", "--wait", "60s")


@pytest.mark.parametrize("delete_volume", [
    delete_by_force, delete_after_another_write, delete_with_an_unused_successor,
    delete_without_servers])
def test_guest_of_a_deleted_volume_never_writes_its_successor_through_a_second_gateway(
        cluster, delete_volume):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_single_process_proxy(first, second) as proxy,
          start_qemu(proxy, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        first.kill()
        delete_volume(cluster)
        cluster.create_volume("disk")
        cluster.read_volume("disk", 4 * KIB)
        assert not guest.write(0xaa)
    assert try_write(cluster.get_uri("disk+new"), 0x22) == (delete_volume != delete_without_servers)
    cluster.run("volume", "forget-clients", "disk")
    assert try_write(cluster.get_uri("disk+vm"), 0x33)


def test_ended_processes_do_not_restrict_later_volumes_of_the_name(cluster):
    # Each child exits without NBD_CMD_DISC. Their total exceeds ClientKeySet::kMaxKeyCount.
    program = """
import nbd, os, sys
handle = nbd.NBD()  # A parent that opens no export would count as a proxy.
handle.connect_uri(sys.argv[1])
handle.shutdown()
for _ in range(22):
    for _ in range(10):
        if os.fork() == 0:
            nbd.NBD().connect_uri(sys.argv[1])
            os._exit(0)
    assert not any(os.wait()[1] for _ in range(10))
"""
    for _ in range(6):
        run_tool(sys.executable, "-c", program, cluster.get_uri("disk"))
        cluster.run("volume", "delete", "disk")
        cluster.create_volume("disk")
    assert try_write(cluster.get_uri("disk"), 0x11)


@known_bug("1,025 tags without NBD_CMD_DISC on earlier volumes of a name refuse every tag")
def test_new_tag_opens_a_volume_whose_name_has_had_many_tags(cluster):
    for volume_index in range(5):
        for tag_index in range(205):
            nbd.NBD().connect_uri(cluster.get_uri(f"disk+{volume_index}-{tag_index}"))
        delete_by_force(cluster)
        cluster.create_volume("disk")
    has_written = try_write(cluster.get_uri("disk+new"), 0x11)
    with check_known_bug():
        assert has_written


@pytest.mark.parametrize("has_proxy", [
    False, pytest.param(True, marks=known_bug("behind a proxy, VMs with one tag are one client"))])
def test_stale_guest_never_overwrites_another_with_its_tag(cluster, has_proxy):
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        server = stack.enter_context(start_single_process_proxy(gateway)) if has_proxy else gateway
        guest = stack.enter_context(start_qemu(server, export_name="disk+vm"))
        assert guest.write(0x11)
        gateway.stop()
        gateway.start()
        with start_qemu(server, export_name="disk+vm") as second:
            assert second.write(0x22)
        has_written = guest.write(0xaa)
        with check_known_bug():
            assert not has_written


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
def test_idle_guest_keeps_its_volume_after_a_gateway_restart(cluster, export_name):
    def restart_gateway():
        gateway.stop()
        gateway.start()
        wait_until(lambda: f"(pid {gateway.process.pid})" in cluster.get_volume("disk")["holder"],
                   "the gateway has reached the primary")

    with Gateway(cluster) as gateway:
        with start_qemu(gateway, reconnect_seconds=30, export_name=export_name) as guest:
            assert guest.write(0x11)
            restart_gateway()
            assert not try_write(cluster.get_uri("disk"), 0x22)
            assert not try_write(gateway.get_uri("disk"), 0x22)
            assert guest.write(0x12)
            restart_gateway()
        # The guest has been killed.
        with start_qemu(gateway, export_name=export_name) as guest:
            assert guest.write(0x13)
            restart_gateway()
        write_as_new_client(cluster)


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
def test_idle_guest_keeps_its_volume_after_a_resize(cluster, export_name):
    with Gateway(cluster) as gateway:
        with start_qemu(gateway, reconnect_seconds=30, export_name=export_name) as guest:
            for size in ("128M", "256M"):
                assert guest.write(0x11)
                cluster.run("volume", "resize", "disk", "--size", size, "--reconnect")
                assert not try_write(cluster.get_uri("disk"), 0x22)
                assert not try_write(gateway.get_uri("disk"), 0x22)
        # The guest has been killed.
        write_as_new_client(cluster)


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
@pytest.mark.parametrize("trigger", ["restart", "restart_after_reconnect", "resize"])
def test_idle_holder_continues_through_a_second_gateway(cluster, export_name, trigger):
    link = cluster.directory / "link"
    with Gateway(cluster) as first, Gateway(cluster, name="third") as second:
        link.symlink_to(first.address)
        with start_qemu_io(f"driver=nbd,server.type=unix,server.path={link},export={export_name},"
                           "reconnect-delay=10") as guest:
            assert guest.write(0x11)
            link.unlink()
            link.symlink_to(second.address)
            if trigger == "resize":
                cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
            else:
                first.kill()
                assert trigger == "restart" or "read 4096/4096" in guest.run("read 0 4k")
                first.start()
            wait_until(lambda: not is_writable(cluster), "the first gateway holds the volume")
            with connect_uri(first.get_uri("disk")) as reader:
                assert reader.is_read_only()
                assert guest.write(0x12)
            assert not try_write(first.get_uri(export_name), 0x22)
            assert guest.write(0x13)


@pytest.mark.parametrize("has_reader", [False, True])
def test_killed_idle_holder_keeps_no_client_of_another_gateway_out(cluster, has_reader):
    with Gateway(cluster) as gateway:
        for size in ("128M", "192M", "256M"):
            with start_qemu(gateway) as guest:
                assert guest.write(0x11)
                cluster.run("volume", "resize", "disk", "--size", size, "--reconnect")
                assert not is_writable(cluster)
                if has_reader:
                    # The second connection continues a session, so the gateway asks the primary.
                    uri = gateway.get_uri("disk")
                    with connect_uri(uri), connect_uri(uri) as reader:
                        assert reader.is_read_only()
            assert is_writable(cluster)


def test_resumed_holder_keeps_its_tag_from_a_second_gateway(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway, export_name="disk+vm") as guest:
        assert guest.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        assert guest.write(0x12)
        assert not try_write(cluster.get_uri("disk+vm"), 0x22)
        assert guest.write(0x13)


def test_guests_of_a_shared_export_all_write_after_a_gateway_restart(cluster):
    with Gateway(cluster, shared_exports=["disk"]) as gateway, start_qemu(gateway) as first:
        gateway.stop()
        gateway.start()
        with start_qemu(gateway) as second:
            assert [guest.write(0x11) for guest in (first, second, first)] == [True] * 3


def test_outdated_reader_of_a_shared_export_does_not_stop_later_guests(cluster):
    with (Gateway(cluster) as gateway, start_qemu(gateway, reconnect_seconds=30) as holder,
          Gateway(cluster, name="shared", shared_exports=["disk"]) as shared_gateway):
        assert holder.write(0x11)
        gateway.stop()
        with connect_uri(shared_gateway.get_uri("disk")):
            gateway.start()
            assert holder.write(0x12)
            holder.process.communicate("quit\n")
            wait_until(lambda: is_writable(cluster), "the holder has left")
            with start_qemu(shared_gateway) as first, start_qemu(shared_gateway) as second:
                assert first.write(0x22) and second.write(0x22)


def test_export_that_is_no_longer_shared_has_one_writer(cluster):
    with (Gateway(cluster, shared_exports=["disk"]) as gateway, start_qemu(gateway) as first,
          start_qemu(gateway) as second):
        assert first.write(0x11) and second.write(0x22)
        gateway.stop()
        gateway.change_settings(shared_exports=[])
        gateway.start()
        for guest in (first, second):
            assert "read 4096/4096" in guest.run("read 0 4k")
        assert [guest.write(0x33) for guest in (first, second, first)] == [True, False, True]


def test_session_file_with_a_zeroed_sector_refuses_every_client(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.stop()
        with gateway.find_session_file().open("r+b") as file:
            file.write(bytes(512))
        gateway.start()
        assert not guest.write(0x12)
        assert not try_write(gateway.get_uri("disk"), 0x22)
