"""The sockets of vhost-user-blk attachments. test_front_ends.py has what NBD shares with them."""

import os
import select
import signal
import stat
import struct
import subprocess
from pathlib import Path

import pytest

import vhost_user
from gateways import Gateway, get_gateway_name
from guest_disks import VhostUserDisk
from harness import BUDDY, KIB, MIB, wait_until
from nbd_tools import start_tool
from qemu_monitor import QemuMonitor
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from vhost_user import FrontEnd, attach_socket, get_qemu_arguments

BLOCK = 4 * KIB
shared_cluster = pytest.mark.shared_cluster


def get_client(cluster, volume_name="disk"):
    (attachment,) = cluster.get_attachments(volume_name)
    return attachment["client"]


@shared_cluster
def test_attach_prints_the_same_private_socket_until_the_detach(cluster, gateway):
    path = attach_socket(cluster, gateway.name)
    assert stat.filemode(os.stat(path).st_mode) == "srw-------"
    assert Path(path).name not in Path("/proc/net/unix").read_text()
    os.unlink(path)
    assert cluster.run("volume", "attach", "disk", "--name", "vm", "--gateway", gateway.name,
                       "--transport", "vhost-user").stdout == f"{path}\n"
    with FrontEnd(path) as front_end:
        request = front_end.submit(vhost_user.GET_ID, output_bytes=20)
        assert front_end.wait_for_result(request) == (vhost_user.STATUS_OK, b"disk" + bytes(16))
    assert attach_socket(cluster, gateway.name, "--replace", "vm") != path
    assert "expected nbd or vhost-user" in cluster.run_failing(
        "volume", "attach", "disk", "--name", "vm", "--transport", "scsi")


@shared_cluster
@pytest.mark.parametrize("is_gateway_running", [True, False])
def test_socket_ends_with_its_attachment(cluster, gateway, is_gateway_running):
    cluster.run("snapshot", "create", "disk@base")
    commands = [("detach", "disk", "vm"), ("detach", "disk", "--gateway", gateway.name),
                ("rollback", "disk@base", "--force"),
                ("attach", "disk", "--name", "vm", "--gateway", gateway.name, "--replace", "vm")]
    for command in commands:
        path = attach_socket(cluster, gateway.name)
        if not is_gateway_running:
            gateway.kill()
        cluster.run("volume", *command)
        if not is_gateway_running:
            gateway.start()
        wait_until(lambda: not os.path.exists(path), f"{command} removes the socket", 10)
    path = attach_socket(cluster, gateway.name)
    cluster.run("snapshot", "delete", "disk@base")
    cluster.run("volume", "delete", "disk", "--force")
    wait_until(lambda: not os.path.exists(path), "the deletion removes the socket", 10)


@shared_cluster
def test_attach_at_a_stopped_gateway_fails_and_can_be_repeated(cluster, gateway):
    attach_socket(cluster, gateway.name, "--read-only", name="reader")
    gateway.kill()
    assert "repeat the command" in cluster.run_failing(
        "volume", "attach", "disk", "--name", "vm", "--gateway", gateway.name,
        "--transport", "vhost-user")
    gateway.start()
    with VhostUserDisk(gateway) as disk:
        assert disk.write(0, b"a" * BLOCK)


def create_gateway_without_self_attach(cluster, directory):
    name, key_path = "host", directory / "host.key"
    cluster.run("key", "create", name, "--role", "gateway", "--output", key_path)
    gateway = Gateway(cluster, name=name, socket_group_access=True)
    gateway.tables["cluster"]["key_file"] = str(key_path)
    gateway.change_settings()
    return gateway


def test_gateway_without_self_attach_serves_its_sockets(cluster, disk, scratch_directory):
    with (create_gateway_without_self_attach(cluster, scratch_directory) as gateway,
          VhostUserDisk(gateway) as guest):
        assert stat.filemode(os.stat(guest.path).st_mode) == "srw-rw----"
        assert guest.write(0, b"a" * BLOCK)
        cluster.run("volume", "detach", "disk", "vm")
        wait_until(lambda: not os.path.exists(guest.path), "the socket is removed", 10)
        assert not guest.write(0, b"b" * BLOCK)


def test_fenced_guest_of_a_gateway_without_self_attach_gets_an_error(cluster, disk,
                                                                     scratch_directory):
    with (create_gateway_without_self_attach(cluster, scratch_directory) as gateway,
          VhostUserDisk(gateway) as guest):
        assert guest.write(0, b"a" * BLOCK)
        cluster.run("volume", "fence", "--gateway", gateway.name)
        request = guest.start_write(0, b"b" * BLOCK)
        assert guest.wait_for(request, 5)
        assert guest.finish(request) is None


