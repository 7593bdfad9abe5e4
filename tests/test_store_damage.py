"""Damage to the metadata or the log of a stopped server's store."""

import os
import signal
import struct

import nbd

from harness import MIB, wait_until
from known_bugs import check_known_bug, known_bug
from test_damage import BLOCK_BYTES, corrupt_block, get_store

# In the superblock: after the envelope and nine 64-bit fields. See docs/storage-format.md.
MANIFEST_POINTER_OFFSET = 24 + 9 * 8
READ_WAIT_MILLISECONDS = 5000


def write_zeros(path, offset, length):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(length), offset)
        os.fsync(file.fileno())


def read_manifest_location(path):
    with open(path, "rb") as file:
        return struct.unpack_from("<Q", file.read(BLOCK_BYTES), MANIFEST_POINTER_OFFSET)[0]


def list_quarantined_stores(store):
    return list(store.parent.glob("*.quarantined-*"))


def test_store_with_zeroed_superblocks_is_kept_unchanged(create_cluster):
    cluster = create_cluster("--servers", 2)
    server = cluster.create_volume("disk")["buddy"]
    data = os.urandom(MIB)
    cluster.write_volume("disk", data)
    cluster.kill(server)
    store = get_store(cluster, server)
    write_zeros(store, 0, 16 * BLOCK_BYTES)
    content = store.read_bytes()

    cluster.start(server)
    assert cluster.read_volume("disk", len(data)) == data
    assert [path.read_bytes() == content for path in list_quarantined_stores(store)] == [True]


def test_store_survives_two_adjacent_damaged_blocks(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    server = cluster.create_volume("disk")["buddy"]
    store = get_store(cluster, server)
    data = os.urandom(8 * MIB)

    def write_until_checkpoint():
        cluster.write_volume("disk", data)
        return read_manifest_location(store) != 0

    wait_until(write_until_checkpoint, "the store has a checkpoint")
    cluster.kill(server)
    write_zeros(store, read_manifest_location(store) * BLOCK_BYTES, 2 * BLOCK_BYTES)

    cluster.start(server)
    assert cluster.read_volume("disk", len(data)) == data
    assert list_quarantined_stores(store) == []


@known_bug("damage to the last log batch before a crash is taken for a torn write",
           is_intermittent=True)
def test_damaged_last_write_is_not_reverted_by_a_vouch(create_cluster):
    """The bug does not show if the store confirms the batch before the server is paused."""
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk")
    survivor, partner = volume["buddy"], volume["primary"]
    old_block, new_block = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
    cluster.write_volume("disk", old_block)
    process_ids = [cluster.get_processes()[name]["pid"] for name in (survivor, partner)]
    with cluster.connect("disk") as handle:
        handle.pwrite(new_block, 0)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        cluster.kill(survivor, partner)
        corrupt_block(get_store(cluster, survivor), new_block)
        cluster.start(survivor)
        cluster.run("vouch", check=False)
        # The read may rightly wait for the partner.
        buffer = nbd.Buffer(BLOCK_BYTES)
        cookie = handle.aio_pread(buffer, 0)
        handle.poll(READ_WAIT_MILLISECONDS)
        cluster.start(partner)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    with check_known_bug():
        assert buffer.to_bytearray() == new_block
