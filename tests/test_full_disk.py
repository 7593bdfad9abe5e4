"""A full file system costs the writes that need space, and nothing else."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path

import pytest

from harness import KIB, MIB, wait_until
from known_bugs import check_known_bug, known_bug
from timed_export import TimedExport

SERVERS = ("server-1", "server-2")


@pytest.fixture
def create_mounted_cluster(scratch_directory, create_cluster):
    """Returns a function that starts two servers, each on a file system of its own."""
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("mounting an image needs loop devices")

    def mount_file_system(server, file_system):
        image = scratch_directory / f"{server}.img"
        image.touch()
        os.truncate(image, 320 * MIB)
        block_options = ["-b", "4096"] if file_system == "ext4" else []
        subprocess.run([f"mkfs.{file_system}", "-q", *block_options, image], check=True,
                       capture_output=True)
        script = f"mount -o loop {image} /mnt && echo && exec cat"
        holder = holders.enter_context(subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE))
        if not holder.stdout.readline():
            pytest.skip(f"this kernel cannot mount {file_system}")
        return Path(f"/proc/{holder.pid}/root/mnt")

    def create(file_system="ext4", is_store_copy_on_write=False, is_compressed=False):
        cluster = create_cluster("--servers", len(SERVERS), "--capacity", "256M", "--no-start")
        for server in SERVERS:
            cluster.link_data_directories(mount_file_system(server, file_system), server)
            directory = Path(cluster.get_processes()[server]["data_directory"])
            if is_compressed:
                subprocess.run(["chattr", "+c", f"{directory}/"], check=True)
            if is_store_copy_on_write:  # A server changes the attribute only for an empty file.
                (directory / "loop-0.store").write_bytes(bytes(4 * KIB))
        cluster.up()
        return cluster

    with contextlib.ExitStack() as holders:
        yield create


def fill_file_system(cluster, server):
    """Returns the path of a new file that takes all free space of the server's file system."""
    path = Path(cluster.get_processes()[server]["data_directory"]) / "filler"
    with path.open("ab") as file:
        for step_bytes in (16 * MIB, MIB, 4 * KIB):
            with pytest.raises(OSError) as error:
                while True:
                    os.posix_fallocate(file.fileno(), path.stat().st_size, step_bytes)
            assert error.value.errno == errno.ENOSPC
    return path


def fill_member(cluster, role):
    """Creates `disk`. Returns its export, the full server, the filler and the refused offset."""
    server = cluster.create_volume("disk", "100M")[role]
    export = TimedExport(cluster, "disk")
    assert export.fill_range(0, 8 * MIB, b"a")[0] == "ok"
    filler = fill_file_system(cluster, server)
    outcome, offset = export.fill_range(8 * MIB, 92 * MIB, b"b", step_bytes=64 * KIB)
    assert outcome == "ENOSPC"
    return export, server, filler, offset


def test_status_warns_before_a_file_system_is_full(create_mounted_cluster):
    cluster = create_mounted_cluster()
    cluster.create_volume("disk", "100M")
    cluster.write_volume("disk", b"a" * 64 * MIB)

    def list_warnings():
        return [finding["message"] for finding in cluster.get_status()["findings"]
                if finding["code"] == "file_system_space_low"]

    assert not list_warnings()
    filler = fill_file_system(cluster, SERVERS[0])
    os.truncate(filler, filler.stat().st_size - 8 * MIB)
    wait_until(list_warnings, "the status names the file system")
    assert [SERVERS[0] in message for message in list_warnings()] == [True]
    cluster.write_volume("disk", b"b" * MIB)
    filler.unlink()
    wait_until(lambda: not list_warnings(), "the warning ends")


def test_full_buddy_serves_reads_and_trims(create_mounted_cluster):
    export, _, filler, offset = fill_member(create_mounted_cluster(), "buddy")
    assert export.read_data(offset, 4 * KIB) in (bytes(4 * KIB), b"b" * 4 * KIB)
    assert export.trim_range(0, MIB) == "ok"
    assert export.trim_range(offset, 64 * KIB) == "ok"
    filler.unlink()
    wait_until(lambda: export.write_data(MIB, b"c" * MIB) == "ok", "writes succeed again")
    assert export.read_data(0, 2 * MIB) == bytes(MIB) + b"c" * MIB
    assert export.read_data(offset, 64 * KIB) == bytes(64 * KIB)