@pytest.mark.parametrize("has_self_attach", [True, False])
@pytest.mark.parametrize("is_deleted_while_down", [True, False])
def test_guest_of_a_deleted_volume_gets_an_error_after_a_restart(
        create_cluster, scratch_directory, has_self_attach, is_deleted_while_down):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with (Gateway(cluster) if has_self_attach
          else create_gateway_without_self_attach(cluster, scratch_directory) as gateway,
          VhostUserDisk(gateway) as guest):
        assert guest.write(0, b"a" * BLOCK)
        if is_deleted_while_down:
            gateway.kill()
        cluster.run("volume", "delete", "disk", "--force")
        if not is_deleted_while_down:
            wait_until(lambda: not os.path.exists(guest.path), "the gateway knows of the deletion")
        gateway.restart()
        request = guest.start_write(0, b"b" * BLOCK)
        assert guest.wait_for(request, 20)
        assert guest.finish(request) is None


def test_cached_route_from_before_a_resize_does_not_shrink_the_disk(create_cluster):
    def read_routes():
        return {path: path.read_bytes() for path in gateway.state_directory.glob("*.routes")}

    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "16M")
    with Gateway(cluster) as gateway, VhostUserDisk(gateway) as guest:
        assert guest.write(0, b"a" * BLOCK)
        wait_until(lambda: b"disk" in b"".join(read_routes().values()), "the route is stored")
        routes = read_routes()
        cluster.run("volume", "resize", "disk", "--size", "32M")
        wait_until(lambda: guest.get_size() == 32 * MIB, "the guest learns the size")
        assert guest.write(20 * MIB, b"b" * BLOCK)
        gateway.stop()
        # A gateway that is cut off from the controllers learns of a resize only from the primary.
        for path, content in routes.items():
            path.write_bytes(content)
        cluster.stop(*cluster.get_processes("controller"))
        gateway.start()
        assert guest.read(20 * MIB, BLOCK) == b"b" * BLOCK
        assert guest.get_size() == 32 * MIB


