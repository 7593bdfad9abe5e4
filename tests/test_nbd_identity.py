"""How the gateway tells clients apart, and that a client which only reads harms no other."""

import contextlib
import os
import resource
import select
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import nbd
import pytest

from gateways import PID_NAMESPACE_PREFIX, Gateway
from harness import KIB, MIB, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, start_qemu, start_qemu_io, try_write
from proxies import list_children, start_proxy, start_single_process_proxy, start_threaded_proxy


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


def check_guest_is_fenced_by_write(cluster, guest, uri):
    wait_until(lambda: try_write(uri, 0x22), "another client has written")
    check_guest_is_fenced(cluster, guest)


def write_during_restart(cluster, gateway):
    gateway.stop()
    wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")
    gateway.start()


def check_guest_is_fenced(cluster, guest):
    assert not guest.write(0xaa)
    # This process is anonymous while it runs a proxy.
    assert cluster.read_volume("disk+check", 4 * KIB) == b"\x22" * 4 * KIB


@pytest.mark.parametrize("export_name, policy", [("disk+vm", "never"), ("disk", "local")])
def test_stale_guest_behind_forking_proxy_never_overwrites(cluster, export_name, policy):
    with (Gateway(cluster, multi_connection=policy) as gateway,
          start_proxy(gateway) as proxy,
          start_qemu(proxy, export_name=export_name) as guest):
        assert guest.write(0x11)
        gateway.kill()
        gateway.start()
        check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


def test_guest_that_lost_its_path_is_fenced_by_a_writer_behind_the_same_proxy(cluster):
    with Gateway(cluster) as gateway, start_proxy(gateway) as proxy, start_qemu(proxy) as guest:
        assert guest.write(0x11)
        os.kill(*list_children(proxy), signal.SIGKILL)
        wait_until(lambda: not list_children(proxy), "the proxy's child has exited")
        check_guest_is_fenced_by_write(cluster, guest, proxy.get_uri("disk"))
        refusal = subprocess.run(["qemu-img", "info", proxy.get_uri("disk")], capture_output=True)
        assert b"cannot be told from an earlier one" in refusal.stderr
        assert b"disk+TAG" in refusal.stderr
        assert try_write(proxy.get_uri("disk+new"), 0x33)


def test_stale_guest_behind_a_proxy_that_executes_a_relay_never_overwrites(cluster):
    with (Gateway(cluster) as gateway, start_proxy(gateway, should_execute_relay=True) as proxy,
          start_qemu(proxy) as guest):
        assert guest.write(0x11)
        gateway.stop()
        gateway.start()
        check_guest_is_fenced_by_write(cluster, guest, gateway.get_uri("disk"))


def test_untagged_guests_of_a_single_process_proxy_are_kept_apart(cluster):
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        with start_single_process_proxy(gateway) as proxy:
            guest = stack.enter_context(start_qemu(proxy))
            assert guest.write(0x11)
            assert not try_write(proxy.get_uri("disk"), 0x33)
        with start_single_process_proxy(gateway):
            check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


def test_untagged_guests_of_a_proxy_with_libnbd_are_kept_apart(cluster):
    with (Gateway(cluster) as gateway, start_threaded_proxy(gateway) as proxy,
          start_qemu(proxy) as guest):
        assert guest.write(0x11)
        assert not try_write(proxy.get_uri("disk"), 0x22)


@known_bug("an anonymous guest that has written continues after one broken connection only")
def test_anonymous_guest_continues_after_every_gateway_restart(cluster):
    with (Gateway(cluster) as gateway, start_proxy(gateway) as proxy,
          start_qemu(proxy, reconnect_seconds=15) as guest):
        for byte in (0x11, 0x12):
            assert guest.write(byte)
            gateway.stop()
            gateway.start()
        has_written = guest.write(0x13)
        with check_known_bug():
            assert has_written


def test_program_without_libnbd_is_one_client_that_ends_with_its_process(cluster):
    program = ("import sys, transports\n"
               "sessions = [transports.NbdSession(sys.argv[1], 'disk') for _ in range(2)]\n"
               "for session in sessions: session.execute('write', 0, 512, bytes(512))")
    for _ in range(3):
        run_tool(sys.executable, "-c", program, cluster.get_uri("disk"),
                 cwd=Path(__file__).with_name("promises"))


