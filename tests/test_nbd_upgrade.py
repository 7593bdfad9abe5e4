"""The clients and the settings of release 0.3.0 after the upgrade to attachments."""

import os
import subprocess

import pytest

from format_fixture import SERVER_COUNT
from former_clients import (
    CURRENT_NAMES,
    FENCED_NAMES,
    GUEST_BYTE,
    RECREATED_NAMES,
    SUCCESSOR_BYTE,
    UNWRITTEN_NAME,
    get_export_name,
    start_former_clients,
)
from gateways import GATEWAY_EXECUTABLE, Gateway
from harness import BUDDY, REPOSITORY, run_buddy
from known_bugs import check_known_bug, known_bug
from nbd_tools import get_refusal, start_qemu, try_write
from proxies import start_proxy
from test_format_fixture import start_archived_cluster

FORMER_EXECUTABLE = os.environ.get("BUDDY_FORMER_EXECUTABLE")


def list_ending_volumes(gateway):
    """Returns the volumes whose clients will not continue."""
    result = run_buddy("gateway", "--config", gateway.config, "--check-upgrade", check=False)
    assert result.returncode == 1, result
    return {line.split()[0].partition("+")[0] for line in result.stdout.splitlines()}


def test_stored_sessions_become_attachments_and_markers(create_cluster):
    """The archive's processes have exited, but its relayed guests may reconnect."""
    cluster, _ = start_archived_cluster(
        create_cluster, REPOSITORY / "tests/fixtures/upgrade/clients.tar.xz")
    for name, kind in zip(CURRENT_NAMES, ["process", "token", "unidentified"]):
        assert [(entry["kind"], entry["role"])
                for entry in cluster.get_attachments(name)] == [(kind, "writer")]
        # Whether another gateway can prove the process's exit depends on this machine's boot.
        assert name == "direct" or not try_write(cluster.get_uri(name), 0xaa)

    with Gateway(cluster, name="host-a") as gateway, start_proxy(gateway) as proxy:
        for name in ("tagged", "anonymous"):
            with start_qemu(proxy, 30, get_export_name(name)) as guest:
                assert guest.read() == GUEST_BYTE and guest.write(0x12)
        gateway.restart()
        assert try_write(proxy.get_uri("tagged+vm"), 0x13)
        for export_name in ("tagged+other", "fenced-tagged+vm", "fenced-anonymous",
                            "recreated-anonymous"):
            get_refusal(proxy.get_uri(export_name))
        for name in FENCED_NAMES + RECREATED_NAMES:
            assert cluster.read_byte(name) == SUCCESSOR_BYTE
        for name in ("direct", "fenced-direct", UNWRITTEN_NAME):
            cluster.wait_for_roles(name)
            assert try_write(gateway.get_uri(name), 0x33)


@known_bug("a converted tag belongs to the first gateway that opens it")
def test_tagged_guest_continues_after_an_inspection_at_another_gateway(create_cluster):
    cluster, _ = start_archived_cluster(
        create_cluster, REPOSITORY / "tests/fixtures/upgrade/clients.tar.xz")
    export_name = get_export_name("tagged")
    with Gateway(cluster, name="host-a") as gateway, start_proxy(gateway) as proxy:
        # A refusal of the inspection would also be correct.
        subprocess.run(["qemu-img", "info", "-f", "raw", cluster.get_uri(export_name)], timeout=60)
        has_written = try_write(proxy.get_uri(export_name), 0x12)
    with check_known_bug():
        assert has_written


@pytest.mark.skipif(not FORMER_EXECUTABLE, reason="set BUDDY_FORMER_EXECUTABLE to release 0.3.0")
def test_running_guests_continue_through_the_upgrade(create_cluster, exit_stack):
    cluster = create_cluster("--servers", SERVER_COUNT, executable=FORMER_EXECUTABLE)
    gateway = exit_stack.enter_context(Gateway(cluster, executable=FORMER_EXECUTABLE))
    guests = start_former_clients(cluster, gateway, exit_stack)
    gateway.stop()
    cluster.down()
    assert list_ending_volumes(gateway) == {*FENCED_NAMES, *RECREATED_NAMES}

    cluster.run_options["executable"], gateway.executable = BUDDY, GATEWAY_EXECUTABLE
    cluster.up()
    cluster.wait_until_healthy()
    gateway.start()
    for name in CURRENT_NAMES:
        for server in (cluster, gateway):
            assert not try_write(server.get_uri(name), 0xaa), name
    assert {name for name, guest in guests.items() if guest.write(0x33)} == {
        *CURRENT_NAMES, UNWRITTEN_NAME}
    for name in FENCED_NAMES + RECREATED_NAMES:
        assert cluster.read_byte(name) == SUCCESSOR_BYTE
    gateway.restart()
    assert guests["direct"].write(0x34) and guests["tagged"].write(0x34)
    for name in ("direct", "fenced-direct"):
        guests[name].kill()
        cluster.wait_for_roles(name)
        assert try_write(gateway.get_uri(name), 0x35)


@pytest.mark.shared_cluster
def test_removed_settings_name_their_replacements(cluster):
    for key, value, replacement in [("force_attach", True, "--replace"),
                                    ("shared_exports", ["disk"], "--shared"),
                                    ("multi_connection", "direct", "direct_clients")]:
        error = cluster.run_failing("gateway", "--config", Gateway(cluster, **{key: value}).config)
        assert key in error and replacement in error