def test_sockets_serve_the_volumes_of_several_cells(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    for cell in range(2):
        name = cluster.create_volume(f"disk{cell}", "64M", "--cell", cell)["name"]
        path = attach_socket(cluster, get_gateway_name(cluster), volume_name=name)
        with FrontEnd(path) as front_end:
            request = front_end.submit(vhost_user.WRITE, 0, b"a" * BLOCK)
            assert front_end.wait_for_result(request) == (vhost_user.STATUS_OK, b"")
            cluster.run("volume", "detach", name, "vm")
            wait_until(lambda: not os.path.exists(path), "the socket is removed", 10)


@shared_cluster
def test_volume_is_taken_when_the_queue_starts_and_kept_while_it_is_stopped(cluster, gateway):
    with FrontEnd(attach_socket(cluster, gateway.name), is_started=False) as front_end:
        assert front_end.get_size() == 64 * MIB
        assert not get_client(cluster)
        front_end.start_queue()
        requests = [front_end.submit(vhost_user.WRITE, index * BLOCK, b"a" * BLOCK)
                    for index in range(100)]
        assert front_end.wait_for_result(requests[0]) == (vhost_user.STATUS_OK, b"")
        assert front_end.stop_queue() == front_end.read_used_index()
        assert f"pid {os.getpid()}" in get_client(cluster)
        front_end.start_queue()
        assert all(front_end.wait_for_result(request) == (vhost_user.STATUS_OK, b"")
                   for request in requests[1:])


@shared_cluster
def test_guest_is_told_of_a_resize_also_of_one_while_the_gateway_was_down(cluster, gateway):
    with VhostUserDisk(gateway) as disk:
        for size_mib, is_gateway_running in ((128, True), (192, False)):
            if not is_gateway_running:
                gateway.kill()
            cluster.run("volume", "resize", "disk", "--size", f"{size_mib}M")
            if not is_gateway_running:
                gateway.start()
                assert disk.read(0, BLOCK) == bytes(BLOCK)
            while True:
                assert select.select([disk.front_end.channel], [], [], 30)[0]
                disk.front_end.channel.recv(4096)
                if disk.get_size() == size_mib * MIB:
                    break
            assert disk.write(size_mib * MIB - BLOCK, b"a" * BLOCK)


@shared_cluster
def test_replacement_keeps_every_connection_as_it_is(cluster, gateway, exit_stack):
    def open_front_end(name, is_started=True):
        path = attach_socket(cluster, gateway.name, "--shared", name=name)
        return exit_stack.enter_context(FrontEnd(path, is_started))

    def write_block(front_end):
        return front_end.wait_for_result(front_end.submit(vhost_user.WRITE, 0, bytes(BLOCK)))[0]

    running, stopped, draining, detached = map(open_front_end, ("a", "b", "c", "detached"))
    unstarted = open_front_end("d", is_started=False)
    unused_path = attach_socket(cluster, gateway.name, "--shared", name="unused")
    assert {write_block(front_end) for front_end in (running, stopped, draining, detached)} == {0}
    stopped.stop_queue()
    cluster.run("volume", "detach", "disk", "detached")
    gateway.replace()
    cluster.run("volume", "limit", "disk", "--bandwidth", "256K")
    # The old process finishes the first, and passes the second on with the unfinished drain.
    zeroings = [draining.submit(vhost_user.WRITE_ZEROES, data=struct.pack("QII", 2048, 100_000, 0))
                for _ in range(2)]
    assert draining.wait_for_result(zeroings[0], 0.2) is None
    draining.send(vhost_user.GET_VRING_BASE, bytes(8))
    old_process = gateway.start_replacement()
    assert not select.select([draining.socket], [], [], 1)[0]
    assert old_process.poll() is None
    cluster.run("volume", "limit", "disk", "--bandwidth", "0")
    assert old_process.wait(timeout=60) == 0
    assert draining.receive()[0] == struct.pack("II", 0, 3)
    for zeroing in zeroings:
        assert draining.wait_for_result(zeroing) == (vhost_user.STATUS_OK, b"")
    for front_end in (stopped, draining, unstarted):
        front_end.start_queue()
    for front_end in (running, stopped, draining, unstarted,
                      exit_stack.enter_context(FrontEnd(unused_path))):
        assert (write_block(front_end), front_end.connection_count) == (vhost_user.STATUS_OK, 1)
    assert (write_block(detached), detached.connection_count) == (vhost_user.STATUS_IO_ERROR, 1)
    assert not os.path.exists(detached.path)
    gateway.restart()
    assert write_block(running) == vhost_user.STATUS_OK


@shared_cluster
def test_guest_that_is_fenced_before_a_replacement_gets_an_error(cluster, gateway):
    with VhostUserDisk(gateway) as guest:
        assert guest.write(0, b"a" * BLOCK)
        cluster.run("volume", "fence", "--gateway", gateway.name)
        gateway.replace()
        wait_until(lambda: not os.path.exists(guest.path), "the socket is removed")
        request = guest.start_write(0, b"b" * BLOCK)
        assert guest.wait_for(request, 3)
        assert guest.finish(request) is None
        assert guest.front_end.connection_count == 1


@shared_cluster
@pytest.mark.parametrize("command", [("fence", "--gateway", "GATEWAY"), ("detach", "disk", "vm")])
def test_guest_whose_attachment_has_ended_gets_an_error_after_crashes(cluster, gateway, command):
    with VhostUserDisk(gateway) as guest:
        assert guest.write(0, b"a" * BLOCK)
        cluster.run("volume", *(word.replace("GATEWAY", gateway.name) for word in command))
        for _ in range(2):
            gateway.kill()
            gateway.start()
            cluster.get_attachments("disk")  # The gateway has had as long to ask the primary.
            request = guest.start_write(0, b"b" * BLOCK)
            assert guest.wait_for(request, 10)
            assert guest.finish(request) is None
            wait_until(lambda: not os.path.exists(guest.path), "the socket is removed", 10)


@shared_cluster
def test_overlapping_requests_keep_their_order_through_a_replacement(cluster, gateway,
                                                                     scratch_directory):
    cluster.create_volume("small", "2M")
    endpoints = scratch_directory / "endpoints"
    endpoints.write_text(f"small={attach_socket(cluster, gateway.name, volume_name='small')}")
    with start_tool(BUDDY, "--config", cluster.config, "bench", "--volume", "small", "--force",
                    "--gateway", "vhost-user", "--endpoints", endpoints, "--profile", "mixed",
                    "--pattern", "random", "--queue-depth", "100", "--duration", "4") as bench:
        wait_until(lambda: get_client(cluster, "small"), "the bench has the volume")
        while bench.poll() is None:
            gateway.replace()
        assert bench.returncode == 0


@shared_cluster
def test_truncated_memory_closes_only_its_connection_and_stores_nothing(cluster, gateway):
    with VhostUserDisk(gateway, "--shared") as other, \
            VhostUserDisk(gateway, "--shared", name="hostile") as hostile:
        assert other.write(0, b"a" * 16 * BLOCK)
        front_end = hostile.front_end
        assert hostile.read(0, BLOCK) == b"a" * BLOCK
        with gateway.pause():
            hostile.start_write(0, b"b" * 16 * BLOCK)
            os.ftruncate(front_end.memory_file, vhost_user.FIRST_BUFFER + 2 * BLOCK)
        assert front_end.socket.recv(1) == b""
        assert other.read(0, 16 * BLOCK) == b"a" * 16 * BLOCK
        assert other.front_end.connection_count == 1


@shared_cluster
def test_interrupt_that_would_block_stalls_no_other_guest(gateway):
    with VhostUserDisk(gateway, "--shared") as other, \
            VhostUserDisk(gateway, "--shared", name="hostile") as hostile:
        full_event = os.eventfd(0, os.EFD_CLOEXEC)
        os.eventfd_write(full_event, 2**64 - 2)
        hostile.front_end.send(vhost_user.SET_VRING_CALL, bytes(8), full_event)
        os.close(full_event)
        hostile.start_write(0, b"a" * BLOCK)
        wait_until(lambda: other.read(0, BLOCK) == b"a" * BLOCK, "the write has been executed")
        gateway.stop()


@shared_cluster
def test_second_vm_on_a_socket_does_not_take_the_volume(cluster, gateway, scratch_directory):
    """QEMU's firmware starts the queue, to read the boot sector."""
    def start_qemu(name):
        return start_tool("qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none",
                          "-qmp", f"unix:{scratch_directory}/{name},server=on,wait=off",
                          *get_qemu_arguments(path, 16 * KIB), stderr=subprocess.DEVNULL)

    path = attach_socket(cluster, gateway.name)
    with start_qemu("first") as first:
        wait_until(lambda: f"pid {first.pid})" in get_client(cluster), "the firmware reads")
        QemuMonitor(scratch_directory / "first").execute("stop")
        gateway.restart()
        with VhostUserDisk(gateway) as second:
            assert not second.write(0, b"a" * BLOCK)
            first.kill()
            first.wait()
            assert not second.write(0, b"a" * BLOCK)
    with VhostUserDisk(gateway) as third:
        assert third.read(0, BLOCK) == bytes(BLOCK)


@shared_cluster
def test_second_vm_cannot_use_the_socket_of_a_vm_that_has_not_started_its_disk(
        cluster, gateway, scratch_directory):
    def try_second_vm():
        with VhostUserDisk(gateway) as second:
            return second.write(0, b"a" * BLOCK)

    path = attach_socket(cluster, gateway.name)
    with start_tool("qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none", "-S",
                    "-qmp", f"unix:{scratch_directory}/qmp,server=on,wait=off",
                    *get_qemu_arguments(path, 16 * KIB), stderr=subprocess.DEVNULL) as paused:
        QemuMonitor(scratch_directory / "qmp")
        assert not try_second_vm()
        gateway.replace()
        assert not try_second_vm()
        with VhostUserDisk(gateway) as second:
            paused.send_signal(signal.SIGSTOP)  # So the second VM reconnects first.
            gateway.restart()
            assert not second.write(0, b"a" * BLOCK)
        paused.kill()
        paused.wait()
    assert try_second_vm()


@shared_cluster
def test_size_is_announced_to_a_guest_from_another_front_end(cluster, gateway):
    with FrontEnd(attach_socket(cluster, gateway.name), is_started=False) as destination:
        destination.get_size()  # QEMU reads it at its start, without an interrupt for the guest.
        for ring in (vhost_user.AVAILABLE_RING, vhost_user.USED_RING):
            struct.pack_into("H", destination.memory, ring + 2, 5)
        destination.start_queue()
        assert select.select([destination.channel], [], [], 10)[0]


def test_write_waits_for_space_while_reads_continue(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    primary = cluster.create_volume("disk", "100M")["primary"]
    with Gateway(cluster) as gateway, VhostUserDisk(gateway) as disk:
        assert disk.write(0, b"a" * BLOCK)
        filler = fill_file_system(cluster, primary)
        for offset in range(MIB, 100 * MIB, MIB):
            request = disk.start_write(offset, b"b" * MIB)
            if not disk.wait_for(request, 3):
                break
            assert disk.finish(request) == b""
        else:
            pytest.fail("the disk has not become full")
        discard = disk.start_discard(offset, BLOCK)
        assert disk.read(0, BLOCK) == b"a" * BLOCK
        assert not disk.wait_for(discard, 1)
        filler.unlink()
        assert disk.finish(request) == disk.finish(discard) == b""
        assert disk.read(offset, MIB) == bytes(BLOCK) + b"b" * (MIB - BLOCK)
