"""`healthy` means that every volume serves from two complete copies."""

import contextlib
import json
import os
import re
import time


from control_plane import (bootstrap_etcd, confirm_restore, destroy_control_plane, has_finding,
                           restore_control_plane)
from harness import MIB, SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from test_monitoring import fetch_text
from test_status import wait_for_findings


def create_dependent_clone(cluster, later_bytes=0):
    """Creates `clone` of 1 MiB of `parent`, which then gets `later_bytes`. Re-copy is paused."""
    cluster.run("budget", "set", "--server", "0")
    cluster.create_volume("parent")
    cluster.write_volume("parent", os.urandom(MIB))
    cluster.run("snapshot", "create", "parent@base")
    cluster.write_volume("parent", os.urandom(later_bytes), MIB)
    wait_until(lambda: (cluster.get_volume("parent")["used_bytes"] or 0) >= MIB + later_bytes,
               "the parent's size is reported")
    cluster.run("volume", "clone", "parent@base", "clone")
    wait_until(lambda: cluster.get_status()["recopy"]["remaining_bytes"], "the copy is queued")


def get_members(cluster, name):
    volume = cluster.get_volume(name)
    return {volume["primary"], volume["buddy"]}


@in_private_namespaces
def test_volumes_are_unavailable_while_servers_do_not_reach_each_other(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.run("volume", "create", "disk", "--count", 3, "--size", "4M")
    servers = get_hosts(cluster, "server")
    with network.drop_packets(servers, servers):
        wait_until(lambda: cluster.get_status()["volumes"]["unavailable"] == 3, "no volume serves")
        assert "3 unavailable" in cluster.run("status", "--wait", "8s", check=False).stderr
        status = cluster.get_status()
        assert (status["verdict"], status["fleet"]["up_server_count"]) == ("critical", 3)
    cluster.wait_until_healthy()
    cluster.write_volume("disk0", SECTOR)


def test_clone_is_no_healthier_than_the_parent_that_it_reads(create_cluster):
    cluster = create_cluster("--servers", 6)
    create_dependent_clone(cluster)
    assert cluster.get_volume("clone")["state"] == "healthy"
    assert "Re-copied:" in cluster.run("volume", "show", "clone").stdout
    members = get_members(cluster, "parent")
    assert members != get_members(cluster, "clone")
    cluster.kill(*members)
    wait_until(lambda: re.search("its parent.* unavailable", cluster.get_volume("clone")["reason"]),
               "the parent is named")
    assert cluster.get_status()["volumes"] == {"healthy": 0, "degraded": 0, "unavailable": 2}


def test_wait_fails_until_a_restore_is_confirmed(create_cluster, tmp_path):
    cluster = create_cluster("--servers", 2)
    cluster.run("control", "backup", tmp_path / "backup")
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.start(*cluster.get_processes("controller"), "--flag", "restore")
    wait_until(lambda: has_finding(cluster, "no_cluster"), "the controllers await a restore")
    assert "holds no cluster" in cluster.run("status", "--wait", "1s", check=False).stderr

    destroy_control_plane(cluster)
    restore_control_plane(cluster, tmp_path / "backup")
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    assert "control confirm" in cluster.run("status", "--wait", "1s", check=False).stderr
    confirm_restore(cluster)
    cluster.wait_until_healthy()


def pause_only_pair(create_cluster):
    """Returns a cluster whose leader hears no server, so that its one volume is unknown."""
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    cluster.pause("server-1", "server-2")
    wait_until(lambda: cluster.get_status()["unknown_volume_count"] == 1, "no server is heard")
    return cluster


def test_metrics_and_wait_show_unknown_volumes_as_unknown(create_cluster):
    cluster = pause_only_pair(create_cluster)
    assert "0 degraded, 0 unavailable, 1 unknown" in cluster.run(
        "status", "--wait", "1s", check=False).stderr
    groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
    addresses = [group["targets"][0] for group in groups
                 if group["labels"]["instance"].startswith("controller")]
    counts = wait_until(lambda: dict(re.findall(r'buddy_volumes\{state="(\w+)"\} (\d+)', "".join(
        fetch_text(address, "/metrics") for address in addresses))), "the leader is scraped")
    assert counts == {"healthy": "0", "degraded": "0", "unavailable": "0", "unknown": "1"}


@known_bug("`status --json` includes unknown volumes in `degraded`")
def test_json_does_not_count_unknown_volumes_as_degraded(create_cluster):
    volumes = pause_only_pair(create_cluster).get_status()["volumes"]
    with check_known_bug():
        assert volumes["degraded"] == 0


@known_bug("controllers forget a dead gateway after ten minutes, and when they restart")
def test_dead_gateway_is_named_after_the_controllers_restart(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill("gateway-1")
    wait_for_findings(cluster, "gateways_down")
    cluster.kill(*cluster.get_processes("controller"))
    cluster.start(*cluster.get_processes("controller"))
    wait_until(lambda: has_finding(cluster, "no_gateway") or has_finding(cluster, "gateways_down"),
               "the controllers have started")
    warnings = cluster.get_status()["warnings"]
    with check_known_bug():
        assert any("gateway-1" in warning for warning in warnings)


@in_private_namespaces
def test_volume_is_never_unavailable_when_only_the_leader_loses_a_member(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 2)
    cluster.create_volume("disk")
    states = []

    def is_degraded():
        states.append(cluster.get_volume("disk")["state"])
        return states[-1] == "degraded"

    with network.drop_packets(get_hosts(cluster, "server", "zone-1"),
                              get_hosts(cluster, "controller")):
        wait_until(is_degraded, "the peer's link shows that the server runs")
    assert "unavailable" not in states


@known_bug("a clone's remaining bytes include what its parent wrote after the snapshot")
def test_remaining_bytes_of_a_clone_are_those_of_its_snapshot(create_cluster):
    cluster = create_cluster("--servers", 2)
    create_dependent_clone(cluster, later_bytes=16 * MIB)
    remaining_bytes = cluster.get_status()["recopy"]["remaining_bytes"]
    with check_known_bug():
        assert remaining_bytes <= 4 * MIB


@in_private_namespaces
def test_saturated_links_raise_load_high(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk")
    cluster.run("settings", "set", "zone_link_bytes_per_second=5000000")
    with contextlib.ExitStack() as stack:
        for host in get_hosts(cluster, "server"):
            stack.enter_context(network.limit_rate(host, "40mbit"))
        handle = stack.enter_context(cluster.connect("disk"))
        # The finding covers the last 10 s.
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            handle.pwrite(bytes(range(256)) * 1024, 0)
        assert has_finding(cluster, "load_high")
