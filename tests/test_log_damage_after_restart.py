"""Damage to log batches that an earlier session of the store has written."""

import os

from test_damage import BLOCK_BYTES, get_store
from test_store_damage import list_quarantined_stores, write_zeros


def test_restarted_store_survives_a_damaged_header_and_data_block(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    server = cluster.create_volume("disk")["buddy"]
    blocks = [os.urandom(BLOCK_BYTES) for _ in range(10)]
    with cluster.connect("disk") as handle:
        for index, block in enumerate(blocks):
            handle.pwrite(block, index * BLOCK_BYTES)
    cluster.kill(server)
    cluster.start(server)
    cluster.wait_until_healthy()
    cluster.kill(server)
    store = get_store(cluster, server)
    write_zeros(store, store.read_bytes().index(blocks[3]) - BLOCK_BYTES, 2 * BLOCK_BYTES)

    cluster.start(server)
    assert cluster.read_volume("disk", len(blocks) * BLOCK_BYTES) == b"".join(blocks)
    assert list_quarantined_stores(store) == []
