"""A write that a full file system acknowledges has an intent record too."""

import subprocess

import pytest

from test_damage import BLOCK_BYTES, get_store
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from test_store_damage import NEW_BLOCK

INTENT_LOCATIONS = (5, 13, 7, 15)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_write_to_a_full_file_system_has_an_intent_record(create_mounted_cluster,  # noqa: F811
                                                          is_upgraded):
    """Without the record, an unforced vouch reverts the write if its unsealed batch is erased."""
    cluster = create_mounted_cluster()
    server = cluster.create_volume("disk")["buddy"]
    if is_upgraded:  # The store opens on a full file system, and the records' blocks are holes.
        cluster.stop(server)
        for location in INTENT_LOCATIONS:
            subprocess.run(["fallocate", "--punch-hole", f"--offset={location * BLOCK_BYTES}",
                            f"--length={BLOCK_BYTES}", get_store(cluster, server)], check=True)
        fill_file_system(cluster, server)
        cluster.up()
    fill_file_system(cluster, server)
    cluster.write_volume("disk", NEW_BLOCK)
    cluster.kill(server)

    content = get_store(cluster, server).read_bytes()
    data_offset = content.index(NEW_BLOCK)
    header = content[data_offset - BLOCK_BYTES:data_offset]
    assert any(content.startswith(header, location * BLOCK_BYTES) for location in INTENT_LOCATIONS)
