"""Accidents around the runbook's procedures."""

import os

from harness import MIB, SECTOR, wait_until


def test_quarantined_store_is_reported_or_lowers_the_capacity(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.disable_latency_feedback()
    name = cluster.create_volume("disk", "8M")["buddy"]
    cluster.write_volume("disk", os.urandom(8 * MIB))
    capacity_bytes = cluster.get_servers()[name]["capacity_bytes"]
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.run("server-admin", "remove", name, check=False).returncode == 0,
               f"{name} is removed")
    cluster.stop(name)
    cluster.wait_until_healthy()
    cluster.start(name)
    wait_until(lambda: list(cluster.directory.glob(f"data/{name}/*.quarantined-*")),
               f"{name} has quarantined its store")
    cluster.run("server-admin", "activate", name)
    wait_until(lambda: cluster.get_servers()[name]["state"] == "up", f"{name} has rejoined")
    wait_until(lambda: "quarantined" in cluster.run("status", check=False).stdout
               or cluster.get_servers()[name]["capacity_bytes"] < capacity_bytes,
               "the status or the capacity shows the quarantined store", timeout_seconds=5)


def test_wait_fails_while_a_volume_has_both_members_in_one_zone(create_cluster):
    cluster = create_cluster("--servers", 4)
    cluster.run("budget", "set", "--server", 0)  # Postpones the move to another zone.
    other_zone_servers = ("server-2", "server-3")
    cluster.stop(*other_zone_servers)
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 2, "two servers are up")
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    cluster.start(*other_zone_servers)
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 4, "every server is up")
    result = cluster.run("status", "--wait", 5, "--json", check=False)
    assert result.returncode != 0 or "volumes_in_one_zone" not in result.stdout
    cluster.run("budget", "set", "--server", "100M")
    assert "volumes_in_one_zone" not in cluster.run("status", "--wait", 180, "--json").stdout