def test_volume_serves_reads_after_its_full_buddy_restarts(create_mounted_cluster):
    cluster = create_mounted_cluster()
    export, server, _, _ = fill_member(cluster, "buddy")
    cluster.stop(server)
    cluster.start(server)
    assert export.read_data(0, 4 * KIB) == b"a" * 4 * KIB


def has_shared_extents(path):
    return "shared" in subprocess.check_output(["filefrag", "-v", path], text=True)


def copy_stores_with_shared_extents(cluster):
    cluster.stop(*SERVERS)
    stores = [Path(cluster.get_processes()[server]["data_directory"]) / "loop-0.store"
              for server in SERVERS]
    for store in stores:
        subprocess.run(["cp", "--reflink=always", store, store.with_name("copy")], check=True)
        assert has_shared_extents(store)
    cluster.start(*SERVERS)
    wait_until(lambda: not any(map(has_shared_extents, stores)), "the stores own their blocks")


def fill_primary_and_delete_neighbor(cluster, are_stores_copied=False):
    """Returns the export of `disk`, and its full server."""
    cluster.create_volume("other", "48M")
    cluster.write_volume("other", b"o" * 48 * MIB)
    if are_stores_copied:
        copy_stores_with_shared_extents(cluster)
    export, server, _, _ = fill_member(cluster, "primary")
    cluster.run("volume", "delete", "other", "--force")
    return export, server


def wait_until_writable(export, timeout_seconds=60):
    wait_until(lambda: export.write_data(0, b"c" * MIB) == "ok", "writes succeed again",
               timeout_seconds)


@known_bug("a store that an earlier release created on btrfs cannot overwrite its reserves",
           is_intermittent=True)
def test_deletion_frees_space_in_a_copy_on_write_store(create_mounted_cluster):
    cluster = create_mounted_cluster("btrfs", is_store_copy_on_write=True)
    export, _ = fill_primary_and_delete_neighbor(cluster)
    with check_known_bug():
        wait_until_writable(export, timeout_seconds=15)


@known_bug("opening overwrites the superblocks, for which a full copy-on-write store has no space",
           is_intermittent=True)
def test_copy_on_write_store_opens_on_a_full_file_system(create_mounted_cluster):
    cluster = create_mounted_cluster("btrfs", is_store_copy_on_write=True)
    cluster.stop(SERVERS[0])
    fill_file_system(cluster, SERVERS[0])
    result = cluster.run("cluster", "start", "--dir", cluster.directory, SERVERS[0], check=False)
    with check_known_bug():
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("file_system", ["btrfs", "ext4", "xfs"])
def test_deletion_frees_space_on_a_full_file_system(create_mounted_cluster, file_system):
    """On btrfs the stores inherit compression, and on XFS they share their blocks with copies."""
    cluster = create_mounted_cluster(file_system, is_compressed=file_system == "btrfs")
    export, server = fill_primary_and_delete_neighbor(cluster, file_system == "xfs")
    wait_until_writable(export)
    cluster.stop(server)
    cluster.start(server)
    assert export.read_data(0, 2 * MIB) == b"c" * MIB + b"a" * MIB


@pytest.mark.parametrize("role", ["primary", "buddy"])
def test_every_trim_is_answered_on_a_full_file_system(create_mounted_cluster, role):
    cluster = create_mounted_cluster()
    server = cluster.create_volume("sparse", "32M")[role]
    cluster.create_volume("disk", "100M")
    fill_file_system(cluster, server)
    assert TimedExport(cluster, "disk").fill_range(0, 100 * MIB, b"a")[0] == "ENOSPC"
    export = TimedExport(cluster, "sparse")
    for round_index in range(32):
        for start in range(round_index % 2 * 4 * KIB, 32 * MIB, MIB):
            cookies = [export.handle.aio_trim(4 * KIB, offset)
                       for offset in range(start, start + MIB, 8 * KIB)]
            outcomes = set()
            for cookie in cookies:
                outcomes.add(export.wait_for_reply(cookie))
                assert outcomes <= {"ok", "ENOSPC"}
            if "ENOSPC" in outcomes:
                assert export.read_data(0, 4 * KIB) == bytes(4 * KIB)
                return
        cluster.run("snapshot", "create", f"sparse@round{round_index}", check=False)
