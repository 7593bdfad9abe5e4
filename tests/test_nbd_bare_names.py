"""Clients that open a volume by its name: identified processes, and unidentified peers."""

import contextlib
import os
import resource
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path

import nbd
import pytest

from gateways import (
    HIDEPID_PREFIX,
    PID_NAMESPACE_PREFIX,
    PYTHON_DIRECT_CLIENTS,
    Gateway,
)
from harness import KIB, MIB, SECTOR, connect_uri
from known_bugs import check_known_bug, known_bug
from nbd_tools import (
    REFUSAL_SECONDS,
    QemuIo,
    get_refusal,
    run_tool,
    start_qemu,
    start_qemu_io,
    start_tool,
    try_write,
)
from proxies import start_proxy, start_proxy_program, start_single_process_proxy
from raw_nbd import RawClient
from virtual_machines import StartError

pytestmark = pytest.mark.shared_cluster
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
# Root without capabilities may inspect a process that has them as little as another user may.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-all,+ipc_lock", "--inh-caps=-all"]
FIO = "fio --ioengine=nbd --uri=URI --size=1M --rw=randwrite --time_based --runtime=200ms"
# These two exit without NBD_CMD_DISC.
NBDSH = f"{sys.executable} -m nbd -u URI -c h.pwrite(bytes(512),0)"
SCRIPT = [sys.executable, "-c", "import nbd, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); "
          "h.pwrite(bytes(512), 0)"]


def list_kinds(cluster):
    return [entry["kind"] for entry in cluster.get_attachments("disk")]


@pytest.mark.parametrize("command", [
    "qemu-img convert -n -O raw image URI", "qemu-img info URI", "qemu-io -f raw -c flush URI",
    "nbdcopy --connections=4 --threads=4 image URI", "nbdinfo URI", "nbddump -n 512 URI", NBDSH,
    f"{FIO} --name=job", f"{FIO} --thread --name=job", f"{FIO} --numjobs=4 --name=job",
    f"{FIO} --numjobs=4 --thread --name=job", f"{FIO} --stonewall --name=first --name=second"])
def test_listed_tool_runs_repeatedly_and_leaves_nothing(cluster, disk, scratch_directory, command):
    (scratch_directory / "image").write_bytes(os.urandom(4 * MIB))
    for _ in range(4):
        run_tool(*command.replace("URI", cluster.get_uri("disk")).split(), cwd=scratch_directory)
    cluster.wait_for_roles("disk")
    assert not cluster.inspect_volume("disk")["is_locked"]
    cluster.run("volume", "delete", "disk")


def test_job_of_a_killed_fio_keeps_the_attachment_until_its_connection_breaks(cluster, gateway):
    with start_tool(*FIO.replace("URI", gateway.get_uri("disk")).split(), "--runtime=60",
                    "--rate_iops=100", "--name=job", stdout=subprocess.DEVNULL) as fio:
        cluster.wait_for_roles("disk", "writer")
        job = os.pidfd_open(int(Path(f"/proc/{fio.pid}/task/{fio.pid}/children").read_text()))
    try:
        assert not try_write(cluster.get_uri("disk"), 0xaa)
        gateway.restart()
        cluster.wait_for_roles("disk")
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(job, signal.SIGKILL)
        os.close(job)


def test_vm_survives_gateway_restarts_and_starts_again_after_kills(cluster, gateway, start_vm):
    machine = start_vm(gateway, reconnect_seconds=30)
    for byte in range(1, 11):
        gateway.restart()
        assert machine.write(byte)
    for byte in range(11, 21):
        machine.kill()
        machine = start_vm(gateway)
        assert machine.write(byte)
    machine.kill()
    cluster.wait_for_roles("disk")


@pytest.mark.parametrize("start_gateway", [Gateway.start, Gateway.start_in_new_boot])
def test_vm_starts_elsewhere_once_its_gateway_has_proven_the_exit(
        cluster, gateway, other_gateway, start_vm, start_gateway):
    machine = start_vm(gateway)
    assert machine.write(0x11)
    gateway.kill()
    machine.kill()
    with pytest.raises(StartError):
        start_vm(other_gateway)
    start_gateway(gateway)
    cluster.wait_for_roles("disk")
    assert start_vm(other_gateway).write(0x22)


