"""A cell without its control plane affects no guest of another cell."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest

from control_plane import (
    bootstrap_etcd, confirm_restore, destroy_control_plane, has_finding, restore_control_plane)
from gateways import Gateway
from harness import GATEWAY_NAME, MIB, SECTOR, wait_until
from nbd_tools import start_qemu, start_qemu_io, try_write
from raw_nbd import COMMAND_READ, RawClient
from verified_load import VerifiedLoad

STALL_BOUND_SECONDS = 5
LEADERSHIP_TIMEOUT_SECONDS = 1


@pytest.fixture
def cluster(create_cluster):
    """Two cells with one server in each zone, and the volumes disk0 and disk1 in them."""
    cluster = create_cluster("--cells", 2, "--servers", 6)
    for cell in (0, 1):
        cluster.create_volume(f"disk{cell}", "64M", "--cell", cell)
    return cluster


@pytest.mark.parametrize("silent_cell, action, role", [
    (0, "pause", ""), (0, "kill", ""), (0, "pause", "etcd"), (1, "pause", "")])
def test_silent_cell_delays_no_other_cell(cluster, silent_cell, action, role):
    other_cell = 1 - silent_cell
    silent_name, other_name = f"disk{silent_cell}", f"disk{other_cell}"
    cluster.create_volume("spare", "64M", "--cell", other_cell)
    control_names = [name for name in cluster.get_control_names(silent_cell) if role in name]
    wait_until(lambda: all(cell["load"]["volume_count"] for cell in cluster.run_json(
        "cell", "list")), "the cells have reported their volumes")
    with VerifiedLoad(cluster, [silent_name]), VerifiedLoad(cluster, [other_name]) as load:
        getattr(cluster, action)(*control_names)
        lease_end_time = time.monotonic() + LEADERSHIP_TIMEOUT_SECONDS
        primary = cluster.get_volume(other_name)["primary"]
        cluster.kill(primary)
        load.wait_for_progress()
        assert load.longest_stall_seconds < STALL_BOUND_SECONDS
        assert cluster.get_volume(other_name)["primary"] != primary
        cluster.start(primary)

        # New opens, by endpoint and by name, and changes of existing volumes.
        cluster.write_volume("spare", SECTOR)
        assert cluster.read_volume("spare", len(SECTOR)) == SECTOR
        cluster.run("snapshot", "create", "spare@first")
        socket_path = Path(cluster.run_json("volume", "attach", "spare", "--name=vm", "--gateway",
                                            GATEWAY_NAME, "--transport=vhost-user")["socket"])
        assert socket_path.is_socket()

        # A leader without etcd answers until the lease from its last append expires.
        time.sleep(max(lease_end_time - time.monotonic(), 0))
        start_time = time.monotonic()
        status = cluster.get_status()
        assert time.monotonic() - start_time < 10
        assert [cell["is_known"] for cell in status["cells"]] == [
            cell == other_cell for cell in (0, 1)]
        assert (status["verdict"], status["findings"][0]["code"]) == ("critical", "cell_unknown")
        listing = cluster.run("volume", "list", "--json", check=False)
        assert listing.returncode == 1 and f"incomplete: cell {silent_cell}: " in listing.stderr
        assert [volume["name"] for volume in json.loads(listing.stdout)] == [other_name, "spare"]
        if silent_cell == 1:
            assert status["unknown_volume_count"] == 1
            cluster.run("volume", "create", "new", "--count", 4, "--size", "1M")
            assert "cell 1: " in cluster.run_failing("server-admin", "ok-to-stop", "--zone=zone-1")
            assert "cell 1: " in cluster.run_failing("upgrade", "status")
        getattr(cluster, "resume" if action == "pause" else "start")(*control_names)


@pytest.mark.parametrize("stalled_cell", [0, 1])
def test_stalled_cell_leaves_gateway_buffers_for_the_other(cluster, exit_stack, stalled_cell):
    volume_count = 140
    cluster.run("volume", "create", "stalled", "--count", volume_count, "--size", "1M",
                "--cell", stalled_cell)
    stalled_names = [name for name, entry in cluster.get_processes().items()
                     if entry["cell"] == stalled_cell and name != GATEWAY_NAME]
    gateway = exit_stack.enter_context(Gateway(cluster, total_buffer="128M"))
    endpoint = gateway.attach_volume(volume_name=f"disk{1 - stalled_cell}")
    readers = [exit_stack.enter_context(RawClient(gateway.address)) for _ in range(volume_count)]
    for index, reader in enumerate(readers):
        assert reader.open_export(f"stalled{index}")
    cluster.pause(*stalled_names)
    exit_stack.callback(cluster.resume, *stalled_names)
    for reader in readers:
        reader.send_command(COMMAND_READ, 0, MIB)

    with RawClient(gateway.address) as guest:
        start_time = time.monotonic()
        assert guest.open_export(endpoint)
        for _ in range(5):
            guest.send_write(0, bytes(4 * MIB))
            assert guest.receive_error_number() == 0
        assert time.monotonic() - start_time < STALL_BOUND_SECONDS / 2


def test_guests_reconnect_with_only_their_own_cell(cluster):
    cluster.create_volume("named", "64M", "--cell", 1)
    cluster.write_volume("named", b"\x11" * 4096)
    with Gateway(cluster) as gateway:
        endpoint = gateway.attach_volume(volume_name="disk1")
        with (start_qemu(gateway, 30, endpoint) as token_guest,
              start_qemu_io(gateway.get_qemu_options("named")) as named_guest):
            assert token_guest.write(0x12) and named_guest.write(0x12)
            cluster.kill(*cluster.get_control_names(0))
            gateway.kill()
            # The cached routes would admit them without any controller.
            for path in gateway.state_directory.glob("*.routes"):
                path.unlink()
            gateway.start()
            assert token_guest.write(0x13) and named_guest.read() == 0x12


def test_reader_does_not_follow_its_name_into_another_cell(cluster):
    cluster.write_volume("disk0", b"\x11" * 4096)
    with Gateway(cluster) as gateway:
        with start_qemu_io(gateway.get_qemu_options("disk0+ro", 2), "-r") as reader:
            assert reader.read() == 0x11
            gateway.kill()
            cluster.run("volume", "delete", "disk0", "--force")
            cluster.create_volume("disk0", "64M", "--cell", 1)
            cluster.write_volume("disk0", b"\x22" * 4096)
            gateway.start()
            assert reader.read() is None


def remove_second_cell(cluster):
    cluster.kill(*(name for name, entry in cluster.get_processes().items() if entry["cell"] == 1))
    assert "--force" in cluster.run_failing("cell", "remove", 1)
    wait_until(lambda: cluster.run("cell", "remove", 1, "--force", check=False).returncode == 0,
               "the root has not heard cell 1 for a while")
    topology = cluster.directory / "topology.toml"
    entries = [entry for entry in topology.read_text().split("\n\n")
               if "cell = 1" not in entry and "cells = [1]" not in entry]
    topology.write_text("removed_cells = [1]\n" + "\n\n".join(entries) + "\n")
    cluster.up()


def test_lost_cell_is_removed_and_its_guest_cannot_write_to_the_next_volume(cluster):
    with Gateway(cluster) as gateway, Gateway(cluster, name="running") as running:
        with start_qemu_io(gateway.get_qemu_options("disk1", 2)) as guest:
            assert guest.write(0x11)
            gateway.kill()
            gateway.delete_state()
            remove_second_cell(cluster)
            assert cluster.create_volume("disk1")["cell"] == 0
            gateway.join_cluster(cluster)
            gateway.start()
            assert not guest.write(0x22)
        cluster.run("volume", "unlock", "disk1", "--force")
        assert try_write(gateway.get_uri("disk1"), 0x33)
        running.join_cluster(cluster)
        listing = subprocess.run(["nbdinfo", "--list", "--no-content", running.get_uri("")],
                                 capture_output=True, text=True)
        assert 'export="disk0"' in listing.stdout, listing.stderr
        cluster.run("cluster", "restart", "--dir", cluster.directory, "gateway-1")
        cluster.run("budget", "set", "--server", "7MiB/s")
        assert cluster.run_json("status", "--wait", "30s")["verdict"] == "healthy"


def test_one_vouch_releases_every_cell_after_a_power_loss_without_one_zone(cluster):
    for name in ("disk0", "disk1"):
        cluster.write_volume(name, SECTOR)
    processes = cluster.get_processes()
    cluster.pause(*processes)
    cluster.kill(*processes)
    cluster.start(*(name for name, entry in processes.items() if entry["zone"] != "zone-1"))
    assert sorted(member["name"] for member in cluster.run_json("vouch")["etcd_members"]) == [
        "etcd-2", "etcd-2-cell-1", "etcd-3", "etcd-3-cell-1"]
    for name in ("disk0", "disk1"):
        assert cluster.read_volume(name, len(SECTOR)) == SECTOR


@pytest.mark.parametrize("cell", [0, 1])
def test_one_cell_is_restored_from_the_backup_of_all(cluster, scratch_directory, cell):
    directory = scratch_directory / "backup"
    files = cluster.run_json("control", "backup", directory)["files"]
    assert [entry["file"] for entry in files] == [
        str(directory / f"cell-{number}.backup") for number in (0, 1)]
    for later_cell in (0, 1):
        cluster.create_volume(f"later{later_cell}", "64M", "--cell", later_cell)
    with VerifiedLoad(cluster, ["disk0", "disk1", "later0", "later1"]):
        destroy_control_plane(cluster, cell)
        assert "pass --cell" in cluster.run_failing("control", "restore", files[cell]["file"])
        restore_control_plane(cluster, files[cell]["file"], cell)
        cluster.run("volume", "resize", f"later{1 - cell}", "--size", "+1M")
        confirm_restore(cluster, "--cell", cell)
    cluster.wait_until_healthy()
    for later_cell in (0, 1):
        name = f"later{later_cell}"
        assert cluster.get_volume(name)["cell"] == later_cell
        assert f"cell {later_cell}" in cluster.run_failing(
            "volume", "create", name, "--size", "1M", "--cell", 1 - later_cell)
    cluster.create_volume("new")


def test_all_cells_are_restored_after_a_name_has_moved(cluster, scratch_directory):
    cluster.create_volume("moved", "1M", "--cell", 1)
    files = cluster.run_json("control", "backup", scratch_directory / "backup")["files"]
    cluster.run("volume", "delete", "moved")
    cluster.create_volume("moved", "1M", "--cell", 0)
    cluster.write_volume("moved", SECTOR)
    with VerifiedLoad(cluster, ["disk0", "disk1"]):
        for cell in (0, 1):
            destroy_control_plane(cluster, cell=cell)
        for cell in (1, 0):
            restore_control_plane(cluster, files[cell]["file"], cell=cell)
        for cell in (1, 0):
            confirm_restore(cluster, "--cell", cell)
    wait_until(lambda: has_finding(cluster, "ambiguous_name"), "both cells claim the name")
    for command in (["show"], ["delete", "--force"]):
        assert "--cell" in cluster.run_failing("volume", *command, "moved")
    cluster.run("control", "confirm-names", "moved", "--cell", 0)
    wait_until(lambda: any(volume["name"].startswith("superseded-")
                           for volume in cluster.run_json("volume", "list")),
               "cell 1 has renamed its volume")
    assert cluster.read_volume("moved", len(SECTOR)) == SECTOR
    assert cluster.create_volume("new", "1M", "--cell", 1)["cell"] == 1


def test_clone_in_another_cell_takes_the_name_and_fences_its_guest(cluster):
    cluster.run("snapshot", "create", "disk0@base")
    with Gateway(cluster) as gateway:
        with start_qemu_io(gateway.get_qemu_options("disk1", 2)) as guest:
            assert guest.write(0x11)
            gateway.kill()
            gateway.delete_state()
            cluster.run("volume", "delete", "disk1", "--force")
            assert cluster.run_json("volume", "clone", "disk0@base", "disk1")["cell"] == 0
            gateway.start()
            assert not guest.write(0x22)
        assert try_write(gateway.get_uri("disk1"), 0x33)


def test_name_of_two_cells_is_refused_until_one_volume_is_deleted(cluster, scratch_directory):
    files = cluster.run_json("control", "backup", scratch_directory / "backup")["files"]
    cluster.run("volume", "delete", "disk1")
    cluster.create_volume("disk1", "1M", "--cell", 0)
    destroy_control_plane(cluster, cell=1)
    restore_control_plane(cluster, files[1]["file"], cell=1)
    wait_until(lambda: cluster.run("control", "confirm-names", "--all", "--cell", 1,
                                   check=False).returncode == 0, "the false statement is recorded")
    confirm_restore(cluster, "--cell", 1)
    wait_until(lambda: has_finding(cluster, "duplicate_name"), "the root has both names")
    assert not try_write(cluster.get_uri("disk1"), 0x11)
    assert "both have" in cluster.run_failing("volume", "delete", "disk1", "--force")
    time.sleep(2)  # The root's next answer reaches cell 1.
    root_controllers = [name for name in cluster.get_control_names(0) if "controller" in name]
    cluster.pause(*root_controllers)
    assert not try_write(cluster.get_uri("disk1"), 0x11)
    assert "both have" in cluster.run_failing("volume", "show", "disk1")
    cluster.resume(*root_controllers)
    cluster.run("volume", "delete", "disk1", "--force", "--cell", 1)
    assert cluster.get_volume("disk1")["cell"] == 0
    assert try_write(cluster.get_uri("disk1"), 0x11)


def test_cell_that_runs_without_reporting_is_not_removed(cluster):
    cluster.kill(*(name for name in cluster.get_control_names(1) if "etcd" in name))
    wait_until(lambda: not cluster.run_json("cell", "list")[1]["is_reporting"], "cell 1 is silent")
    assert "still run" in cluster.run_failing("cell", "remove", 1, "--force")


def test_root_whose_backup_lacks_a_cell_accepts_no_empty_log(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    cluster.run("control", "backup", scratch_directory / "root.backup")
    cluster.up("--cells", 2, "--servers", 6)
    cluster.create_volume("disk", "1M", "--cell", 1)
    cluster.run("control", "backup", scratch_directory / "cell.backup", "--cell", 1)
    for cell in (0, 1):
        destroy_control_plane(cluster, cell=cell)
    restore_control_plane(cluster, scratch_directory / "root.backup", cell=0)
    wait_until(lambda: cluster.run("control", "confirm", "--cell", 0, check=False).returncode == 0,
               "the restore is confirmed")
    bootstrap_etcd(cluster, cell=1)
    cluster.start(*(name for name in cluster.get_control_names(1) if "controller" in name))
    wait_until(lambda: "no server has joined" in cluster.run("status", check=False).stdout,
               "the root refuses the empty log")

    destroy_control_plane(cluster, cell=1)
    restore_control_plane(cluster, scratch_directory / "cell.backup", cell=1)
    confirm_restore(cluster, "--cell", 1)
    wait_until(lambda: cluster.run_json("cell", "list")[1]["is_reporting"], "cell 1 is accepted")
    assert cluster.get_volume("disk")["cell"] == 1


def test_server_commands_skip_the_retired_record_in_another_cell(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 12, "--servers-per-rack", 2)
    name = cluster.run_json("server-admin", "list", "--cell", 0)[0]["name"]
    cluster.destroy(name)
    cluster.run("server-admin", "remove", name)
    topology = cluster.directory / "topology.toml"
    topology.write_text("\n\n".join(
        re.sub(r"(?m)^rack = .*$", 'rack = "new"\ncell = 1', re.sub(r"(?m)^cell = 0\n?", "", entry))
        if f'name = "{name}"' in entry else entry for entry in topology.read_text().split("\n\n")))
    cluster.start(name)
    wait_until(lambda: len(cluster.run_json("server-admin", "list", "--cell", 1)) == 7,
               "the server has joined cell 1")
    for command in ("maintenance", "activate") * 5:
        assert cluster.run_json("server-admin", command, name)["cell"] == 1
    cluster.run("server-admin", "activate", name, "--cell", 0)
    assert "pass --cell" in cluster.run_failing("server-admin", "drain", name)
