"""A change of the leader does not shorten the wait for an absent server."""

import time

from control_plane import has_finding
from harness import MIB, wait_until

SERVER_WAIT_SECONDS = 20


def create_written_volume(cluster):
    """Returns the name of its buddy."""
    cluster.run("settings", "set", f"server_wait_seconds={SERVER_WAIT_SECONDS}")
    cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", b"a" * MIB)
    cluster.wait_until_healthy()
    return cluster.get_volume("disk")["buddy"]


def stop_leader(cluster):
    cluster.stop(cluster.get_status()["control"]["leader"])
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "another controller leads")


def check_no_full_copy(cluster, start_time):
    time.sleep(6)
    volume = cluster.get_volume("disk")
    full_copy_bytes = cluster.get_status()["recopy"]["full_copy_bytes"]
    assert time.monotonic() < start_time + SERVER_WAIT_SECONDS
    assert (volume["state"], full_copy_bytes) == ("degraded", 0)


def test_last_server_of_a_mass_outage_is_awaited(cluster):
    buddy = create_written_volume(cluster)
    servers = cluster.get_servers()
    others = [name for name, server in servers.items()
              if server["zone"] == servers[buddy]["zone"] and name != buddy]
    cluster.kill(buddy, *others)
    wait_until(lambda: has_finding(cluster, "mass_outage"), "the mass outage is reported")
    time.sleep(SERVER_WAIT_SECONDS)
    start_time = time.monotonic()
    cluster.start(*others)
    wait_until(lambda: not has_finding(cluster, "mass_outage"), "the mass outage has ended")
    stop_leader(cluster)
    check_no_full_copy(cluster, start_time)


def test_absent_server_is_awaited_after_its_maintenance(cluster):
    buddy = create_written_volume(cluster)
    cluster.run("server-admin", "maintenance", buddy)
    cluster.kill(buddy)
    time.sleep(SERVER_WAIT_SECONDS + 1)
    start_time = time.monotonic()
    cluster.run("server-admin", "activate", buddy)
    time.sleep(1)
    stop_leader(cluster)
    check_no_full_copy(cluster, start_time)
