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
from former_rights import FIRST_NAME, GATEWAY_NAMES
from gateways import GATEWAY_EXECUTABLE, Gateway
from harness import BUDDY, REPOSITORY, run_buddy, wait_until
from nbd_tools import get_refusal, start_qemu, start_qemu_io, try_write
from proxies import start_proxy
from test_format_fixture import start_archived_cluster

FORMER_EXECUTABLE = os.environ.get("BUDDY_FORMER_EXECUTABLE")
RIGHTS_ARCHIVE = REPOSITORY / "tests/fixtures/upgrade/rights.tar.xz"


def list_ending_volumes(gateway):
    """Returns the volumes whose clients will not continue."""
    result = run_buddy("gateway", "--config", gateway.config, "--check-upgrade", check=False)
    assert result.returncode == 1, result
    return {line.split()[0].partition("+")[0] for line in result.stdout.splitlines()
            if not line.startswith("undecided: ")}


def extract_session_files(directory):
    subprocess.run(["tar", "--extract", "--file", RIGHTS_ARCHIVE, "--directory", directory,
                    "--wildcards", "host-a.*"], check=True)


def start_former_gateway(exit_stack, cluster, name):
    """Returns a proxy, whose clients are unidentified like those of the archives."""
    gateway = exit_stack.enter_context(Gateway(cluster, name=name))
    return exit_stack.enter_context(start_proxy(gateway))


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


def test_tagged_guest_continues_after_an_inspection_at_another_gateway(create_cluster):
    cluster, _ = start_archived_cluster(
        create_cluster, REPOSITORY / "tests/fixtures/upgrade/clients.tar.xz")
    export_name = get_export_name("tagged")
    with Gateway(cluster, name="host-a") as gateway, start_proxy(gateway) as proxy:
        get_refusal(cluster.get_uri(export_name))
        assert try_write(proxy.get_uri(export_name), 0x12)


def test_client_continues_only_at_the_gateway_of_its_session(create_cluster, exit_stack):
    cluster, _ = start_archived_cluster(create_cluster, RIGHTS_ARCHIVE)
    first = start_former_gateway(exit_stack, cluster, GATEWAY_NAMES[0])
    assert "--replace" in get_refusal(first.get_uri("moved+vm"))
    second = start_former_gateway(exit_stack, cluster, GATEWAY_NAMES[1])
    assert try_write(second.get_uri("moved+vm"), 0x12)

    get_refusal(second.get_uri("unmigrated+vm"))
    assert try_write(first.get_uri("unmigrated+vm"), 0x12)

    with start_qemu_io(second.get_qemu_options(FIRST_NAME), "-r") as reader:
        assert reader.read() == GUEST_BYTE
        assert try_write(first.get_uri(FIRST_NAME), 0x12)


def test_revocations_and_deleted_clients_outlast_the_upgrade(create_cluster, exit_stack):
    cluster, _ = start_archived_cluster(create_cluster, RIGHTS_ARCHIVE)
    first, second = (start_former_gateway(exit_stack, cluster, name) for name in GATEWAY_NAMES)
    assert not try_write(second.get_uri("revoked+destination"), 0x12)
    assert try_write(first.get_uri("revoked+source"), 0x12)
    assert try_write(second.get_uri("permitted+destination"), 0x12)
    get_refusal(first.get_uri("permitted+source"))

    cluster.create_volume("deleted")
    for name in ("deleted", "recreated"):
        assert "locked" in get_refusal(cluster.get_uri(name))
        cluster.run("volume", "unlock", name, "--force")
        assert try_write(cluster.get_uri(name), 0x12)


def test_fence_covers_guests_that_have_not_reconnected(create_cluster, exit_stack):
    cluster, _ = start_archived_cluster(create_cluster, RIGHTS_ARCHIVE)
    assert "gateway is unknown" in cluster.run_failing(
        "volume", "detach", "unmigrated", "--gateway", GATEWAY_NAMES[0])
    first, _ = (start_former_gateway(exit_stack, cluster, name) for name in GATEWAY_NAMES)
    wait_until(lambda: cluster.run("volume", "fence", "--gateway", GATEWAY_NAMES[0],
                                   check=False).returncode == 0, "the gateway is fenced")
    get_refusal(first.get_uri("unmigrated+vm"))
    assert [entry["gateway"] for entry in cluster.get_attachments("moved")] == [GATEWAY_NAMES[1]]


def test_former_client_is_refused_by_a_new_cluster(cluster, exit_stack):
    cluster.create_volume(FIRST_NAME)
    extract_session_files(cluster.directory)
    proxy = start_former_gateway(exit_stack, cluster, GATEWAY_NAMES[0])
    assert "unlock" in get_refusal(proxy.get_uri(FIRST_NAME))


def test_gateway_converts_no_file_before_its_admission(create_cluster):
    cluster = create_cluster("--no-start")
    gateway = Gateway(cluster, name=GATEWAY_NAMES[0])
    extract_session_files(cluster.directory)
    paths = set(cluster.directory.glob("host-a.sock*"))
    with subprocess.Popen([gateway.executable, "gateway", "--config", gateway.config],
                          stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "daemon_started" in line)
        process.terminate()
    assert process.returncode == 0 and set(cluster.directory.glob("host-a.sock*")) == paths
    assert not list(gateway.state_directory.iterdir())


def test_check_omits_no_client(create_cluster):
    cluster = create_cluster("--no-start")
    gateway = Gateway(cluster, name=GATEWAY_NAMES[0])
    extract_session_files(cluster.directory)
    command = ["gateway", "--config", gateway.config, "--check-upgrade"]
    output = run_buddy(*command, check=False).stdout
    assert "undecided: moved+vm " in output and "deleted " in output
    gateway.add_tcp_address()
    result = run_buddy(*command, check=False)
    assert result.returncode == 1 and "STATE_DIRECTORY" in result.stderr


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
