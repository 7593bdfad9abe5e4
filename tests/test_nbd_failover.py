"""NBD clients through failures of servers, gateways and the control plane."""

import random
import subprocess
import time

import nbd
import pytest

from gateways import get_gateway_name, start_second_gateway, try_connect
from harness import KIB, MIB, connect_uri, wait_until
from nbd_tools import get_reconnecting_options, run_tool, start_tool, try_write


@pytest.mark.parametrize("block_size, queue_depth, size",
                         [(512, 32, 2 * MIB), (4 * KIB, 128, 16 * MIB), (32 * MIB, 3, 96 * MIB)])
def test_fio_verifies_across_kill_of_primary(cluster, scratch_directory, block_size, queue_depth,
                                             size):
    cluster.create_volume("disk", size)
    cluster.wait_until_healthy()
    before = cluster.get_volume("disk")
    # The rate keeps fio writing for 4 s, however fast the machine is.
    with (start_second_gateway(cluster, shared_exports=["disk"]) as socket,
          connect_uri(f"nbd+unix:///disk?socket={socket}") as observer, start_tool(
            "fio", "--name=verify", "--ioengine=nbd", f"--uri=nbd+unix:///disk?socket={socket}",
            "--rw=randwrite", f"--bs={block_size}", f"--iodepth={queue_depth}", f"--size={size}",
            "--verify=crc32c", "--verify_fatal=1", f"--rate=,{size // 4}",
            cwd=scratch_directory) as fio):
        wait_until(lambda: any(observer.pread(64 * KIB, offset).strip(b"\0")
                               for offset in range(0, size, 32 * MIB)), "fio has written")
        cluster.kill(before["primary"])
        assert fio.poll() is None
        assert fio.wait(timeout=300) == 0
    assert cluster.get_volume("disk")["primary"] == before["buddy"]


def test_second_gateway_attaches_only_after_first_is_gone(cluster):
    cluster.create_volume("disk")
    with start_second_gateway(cluster) as socket:
        second_uri = f"nbd+unix:///disk?socket={socket}"
        first = try_connect(cluster.socket, "disk")
        first.pwrite(b"1" * 512, 0)
        assert not try_write(second_uri, 0x22)
        run_tool("qemu-io", "-r", "-f", "raw", "-c", "read -P 0x31 0 512", second_uri)

        cluster.kill(get_gateway_name(cluster))
        wait_until(lambda: try_write(second_uri, 0x22), "the second gateway attaches")


def test_forced_gateway_fences_paused_gateway(cluster):
    cluster.create_volume("disk")
    gateway = get_gateway_name(cluster)
    first = try_connect(cluster.socket, "disk")
    first.pwrite(b"0" * 512, 0)
    with start_second_gateway(cluster, force_attach=True) as socket:
        cluster.pause(gateway)
        cookie = first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"1" * 512)), 0)
        second = try_connect(socket, "disk")
        second.pwrite(b"2" * 512, 0)
        cluster.resume(gateway)
        with pytest.raises(nbd.Error):
            while not first.aio_command_completed(cookie):
                first.poll(-1)
        assert try_connect(cluster.socket, "disk") is None
        assert second.pread(512, 0) == b"2" * 512


def test_immediate_reconnects_succeed(cluster):
    cluster.create_volume("disk")
    for index in range(200):
        with cluster.connect("disk") as handle:
            assert handle.pread(512, 0) == bytes([index]) * 512
            handle.pwrite(bytes([index + 1]) * 512, 0)


@pytest.mark.parametrize("stop_method", ["stop", "kill"])
def test_qemu_reconnects_across_gateway_restart(cluster, stop_method):
    cluster.create_volume("disk")
    gateway = get_gateway_name(cluster)
    block_count = 250
    commands = [f"--cmd={command}" for index in range(block_count)
                for command in (f"write -P {index + 1} {index * 4}k 4k", "sleep 10")]
    with start_tool("qemu-io", "--image-opts", *commands,
                    get_reconnecting_options(cluster.socket, "disk"),
                    stdout=subprocess.DEVNULL) as qemu:
        wait_until(lambda: cluster.get_volume("disk")["is_attached"], "qemu-io is connected")
        wait_until(lambda: any(cluster.read_volume("disk", 512)), "qemu-io has written")
        getattr(cluster, stop_method)(gateway)
        assert qemu.poll() is None
        cluster.start(gateway)
        assert qemu.wait(timeout=120) == 0
    assert cluster.read_volume("disk", block_count * 4 * KIB) == b"".join(
        bytes([index + 1]) * 4 * KIB for index in range(block_count))


def test_open_export_serves_without_control_plane(cluster):
    cluster.create_volume("disk")
    data = random.Random(1).randbytes(MIB)
    with cluster.connect("disk"):
        cluster.kill(*cluster.get_processes("controller"))
        cluster.write_volume("disk", data)
        assert cluster.read_volume("disk", MIB) == data


def test_timed_out_write_never_reverts_later_write(cluster):
    cluster.create_volume("disk")
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    with start_second_gateway(cluster, io_timeout="2s") as socket:
        first = try_connect(socket, "disk")
        cluster.pause(volume["primary"], volume["buddy"])
        with pytest.raises(nbd.Error):
            first.pwrite(b"1" * 512, 0)
        assert not first.aio_is_ready()

        cluster.resume(volume["buddy"])
        second = wait_until(lambda: try_connect(socket, "disk"), "the buddy serves")
        second.pwrite(b"2" * 512, 0)
        cluster.resume(volume["primary"])
        cluster.wait_until_healthy()
        assert second.pread(512, 0) == b"2" * 512


def test_server_takes_over_soon_after_its_own_long_pause(cluster):
    """A pause once suspended a server's failure detection for the length of that pause."""
    cluster.create_volume("disk")
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    with start_second_gateway(cluster, io_timeout="5s") as socket:
        handle = try_connect(socket, "disk")
        handle.pwrite(bytes(MIB), 0)
        cluster.pause(volume["buddy"])
        resume_time = time.monotonic() + 14
        while time.monotonic() < resume_time:
            handle.pwrite(b"1" * 512, 0)
        cluster.resume(volume["buddy"])
        cluster.wait_until_healthy()
        cluster.kill(volume["primary"])
        assert handle.pread(512, 0) == b"1" * 512
