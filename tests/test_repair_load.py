"""Concurrent reads of a large corrupt region fetch each block from the buddy about once."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import MIB
from test_damage import BLOCK_BYTES, get_store

VOLUME_COUNT = 16
VOLUME_BYTES = 4 * MIB


def get_sent_bytes(process_id):
    """Returns what the process has sent on its open TCP connections."""
    lines = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--oneline",
                                     "--numeric"], text=True).splitlines()
    return sum(int(count) for line in lines if f"pid={process_id}," in line
               for count in re.findall(r"bytes_acked:(\d+)", line))


def zero_blocks(path, block):
    """Overwrites every occurrence of `block` in the file. Returns their size in bytes."""
    with open(path, "r+b", buffering=0) as file:
        return sum(os.pwrite(file.fileno(), bytes(BLOCK_BYTES), offset)
                   for offset in range(0, path.stat().st_size, BLOCK_BYTES)
                   if os.pread(file.fileno(), BLOCK_BYTES, offset) == block)


def test_reads_of_a_corrupt_region_request_each_block_about_once(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    names = [f"disk{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        cluster.create_volume(name, VOLUME_BYTES, "--zone", "zone-1")
        cluster.write_volume(name, b"d" * VOLUME_BYTES)
    volume = cluster.get_volume(names[0])
    buddy_id = cluster.get_processes()[volume["buddy"]]["pid"]
    total_bytes = VOLUME_COUNT * VOLUME_BYTES
    assert zero_blocks(get_store(cluster, volume["primary"]), b"d" * BLOCK_BYTES) > total_bytes / 2

    initial_bytes = get_sent_bytes(buddy_id)
    assert initial_bytes > 0
    with ThreadPoolExecutor(VOLUME_COUNT) as executor:
        for data in executor.map(lambda name: cluster.read_volume(name, VOLUME_BYTES), names):
            assert data.count(b"d") == VOLUME_BYTES
    assert get_sent_bytes(buddy_id) - initial_bytes < 2 * total_bytes
