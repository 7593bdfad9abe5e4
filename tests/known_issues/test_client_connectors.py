"""Known issues of the gateway's connections."""

import time

import nbd
import pytest

from harness import KIB, MIB
from known_bugs import check_known_bug, known_bug


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@known_bug("the connections of a snapshot have no rate window")
def test_snapshot_reader_of_a_limited_volume_does_not_delay_another(cluster, disk):
    cluster.run("snapshot", "create", "disk@monday")
    cluster.run("volume", "limit", "disk", "--bandwidth", "1M")
    backup, reader = cluster.open_export("disk@monday"), cluster.open_export("disk@monday")
    buffers = [nbd.Buffer(256 * KIB) for _ in range(24)]
    for index, buffer in enumerate(buffers):
        backup.aio_pread(buffer, index * 256 * KIB)
    time.sleep(0.5)
    start_time = time.monotonic()
    reader.pread(4 * KIB, 32 * MIB)
    with check_known_bug():
        assert time.monotonic() - start_time < 3
