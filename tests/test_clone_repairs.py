"""A clone's copy continues as soon as a damaged block of its parent is repaired."""

import os

from harness import MIB, wait_until
from test_damage import BLOCK_BYTES, corrupt_block, get_store


def test_clone_copy_continues_after_a_repair_of_its_parent(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    cluster.disable_latency_feedback()
    cluster.create_volume("disk")
    data = os.urandom(8 * MIB)
    cluster.write_volume("disk", data)
    cluster.run("snapshot", "create", "disk@first")
    stores = [get_store(cluster, server) for server in ("server-1", "server-2")]
    for index, offset in enumerate(range(0, len(data), 50 * BLOCK_BYTES)):
        corrupt_block(stores[index % 2], data[offset:offset + BLOCK_BYTES])
    cluster.run("volume", "clone", "disk@first", "clone")

    def try_delete_snapshot():
        return cluster.run("snapshot", "delete", "disk@first", check=False).returncode == 0

    wait_until(try_delete_snapshot, "the clone is independent", timeout_seconds=30)
    assert cluster.read_volume("clone", len(data)) == data
