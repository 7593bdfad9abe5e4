"""How the gateway tells clients apart, and that a client which only reads harms no other."""

import contextlib
import copy
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import nbd
import pytest

from gateways import PID_NAMESPACE_PREFIX, Gateway
from harness import KIB, MIB, connect_uri, wait_until
from nbd_tools import run_tool, start_qemu, start_qemu_io, start_tool, try_write


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk")
    return started


@contextlib.contextmanager
def start_proxy(target, executable="socat"):
    """Yields a forking proxy, with the addressing methods of the Gateway or proxy `target`."""
    proxy = copy.copy(target)
    proxy.address += "p"
    with start_tool(executable, f"UNIX-LISTEN:{proxy.address},fork,unlink-early",
                    f"UNIX-CONNECT:{target.address}", start_new_session=True) as proxy.process:
        try:
            wait_until(proxy.is_listening, "the proxy listens")
            wait_until(lambda: not list_children(proxy), "the probe's child has exited")
            yield proxy
        finally:
            os.killpg(proxy.process.pid, signal.SIGKILL)


def list_children(proxy):
    pid = proxy.process.pid
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def check_guest_is_fenced_by_write(cluster, guest, uri):
    wait_until(lambda: try_write(uri, 0x22), "another client has written")
    assert not guest.write(0xaa)
    assert cluster.read_volume("disk", 4 * KIB) == b"\x22" * 4 * KIB


@pytest.mark.parametrize("export_name, policy", [("disk+vm", "never"), ("disk", "local")])
def test_stale_guest_behind_forking_proxy_never_overwrites(cluster, export_name, policy):
    executable = cluster.directory / "unknown-proxy"
    executable.symlink_to(shutil.which("socat"))
    with (Gateway(cluster, multi_connection=policy) as gateway,
          start_proxy(gateway, executable) as proxy,
          start_qemu(proxy, export_name=export_name) as guest):
        assert guest.write(0x11)
        gateway.kill()
        gateway.start()
        check_guest_is_fenced_by_write(cluster, guest, cluster.get_uri("disk"))


def test_guest_that_lost_its_path_is_fenced_by_a_writer_behind_the_same_proxy(cluster):
    with Gateway(cluster) as gateway, start_proxy(gateway) as proxy, start_qemu(proxy) as guest:
        assert guest.write(0x11)
        os.kill(*list_children(proxy), signal.SIGKILL)
        check_guest_is_fenced_by_write(cluster, guest, proxy.get_uri("disk"))
        refusal = subprocess.run(["qemu-img", "info", proxy.get_uri("disk")], capture_output=True)
        assert b"cannot be told from an earlier one" in refusal.stderr
        assert try_write(proxy.get_uri("disk+new"), 0x33)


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


def restart_in_pid_namespace(gateway):
    """The gateway then knows only the address of a TCP client, as it does for a remote one."""
    for pid in list_children(gateway):
        os.kill(pid, signal.SIGKILL)
        gateway.process.wait()
    gateway.kill()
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


def test_stale_guest_of_an_address_is_refused_after_two_restarts(cluster, capfd):
    with Gateway(cluster, "tcp") as gateway, contextlib.ExitStack() as stack:
        restart_in_pid_namespace(gateway)
        guests = []
        for byte in (0x11, 0x22):
            assert "uncertain_resume" not in capfd.readouterr().err
            guests.append(stack.enter_context(start_qemu(gateway)))
            assert guests[-1].write(byte)
            restart_in_pid_namespace(gateway)
        assert not guests[0].write(0xaa)
        assert cluster.read_volume("disk", 4 * KIB) == b"\x22" * 4 * KIB
    (warning,) = [line for line in capfd.readouterr().err.splitlines()
                  if "uncertain_resume" in line]
    assert all(text in warning for text in ("volume=disk", "127.0.0.1", "disk+TAG"))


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
