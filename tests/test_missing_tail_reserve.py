"""A store that lacks the reserve for tails, like one from an earlier release, on a full disk."""

import os
import subprocess

from harness import KIB, MIB, wait_until
from test_damage import get_store
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from timed_export import TimedExport
from verified_load import create_volumes

# Enough for the checkpoint and cleaning reserves, which earlier releases kept too.
OTHER_RESERVES_BYTES = 6 * MIB


def test_deletion_restores_writes_without_a_tail_reserve(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    for name in create_volumes(cluster, 8, "1M"):
        cluster.write_volume(name, b"a" * 4 * KIB)
    server = cluster.create_volume("spare", "28M")["buddy"]
    cluster.write_volume("spare", b"b" * 28 * MIB)
    cluster.stop(server)
    store = get_store(cluster, server)
    sparse_copy = store.with_name("sparse")
    subprocess.run(["cp", "--sparse=always", store, sparse_copy], check=True)
    sparse_copy.rename(store)
    filler = fill_file_system(cluster, server)
    os.truncate(filler, filler.stat().st_size - OTHER_RESERVES_BYTES)
    cluster.start(server)
    export = TimedExport(cluster, "disk0")
    assert export.read_data(0, 4 * KIB) == b"a" * 4 * KIB

    cluster.run("volume", "delete", "spare")
    wait_until(lambda: export.write_data(0, b"c" * 4 * KIB) == "ok", "writes succeed again",
               timeout_seconds=15)
