"""Repairs of corrupt blocks leave the reserves that a full store needs for a deletion."""

import os

import nbd

from harness import MIB, wait_until
from test_damage import BLOCK_BYTES, get_store
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from timed_export import TimedExport

DAMAGED_BYTES = 96 * MIB
READ_BYTES = 16 * MIB


def erase_blocks(path, block):
    """Overwrites every aligned occurrence of `block` in the file with zeros."""
    with open(path, "r+b", buffering=0) as file:
        for offset in range(0, path.stat().st_size, BLOCK_BYTES):
            if os.pread(file.fileno(), BLOCK_BYTES, offset) == block:
                os.pwrite(file.fileno(), bytes(BLOCK_BYTES), offset)
        os.fsync(file.fileno())


def test_deletion_frees_space_after_repairs_on_a_full_disk(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    server = cluster.create_volume("disk", DAMAGED_BYTES, "--zone", "zone-1")["primary"]
    cluster.create_volume("other", "48M")
    cluster.write_volume("other", b"o" * 48 * MIB)
    export = TimedExport(cluster, "disk")
    assert export.fill_range(0, DAMAGED_BYTES, b"d")[0] == "ok"
    fill_file_system(cluster, server)
    erase_blocks(get_store(cluster, server), b"d" * BLOCK_BYTES)
    buffers = [nbd.Buffer(READ_BYTES) for _ in range(DAMAGED_BYTES // READ_BYTES)]
    cookies = [export.handle.aio_pread(buffer, index * READ_BYTES)
               for index, buffer in enumerate(buffers)]
    assert all(export.wait_for_reply(cookie) == "ok" for cookie in cookies)
    assert all(buffer.to_bytearray() == b"d" * READ_BYTES for buffer in buffers)
    cluster.run("volume", "delete", "other", "--force")
    wait_until(lambda: export.write_data(0, b"c" * MIB) == "ok", "writes succeed again",
               timeout_seconds=15)


def test_unstored_repairs_finish_once_there_is_space(create_mounted_cluster):  # noqa: F811
    def is_damage_reported():
        return "blocks_damaged" in [finding["code"] for finding in cluster.get_status()["findings"]]

    cluster = create_mounted_cluster()
    server = cluster.create_volume("disk", READ_BYTES, "--zone", "zone-1")["primary"]
    export = TimedExport(cluster, "disk")
    assert export.fill_range(0, READ_BYTES, b"d")[0] == "ok"
    cluster.create_volume("other", "100M")
    filler = fill_file_system(cluster, server)
    assert TimedExport(cluster, "other").fill_range(0, 100 * MIB, b"o")[0] == "ENOSPC"
    erase_blocks(get_store(cluster, server), b"d" * BLOCK_BYTES)
    assert export.read_data(0, READ_BYTES) == b"d" * READ_BYTES
    wait_until(is_damage_reported, "the unstored blocks are reported")
    filler.unlink()
    wait_until(lambda: not is_damage_reported(), "the blocks are repaired", timeout_seconds=90)
    assert export.read_data(0, READ_BYTES) == b"d" * READ_BYTES
