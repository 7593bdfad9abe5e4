"""Damage to the metadata or the log of a stopped server's store."""

import contextlib
import os
import signal
import struct

import nbd
import pytest

from harness import GATEWAY_NAME, MIB, wait_until
from namespaces import in_private_namespaces, run_tool
from read_errors import UnreliableFile
from test_damage import BLOCK_BYTES, corrupt_block, get_store

# In the superblock: after the envelope and nine 64-bit fields. See docs/storage-format.md.
MANIFEST_POINTER_OFFSET = 24 + 9 * 8
SEAL_OFFSET = 12 * BLOCK_BYTES
INTENT_RECORD_OFFSETS = [location * BLOCK_BYTES for location in (5, 13, 7, 15)]
READ_WAIT_MILLISECONDS = 5000
OLD_BLOCK, NEW_BLOCK = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)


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


def zero_header(path, block):
    write_zeros(path, path.read_bytes().index(block) - BLOCK_BYTES, BLOCK_BYTES)


def zero_batch(path, block):
    write_zeros(path, path.read_bytes().index(block) - BLOCK_BYTES, 3 * BLOCK_BYTES)


@contextlib.contextmanager
def damage_last_write(cluster, damage_store):
    """Kills both members after a write of NEW_BLOCK, and restarts one with `damage_store` applied.

    Yields the NBD handle, the restarted server and its partner.
    """
    volume = cluster.create_volume("disk")
    survivor, partner = volume["buddy"], volume["primary"]
    cluster.write_volume("disk", OLD_BLOCK)
    process_ids = [cluster.get_processes()[name]["pid"] for name in (survivor, partner)]
    with cluster.connect("disk") as handle:
        handle.pwrite(NEW_BLOCK, 0)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        cluster.kill(survivor, partner)
        damage_store(get_store(cluster, survivor), NEW_BLOCK)
        cluster.start(survivor)
        yield handle, survivor, partner


@pytest.mark.parametrize("damage_store", [corrupt_block, zero_header, zero_batch])
def test_damaged_last_write_is_not_reverted_by_a_vouch(create_cluster, damage_store):
    """A heartbeat or a confirming batch before the pause would expose the damage too."""
    cluster = create_cluster("--servers", 3)
    with damage_last_write(cluster, damage_store) as (handle, survivor, partner):
        cluster.kill(survivor)
        cluster.start(survivor)
        cluster.run("vouch", check=False)
        # The read may rightly wait for the partner.
        buffer = nbd.Buffer(BLOCK_BYTES)
        cookie = handle.aio_pread(buffer, 0)
        handle.poll(READ_WAIT_MILLISECONDS)
        cluster.start(partner)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    assert buffer.to_bytearray() == NEW_BLOCK


def erase_batch_and_intent_record(path, block):
    content = path.read_bytes()
    header_offset = content.index(block) - BLOCK_BYTES
    header = content[header_offset:header_offset + BLOCK_BYTES]
    for offset in (header_offset, *INTENT_RECORD_OFFSETS):
        if content.startswith(header, offset):
            write_zeros(path, offset, BLOCK_BYTES)
    zero_log_from_block(path, block)


@pytest.mark.parametrize("is_reconnected", [False, True])
def test_writer_of_a_lost_write_is_fenced_and_reported(create_cluster, is_reconnected):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    servers, controllers = (list(cluster.get_processes(role)) for role in ("server", "controller"))
    export_name = cluster.attach_volume("disk")
    handle = cluster.open_export(export_name)
    handle.pwrite(OLD_BLOCK, 0)
    # A heartbeat with the last write's position would get the stores quarantined.
    cluster.kill(*controllers)
    handle.pwrite(NEW_BLOCK, 0)
    cluster.kill(*servers)
    if is_reconnected:
        del handle
    for server in servers:
        erase_batch_and_intent_record(get_store(cluster, server), NEW_BLOCK)
    cluster.start(*controllers, *servers)

    with pytest.raises(nbd.Error):
        (cluster.open_export(export_name) if is_reconnected else handle).pread(BLOCK_BYTES, 0)
    wait_until(lambda: has_finding(cluster, "writes_possibly_lost"), "status reports the loss")
    cluster.kill(GATEWAY_NAME)
    cluster.start(GATEWAY_NAME)
    with pytest.raises(nbd.Error):
        cluster.open_export(export_name)
    assert cluster.open_export(cluster.attach_volume("disk")).pread(BLOCK_BYTES, 0) == OLD_BLOCK
    cluster.run("vouch", "--clear-report")
    assert not has_finding(cluster, "writes_possibly_lost")


def zero_log_from_block(path, block):
    """Also erases the confirming batch and the seal, if the store had time to write them."""
    write_zeros(path, SEAL_OFFSET, BLOCK_BYTES)
    write_zeros(path, path.read_bytes().index(block), 32 * BLOCK_BYTES)


