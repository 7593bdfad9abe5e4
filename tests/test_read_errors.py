"""A read error destroys no data, and one unreadable sector does not fail a store."""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness import KIB, MIB, wait_until
from namespaces import in_private_namespaces, run_tool
from read_errors import UnreliableFile
from test_damage import BLOCK_BYTES, DAMAGED_OFFSET, corrupt_block, get_store


def write_in_random_order(cluster, name, data, write_bytes=8 * KIB):
    offsets = list(range(0, len(data), write_bytes))
    random.Random(1).shuffle(offsets)
    with cluster.connect(name) as handle:
        for offset in offsets:
            handle.aio_pwrite(data[offset:offset + write_bytes], offset)
            while handle.aio_in_flight() > (0 if offset == offsets[-1] else 32):
                handle.poll(-1)


def try_read_block(cluster, name, offset):
    """Returns the data, or the name of the error."""
    with cluster.connect(name) as handle:
        try:
            return handle.pread(BLOCK_BYTES, offset)
        except nbd.Error as error:
            return error.errno


@contextlib.contextmanager
def start_unreliable_pair(create_cluster, data):
    """Yields a cluster whose volume `disk` holds `data`, and each server's UnreliableFile."""
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    servers = "server-1", "server-2"
    cluster.kill(*servers)
    with contextlib.ExitStack() as stack:
        stores = {server: stack.enter_context(UnreliableFile(get_store(cluster, server)))
                  for server in servers}
        cluster.start(*servers)
        cluster.create_volume("disk")
        cluster.write_volume("disk", data)
        yield cluster, stores