def test_tagged_guest_counts_as_attached_after_its_proxy_has_ended(cluster):
    cluster.run("snapshot", "create", "disk@empty")
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        with start_single_process_proxy(gateway) as proxy:
            guest = stack.enter_context(start_qemu(proxy, export_name="disk+vm"))
            assert guest.write(0x11)
        with start_single_process_proxy(gateway):
            assert "is attached to" in cluster.run_failing("volume", "rollback", "disk@empty")
            cluster.run("snapshot", "delete", "disk@empty")
            assert "is attached to" in cluster.run_failing("volume", "delete", "disk")
            assert guest.write(0x12)


def test_tag_has_several_connections_to_a_snapshot(cluster):
    cluster.run("snapshot", "create", "disk@nightly")
    uri = cluster.get_uri("disk@nightly+backup")
    with connect_uri(uri) as first, connect_uri(uri) as second:
        run_tool("qemu-img", "info", uri)
        assert first.pread(512, 0) == second.pread(512, 0) == bytes(512)


def test_stale_guest_is_refused_after_a_restart_of_its_proxy(cluster):
    with Gateway(cluster) as gateway, contextlib.ExitStack() as stack:
        with start_proxy(gateway) as proxy:
            guest = stack.enter_context(start_qemu(proxy))
            assert guest.write(0x11)
        with start_proxy(gateway):
            check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
def test_guest_whose_proxy_has_closed_counts_as_attached(cluster, export_name):
    with (Gateway(cluster) as gateway, start_proxy(gateway) as proxy,
          start_qemu(proxy, export_name=export_name) as guest):
        assert guest.write(0x11)
        os.kill(*list_children(proxy), signal.SIGKILL)
        assert "is attached to" in cluster.run_failing("volume", "delete", "disk")
        assert guest.write(0x12)