def zero_log_from_batch(path, block):
    """Leaves the seal as the only evidence of the batch."""
    write_zeros(path, path.read_bytes().index(block) - BLOCK_BYTES, 32 * BLOCK_BYTES)


def is_sealed(path, block):
    content = path.read_bytes()
    # In a seal and in a batch header, the batch number follows the envelope and the session.
    sealed_end, batch_number = (struct.unpack_from("<Q", content, offset + 32)[0]
                                for offset in (SEAL_OFFSET, content.index(block) - BLOCK_BYTES))
    return batch_number < sealed_end


def has_finding(cluster, code):
    return any(finding["code"] == code for finding in cluster.get_status()["findings"])


def is_truncation_reported(cluster):
    return has_finding(cluster, "truncated_copies_wait")


@pytest.mark.parametrize("damage_store", [zero_log_from_block, zero_log_from_batch])
def test_truncated_copy_of_a_lost_partner_needs_a_forced_vouch(create_cluster, damage_store):
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk")
    survivor, partner = volume["buddy"], volume["primary"]
    controllers = list(cluster.get_processes("controller"))
    handle = cluster.open_export("disk")
    handle.pwrite(OLD_BLOCK, 0)
    # A heartbeat with the last write's position would get the store quarantined.
    cluster.kill(*controllers)
    handle.pwrite(NEW_BLOCK, 0)
    store = get_store(cluster, survivor)
    wait_until(lambda: is_sealed(store, NEW_BLOCK), "the last write is sealed")
    cluster.kill(survivor, partner)
    damage_store(store, NEW_BLOCK)
    cluster.start(*controllers, survivor)

    wait_until(lambda: is_truncation_reported(cluster), "status reports the truncated copy")
    assert "--force" in cluster.run_failing("vouch")
    cluster.run_failing("server-admin", "remove", partner)
    cluster.run("server-admin", "remove", partner, "--force")
    buffer = nbd.Buffer(BLOCK_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    handle.poll(READ_WAIT_MILLISECONDS)
    assert not handle.aio_command_completed(cookie)

    released = cluster.run_json("vouch", "--force")
    assert [disk["truncated_volume_count"] for disk in released["disks"]] == [1]
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_BYTES, 0)
    assert cluster.read_volume("disk+ro", BLOCK_BYTES) == OLD_BLOCK


@contextlib.contextmanager
def read_unreadable_last_write(create_cluster):
    """Starts a read of a write that one member has dropped and the other cannot read."""
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    volume = cluster.create_volume("disk")
    truncated, partner = volume["buddy"], volume["primary"]
    controllers = list(cluster.get_processes("controller"))
    process_ids = [cluster.get_processes()[name]["pid"] for name in (truncated, partner)]
    handle = cluster.open_export("disk")
    handle.pwrite(OLD_BLOCK, 0)
    cluster.kill(*controllers)
    handle.pwrite(NEW_BLOCK, 0)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    cluster.kill(truncated, partner)
    zero_log_from_block(get_store(cluster, truncated), NEW_BLOCK)
    with UnreliableFile(get_store(cluster, partner)) as file:
        file.unreadable_data = NEW_BLOCK
        cluster.start(*controllers, truncated, partner)
        buffer = nbd.Buffer(BLOCK_BYTES)
        cookie = handle.aio_pread(buffer, 0)
        handle.poll(READ_WAIT_MILLISECONDS)
        yield cluster, partner, file, handle, buffer, cookie


def poll_command(handle, cookie):
    handle.poll(READ_WAIT_MILLISECONDS if handle.aio_in_flight() else 0)
    return handle.aio_command_completed(cookie)


def verify_unreadable_last_write(create_cluster, is_restarted):
    """If `is_restarted`, the server with the read error restarts when that error has ended."""
    with read_unreadable_last_write(create_cluster) as state:
        cluster, partner, file, handle, buffer, cookie = state
        file.unreadable_data = None
        if is_restarted:
            cluster.kill(partner)
            cluster.start(partner)
        wait_until(lambda: poll_command(handle, cookie), "the volume serves")
        assert buffer.to_bytearray() == NEW_BLOCK


@in_private_namespaces
def test_truncated_copy_does_not_override_a_partner_with_a_read_error(create_cluster):
    verify_unreadable_last_write(create_cluster, is_restarted=True)


@in_private_namespaces
def test_forced_vouch_releases_a_pair_with_an_unreadable_last_write(create_cluster):
    with read_unreadable_last_write(create_cluster) as (cluster, _, _, handle, _, cookie):
        def vouch_and_poll():
            cluster.run("vouch", "--force")
            return poll_command(handle, cookie)

        with pytest.raises(nbd.Error):
            wait_until(vouch_and_poll, "the writer of the lost write is fenced")
        assert cluster.read_volume("disk+ro", BLOCK_BYTES) == OLD_BLOCK


@in_private_namespaces
def test_partner_of_a_truncated_copy_serves_when_its_read_error_ends(create_cluster):
    verify_unreadable_last_write(create_cluster, is_restarted=False)
