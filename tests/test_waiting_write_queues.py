"""Reads overtake a write that waits for spare space, whatever is queued behind that write."""

import subprocess

import pytest

from harness import MIB
from known_bugs import check_known_bug, known_bug
from test_waiting_writes import (BLOCK_BYTES, create_written_cluster, exhaust_spare_space,
                                 get_pairs, start_waiting_writes)
from timed_export import TimedExport


@pytest.fixture
def stalled_volume(create_cluster):
    """A cluster, and the name of an unused volume whose writes wait."""
    cluster, names = create_written_cluster(create_cluster)
    used_name = exhaust_spare_space(cluster, names)
    pairs = get_pairs(cluster)
    return cluster, next(name for name in reversed(names)
                         if name != used_name and pairs[name] == pairs[used_name])


@known_bug("a write that overlaps a waiting one blocks every claim")
def test_reader_opens_during_overlapping_waiting_writes(stalled_volume):
    cluster, name = stalled_volume
    export = TimedExport(cluster, name)
    for _ in range(2):
        start_waiting_writes(export, 2 * MIB, 2 * MIB)
    command = ["qemu-io", "-r", "-f", "raw", "-c", "read 7M 4k", cluster.get_uri(name)]
    result = subprocess.run(["timeout", "15", *command])
    with check_known_bug():
        assert result.returncode == 0


@known_bug("a limited volume's waiting write blocks its connection")
def test_read_overtakes_a_waiting_write_of_a_limited_volume(stalled_volume):
    cluster, name = stalled_volume
    cluster.run("volume", "limit", name, "--bandwidth", "4M")
    export = TimedExport(cluster, name, timeout_seconds=15)
    start_waiting_writes(export, 2 * MIB, 2 * MIB)
    data = export.read_data(7 * MIB, BLOCK_BYTES)
    with check_known_bug():
        assert data == b"a" * BLOCK_BYTES
