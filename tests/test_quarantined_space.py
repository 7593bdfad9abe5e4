"""A server does not offer the space that its quarantined store occupies."""

from harness import MIB, wait_until
from test_damage import BLOCK_BYTES, get_store
from test_full_disk import create_mounted_cluster  # noqa: F401
from test_store_damage import list_quarantined_stores, write_zeros


def quarantine_buddy(cluster, size_bytes):
    """Fills a new volume, and returns the path of the store that replaces its buddy's."""
    cluster.disable_latency_feedback()
    server = cluster.create_volume("disk", size_bytes)["buddy"]
    cluster.write_volume("disk", b"d" * size_bytes)
    cluster.kill(server)
    store = get_store(cluster, server)
    write_zeros(store, 0, 16 * BLOCK_BYTES)
    cluster.start(server)
    wait_until(lambda: list_quarantined_stores(store), f"{server} has quarantined its store")
    return store


def test_rebuild_waits_until_the_quarantined_store_is_moved(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    store = quarantine_buddy(cluster, 128 * MIB)
    wait_until(lambda: {"quarantine_space_low", "recovery_lacks_space"}
               <= {finding["code"] for finding in cluster.get_status()["findings"]},
               "the status names the quarantined store")
    cluster.write_volume("disk", b"e" * MIB)

    for path in list_quarantined_stores(store):
        path.unlink()
    cluster.wait_until_healthy()
    assert cluster.read_volume("disk", 128 * MIB) == b"e" * MIB + b"d" * 127 * MIB


def test_rebuild_that_fits_beside_a_quarantined_store_ends(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    quarantine_buddy(cluster, 32 * MIB)
    cluster.wait_until_healthy()
    assert cluster.read_volume("disk", 32 * MIB) == b"d" * 32 * MIB
