"""Snapshots, clones, rollback and backup through the command and NBD."""

import json
import os
import shutil
import subprocess
import threading

import nbd
import pytest

from control_plane import destroy_control_plane, restore_control_plane
from harness import GIB, KIB, MIB, wait_until
from nbd_tools import get_map, run_tool


def create_history(cluster, size="1G"):
    """Writes `disk`, with snapshots in between. Returns the first 4 MiB of each export."""
    cluster.run("settings", "set", "hold_down_seconds=1", "is_rebalance_enabled=false")
    cluster.create_volume("disk", size)
    content = bytearray(4 * MIB)
    expected = {}
    for name, offset, length in (("disk@first", 0, 3 * MIB), ("disk@second", MIB + 512, MIB),
                                 ("disk", MIB // 2, 3 * MIB)):
        data = os.urandom(length)
        cluster.write_volume("disk", data, offset)
        content[offset:offset + length] = data
        expected[name] = bytes(content)
        if "@" in name:
            cluster.run("snapshot", "create", name)
    return expected


def assert_contents(cluster, expected):
    for name, content in expected.items():
        is_equal = cluster.read_volume(name, len(content)) == content
        assert is_equal, f"{name} has the wrong content"


def list_changes(cluster, export, earlier):
    """Returns (offset, length) of each range that changed since the snapshot `earlier`."""
    extents = json.loads(run_tool("nbdinfo", f"--map=qemu:dirty-bitmap:{earlier}", "--json",
                                  cluster.get_uri(export)))
    return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 1]


def wait_until_independent(cluster, name):
    wait_until(lambda: not cluster.get_volume(name)["parent"], f"{name} has copied its parent")


def test_snapshots_survive_a_replay_and_a_rebuild_of_both_copies(cluster):
    expected = create_history(cluster)
    original = cluster.get_volume("disk")
    cluster.kill(original["primary"])
    cluster.write_volume("disk", b"\1" * MIB)
    cluster.run("snapshot", "create", "disk@degraded")
    expected["disk@degraded"] = b"\1" * MIB + expected["disk"][MIB:]
    cluster.write_volume("disk", b"\2" * MIB)
    expected["disk"] = b"\2" * MIB + expected["disk"][MIB:]
    assert_contents(cluster, expected)
    cluster.start(original["primary"])
    cluster.wait_until_healthy()

    cluster.destroy(original["buddy"])
    cluster.run("server-admin", "remove", original["buddy"])
    cluster.wait_until_healthy()
    assert_contents(cluster, expected)
    cluster.run("server-admin", "drain", original["primary"])
    wait_until(lambda: cluster.get_servers()[original["primary"]]["copy_count"] == 0, "drained")
    cluster.kill(original["primary"])
    assert_contents(cluster, expected)


def test_snapshots_and_clones_survive_a_restore_from_an_earlier_backup(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    cluster.run("control", "backup", backup)
    expected = create_history(cluster)
    cluster.run("budget", "set", "--server", "0")
    cluster.run("volume", "clone", "disk@first", "clone")
    expected["clone"] = expected["disk@first"]
    cluster.write_volume("clone", expected["clone"][:4 * KIB])
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    cluster.run("control", "confirm")
    wait_until(lambda: cluster.get_status()["volumes"]["healthy"] == 2, "both are confirmed")
    assert_contents(cluster, expected)
    cluster.run("snapshot", "create", "disk@third")
    wait_until_independent(cluster, "clone")
    assert_contents(cluster, {**expected, "disk@third": expected["disk"]})


def test_restore_refills_a_clone_whose_disk_precedes_the_copy_of_its_parent(cluster,
                                                                            scratch_directory):
    backup, old_disk = scratch_directory / "control.backup", scratch_directory / "old-disk"
    cluster.run("control", "backup", backup)
    expected = {"clone": create_history(cluster)["disk@first"]}
    cluster.run("budget", "set", "--server", "0")
    first_epoch = cluster.run_json("volume", "clone", "disk@first", "clone")["epoch"]
    cluster.write_volume("clone", expected["clone"][:4 * KIB])
    wait_until(lambda: cluster.get_volume("clone")["epoch"] > first_epoch, "the pair is renewed")
    primary = cluster.get_volume("clone")["primary"]
    data_directory = cluster.get_processes()[primary]["data_directory"]
    run_tool("cp", "--archive", data_directory, old_disk)
    cluster.run("budget", "set", "--server", "100MiB/s")
    wait_until_independent(cluster, "clone")
    cluster.run("snapshot", "delete", "disk@first")

    servers = list(cluster.get_processes("server"))
    destroy_control_plane(cluster)
    cluster.kill(*servers)
    shutil.rmtree(data_directory)
    run_tool("mv", old_disk, data_directory)
    restore_control_plane(cluster, backup)
    cluster.start(*servers)
    cluster.run("control", "confirm")
    wait_until(lambda: cluster.get_status()["volumes"]["healthy"] == 2, "both are confirmed")
    assert_contents(cluster, expected)
    cluster.kill(cluster.get_volume("clone")["primary"])
    assert_contents(cluster, expected)


def test_snapshot_under_load_holds_a_prefix_of_the_writes(cluster):
    cluster.create_volume("disk")
    block_count = 64
    acknowledged = [0]
    stop_event = threading.Event()

    def write_counters():
        with cluster.connect("disk") as handle:
            while not stop_event.is_set():
                number = acknowledged[0] + 1
                handle.pwrite(number.to_bytes(4 * KIB, "little"), number % block_count * 4 * KIB)
                acknowledged[0] = number

    writer = threading.Thread(target=write_counters)
    writer.start()
    bounds = []
    try:
        wait_until(lambda: acknowledged[0] > block_count, "every block is written")
        for index in range(8):
            before = acknowledged[0]
            cluster.run("snapshot", "create", f"disk@{index}")
            bounds.append((before, acknowledged[0] + 1))
    finally:
        stop_event.set()
        writer.join()
    for index, (lowest, highest) in enumerate(bounds):
        data = cluster.read_volume(f"disk@{index}", block_count * 4 * KIB)
        numbers = sorted(int.from_bytes(data[start:start + 4 * KIB], "little")
                         for start in range(0, len(data), 4 * KIB))
        assert lowest <= numbers[-1] <= highest
        assert numbers == list(range(numbers[-1] - block_count + 1, numbers[-1] + 1))


def test_snapshot_export_is_read_only_and_ends_with_its_deletion(cluster):
    expected = create_history(cluster)
    with cluster.connect("disk"), cluster.connect("disk@first") as handle:
        assert handle.is_read_only()
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error):
            handle.pwrite(bytes(512), 0)
        assert get_map(cluster.get_uri("disk@first")) == [
            (0, 3 * MIB, "data"), (3 * MIB, GIB - 3 * MIB, "hole,zero")]
        cluster.run("snapshot", "delete", "disk@first")
        cluster.run("snapshot", "create", "disk@first")
        with pytest.raises(nbd.Error):
            handle.pread(512, 0)
    assert_contents(cluster, {**expected, "disk@first": expected["disk"]})


@pytest.mark.shared_cluster
def test_clone_has_the_limits_and_labels_of_its_command(cluster):
    cluster.create_volume("disk", "1M", "--iops", 7, "--label", "kind=image")
    cluster.run("snapshot", "create", "disk@base")
    clone = cluster.run_json("volume", "clone", "disk@base", "clone", "--iops", 500, "--bandwidth",
                             "10MiB/s", "--label", "vm=web", "--label", "tenant=a")
    assert (clone["limits"], clone["labels"]) == (
        {"max_operations_per_second": 500, "max_bytes_per_second": 10 * MIB},
        ["tenant=a", "vm=web"])
    plain = cluster.run_json("volume", "clone", "disk@base", "plain")
    assert (plain["limits"]["max_operations_per_second"], plain["labels"]) == (0, [])
    assert "KEY=VALUE" in cluster.run_failing("volume", "clone", "disk@base", "bad", "--label", "x")
    assert len(cluster.run_json("volume", "list")) == 3


def test_clone_reads_its_parent_until_it_has_copied_it(cluster):
    expected = create_history(cluster, "500G")
    cluster.run("budget", "set", "--server", "0")
    assert cluster.run_json("volume", "clone", "disk@second", "clone")["parent"] == "disk@second"
    content = bytearray(expected["disk@second"])
    with cluster.connect("clone") as handle:
        handle.pwrite(b"\3" * 512, 1024)
        handle.trim(64 * KIB, 2 * MIB)
    content[1024:1536] = b"\3" * 512
    content[2 * MIB:2 * MIB + 64 * KIB] = bytes(64 * KIB)
    cluster.run("snapshot", "create", "clone@own")
    cluster.run("volume", "clone", "clone@own", "grandchild")
    clones = dict.fromkeys(("clone", "clone@own", "grandchild"), bytes(content))
    assert_contents(cluster, {**expected, **clones})
    assert "clone" in cluster.run_failing("snapshot", "delete", "disk@second")
    assert cluster.run_json("snapshot", "list", "disk")[1]["clones"] == ["clone"]

    cluster.run("budget", "set", "--server", "100MiB/s")
    wait_until_independent(cluster, "grandchild")
    for arguments in (("snapshot", "delete", "disk@first"), ("snapshot", "delete", "disk@second"),
                      ("volume", "delete", "disk")):
        cluster.run(*arguments)
    cluster.kill(cluster.get_volume("clone")["primary"])
    assert_contents(cluster, clones)


@pytest.mark.parametrize("parent_size", [MIB, MIB + 1536])
def test_requests_across_the_end_of_a_smaller_parent(cluster, parent_size):
    cluster.run("budget", "set", "--server", "0")
    cluster.create_volume("disk", str(parent_size))
    cluster.write_volume("disk", b"\1" * parent_size)
    cluster.run("snapshot", "create", "disk@first")
    cluster.run("volume", "clone", "disk@first", "larger", "--size", "2M")
    cluster.run("volume", "clone", "disk@first", "resized")
    cluster.run("volume", "resize", "resized", "--size", "2M")
    offset = MIB + 4 * KIB
    for name in ("larger", "resized"):
        run_tool("qemu-io", "-f", "raw", "-c", f"write -P 7 {offset} 4k", "-c",
                 f"read -P 7 -s 8k -l 4k {offset - 8 * KIB} 12k", cluster.get_uri(name))
    cluster.run("snapshot", "create", "larger@own")
    cluster.run("volume", "clone", "larger@own", "grandchild", "--size", "3M")
    expected = (b"\1" * parent_size).ljust(offset, b"\0") + b"\7" * 4 * KIB
    for name in ("larger", "resized", "larger@own", "grandchild"):
        with cluster.connect(name) as handle:
            assert handle.pread(12 * KIB, offset - 8 * KIB) == expected[-12 * KIB:], name
    assert cluster.get_volume("larger")["parent"] == "disk@first"


@pytest.mark.quick
def test_rollback_needs_a_detached_volume_and_keeps_later_snapshots(cluster):
    expected = create_history(cluster)
    with cluster.connect("disk"):
        assert "is attached" in cluster.run_failing("volume", "rollback", "disk@first")
    assert_contents(cluster, expected)
    cluster.run("volume", "rollback", "disk@first")
    assert_contents(cluster, {**expected, "disk": expected["disk@first"]})
    assert get_map(cluster.get_uri("disk"))[0] == (0, 3 * MIB, "data")
    cluster.run("volume", "rollback", "disk@second")
    assert_contents(cluster, {**expected, "disk": expected["disk@second"]})


def test_mistakes_get_an_error_and_change_nothing(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    expected = create_history(cluster, "64M")
    for arguments, cause in (
            (("snapshot", "create", "disk"), "VOLUME@NAME"),
            (("snapshot", "create", "disk@a/b"), "snapshot name"),
            (("snapshot", "create", "disk@a@b"), "snapshot name"),
            (("snapshot", "create", "absent@a"), "does not exist"),
            (("snapshot", "create", "disk@first"), "already exists"),
            (("snapshot", "delete", "disk@absent"), "does not exist"),
            (("snapshot", "list", "absent"), "does not exist"),
            (("volume", "rollback", "disk@absent"), "does not exist"),
            (("volume", "clone", "disk@absent", "new"), "does not exist"),
            (("volume", "clone", "disk@first", "disk"), "already exists"),
            (("volume", "clone", "disk@first", "new", "--size", "1M"), "at least"),
            (("volume", "delete", "disk", "--force"), "has snapshots: first, second")):
        assert cause in cluster.run_failing(*arguments)
    with pytest.raises(nbd.Error, match="does not exist|no export|No such"):
        cluster.read_volume("disk@absent", 512)

    for size in ("32M", "8M", "1M"):
        while cluster.run("volume", "create", f"filler-{os.urandom(4).hex()}", "--size", size,
                          check=False).returncode == 0:
            pass
    while cluster.run("volume", "resize", "disk", "--size", "+1M", check=False).returncode == 0:
        pass
    assert "no space" in cluster.run_failing("snapshot", "create", "disk@third")
    assert "no space" in cluster.run_failing("volume", "clone", "disk@first", "new")
    assert [entry["name"] for entry in cluster.run_json("snapshot", "list", "disk")] == [
        "first", "second"]
    assert_contents(cluster, expected)


def test_deletion_returns_the_space(cluster):
    def get_used_bytes():
        return cluster.get_status()["fleet"]["used_bytes"]

    cluster.create_volume("disk")
    for name in ("first", "second"):
        cluster.write_volume("disk", os.urandom(32 * MIB))
        cluster.run("snapshot", "create", f"disk@{name}")
    wait_until(lambda: get_used_bytes() >= 128 * MIB, "both versions count on both servers")
    cluster.write_volume("disk", os.urandom(32 * MIB))
    wait_until(lambda: cluster.get_volume("disk")["snapshot_reserved_bytes"] >= 64 * MIB,
               "both snapshots are charged")
    for name in ("first", "second"):
        cluster.run("snapshot", "delete", f"disk@{name}")
    assert cluster.get_volume("disk")["snapshot_reserved_bytes"] == 0
    wait_until(lambda: get_used_bytes() < 96 * MIB, "the old versions are freed")


def test_full_and_incremental_backup_restore_a_file_system(cluster, scratch_directory):
    """Follows docs/snapshots.md."""
    files, image, full, increment = (scratch_directory / name for name in (
        "files", "image.raw", "full.qcow2", "increment.qcow2"))
    files.mkdir()
    (files / "old").write_bytes(os.urandom(8 * MIB))
    run_tool("mke2fs", "-q", "-t", "ext4", "-d", files, image, "64M")
    cluster.create_volume("disk")
    run_tool("nbdcopy", image, cluster.get_uri("disk"))
    cluster.run("snapshot", "create", "disk@monday")
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", cluster.get_uri("disk@monday"),
             full)

    old_image = image.read_bytes()
    (files / "new").write_bytes(os.urandom(MIB))
    run_tool("debugfs", "-w", "-R", f"write {files / 'new'} new", image)
    new_image = image.read_bytes()
    changed_offsets = [start for start in range(0, len(new_image), 4 * KIB)
                       if old_image[start:start + 4 * KIB] != new_image[start:start + 4 * KIB]]
    with cluster.connect("disk") as handle:
        for start in changed_offsets:
            handle.pwrite(new_image[start:start + 4 * KIB], start)
    cluster.run("snapshot", "create", "disk@tuesday")
    cluster.write_volume("disk", os.urandom(MIB))
    assert [start for offset, length in list_changes(cluster, "disk@tuesday", "monday")
            for start in range(offset, offset + length, 4 * KIB)] == changed_offsets
    script = os.path.join(os.path.dirname(__file__), "../examples/incremental_backup.py")
    run_tool("/usr/bin/python3", script, cluster.get_uri("disk@tuesday"), "monday", full, increment)
    assert increment.stat().st_size < 3 * MIB

    cluster.create_volume("restored")
    run_tool("qemu-img", "convert", "-n", "--target-is-zero", "-O", "raw", increment,
             cluster.get_uri("restored"))
    restored = scratch_directory / "restored.raw"
    run_tool("nbdcopy", cluster.get_uri("restored"), restored)
    subprocess.run(["e2fsck", "-fn", restored], check=True, capture_output=True)
    is_equal = restored.read_bytes() == new_image
    assert is_equal
