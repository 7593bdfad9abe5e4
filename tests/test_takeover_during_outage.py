"""A new leader continues the wait for the servers of a mass outage."""

import time

from control_plane import has_finding
from harness import MIB, wait_until

SERVER_WAIT_SECONDS = 3


def test_new_leader_starts_no_full_copy_during_a_mass_outage(create_cluster):
    cluster = create_cluster("--servers", 6)
    cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", b"a" * MIB)
    cluster.wait_until_healthy()
    servers = cluster.get_servers()
    zone = servers[cluster.get_volume("disk")["buddy"]]["zone"]
    cluster.kill(*(name for name, server in servers.items() if server["zone"] == zone))
    cluster.write_volume("disk", b"b" * MIB, MIB)
    wait_until(lambda: has_finding(cluster, "mass_outage"), "the mass outage is reported")
    cluster.run("settings", "set", f"server_wait_seconds={SERVER_WAIT_SECONDS}")
    time.sleep(SERVER_WAIT_SECONDS + 1)

    leader = cluster.get_status()["control"]["leader"]
    cluster.stop(leader)
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "another controller leads")
    time.sleep(2)
    wait_until(lambda: has_finding(cluster, "mass_outage"),
               "the new leader reports the mass outage")
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0
