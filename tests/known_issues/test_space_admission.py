"""Work is admitted only where its space exists, and a full disk delays nothing that frees space."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import KIB, MIB, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS
from test_full_disk import fill_file_system
from timed_export import TimedExport


@pytest.fixture
def create_cluster_on_own_file_systems(create_cluster, scratch_directory, exit_stack):
    """Returns a function that starts six servers, for a test in private namespaces."""
    def create():
        run_tool("ip", "link", "set", "lo", "up")
        cluster = create_cluster("--servers", 6, "--capacity", "256M", "--set",
                                 "server.allow_overcommit=false", "--no-start")
        for server in cluster.get_processes("server").values():
            run_tool("mount", "-t", "tmpfs", "-o", "size=320M", "tmpfs", server["data_directory"])
            exit_stack.callback(run_tool, "umount", "--lazy", server["data_directory"])
        cluster.up()
        return cluster
    return create


@known_bug("the planner awaits the former member although the survivor is full",
           is_intermittent=True)
@in_private_namespaces
def test_volume_leaves_two_full_members(create_cluster_on_own_file_systems):
    cluster = create_cluster_on_own_file_systems()
    volume = cluster.create_volume("disk")
    export = TimedExport(cluster, "disk")
    assert export.fill_range(60 * MIB, MIB, b"a")[0] == "ok"
    for role in ("primary", "buddy"):
        fill_file_system(cluster, volume[role])
    with check_known_bug():
        wait_until(lambda: export.fill_range(0, 48 * MIB, b"b")[0] == "ok", "the writes succeed",
                   2 * STALL_BOUND_SECONDS)


@known_bug("placement ignores the free space of a file system", is_intermittent=True)
@in_private_namespaces
def test_full_file_system_gets_no_new_volume(create_cluster_on_own_file_systems):
    cluster = create_cluster_on_own_file_systems()
    fill_file_system(cluster, "server-1")
    time.sleep(4)  # Several heartbeats report the free space.
    verdict = cluster.get_status()["verdict"]
    cluster.run("volume", "create", "disk", "--count", 12, "--size", "8M")
    names = [volume["name"] for volume in cluster.run_json("volume", "list")
             if "server-1" in (volume["primary"], volume["buddy"])]
    with check_known_bug():
        assert names == [] and verdict != "healthy"


@known_bug("the partial blocks of a trim wait for space like writes", is_intermittent=True)
def test_unaligned_trim_finishes_on_a_full_overcommitted_disk(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    cluster.run("settings", "set", "overcommit_percent=200")
    size_bytes = cluster.get_servers()["server-1"]["capacity_bytes"] * 6 // 10 // MIB * MIB
    for name in ("disk", "other"):
        cluster.create_volume(name, size_bytes)
    cluster.write_volume("disk", b"a" * size_bytes)
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    assert TimedExport(cluster, "other", 3).fill_range(0, size_bytes, b"b")[0] != "ok"
    outcome = export.trim_range(512, 16 * KIB)
    with check_known_bug():
        assert outcome == "ok"


@known_bug("a new leader admits clones before it has a forecast", is_intermittent=True)
def test_new_leader_refuses_the_clone_that_its_predecessor_has_refused(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M", "--set",
                             "settings.overcommit_percent=300")
    cluster.create_volume("template", 20 * MIB)
    cluster.write_volume("template", b"a" * 20 * MIB)
    cluster.run("snapshot", "create", "template@base")
    cluster.run("budget", "set", "--server", 0)  # The clones then copy nothing yet.
    wait_until(lambda: cluster.get_volume("template")["used_bytes"] == 20 * MIB,
               "the leader knows the template's data")

    def try_clone(name):
        return cluster.run("volume", "clone", "template@base", name, check=False).returncode == 0

    assert not all(try_clone(f"clone{index}") for index in range(20))
    cluster.kill(cluster.get_status()["control"]["leader"])
    with ThreadPoolExecutor(4) as executor:
        admitted_count = sum(executor.map(try_clone, (f"late{index}" for index in range(4))))
    with check_known_bug():
        assert admitted_count == 0


@known_bug("a copy reserves nothing for its index and its state", is_intermittent=True)
def test_small_volumes_can_fill_their_reservations(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "16M")
    large_bytes = cluster.get_servers()["server-1"]["capacity_bytes"] * 6 // 10 // MIB * MIB
    cluster.create_volume("large", large_bytes)
    cluster.write_volume("large", b"a" * large_bytes)
    for index in itertools.count():
        if cluster.run("volume", "create", f"disk{index}-", "--size", "4K", "--count", 50,
                       check=False).returncode != 0:
            break
    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    assert names

    def write_volume(name):
        with connect_uri(cluster.get_uri(name)) as handle:
            handle.pwrite(b"a" * 4 * KIB, 0)

    with ThreadPoolExecutor(16) as executor:
        try:
            list(executor.map(write_volume, names))
        except nbd.Error as error:
            with check_known_bug():
                assert error.errno != "ENOSPC"
            raise


@known_bug("only the controller's view makes a copy drop snapshots", is_intermittent=True)
@in_private_namespaces
def test_buddy_without_a_controller_frees_deleted_snapshots(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3, "--capacity",
                                                   "64M")
    buddy = cluster.create_volume("disk", "4M")["buddy"]
    log_path = cluster.directory / f"logs/{buddy}.log"
    with cluster.connect("disk") as handle, network.drop_packets(
            [cluster.get_processes()[buddy]["host"]], get_hosts(cluster, "controller")):
        for cycle in range(20):
            name = f"disk@backup{cycle}"
            wait_until(lambda: cluster.run("snapshot", "create", name, check=False).returncode == 0,
                       f"{name} exists")
            handle.pwrite(os.urandom(4 * MIB), 0)
            cluster.run("snapshot", "delete", name)
            with check_known_bug():
                assert "CONDITION_FULL_DISK" not in log_path.read_text(), f"cycle={cycle}"