def test_tagged_guest_replaces_its_half_open_connection(cluster):
    with (Gateway(cluster) as gateway, start_proxy(gateway) as inner, start_proxy(inner) as outer,
          start_qemu(outer, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        os.kill(*list_children(inner), signal.SIGSTOP)
        os.kill(*list_children(outer), signal.SIGKILL)
        assert guest.write(0x12)


@pytest.mark.parametrize("export_name", ["disk", "disk+vm"])
def test_stale_guest_behind_threaded_proxy_never_overwrites(cluster, export_name):
    with (Gateway(cluster) as gateway, start_threaded_proxy(gateway) as proxy,
          start_qemu(proxy, export_name=export_name) as guest):
        for byte in (0x11, 0x12):
            assert guest.write(byte)
            proxy.upstreams[-1].shutdown(socket.SHUT_RDWR)
        check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


def test_tags_separate_the_guests_of_a_threaded_proxy(cluster):
    with (Gateway(cluster) as gateway, start_threaded_proxy(gateway) as proxy,
          start_qemu(proxy, export_name="disk+vm") as guest):
        assert guest.write(0x11)
        assert not try_write(proxy.get_uri("disk+second"), 0x22)
        proxy.upstreams[0].shutdown(socket.SHUT_RDWR)
        check_guest_is_fenced_by_write(cluster, guest, proxy.get_uri("disk+third"))


def test_write_that_a_proxy_delays_never_follows_the_reconnect_of_its_tag(cluster):
    delayed = nbd.NBD()
    delayed.connect_uri(cluster.get_uri("disk+vm"))
    with connect_uri(cluster.get_uri("disk+vm")) as reconnected:
        reconnected.pwrite(b"n" * 512, 0)
        with pytest.raises(nbd.Error):
            delayed.pwrite(b"o" * 512, 0)
        assert reconnected.pread(512, 0) == b"n" * 512
        assert not reconnected.can_multi_conn()


def test_reader_with_a_guests_tag_does_not_make_the_guest_a_new_client(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway, export_name="disk+vm") as guest:
        assert guest.write(0x11)
        gateway.stop()
        gateway.start()
        run_tool("qemu-img", "info", gateway.get_uri("disk+vm"))
        write_during_restart(cluster, gateway)
        check_guest_is_fenced(cluster, guest)


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_stale_guest_that_gets_the_gateways_last_descriptor_never_overwrites(cluster, transport):
    with (Gateway(cluster, transport) as gateway, start_qemu(gateway) as guest,
          contextlib.ExitStack() as stack):
        assert guest.write(0x11)
        write_during_restart(cluster, gateway)
        stack.enter_context(connect_uri(gateway.get_uri("disk")))  # Keeps the server links open.
        descriptors = set(map(int, os.listdir(f"/proc/{gateway.process.pid}/fd")))
        limit = sorted(set(range(len(descriptors) + 2)) - descriptors)[1]
        resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
        check_guest_is_fenced(cluster, guest)


def kill_with_children(gateway):
    for pid in list_children(gateway):
        os.kill(pid, signal.SIGKILL)
        gateway.process.wait()
    gateway.kill()


def restart_in_pid_namespace(gateway):
    """The gateway then knows only the address of a TCP client, as it does for a remote one."""
    kill_with_children(gateway)
    gateway.start(PID_NAMESPACE_PREFIX)


@pytest.mark.parametrize("transport, export_name", [("unix", "disk"), ("tcp", "disk+vm")])
def test_gateway_in_its_own_pid_namespace_resumes_only_a_current_guest(cluster, transport,
                                                                       export_name):
    with Gateway(cluster, transport) as gateway:
        restart_in_pid_namespace(gateway)
        with start_qemu(gateway, export_name=export_name) as guest:
            for byte in (0x11, 0x12, 0x13):
                assert guest.write(byte)
                restart_in_pid_namespace(gateway)
            check_guest_is_fenced_by_write(cluster, guest, gateway.get_uri("disk"))


def test_stale_guest_behind_forking_proxy_of_another_pid_namespace_never_overwrites(cluster):
    with Gateway(cluster) as gateway:
        restart_in_pid_namespace(gateway)
        with start_proxy(gateway) as proxy, start_qemu(proxy) as guest:
            assert guest.write(0x11)
            restart_in_pid_namespace(gateway)
            check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


@pytest.mark.parametrize("transport, policy, keeps_session_file", [
    ("unix", "local", True), ("unix", "local", False), ("unix", "direct", False),
    ("tcp", "local", True), ("tcp", "local", False)])
@pytest.mark.parametrize("prefixes", [([], PID_NAMESPACE_PREFIX), (PID_NAMESPACE_PREFIX, [])],
                         ids=["enters", "leaves"])
def test_stale_guest_never_overwrites_after_its_gateway_has_changed_its_pid_namespace(
        cluster, prefixes, transport, policy, keeps_session_file):
    with Gateway(cluster, transport, multi_connection=policy) as gateway:
        kill_with_children(gateway)
        gateway.start(prefixes[0])
        with start_qemu(gateway) as guest:
            assert guest.write(0x11)
            kill_with_children(gateway)
            if not keeps_session_file:
                gateway.find_session_file().unlink()
            gateway.start(prefixes[1])
            check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_only_guest_continues_after_its_gateway_has_changed_its_pid_namespace(cluster, transport):
    with Gateway(cluster, transport) as gateway, start_qemu(gateway, reconnect_seconds=30) as guest:
        assert guest.write(0x11)
        restart_in_pid_namespace(gateway)
        assert guest.write(0x12)


def test_stale_guest_never_overwrites_after_a_proxy_has_replaced_its_gateway(cluster):
    with (Gateway(cluster) as first, Gateway(cluster, name="third") as second,
          start_proxy(second) as proxy):
        with start_qemu(first) as guest:
            assert guest.write(0x11)
            first.kill()
            os.rename(proxy.address, first.address)
            check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))
        assert try_write(first.get_uri("disk"), 0x33)


def test_remote_guests_need_tags_after_an_untagged_writer_has_been_fenced(cluster):
    with Gateway(cluster, "tcp") as gateway:
        restart_in_pid_namespace(gateway)
        with start_qemu(gateway) as guest:
            assert guest.write(0x11)
            restart_in_pid_namespace(gateway)
            check_guest_is_fenced_by_write(cluster, guest, gateway.get_uri("disk+new"))
            with pytest.raises(nbd.Error, match="policy"):
                nbd.NBD().connect_uri(gateway.get_uri("disk"))


@pytest.mark.parametrize("reconnect_host", ["127.0.0.1", "127.0.0.2"])
def test_remote_write_whose_reply_is_never_read_never_reverts_later_write(cluster, reconnect_host):
    with Gateway(cluster, "tcp") as gateway:
        restart_in_pid_namespace(gateway)
        client, reconnected = nbd.NBD(), nbd.NBD()
        client.connect_uri(gateway.get_uri("disk"))
        client.aio_pwrite(b"\x11" * 4 * KIB, 0)
        with socket.socket(fileno=os.dup(client.aio_get_fd())) as connection:
            assert select.select([connection], [], [], 10)[0]
            time.sleep(0.3)  # The kernel acknowledges the reply.
            connection.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")
        reconnected.set_export_name("disk")
        connection = socket.create_connection(gateway.address, source_address=(reconnect_host, 0))
        with contextlib.suppress(nbd.Error):
            reconnected.connect_socket(connection.detach())
            reconnected.pwrite(b"\x11" * 4 * KIB, 0)
        assert cluster.read_volume("disk", 4 * KIB) == b"\x22" * 4 * KIB


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_only_one_of_two_guests_with_passed_descriptors_writes(cluster, transport):
    with Gateway(cluster, transport) as gateway, contextlib.ExitStack() as stack:
        guests = []
        for _ in range(2):
            with socket.socket(gateway.family) as connection:
                connection.connect(gateway.address)
                guests.append(stack.enter_context(start_qemu_io(
                    f"driver=nbd,export=disk,server.type=fd,server.str={connection.fileno()}",
                    pass_fds=[connection.fileno()])))
        assert [guest.write(0x11) for guest in guests * 2] == [True, False] * 2