@in_private_namespaces
def test_defragmentation_keeps_a_temporarily_unreadable_block(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    # A store defragments a copy of at least 16 MiB after it has been idle for 3 s.
    data = os.urandom(20 * MIB)
    offset = 10 * MIB
    block = data[offset:offset + BLOCK_BYTES]
    cluster.kill("server-1")
    with UnreliableFile(get_store(cluster, "server-1")) as store:
        cluster.start("server-1")
        cluster.create_volume("disk")
        store.unreadable_data = block
        write_in_random_order(cluster, "disk", data)
        wait_until(lambda: store.error_count > 0, "the defragmentation reads the block")
        time.sleep(3)  # Outlasts the immediate retries.
        cluster.kill("server-1")

    cluster.start("server-1")
    cluster.wait_until_healthy()
    cluster.destroy("server-2")
    cluster.run("server-admin", "remove", "server-2")
    cluster.start("server-2")
    assert try_read_block(cluster, "disk", offset) == block


@in_private_namespaces
def test_store_opens_with_an_unreadable_sector_that_was_never_written(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    block = os.urandom(BLOCK_BYTES)
    cluster.write_volume("disk", block)
    cluster.kill("server-1")
    with UnreliableFile(get_store(cluster, "server-1")) as store:
        # The log starts at 1 MiB, and this is the last sector of its first segment.
        store.unreadable_offset = 2 * MIB - 512
        assert not any(os.pread(store.file, 64 * KIB, 2 * MIB - 64 * KIB))
        result = cluster.run("cluster", "start", "--dir", cluster.directory, "server-1",
                             check=False)
        assert store.error_count > 0
        assert result.returncode == 0, result.stderr
        assert try_read_block(cluster, "disk", 0) == block


@in_private_namespaces
def test_repair_source_with_a_temporary_read_error_is_kept(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3, "--capacity", "1G")
    cluster.run("settings", "set", "scrub_bytes_per_second=0", "server_wait_seconds=1")
    volume = cluster.create_volume("disk")
    source = volume["buddy"]
    data = os.urandom(8 * MIB)
    block = data[DAMAGED_OFFSET:DAMAGED_OFFSET + BLOCK_BYTES]
    cluster.write_volume("disk", data)
    cluster.kill(source)
    corrupt_block(get_store(cluster, volume["primary"]), block)
    wait_until(lambda: cluster.get_volume("disk")["reason"] == "a member has damaged blocks",
               "the full copy finishes")

    with UnreliableFile(get_store(cluster, source)) as store:
        store.unreadable_data = block
        cluster.start(source)
        wait_until(lambda: store.error_count > 0, "a member requests the block")
        deadline = time.monotonic() + 5
        wait_until(lambda: not cluster.get_volume("disk")["retained"]
                   or time.monotonic() > deadline, "the errors have lasted 5 s")
        store.unreadable_data = None
        result = try_read_block(cluster, "disk", DAMAGED_OFFSET)
    assert result == block


@in_private_namespaces
def test_slow_bad_sector_is_repaired_although_its_read_has_failed_over(create_cluster):
    data = os.urandom(MIB)
    block = data[DAMAGED_OFFSET:DAMAGED_OFFSET + BLOCK_BYTES]
    with start_unreliable_pair(create_cluster, data) as (cluster, stores):
        store = stores[cluster.get_volume("disk")["primary"]]

        def count_instances():
            return os.pread(store.file, 64 * MIB, 0).count(block)

        assert count_instances() == 1
        store.error_latency_seconds = 2
        store.unreadable_offset = os.pread(store.file, 64 * MIB, 0).index(block)
        assert try_read_block(cluster, "disk", DAMAGED_OFFSET) == block
        assert store.error_count > 0
        wait_until(lambda: count_instances() > 1, "the block is stored anew")


@in_private_namespaces
def test_disk_recovers_from_one_unreadable_superblock(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.kill("server-1")
    with UnreliableFile(get_store(cluster, "server-1")) as store:
        cluster.start("server-1")
        store.error_latency_seconds = 0.5
        store.unreadable_offset = 0
        wait_until(lambda: store.error_count > 0, "a probe reads the superblock")
        time.sleep(3)  # Outlasts the confirmation of the error.
        error_count = store.error_count
        time.sleep(7)  # Outlasts the delay of a bad block's first retry.
        assert store.error_count == error_count


@in_private_namespaces
def test_short_read_before_a_bad_sector_does_not_end_the_log(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    block = os.urandom(BLOCK_BYTES)
    cluster.write_volume("disk", block)
    cluster.kill("server-1")
    path = get_store(cluster, "server-1")
    with UnreliableFile(path) as store:
        # The second sector of the log's first block.
        store.unreadable_offset = MIB + 512
        store.has_short_reads = True
        cluster.start("server-1")
        assert store.error_count > 0
        assert try_read_block(cluster, "disk", 0) == block
        assert not list(path.parent.glob("*.quarantined-*"))


@in_private_namespaces
def test_rollback_outlasts_read_errors_that_begin_after_its_check(create_cluster):
    data = os.urandom(MIB)
    block = data[DAMAGED_OFFSET:DAMAGED_OFFSET + BLOCK_BYTES]
    with start_unreliable_pair(create_cluster, data) as (cluster, stores):
        cluster.run("snapshot", "create", "disk@first")
        cluster.write_volume("disk", os.urandom(MIB))
        stores[cluster.get_volume("disk")["primary"]].remaining_success_count = 1
        for store in stores.values():
            store.unreadable_data = block
        with ThreadPoolExecutor() as executor:
            rollback = executor.submit(cluster.run, "volume", "rollback", "disk@first", check=False)
            wait_until(lambda: any(store.error_count for store in stores.values()),
                       "the rollback reads the block again")
            time.sleep(4)  # Outlasts the retries of two reads.
            for store in stores.values():
                store.unreadable_data = None
        # After a change of the primary, the check itself meets the errors.
        if "is unchanged" in rollback.result().stderr:
            cluster.run("volume", "rollback", "disk@first")
        else:
            assert rollback.result().returncode == 0, rollback.result().stderr
        assert cluster.read_volume("disk", MIB) == data
