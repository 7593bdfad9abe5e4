"""How a volume and its open snapshots share the volume's bandwidth limit."""

import contextlib
import time

import nbd

from harness import KIB

IDLE_SNAPSHOT_COUNT = 8
GUEST_READ_COUNT, GUEST_READ_BYTES = 128, 4 * KIB
BACKUP_READ_COUNT, BACKUP_READ_BYTES = 32, 128 * KIB


def submit_reads(handle, read_count, read_bytes):
    for index in range(read_count):
        handle.aio_pread(nbd.Buffer(read_bytes), index * read_bytes)


def test_idle_snapshot_connections_take_no_share_of_the_limit(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "64M", "--bandwidth", "512K")
    idle_names = [f"disk@idle-{index}" for index in range(IDLE_SNAPSHOT_COUNT)]
    for name in ["disk@backup", *idle_names]:
        cluster.run("snapshot", "create", name)
    with contextlib.ExitStack() as stack:
        guest, backup, *_ = (stack.enter_context(cluster.connect(name))
                             for name in ["disk", "disk@backup", *idle_names])
        # Queued reads need no syncs or round trips, so the limit sets the ratio of the rates.
        submit_reads(backup, BACKUP_READ_COUNT, BACKUP_READ_BYTES)
        submit_reads(guest, GUEST_READ_COUNT, GUEST_READ_BYTES)
        deadline = time.monotonic() + 60
        while guest.aio_in_flight() > 0:
            assert time.monotonic() < deadline, "the guest's reads have not finished within 60 s"
            guest.poll(5)
            backup.poll(0)
        backup_bytes = (BACKUP_READ_COUNT - backup.aio_in_flight()) * BACKUP_READ_BYTES
        cluster.run("volume", "limit", "disk", "--bandwidth", 0)
    assert backup_bytes <= 3 * GUEST_READ_COUNT * GUEST_READ_BYTES
