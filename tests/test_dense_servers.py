"""Event loops with more copies than they can reconfigure within one attempt's timeout."""

from harness import SECTOR


def test_servers_with_90000_copies_serve_after_a_restart(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("volume", "create", "idle", "--size", "1M", "--count", 90_000)
    cluster.create_volume("disk")
    cluster.write_volume("disk", SECTOR)
    cluster.down()
    cluster.run("cluster", "up", "--dir", cluster.directory, check=False)
    cluster.wait_until_healthy(110)
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR
