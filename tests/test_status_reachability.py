"""`status` reports whether a volume serves its clients, whatever the leader itself reaches."""

import time

import pytest

from harness import SECTOR
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from timed_export import TimedExport

STALL_BOUND_SECONDS = 5


@known_bug("`status --wait` accepts heartbeats from before the command", is_intermittent=True)
def test_wait_fails_directly_after_a_server_is_paused(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    # The outcome depends on the phase of the leader's poll of the etcd members.
    for delay_seconds in (0.6, 0.8, 0.4, 0.2, 0):
        cluster.run("status", "--wait", "2m")
        time.sleep(delay_seconds)
        cluster.pause("server-1")
        result = cluster.run("status", "--wait", 0, check=False)
        cluster.resume("server-1")
        with check_known_bug():
            assert result.returncode != 0


@pytest.mark.parametrize("export_name, operation", [
    ("disk", "read"), ("disk", "first_write"), ("disk+ro", "read")])
@in_private_namespaces
def test_client_that_reaches_neither_member_is_reported(create_cluster, export_name, operation):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk")
    export = TimedExport(cluster, export_name)
    assert export.read_data(0, len(SECTOR)) == bytes(len(SECTOR))
    cluster.wait_until_healthy()
    export.timeout_seconds = STALL_BOUND_SECONDS
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "server")):
        if operation == "read":
            assert export.read_data(0, len(SECTOR)) == "timeout"
        else:
            assert export.write_data(0, SECTOR) == "timeout"
        # The wait outlasts a failover that the machine's load may cause.
        result = cluster.run("status", "--wait", "15s", "--volumes-only", check=False)
    assert result.returncode != 0


@known_bug("a volume is unavailable at once if the leader loses both members",
           is_intermittent=True)
@in_private_namespaces
def test_serving_volume_is_not_unavailable_when_only_the_leader_loses_both_members(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    # The other volumes give the third server a link to each member.
    cluster.run("volume", "create", "disk", "--count", 3, "--size", "4M")
    export = TimedExport(cluster, "disk0")
    assert export.write_data(0, SECTOR) == "ok"
    cluster.wait_until_healthy()
    volume, processes = cluster.get_volume("disk0"), cluster.get_processes()
    member_hosts = {processes[volume[role]]["host"] for role in ("primary", "buddy")}
    states = []
    with network.drop_packets(member_hosts, get_hosts(cluster, "controller")):
        deadline = time.monotonic() + STALL_BOUND_SECONDS
        while time.monotonic() < deadline:
            # Unlike `volume show`, the list does not wait for the primary.
            states += [entry["state"] for entry in cluster.run_json("volume", "list")
                       if entry["name"] == "disk0"]
            assert export.write_data(0, SECTOR) == "ok"
            time.sleep(0.1)
    assert states
    with check_known_bug():
        assert "unavailable" not in states, " ".join(states)
