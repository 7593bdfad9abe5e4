"""NBD clients through failures of servers, gateways and the control plane."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from gateways import Gateway, get_gateway_name
from harness import KIB, MIB, connect_uri, wait_until
from nbd_tools import get_reconnecting_options, start_qemu, start_tool, try_connect


@pytest.mark.parametrize("block_size, queue_depth, size",
                         [(512, 32, 2 * MIB), (4 * KIB, 128, 16 * MIB), (32 * MIB, 3, 96 * MIB)])
def test_fio_verifies_across_kill_of_primary(cluster, scratch_directory, block_size, queue_depth,
                                             size):
    cluster.create_volume("disk", size)
    cluster.wait_until_healthy()
    before = cluster.get_volume("disk")
    # The rate keeps fio writing for 4 s, however fast the machine is.
    with (cluster.connect("disk+ro") as observer, start_tool(
            "fio", "--name=verify", "--ioengine=nbd", f"--uri={cluster.get_uri('disk')}",
            "--rw=randwrite", f"--bs={block_size}", f"--iodepth={queue_depth}", f"--size={size}",
            "--verify=crc32c", "--verify_fatal=1", f"--rate=,{size // 4}",
            cwd=scratch_directory) as fio):
        wait_until(lambda: any(observer.pread(64 * KIB, offset).strip(b"\0")
                               for offset in range(0, size, 32 * MIB)), "fio has written")
        cluster.kill(before["primary"])
        assert fio.poll() is None
        assert fio.wait(timeout=300) == 0
    assert cluster.get_volume("disk")["primary"] == before["buddy"]


@pytest.mark.shared_cluster
@pytest.mark.parametrize("has_token", [False, True])
def test_immediate_reconnects_succeed(gateway, has_token):
    uri = gateway.get_uri(gateway.attach_volume() if has_token else "disk")
    for index in range(200):
        with connect_uri(uri) as handle:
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
    handle = cluster.open_export("disk")
    cluster.kill(*cluster.get_processes("controller"))
    handle.pwrite(data, 0)
    assert handle.pread(MIB, 0) == data


def test_timed_out_write_never_reverts_later_write(cluster):
    cluster.create_volume("disk")
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    with Gateway(cluster, io_timeout="2s") as gateway:
        uri = gateway.get_uri(gateway.attach_volume())
        first = try_connect(uri)
        cluster.pause(volume["primary"], volume["buddy"])
        with pytest.raises(nbd.Error):
            first.pwrite(b"1" * 512, 0)
        assert not first.aio_is_ready()

        cluster.resume(volume["buddy"])
        second = wait_until(lambda: try_connect(uri), "the buddy serves")
        second.pwrite(b"2" * 512, 0)
        cluster.resume(volume["primary"])
        cluster.wait_until_healthy()
        assert second.pread(512, 0) == b"2" * 512


def test_server_takes_over_soon_after_its_own_long_pause(cluster):
    """A pause once suspended a server's failure detection for the length of that pause."""
    cluster.create_volume("disk")
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    with Gateway(cluster, io_timeout="5s") as gateway:
        handle = try_connect(gateway.get_uri("disk"))
        handle.pwrite(bytes(MIB), 0)
        cluster.pause(volume["buddy"])
        resume_time = time.monotonic() + 14
        while time.monotonic() < resume_time:
            handle.pwrite(b"1" * 512, 0)
        cluster.resume(volume["buddy"])
        cluster.wait_until_healthy()
        cluster.kill(volume["primary"])
        assert handle.pread(512, 0) == b"1" * 512


def test_process_reconnects_to_its_running_gateway_without_the_control_plane(cluster, gateway):
    with start_qemu(gateway, 30) as guest:
        assert guest.write(0x11)
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        cluster.kill(*cluster.get_processes("controller"))
        assert guest.write(0x12)


def test_second_lookup_of_a_name_has_its_own_timeout(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    timeout_seconds = 6
    with Gateway(cluster, io_timeout=f"{timeout_seconds}s") as gateway:
        def measure_open_seconds():
            start_time = time.monotonic()
            with pytest.raises(nbd.Error), connect_uri(gateway.get_uri("disk+ro")):
                pass
            return time.monotonic() - start_time

        cluster.kill(*cluster.get_processes("controller"))
        with ThreadPoolExecutor() as executor:
            first_open = executor.submit(measure_open_seconds)
            time.sleep(timeout_seconds - 2)
            second_open_seconds = measure_open_seconds()
        assert first_open.result() > timeout_seconds - 1
    assert second_open_seconds > timeout_seconds - 1