def test_readers_neither_fence_a_reconnecting_guest_nor_see_old_data(cluster):
    with Gateway(cluster) as gateway, cluster.connect("disk") as remote_reader:
        with (start_qemu_io(gateway.get_qemu_options("disk"), "-r") as reader,
              start_qemu(gateway) as guest):
            assert guest.write(0x11)
            gateway.stop()
            gateway.start()
            for uri in (gateway.get_uri("disk"), cluster.get_uri("disk")):
                run_tool("qemu-img", "info", uri)
            assert "failed" not in reader.run("read -P 0x11 0 4k")
            assert guest.write(0x12)
            assert "failed" not in reader.run("read -P 0x12 0 4k")
        assert remote_reader.pread(512, 0) == b"\x12" * 512
        with pytest.raises(nbd.Error, match="not permitted"):
            remote_reader.pwrite(bytes(512), 0)


def test_info_and_go_give_the_same_flags(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway) as guest:
        for is_read_only in (False, True):
            for uri in (gateway.get_uri("disk"), cluster.get_uri("disk")):
                handle = nbd.NBD()
                handle.set_opt_mode(True)
                handle.connect_uri(uri)
                for send_option in (handle.opt_info, handle.opt_go):
                    send_option()
                    assert handle.is_read_only() == is_read_only
                handle.shutdown()
            assert guest.write(0x11)


@pytest.mark.parametrize("has_written", [False, True])
def test_guest_that_may_reconnect_counts_as_attached(cluster, has_written):
    cluster.run("snapshot", "create", "disk@empty")
    with Gateway(cluster) as gateway:
        with start_qemu(gateway) as guest:
            assert not has_written or guest.write(0x11)
            cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
            assert "is attached to" in cluster.run_failing("volume", "rollback", "disk@empty")
            cluster.run("snapshot", "delete", "disk@empty")
            assert "is attached to" in cluster.run_failing("volume", "delete", "disk")
        cluster.run("volume", "delete", "disk")


def test_idle_guest_counts_as_attached_after_a_gateway_restart_and_a_failover(cluster):
    with Gateway(cluster) as gateway, start_qemu(gateway):
        gateway.stop()
        gateway.start()
        cluster.kill(cluster.get_volume("disk")["primary"])
        assert "is attached to" in cluster.run_failing("volume", "delete", "disk")


def test_forced_rollback_fences_a_guest_that_may_reconnect(cluster):
    cluster.run("snapshot", "create", "disk@empty")
    with Gateway(cluster) as gateway, start_qemu(gateway) as guest:
        assert guest.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        wait_until(lambda: cluster.run("volume", "rollback", "disk@empty", "--force",
                                       check=False).returncode == 0, "the rollback succeeds")
        assert not guest.write(0xaa)


def test_only_a_reconnecting_guest_opens_without_the_control_plane(cluster):
    with Gateway(cluster, io_timeout="2s") as gateway, start_qemu(gateway) as guest:
        assert guest.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        cluster.kill(*cluster.get_processes("controller"))
        assert guest.write(0x12)
        # The gateway cannot know whether the name now belongs to another volume.
        with pytest.raises(nbd.Error), connect_uri(gateway.get_uri("disk")):
            pass


def test_untagged_tools_write_one_after_another(cluster, scratch_directory):
    uri = cluster.get_uri("disk")
    image = scratch_directory / "image"
    image.write_bytes(os.urandom(4 * MIB))
    for _ in range(2):
        run_tool("fio", "--ioengine=nbd", f"--uri={uri}", "--rw=write", "--size=64k", "--stonewall",
                 "--name=first", "--name=second", "--name=third")
        assert try_write(uri, 0x11)
        run_tool("nbdcopy", "--connections=4", "--threads=4", image, uri)
    assert cluster.read_volume("disk", 4 * MIB) == image.read_bytes()