def test_second_vm_does_not_start_but_tools_read(cluster, gateway, start_vm):
    machine = start_vm(gateway, reconnect_seconds=30)
    assert machine.write(0x11)
    for _ in range(2):  # The first is connected, and then not.
        with pytest.raises(StartError):
            start_vm(gateway)
        for uri in (gateway.get_uri("disk"), cluster.get_uri("disk")):
            assert not try_write(uri, 0xaa)
            run_tool("qemu-img", "info", uri)
            run_tool("nbdcopy", uri, "null:")
            with connect_uri(uri) as reader:
                assert reader.is_read_only()
                reader.set_strict_mode(0)
                with pytest.raises(nbd.Error, match="not permitted"):
                    reader.pwrite(SECTOR, 0)
                assert reader.pread(512, 0) == b"\x11" * 512
        gateway.restart()
    assert machine.write(0x12)


def test_first_write_decides_between_two_vms(gateway, start_vm):
    first, second = start_vm(gateway), start_vm(gateway)
    assert second.write(0x22)
    assert not first.write(0xaa)
    second.kill()
    gateway.restart()
    assert not first.write(0xaa)
    assert try_write(gateway.get_uri("disk"), 0x33)


@pytest.mark.parametrize("has_proxy", [False, True])
def test_vm_starts_beside_an_earlier_reader(cluster, gateway, start_vm, exit_stack, has_proxy):
    server = exit_stack.enter_context(start_proxy(gateway)) if has_proxy else gateway
    with start_qemu_io(server.get_qemu_options("disk"), "-r") as reader:
        machine = start_vm(gateway)
        assert machine.write(0x11)
        assert reader.read() == 0x11
        reader.quit()
    machine.kill()
    cluster.wait_for_roles("disk")


def test_readers_follow_a_guest_through_a_gateway_restart(cluster, gateway):
    with (start_qemu_io(gateway.get_qemu_options("disk"), "-r") as earlier_reader,
          start_qemu(gateway, 30) as guest, cluster.connect("disk+ro") as remote_reader):
        assert guest.write(0x11)
        with start_qemu_io(gateway.get_qemu_options("disk"), "-r") as later_reader:
            gateway.restart()
            assert (earlier_reader.read(), later_reader.read()) == (0x11, 0x11)
            assert guest.write(0x12)
            assert (earlier_reader.read(), later_reader.read()) == (0x12, 0x12)
        assert remote_reader.pread(512, 0) == b"\x12" * 512


def test_vm_of_a_lost_host_stays_fenced_until_it_exits(cluster, gateway, other_gateway, start_vm):
    old = start_vm(gateway)
    assert old.write(0x11)
    gateway.kill()
    cluster.run("volume", "detach", "disk", "--gateway", gateway.name)
    new = start_vm(other_gateway)
    assert new.write(0x22)
    new.stop()
    cluster.wait_for_roles("disk", "fenced")
    gateway.start()
    assert not old.write(0xaa)
    gateway.change_settings(direct_clients=["qemu-io"])
    gateway.restart()
    assert not old.write(0xaa)
    assert try_write(gateway.get_uri("disk"), 0x33)
    old.kill()
    cluster.wait_for_roles("disk")
    assert not cluster.inspect_volume("disk")["is_locked"]


def test_process_continues_through_another_gateway(cluster, gateway, other_gateway):
    with start_qemu(gateway, 30) as guest:
        assert guest.write(0x11)
        gateway.kill()
        os.link(other_gateway.address, f"{gateway.address}.link")
        os.rename(f"{gateway.address}.link", gateway.address)
        assert guest.read() == 0x11
        assert not try_write(cluster.get_uri("disk"), 0xaa)
        assert guest.write(0x12)
        os.unlink(gateway.address)
        other_gateway.kill()
        gateway.start()
        assert guest.write(0x13)
    cluster.wait_for_roles("disk")


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_only_one_of_two_guests_with_passed_descriptors_writes(cluster, disk, transport):
    with Gateway(cluster, transport) as gateway, contextlib.ExitStack() as stack:
        for is_first in (True, False):
            with socket.socket(gateway.family) as connection:
                connection.connect(gateway.address)
                options = f"driver=nbd,export=disk,server.type=fd,server.str={connection.fileno()}"
                if is_first:
                    guest = stack.enter_context(
                        start_qemu_io(options, pass_fds=[connection.fileno()]))
                    assert guest.write(0x11)
                else:
                    assert subprocess.run(["qemu-io", "--image-opts", options, "-c", "write 0 4k"],
                                          pass_fds=[connection.fileno()]).returncode != 0
        assert guest.write(0x12)


