"""Reads overtake a write that waits for spare space, whatever is queued behind that write."""

import subprocess

import pytest

from harness import MIB
from test_waiting_writes import (create_written_cluster, exhaust_spare_space, get_pairs,
                                 start_waiting_writes)
from timed_export import TimedExport


@pytest.fixture
def stalled_volume(create_cluster):
    """A cluster, and the name of an unused volume whose writes wait."""
    cluster, names = create_written_cluster(create_cluster)
    used_name = exhaust_spare_space(cluster, names)
    pairs = get_pairs(cluster)
    return cluster, next(name for name in reversed(names)
                         if name != used_name and pairs[name] == pairs[used_name])


def test_reader_opens_during_overlapping_waiting_writes(stalled_volume):
    cluster, name = stalled_volume
    export = TimedExport(cluster, name)
    for _ in range(2):
        start_waiting_writes(export, 2 * MIB, 2 * MIB)
    command = ["qemu-io", "-r", "-f", "raw", "-c", "read 7M 4k", cluster.get_uri(name)]
    result = subprocess.run(["timeout", "15", *command])
    assert result.returncode == 0
