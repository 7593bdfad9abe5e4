"""Fills, reservations and rollbacks during an outage leave the space that volumes have reserved."""

import contextlib
import subprocess
import time

from harness import BUDDY, MIB, wait_until
from timed_export import TimedExport

# Each server can store 83 MiB, and reserve 75 MiB.
CLUSTER_OPTIONS = ("--capacity", "128M", "--set", "settings.is_rebalance_enabled=false",
                   "--set", "settings.is_latency_feedback_enabled=false")
TIMEOUT_SECONDS = 20


def create_written_volume(cluster, name, size_mib, *members):
    """Creates the volume on the servers `members`, and writes all of it."""
    other_servers = set(cluster.get_servers()) - set(members)
    for server in other_servers:
        cluster.run("server-admin", "maintenance", server)
    volume = cluster.create_volume(name, f"{size_mib}M")
    for server in other_servers:
        cluster.run("server-admin", "activate", server)
    assert {volume["primary"], volume["buddy"]} == set(members)
    cluster.write_volume(name, b"a" * size_mib * MIB)


def wait_for_full_servers(cluster):
    """Returns their names, or an empty list after TIMEOUT_SECONDS."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        names = [name for name, server in cluster.get_servers().items()
                 if server["state"] == "full"]
        if names or time.monotonic() > deadline:
            return names
        time.sleep(0.2)


def test_fill_after_a_lost_temporary_buddy_fills_no_disk(create_cluster):
    cluster = create_cluster("--servers", 5, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 64, "server-1", "server-2")
    create_written_volume(cluster, "other", 64, "server-4", "server-5")
    cluster.kill("server-2")
    cluster.write_volume("disk", b"b" * 64 * MIB)
    assert cluster.get_volume("disk")["buddy"] == "server-3"
    cluster.kill("server-3")
    cluster.run("server-admin", "remove", "server-3", "--force")
    full_servers = wait_for_full_servers(cluster)
    assert not full_servers


def test_volume_created_during_an_outage_can_be_written_whole(create_cluster):
    cluster = create_cluster("--servers", 4, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 72, "server-1", "server-2")
    cluster.kill("server-2")
    cluster.write_volume("disk", b"b" * 56 * MIB)
    wait_until(lambda: cluster.get_servers()["server-3"]["used_bytes"] >= 56 * MIB,
               "the leader knows the temporary buddy's size")
    names = [name for name in (f"new{index}" for index in range(6))
             if cluster.run("volume", "create", name, "--size", "12M", check=False).returncode == 0]
    for name in names:
        outcome, _ = TimedExport(cluster, name, TIMEOUT_SECONDS).fill_range(0, 12 * MIB, b"c")
        assert outcome == "ok"


def test_replay_of_grown_snapshots_fills_no_disk(create_cluster):
    cluster = create_cluster("--servers", 4, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "other", 40, "server-2", "server-3")
    names = [f"disk{index}" for index in range(6)]
    for name in names:
        create_written_volume(cluster, name, 5, "server-1", "server-2")
        cluster.run("snapshot", "create", f"{name}@first")
    cluster.kill("server-2")
    for name in names:
        cluster.write_volume(name, b"b" * 5 * MIB)
    cluster.start("server-2")
    full_servers = wait_for_full_servers(cluster)
    assert not full_servers


def test_rollback_without_spare_space_finishes_or_is_refused(create_cluster):
    cluster = create_cluster("--servers", 4, *CLUSTER_OPTIONS)
    create_written_volume(cluster, "disk", 32, "server-1", "server-2")
    create_written_volume(cluster, "other", 72, "server-3", "server-4")
    cluster.run("snapshot", "create", "disk@first")
    cluster.write_volume("disk", b"b" * 32 * MIB)
    cluster.kill("server-2")
    result = None
    with contextlib.suppress(subprocess.TimeoutExpired):
        result = subprocess.run([BUDDY, "volume", "rollback", "disk@first", "--config",
                                 cluster.config], timeout=TIMEOUT_SECONDS)
    assert result is not None
    expected_byte = b"a" if result.returncode == 0 else b"b"
    assert cluster.read_volume("disk", 32 * MIB) == expected_byte * 32 * MIB