def test_stale_guest_that_gets_the_last_descriptor_of_its_gateway_never_writes(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.kill()
        cluster.run("volume", "detach", "disk", "--gateway", gateway.name)
        gateway.start()
        with connect_uri(gateway.get_uri("disk+ro")):  # Keeps the links to the servers open.
            descriptors = set(map(int, os.listdir(f"/proc/{gateway.process.pid}/fd")))
            limit = sorted(set(range(len(descriptors) + 2)) - descriptors)[1]
            resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
            assert not guest.write(0xaa)
    assert cluster.read_byte("disk") == 0x11


def test_program_in_direct_clients_has_several_connections_and_ends_with_its_process(cluster, disk):
    with Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as gateway:
        uri = gateway.get_uri("disk")
        for _ in range(3):
            run_tool(*SCRIPT, uri)
        for _ in range(2):
            with connect_uri(uri) as first, connect_uri(uri) as second:
                assert not first.can_multi_conn()
                first.pwrite(b"1" * 512, 0)
                second.pwrite(b"2" * 512, 512)
                assert first.pread(KIB, 0) == b"1" * 512 + b"2" * 512
            cluster.wait_for_roles("disk")
            cluster.run("volume", "delete", "disk")
            cluster.create_volume("disk")


def test_disconnect_after_a_reconnect_keeps_the_attachment(cluster, disk):
    with Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as gateway:
        broken = nbd.NBD()
        broken.connect_uri(gateway.get_uri("disk"))
        broken.pwrite(SECTOR, 0)
        for _ in range(2):
            gateway.restart()
            with connect_uri(gateway.get_uri("disk")) as handle:
                handle.pwrite(SECTOR, 0)
            assert not try_write(gateway.get_uri("disk"), 0xaa)


@needs_root
@pytest.mark.parametrize("gateway_prefix, client_prefix, expected_kind", [
    pytest.param(UNPRIVILEGED_PREFIX, [], "process", id="unprivileged_gateway"),
    pytest.param([], PID_NAMESPACE_PREFIX, "process", id="client_in_container"),
    pytest.param(HIDEPID_PREFIX, [], "unidentified", id="hidepid"),
    pytest.param(PID_NAMESPACE_PREFIX, [], "unidentified", id="gateway_in_container")])
def test_gateway_identifies_the_processes_that_it_sees(cluster, gateway, gateway_prefix,
                                                       client_prefix, expected_kind):
    gateway.restart(gateway_prefix)
    with start_tool(*client_prefix, "qemu-io", "--image-opts", gateway.get_qemu_options("disk"),
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        guest = QemuIo(process)
        assert guest.write(0x11)
        assert list_kinds(cluster) == [expected_kind]
        gateway.restart(gateway_prefix)
        assert not try_write(cluster.get_uri("disk"), 0xaa)
        assert guest.write(0x12)
    if expected_kind == "process":
        cluster.wait_for_roles("disk")


@needs_root
def test_gateway_under_hidepid_proves_the_exit_of_a_process(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.restart(HIDEPID_PREFIX)
        assert not try_write(gateway.get_uri("disk"), 0xaa)
        assert cluster.get_roles("disk") == ["writer"]
    cluster.wait_for_roles("disk")


def test_unlisted_program_runs_repeatedly_with_a_token(gateway):
    uri = gateway.get_uri(gateway.attach_volume())
    for _ in range(3):
        run_tool(*SCRIPT, uri)


def test_unidentified_clients_that_disconnect_write_one_after_another(cluster, gateway):
    with start_proxy(gateway) as proxy:
        for byte in range(1, 5):
            assert try_write(proxy.get_uri("disk"), byte)
    cluster.wait_for_roles("disk")
    assert not cluster.inspect_volume("disk")["is_locked"]


@pytest.mark.parametrize("start_relay", [start_proxy, start_single_process_proxy])
def test_unidentified_guest_survives_one_break_and_then_needs_an_unlock(cluster, gateway,
                                                                        start_relay):
    with start_relay(gateway) as proxy:
        with start_qemu(proxy) as guest:
            for byte, is_expected in [(0x11, True), (0x12, True), (0x13, False)]:
                assert guest.write(byte) == is_expected
                assert not try_write(gateway.get_uri("disk"), 0xaa)
                gateway.restart()
        assert cluster.inspect_volume("disk")["is_locked"]
        for server in (gateway, proxy):
            assert "buddy volume unlock disk" in get_refusal(server.get_uri("disk"))
        assert cluster.read_byte("disk") == 0x12
        cluster.run("volume", "unlock", "disk", "--force")
        for server in (proxy, gateway, proxy):
            assert try_write(server.get_uri("disk"), 0x22)


def test_guest_is_stale_once_another_has_resumed_its_unidentified_attachment(cluster, gateway):
    with start_proxy(gateway) as proxy, start_qemu(proxy) as first:
        assert first.write(0x11)
        gateway.restart()
        assert try_write(proxy.get_uri("disk"), 0x22)
        assert not first.write(0xaa)
    assert cluster.read_byte("disk") == 0x22


@known_bug("QEMU ignores reconnect-delay while each reconnect gets a read-only export",
           is_intermittent=True)
def test_unidentified_guest_that_has_lost_its_volume_gets_an_error(gateway):
    """A handshake that outlasts reconnect-delay, as on an overloaded machine, hides the bug."""
    with start_proxy(gateway) as proxy, start_qemu(proxy) as guest:
        gateway.attach_volume()
        gateway.restart()
        guest.send("write -P 0xaa 0 4k")
        has_output = bool(select.select([guest.process.stdout], [], [], 3 * REFUSAL_SECONDS)[0])
        with check_known_bug():
            assert has_output
        assert "write failed" in guest.read_output()


@pytest.mark.parametrize("is_graceful", [False, True])
def test_restart_of_qemu_nbd_admits_no_second_writer(cluster, gateway, exit_stack, is_graceful):
    def start_relay():
        return start_proxy_program(gateway, lambda address: [
            "qemu-nbd", "-t", "-f", "raw", "-x", "disk", "-k", address, gateway.get_uri("disk")])

    with start_relay() as relay:
        guest = exit_stack.enter_context(start_qemu(relay, 30))
        assert guest.write(0x11)
        if is_graceful:
            relay.process.terminate()
            # It stays a zombie, so that its process group can still be killed.
            os.waitid(os.P_PID, relay.process.pid, os.WEXITED | os.WNOWAIT)
    assert not try_write(gateway.get_uri("disk"), 0xaa)
    with start_relay():
        assert guest.write(0x12)


def test_info_changes_nothing_and_gives_the_flags_of_go(cluster, gateway):
    def query_flags(uri, *methods):
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(uri)
        return [method(handle) or handle.is_read_only() for method in methods]

    uris = [gateway.get_uri("disk"), cluster.get_uri("disk")]
    assert [query_flags(uri, nbd.NBD.opt_info) for uri in uris] == [[False], [False]]
    assert cluster.get_roles("disk") == []
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        assert query_flags(uris[0], nbd.NBD.opt_info, nbd.NBD.opt_go) == [True, True]


def test_any_number_of_read_only_exports_needs_no_attachment(cluster, gateway, exit_stack):
    readers = [exit_stack.enter_context(connect_uri(gateway.get_uri("disk+ro"))) for _ in range(40)]
    assert cluster.get_roles("disk") == []
    assert try_write(gateway.get_uri("disk"), 0x11)
    assert all(reader.is_read_only() and reader.pread(1, 0) == b"\x11" for reader in readers)


def test_many_ended_processes_restrict_nobody_and_revive_no_fenced_one(cluster, gateway):
    program = """
import nbd, os, sys
for _ in range(110):
    for _ in range(10):
        if os.fork() == 0:
            nbd.NBD().connect_uri(sys.argv[1])
            os._exit(0)
    assert not any(os.wait()[1] for _ in range(10))
"""
    with start_qemu(gateway) as stale_guest:
        assert stale_guest.write(0x11)
        gateway.kill()
        cluster.run("volume", "detach", "disk", "--gateway", gateway.name)
        with Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as busy_gateway:
            run_tool(sys.executable, "-c", program, busy_gateway.get_uri("disk"))
            assert try_write(busy_gateway.get_uri("disk"), 0x22)
            cluster.wait_for_roles("disk", "fenced")
        gateway.start()
        assert not stale_guest.write(0xaa)


def test_volume_show_names_the_client(cluster, gateway):
    with start_qemu(gateway) as guest, RawClient(gateway.address) as reader:
        assert guest.write(0x11)
        assert reader.open_export("disk")
        (attachment,) = cluster.get_attachments("disk")
        assert attachment["gateway"] == gateway.name
        for text in (attachment["client"], cluster.run("volume", "show", "disk").stdout):
            assert "qemu-io" in text and str(guest.process.pid) in text
        assert attachment["name"] in cluster.run_failing("volume", "delete", "disk")
