"""Who may write a volume, as a reconnecting QEMU client sees it."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import time

import nbd
import pytest

from gateways import PID_NAMESPACE_PREFIX, Gateway
from harness import KIB, MIB, connect_uri, wait_until
from nbd_tools import get_map, run_tool, start_qemu, try_write

TRANSPORTS = ["unix", "tcp"]


def read_byte(cluster):
    (byte,) = set(cluster.read_volume("disk", 4 * KIB))
    return byte


@pytest.fixture(params=TRANSPORTS)
def gateway(cluster, request):
    cluster.create_volume("disk")
    with Gateway(cluster, request.param) as started:
        yield started


def test_client_of_deleted_volume_never_reaches_its_successor(cluster, gateway):
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x11)
        holder = cluster.get_volume("disk")["holder"]
        assert f"(pid {gateway.process.pid}) on {os.uname().nodename}" in holder
        assert holder in cluster.run("volume", "show", "disk").stdout
        assert holder in cluster.run_failing("volume", "delete", "disk")
        assert qemu.write(0x12)

        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
        assert try_write(cluster.get_uri("disk"), 0x42)
        assert "read failed" in qemu.run("read 0 4k")
        gateway.kill()
        gateway.start()
        assert not qemu.write(0xaa)
        with connect_uri(gateway.get_uri("disk")) as new_client:
            assert new_client.pread(4 * KIB, 0) == b"\x42" * 4 * KIB
    cluster.run("volume", "delete", "disk")


def test_write_held_by_paused_gateway_never_reverts_later_write(cluster, gateway):
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x10)
        gateway.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, gateway.process.pid, os.WSTOPPED)
        qemu.send("write -P 0x11 0 4k")
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22),
                   "the volume is taken from the paused gateway")
        gateway.process.send_signal(signal.SIGCONT)
        assert "write failed" in qemu.read_output()
    assert read_byte(cluster) == 0x22


def check_repeated_write_is_refused(cluster, gateway):
    wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "another client has written")
    with contextlib.suppress(nbd.Error), connect_uri(gateway.get_uri("disk")) as reconnected:
        reconnected.pwrite(b"\x11" * 4 * KIB, 0)
    assert read_byte(cluster) == 0x22


def test_guest_that_reconnects_with_a_void_claim_keeps_running_and_only_reads(cluster, gateway):
    with start_qemu(gateway) as qemu:
        gateway.kill()
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "the volume is free")
        gateway.start()
        for _ in range(2):
            assert not qemu.write(0x33)
            assert "read 4096/4096" in qemu.run("read 0 4k")
    assert cluster.read_volume("disk", 512) == b"\x22" * 512


@pytest.mark.parametrize("connection_count", [1, 2])
def test_disconnect_of_one_writer_keeps_the_broken_session_of_its_process(cluster, gateway,
                                                                          connection_count):
    broken_clients = [nbd.NBD() for _ in range(connection_count)]
    for client in broken_clients:
        client.connect_uri(gateway.get_uri("disk"))
        client.pwrite(b"\x11" * 4 * KIB, 0)
    gateway.kill()
    gateway.start()
    # The process may open the export again until another client writes.
    for _ in range(2):
        with connect_uri(gateway.get_uri("disk")) as client:
            client.pwrite(b"\x12" * 4 * KIB, 0)
    check_repeated_write_is_refused(cluster, gateway)
    gateway.kill()
    gateway.start()
    check_repeated_write_is_refused(cluster, gateway)
    cluster.run("volume", "delete", "disk")


@pytest.mark.parametrize("export_name", ["disk@daily", "disk@daily+vm"])
def test_disconnect_of_one_reader_keeps_a_broken_read_only_session(cluster, gateway, export_name):
    cluster.run("snapshot", "create", "disk@daily")
    broken_client = nbd.NBD()
    broken_client.connect_uri(gateway.get_uri(export_name))
    gateway.kill()
    gateway.start()
    with connect_uri(gateway.get_uri(export_name)) as client:
        assert client.pread(512, 0) == bytes(512)
    cluster.run("snapshot", "delete", "disk@daily")
    assert try_write(cluster.get_uri("disk"), 0x22)
    cluster.run("snapshot", "create", "disk@daily")
    with pytest.raises(nbd.Error, match="policy"):
        nbd.NBD().connect_uri(gateway.get_uri(export_name))


@pytest.mark.parametrize("stop_method", ["stop", "kill"])
def test_client_resumes_after_restart_unless_another_has_written(cluster, gateway, stop_method):
    with start_qemu(gateway, reconnect_seconds=5) as qemu:
        # A running gateway replaces a lost session file at the next change.
        session_file = gateway.find_session_file()
        session_file.unlink()
        with connect_uri(gateway.get_uri("disk")):
            assert session_file.exists()
        getattr(gateway, stop_method)()
        gateway.start()
        assert "is attached to" in cluster.run_failing("volume", "delete", "disk")
        assert qemu.write(0x11)

        getattr(gateway, stop_method)()
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "the volume is free")
        gateway.start()
        assert not qemu.write(0x33)
    assert read_byte(cluster) == 0x22


def test_write_whose_reply_is_never_read_never_reverts_later_write(cluster, gateway):
    client = nbd.NBD()
    client.connect_uri(gateway.get_uri("disk"))
    client.aio_pwrite(b"\x11" * 4 * KIB, 0)
    with socket.socket(fileno=os.dup(client.aio_get_fd())) as connection:
        assert select.select([connection], [], [], 10)[0]
        time.sleep(0.3)  # The kernel acknowledges the reply.
        connection.shutdown(socket.SHUT_RDWR)
    del client
    check_repeated_write_is_refused(cluster, gateway)


def test_write_whose_reply_arrives_with_the_close_never_reverts_later_write(cluster, gateway):
    client = nbd.NBD()
    client.connect_uri(gateway.get_uri("disk"))
    client.pwrite(b"\x10" * 4 * KIB, 0)
    cluster.pause(*cluster.get_servers())
    client.aio_pwrite(b"\x11" * 4 * KIB, 0)
    time.sleep(0.1)  # The gateway forwards the write.
    gateway.process.send_signal(signal.SIGSTOP)
    cluster.resume(*cluster.get_servers())
    wait_until(lambda: read_byte(cluster) == 0x11, "the primary has answered the write")
    del client  # Closes the socket without a disconnect command.
    gateway.process.send_signal(signal.SIGCONT)
    check_repeated_write_is_refused(cluster, gateway)


def test_client_never_resumes_in_another_cluster(cluster, create_cluster):
    other = create_cluster()
    for each in (cluster, other):
        each.create_volume("disk")
    assert try_write(other.get_uri("disk"), 0x42)
    with Gateway(cluster) as gateway, start_qemu(gateway) as qemu:
        assert qemu.write(0x11)
        gateway.stop()
        gateway.config.write_text(
            f"{other.config.read_text()}\n[gateway]\nlisten = ['unix:{gateway.address}']\n")
        gateway.start()
        assert not qemu.write(0xaa)
    assert read_byte(other) == 0x42


def test_second_process_only_reads(cluster, gateway):
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x11)
        second = subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 0x22 0 4k",
                                 gateway.get_uri("disk")], capture_output=True)
        assert second.returncode != 0
        with connect_uri(gateway.get_uri("disk")) as reader:
            assert reader.is_read_only()
            reader.set_strict_mode(0)
            with pytest.raises(nbd.Error, match="not permitted"):
                reader.pwrite(b"x" * 512, 0)
            assert reader.pread(4 * KIB, 0) == b"\x11" * 4 * KIB
        assert qemu.write(0x12)


def test_killed_client_starts_again_on_either_gateway(cluster, gateway):
    for byte in (0x11, 0x12):
        with start_qemu(gateway) as qemu:
            assert qemu.write(byte)
    wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "the first gateway has detached")
    wait_until(lambda: not cluster.get_volume("disk")["is_attached"], "so has the second")
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x33)
        gateway.kill()
    gateway.start()
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x44)


def test_process_that_disconnected_starts_afresh_with_several_connections(cluster, gateway):
    with connect_uri(gateway.get_uri("disk")) as handle:
        handle.pwrite(b"1" * 512, 0)
    cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk")
    uri = gateway.get_uri("disk")
    with connect_uri(uri) as first, connect_uri(uri) as last:
        assert first.can_multi_conn()
        first.pwrite(b"2" * 512, 0)
        last.pwrite(b"3" * 512, 512)
        assert first.pread(KIB, 0) == b"2" * 512 + b"3" * 512


def test_unknown_processes_behind_one_address_are_kept_apart(cluster, gateway):
    gateway.stop()
    # From its own pid namespace, the gateway sees its TCP clients as it sees remote ones.
    gateway.start(PID_NAMESPACE_PREFIX)
    with start_qemu(gateway) as qemu:
        assert qemu.write(0x11)
        for export_name in ("disk", "disk+reader"):
            with connect_uri(gateway.get_uri(export_name)) as reader:
                assert reader.is_read_only()
        assert qemu.write(0x12)
    wait_until(lambda: try_write(cluster.get_uri("disk"), 0x22), "the gateway has detached")
    wait_until(lambda: not cluster.get_volume("disk")["is_attached"], "so has the other")
    # The killed process may have been a proxy's child, whose guest is now stale.
    assert not try_write(gateway.get_uri("disk"), 0xaa)
    with start_qemu(gateway, export_name="disk+new") as qemu:
        assert qemu.write(0x33)


def test_tcp_gateway_needs_a_writable_state_directory(cluster):
    gateway = Gateway(cluster, "tcp", state_directory=str(cluster.config / "state"))
    assert str(cluster.config) in cluster.run_failing("gateway", "--config", gateway.config)


def test_no_hole_provisions(cluster):
    cluster.create_volume("disk", "4M")
    run_tool("qemu-io", "-f", "raw", "--discard=unmap", "-c", "write -P 1 0 2M", "-c",
             "write -z -u 0 1M", "-c", "write -z 1M 2M", cluster.get_uri("disk"))
    assert get_map(cluster.get_uri("disk")) == [
        (0, MIB, "hole,zero"), (MIB, 2 * MIB, "data"), (3 * MIB, MIB, "hole,zero")]
    assert cluster.read_volume("disk", 4 * MIB) == bytes(4 * MIB)


def test_bench_overwrites_foreign_data_only_by_force(cluster):
    cluster.create_volume("disk", "8M")
    arguments = ("bench", "--volume", "disk", "--prefill", "--duration", 0)
    cluster.run(*arguments)
    cluster.run(*arguments)
    cluster.write_volume("disk", b"x" * 512, 7 * MIB)
    wait_until(lambda: not cluster.get_volume("disk")["is_attached"], "the gateway has detached")
    assert f"did not write at offset_bytes={7 * MIB}" in cluster.run_failing(*arguments)
    assert cluster.read_volume("disk", 512, 7 * MIB) == b"x" * 512
    cluster.run(*arguments, "--force")
    assert cluster.read_volume("disk", 512, 7 * MIB) != b"x" * 512
