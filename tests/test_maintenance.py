"""Planned operations, most of them under verified load."""

import os
import time
from pathlib import Path

import pytest

from harness import MIB, SECTOR, wait_until
from verified_load import VerifiedLoad, create_volumes


def get_allocated_bytes(cluster):
    return sum(path.stat().st_blocks * 512
               for server in cluster.get_processes("server").values()
               for path in Path(server["data_directory"]).iterdir())


def test_added_server_receives_copies(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "4G")
    cluster.disable_latency_feedback()
    with VerifiedLoad(cluster, create_volumes(cluster, 12, "256M")):
        cluster.up("--servers", 4)
        wait_until(lambda: cluster.get_servers()["server-4"]["copy_count"], "a copy moves", 120)
        cluster.wait_until_healthy()


def test_drained_server_can_be_destroyed(cluster):
    cluster.disable_latency_feedback()
    with VerifiedLoad(cluster, create_volumes(cluster, 12)):
        name = cluster.get_volume("disk0")["primary"]
        server = cluster.run_json("server-admin", "drain", name)
        assert (server["mode"], server["copy_count"]) == ("draining", 0)
        assert cluster.run_json("volume", "list", "--server", name) == []
        cluster.destroy(name)
        assert cluster.run_json("server-admin", "remove", name)["mode"] == "removed"
        cluster.wait_until_healthy()


def test_maintenance_waits_for_the_server_instead_of_copying(cluster):
    cluster.run("settings", "set", "server_wait_seconds=8", "outage_wait_seconds=8",
                "hold_down_seconds=2")
    with VerifiedLoad(cluster, create_volumes(cluster, 6)) as load:
        name = cluster.get_volume("disk0")["primary"]
        cluster.run("server-admin", "maintenance", name)
        cluster.stop(name)
        load.wait_for_progress()
        wait_until(lambda: cluster.get_servers()[name]["absent_seconds"] > 11, "the waits pass")
        assert name in cluster.run("volume", "show", "disk0").stdout
        cluster.start(name)
        cluster.run("server-admin", "activate", name)
        cluster.wait_until_healthy()
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0


def test_rolling_restart_needs_no_full_copy(cluster):
    cluster.run("settings", "set", "hold_down_seconds=1", "is_rebalance_enabled=false")
    with VerifiedLoad(cluster, create_volumes(cluster, 12)) as load:
        for name in cluster.get_processes("server"):
            cluster.stop(name)
            load.wait_for_progress()
            cluster.start(name)
            cluster.wait_until_healthy()
    print(f"longest stall: {load.longest_stall_seconds * 1000:.0f} ms")
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0


@pytest.mark.shared_cluster
def test_resize_under_load_exposes_zeroed_space(cluster):
    with VerifiedLoad(cluster, create_volumes(cluster, 1, "8M")):
        volume = cluster.run_json("volume", "resize", "disk0", "--size", "16M")
        assert volume["size_bytes"] == 16 * MIB

        def get_export_size():
            with cluster.connect("disk0+ro") as handle:
                return handle.get_size()

        wait_until(lambda: get_export_size() == 16 * MIB, "a new connection sees the new size")
        assert cluster.read_volume("disk0", MIB, 15 * MIB) == bytes(MIB)
    cluster.write_volume("disk0", SECTOR, 16 * MIB - 512)
    assert cluster.read_volume("disk0", MIB, 15 * MIB) == bytes(MIB - 512) + SECTOR


def test_delete_returns_the_space(cluster):
    cluster.create_volume("disk", "1G")
    cluster.write_volume("disk", os.urandom(256 * MIB))
    full_bytes = get_allocated_bytes(cluster)
    cluster.run("volume", "delete", "disk")
    wait_until(lambda: cluster.get_status()["fleet"]["reserved_bytes"] == 0, "no reservation")
    wait_until(lambda: get_allocated_bytes(cluster) < full_bytes - 2 * 192 * MIB,
               "both servers return the space to the file system")
    cluster.create_volume("disk", "1G")
    assert cluster.read_volume("disk", MIB) == bytes(MIB)


def test_limits_bound_requests_and_bytes(cluster):
    def measure_seconds(request_count, request_bytes):
        with cluster.connect("disk") as handle:
            start_time = time.monotonic()
            for _ in range(request_count):
                handle.pread(request_bytes, 0)
            return time.monotonic() - start_time

    # Each run is three seconds' worth, and the client allows a burst of at most one.
    cluster.create_volume("disk", "64M", "--iops", 50)
    assert measure_seconds(150, 4096) > 1.9
    volume = cluster.run_json("volume", "limit", "disk", "--iops", 0, "--bandwidth", "4MiB/s")
    assert volume["limits"] == {"max_operations_per_second": 0, "max_bytes_per_second": 4 * MIB}
    assert measure_seconds(96, MIB // 8) > 1.9


def test_replaced_control_member_takes_part_in_the_quorum(cluster):
    with VerifiedLoad(cluster, create_volumes(cluster, 3)):
        cluster.destroy("controller-1", "etcd-1")
        cluster.create_volume("while-replaced")
        cluster.start("controller-1", "etcd-1")
        cluster.kill("controller-2", "etcd-2", "controller-3")
        cluster.create_volume("after-replacement")
        assert cluster.get_status()["control"]["leader"] == "controller-1"
        assert cluster.get_status()["volumes"]["healthy"] == 5
