"""`buddy volume attach`, and the clients of its endpoints."""

import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from gateways import Gateway, list_children
from harness import MIB, SECTOR, connect_uri, wait_until
from nbd_tools import get_refusal, run_tool, start_qemu, start_qemu_io, try_write
from proxies import start_proxy, start_single_process_proxy
from test_full_disk import create_mounted_cluster, fill_member  # noqa: F401
from virtual_machines import StartError

shared_cluster = pytest.mark.shared_cluster
MAX_ATTACHMENT_COUNT = 16


@shared_cluster
@pytest.mark.usefixtures("disk")
def test_attach_prints_the_same_uri_until_the_detach(cluster):
    arguments = ("volume", "attach", "disk", "--name", "vm", "--gateway", "gateway-1")
    (uri,) = cluster.run(*arguments).stdout.splitlines()
    attachment = cluster.run_json(*arguments)
    assert (attachment["uri"], attachment["name"], attachment["role"]) == (uri, "vm", "writer")
    token = re.fullmatch(r"disk\+\d+-([0-9a-f]{32})", attachment["export"])[1]
    for byte in (0x11, 0x12):
        assert try_write(uri, byte)
    assert not try_write(cluster.get_uri("disk"), 0xaa)

    volume, text = cluster.inspect_volume("disk"), cluster.run("volume", "show", "disk").stdout
    assert [(entry["name"], entry["kind"], entry["role"], entry["gateway"])
            for entry in volume["attachments"]] == [("vm", "token", "writer", "gateway-1")]
    assert "vm" in text and token not in text + json.dumps(volume)
    assert [[volume["name"] for volume in cluster.run_json("volume", "list", "--gateway", name)]
            for name in ("gateway-1", "host-b")] == [["disk"], []]

    cluster.run("volume", "detach", "disk", "vm")
    assert cluster.run(*arguments).stdout != f"{uri}\n"
    assert "buddy volume attach" in get_refusal(uri)
    assert cluster.read_byte("disk") == 0x12
    assert token not in (cluster.directory / "logs/gateway-1.log").read_text()


@shared_cluster
def test_bad_commands_name_their_cause_and_change_nothing(cluster, gateway):
    export_name = gateway.attach_volume()
    attachments = cluster.get_attachments("disk")
    attach = "attach disk --gateway host-a --name"
    for command, expected in [
            (f"{attach} second", "--replace"), (f"{attach} second --shared", "vm"),
            (f"{attach} vm --read-only", "vm"), (f"{attach} second --replace absent", "absent"),
            (f"{attach} second --migrate-from absent", "absent"), (f"{attach} a:b", "a:b"),
            (f"{attach} {'n' * 65} --read-only", "64"), ("attach disk", "--name"),
            ("attach disk --gateway gateway-1 --name vm", "host-a"),
            ("attach absent --gateway host-a --name vm", "absent"),
            ("detach absent vm", "absent"), ("detach disk vm --if-successor", "successor"),
            ("detach disk", "--gateway"), ("unlock disk", "--force"),
            ("attach disk --name vm", "--gateway"), ("forget-clients disk", "unlock"),
            ("attach disk --name vm --gateway absent", "absent")]:
        assert expected in cluster.run_failing("volume", *command.split()), command
    assert cluster.get_attachments("disk") == attachments
    assert try_write(gateway.get_uri(export_name), 0x11)


@shared_cluster
def test_wrong_endpoints_are_refused(cluster, gateway):
    export_name = gateway.attach_volume()
    cluster.create_volume("other")
    other_prefix = gateway.attach_volume(volume_name="other").rpartition("-")[0]
    prefix, _, token = export_name.rpartition("-")
    assert "host-a" in get_refusal(cluster.get_uri(export_name))
    for name in ("disk+vm", f"{prefix}-{'0' * 32}", export_name[:-1], f"{other_prefix}-{token}"):
        assert "buddy volume attach" in get_refusal(gateway.get_uri(name)), name
    assert not try_write(gateway.get_uri(export_name.replace("disk", "other")), 0xaa)
    assert cluster.read_byte("other") == 0


@shared_cluster
def test_full_table_refuses_an_attach_and_still_serves_readers(cluster, gateway):
    export_name = gateway.attach_volume()
    for index in range(1, MAX_ATTACHMENT_COUNT):
        gateway.attach_volume("--read-only", name=f"reader{index}")
    assert str(MAX_ATTACHMENT_COUNT) in cluster.run_failing(
        "volume", "attach", "disk", "--gateway", gateway.name, "--name", "last", "--read-only")
    assert try_write(gateway.get_uri(export_name), 0x11)
    assert try_write(gateway.get_uri(gateway.attach_volume("--replace", "vm", name="new")), 0x22)
    assert cluster.read_byte("disk") == 0x22


