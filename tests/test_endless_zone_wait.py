"""`status --wait` while no move can separate the members of a volume."""

import pytest


@pytest.mark.parametrize("cause", ["no_rebalancing", "drained_zone"])
def test_wait_ends_after_a_drain(create_cluster, cause):
    cluster = create_cluster("--servers", 4)
    cluster.create_volume("disk", "1M")
    if cause == "no_rebalancing":
        cluster.run("settings", "set", "is_rebalance_enabled=false")
    for command in ["drain"] if cause == "drained_zone" else ["drain", "activate"]:
        for name in ("server-2", "server-3"):
            cluster.run("server-admin", command, name)
    assert "1 cannot move" in cluster.run("status", "--wait", 50).stdout