@shared_cluster
def test_vm_starts_again_with_its_uri_but_a_second_one_does_not(gateway, start_vm):
    export_name = gateway.attach_volume()
    for byte, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM, signal.SIGKILL], 1):
        machine = start_vm(gateway, export_name=export_name, reconnect_seconds=30)
        for _ in range(2):  # The first is connected, and then not.
            with pytest.raises(StartError, match="Denied by server"):
                start_vm(gateway, export_name=export_name)
            get_refusal(gateway.get_uri(export_name))
            gateway.restart()
        assert machine.write(byte)
        machine.stop(signal_number)


@shared_cluster
def test_second_relayed_guest_is_refused_beside_a_connected_one(gateway):
    export_name = gateway.attach_volume()
    with start_proxy(gateway) as proxy, start_qemu(proxy, export_name=export_name) as guest:
        assert guest.write(0x11)
        for server in (proxy, gateway):
            get_refusal(server.get_uri(export_name))
        assert guest.write(0x12)


@shared_cluster
@pytest.mark.parametrize("has_proxy", [False, True])
def test_replacement_fences_every_earlier_start(cluster, gateway, exit_stack, has_proxy):
    server = exit_stack.enter_context(start_single_process_proxy(gateway)) if has_proxy else gateway

    def start_guest(name, *options):
        export_name = gateway.attach_volume(*options, name=name)
        return exit_stack.enter_context(start_qemu(server, export_name=export_name))

    first = start_guest("first")
    assert first.write(0x11)
    gateway.restart()
    start_guest("second", "--replace", "first").kill()
    third = start_guest("third", "--replace", "second")
    assert third.write(0x22)
    fourth = start_guest("fourth", "--replace", "third")
    assert fourth.read() == 0x22
    fourth.quit()
    assert not first.write(0xaa) and not third.write(0xaa)
    assert cluster.read_byte("disk") == 0x22


@shared_cluster
def test_preemptible_token_replaces_its_half_open_connection(gateway):
    with (start_proxy(gateway) as inner, start_proxy(inner) as outer,
          start_qemu(outer, 30, gateway.attach_volume("--preempt")) as guest):
        assert guest.write(0x11)
        os.kill(*list_children(inner), signal.SIGSTOP)
        os.kill(*list_children(outer), signal.SIGKILL)
        assert guest.write(0x12)


@shared_cluster
def test_preemptible_token_moves_between_gateways(cluster, gateway, other_gateway):
    with (start_single_process_proxy(gateway, other_gateway) as proxy,
          start_qemu(proxy, 30, gateway.attach_volume("--preempt")) as guest):
        assert guest.write(0x11)
        gateway.kill()
        assert guest.read() == 0x11
        assert not try_write(cluster.get_uri("disk"), 0xaa)
        assert guest.write(0x12)
        gateway.start()
        other_gateway.kill()
        assert guest.write(0x13)


@shared_cluster
def test_shared_writers_all_write_until_their_detach(cluster, gateway, other_gateway, exit_stack):
    guests = [exit_stack.enter_context(start_qemu(
        server, 5, server.attach_volume("--shared", name=f"node{index}")))
        for index, server in enumerate([gateway, gateway, other_gateway])]
    for _ in range(2):
        for byte, guest in enumerate(guests, 1):
            assert guest.write(byte)
            assert [each.read() for each in guests] == [byte] * len(guests)
        gateway.restart()
        assert not try_write(gateway.get_uri("disk"), 0xaa)
    cluster.run_failing("volume", "attach", "disk", "--gateway", gateway.name, "--name", "vm")
    cluster.run("volume", "detach", "disk", "node0")
    assert [guest.write(0x22) for guest in guests] == [False, True, True]


@shared_cluster
def test_read_only_token_follows_every_writer_and_prevents_a_rollback(cluster, gateway):
    cluster.run("snapshot", "create", "disk@empty")
    export_name = gateway.attach_volume("--read-only", name="reader")
    assert not try_write(gateway.get_uri(export_name), 0xaa)
    with start_qemu_io(gateway.get_qemu_options(export_name, 5), "-r") as reader:
        assert try_write(gateway.get_uri("disk"), 0x11)
        assert reader.read() == 0x11
        gateway.kill()
        cluster.write_volume("disk", b"\x22" * 4096)
        assert "reader" in cluster.run_failing("volume", "rollback", "disk@empty")
        gateway.start()
        assert reader.read() == 0x22
        cluster.run("volume", "rollback", "disk@empty", "--force")
        assert reader.read() is None


@shared_cluster
def test_resize_reconnects_only_the_clients_of_its_volume(cluster, gateway):
    cluster.create_volume("other")
    with (start_qemu(gateway, 30, gateway.attach_volume()) as guest,
          connect_uri(gateway.get_uri("other")) as other):
        cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect")
        assert guest.write(0x11)
        assert "failed" not in guest.run("truncate 128M")
        assert "wrote 4096/4096" in guest.run("write -P 0x22 127M 4k")
        other.pwrite(SECTOR, 0)
    assert cluster.read_volume("disk", 512, 127 * MIB) == b"\x22" * 512


def test_detached_token_stays_dead(cluster, gateway):
    uri = gateway.get_uri(gateway.attach_volume())
    assert try_write(uri, 0x11)
    cluster.run("snapshot", "create", "disk@attached")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.run("volume", "detach", "disk", "vm")

    cluster.run("volume", "rollback", "disk@attached")
    get_refusal(uri)
    cluster.run("volume", "clone", "disk@attached", "clone")
    assert cluster.get_roles("clone") == []

    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    confirm_restore(cluster)
    gateway.restart()
    get_refusal(uri)
    assert cluster.get_roles("disk") == []

    new_uri = gateway.get_uri(gateway.attach_volume())
    get_refusal(uri)
    assert try_write(new_uri, 0x22)


def test_token_reconnects_without_the_control_plane(cluster, gateway):
    export_name = gateway.attach_volume()
    with start_qemu(gateway, 30, export_name) as guest:
        assert guest.write(0x11)
        cluster.kill(cluster.get_volume("disk")["primary"])
        assert guest.write(0x12)
        wait_until(lambda: cluster.get_volume("disk")["state"] in ("healthy", "degraded"),
                   "the volume serves")
        cluster.kill(*cluster.get_processes("controller"), *cluster.get_processes("etcd"))
        gateway.restart()
        assert guest.write(0x13)
    gateway.restart()
    run_tool("qemu-io", "-f", "raw", "-c", "read -P 0x13 0 4k", "-c", "write 0 4k",
             gateway.get_uri(export_name))


@pytest.mark.parametrize("role", ["primary", "buddy"])
def test_attach_and_detach_work_on_a_full_disk(create_mounted_cluster, role):  # noqa: F811
    cluster = create_mounted_cluster()
    fill_member(cluster, role)
    cluster.run("volume", "detach", "disk", "test")
    names = [f"{index:064}" for index in range(MAX_ATTACHMENT_COUNT)]
    for name in names:
        with cluster.connect(cluster.attach_volume("disk", "--shared", name=name)) as handle:
            assert handle.pread(512, 0) == b"a" * 512
    for name in names:
        cluster.run("volume", "detach", "disk", name)
    assert cluster.get_roles("disk") == []


@shared_cluster
def test_any_number_of_removed_tokens_restricts_no_later_one(cluster, gateway):
    def replace_tokens(slot):
        name = None
        for index in range(41):
            options = ["--replace", name] if name else []
            name = f"vm{slot}-{index}"
            # It closes without NBD_CMD_DISC.
            cluster.open_export(cluster.attach_volume("disk", "--shared", *options, name=name))

    with start_qemu(gateway, export_name=gateway.attach_volume()) as stale_guest:
        assert stale_guest.write(0x11)
        gateway.kill()
        cluster.run("volume", "detach", "disk", "vm")
        for _ in range(5):
            with ThreadPoolExecutor() as executor:
                list(executor.map(replace_tokens, range(5)))
            cluster.run("volume", "delete", "disk", "--force")
            cluster.create_volume("disk")
        gateway.start()
        assert not stale_guest.write(0xaa)
    assert try_write(gateway.get_uri(gateway.attach_volume()), 0x22)


@pytest.mark.shared_cluster
def test_paused_tcp_client_with_unread_replies_keeps_its_attachment(cluster, disk):
    with Gateway(cluster, transport="tcp") as gateway:
        uri = gateway.get_uri(gateway.attach_volume())
        first_client = nbd.NBD()
        first_client.connect_uri(uri)
        buffer = nbd.Buffer(8 * MIB)
        first_client.aio_pread(buffer, 0)
        # Linux sends zero-window probes after about 7 s and 14 s.
        time.sleep(8.5)
        assert not try_write(uri, 2)
