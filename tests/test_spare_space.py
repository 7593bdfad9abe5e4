"""Writes end within the stall bound on disks that have no unreserved space."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BUDDY, MIB, wait_until
from timed_export import TimedExport

TIMEOUT_SECONDS = 20


def create_reserved_cluster(create_cluster):
    """Returns three servers, each of which is reserved to 86% by two unwritten volumes."""
    cluster = create_cluster("--servers", 3, "--capacity", "512M")
    cluster.run("volume", "create", "disk", "--count", 3, "--size", "170M")
    return cluster


def kill_buddy(cluster, name):
    cluster.kill(cluster.get_volume(name)["buddy"])


def kill_third_server(cluster):
    """Returns the name of the only volume without a copy on it, and the names of the others."""
    volumes = cluster.run_json("volume", "list")
    healthy_name, = (volume["name"] for volume in volumes
                     if "server-3" not in (volume["primary"], volume["buddy"]))
    cluster.kill("server-3")
    return healthy_name, [volume["name"] for volume in volumes if volume["name"] != healthy_name]


def test_outage_stalls_no_write_while_the_disks_are_mostly_empty(create_cluster):
    cluster = create_reserved_cluster(create_cluster)
    name = cluster.run_json("volume", "list")[0]["name"]
    export = TimedExport(cluster, name, TIMEOUT_SECONDS)
    assert export.write_data(0, b"a" * MIB) == "ok"
    kill_buddy(cluster, name)
    outcome, _ = export.fill_range(0, 80 * MIB, b"b")
    assert outcome == "ok"


def test_write_is_answered_when_snapshots_have_used_the_spare_space(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    names = [f"disk{index}" for index in range(12)]
    for name in names:
        cluster.create_volume(name, "5M")
        cluster.write_volume(name, b"a" * 5 * MIB)
    for name in names:
        cluster.run("snapshot", "create", f"{name}@first", check=False)
    exports = (TimedExport(cluster, name, TIMEOUT_SECONDS) for name in names)
    outcomes = (export.fill_range(0, 5 * MIB, b"b")[0] for export in exports)
    outcome = next(outcome for outcome in outcomes if outcome != "ok")
    assert outcome == "ENOSPC"


def test_outage_leaves_unwritten_reservations(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "128M")
    cluster.run("volume", "create", "disk", "--count", 3, "--size", "32M")
    healthy_name, degraded_names = kill_third_server(cluster)
    exports = [TimedExport(cluster, name) for name in degraded_names]
    # Each server can store 83 MiB, so one of these must wait.
    with ThreadPoolExecutor(len(exports)) as executor:
        fills = [executor.submit(export.fill_range, 0, 32 * MIB, b"a") for export in exports]
        wait(fills, timeout=5)
        outcome, _ = TimedExport(cluster, healthy_name, TIMEOUT_SECONDS).fill_range(
            0, 32 * MIB, b"b")
        cluster.start("server-3")
    assert [outcome] + [fill.result()[0] for fill in fills] == ["ok"] * 3


def test_write_waits_on_a_disk_that_degraded_volumes_have_filled(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "128M")
    size_bytes = 36 * MIB
    cluster.run("volume", "create", "disk", "--count", 3, "--size", size_bytes)
    cluster.down()
    path, line = cluster.directory / "topology.toml", 'name = "server-1"\n'
    path.write_text(path.read_text().replace(line, line + 'capacity = "256M"\n'))
    cluster.up()
    cluster.wait_until_healthy()
    volumes = {volume["name"]: volume for volume in cluster.run_json("volume", "list")}
    for name in volumes:  # An empty buddy would otherwise be complete, and get a reservation.
        cluster.write_volume(name, b"a" * MIB)
    healthy_name, degraded_names = kill_third_server(cluster)
    # The temporary buddy on server-2 takes the reservation of the other degraded volume.
    for name in sorted(degraded_names, key=lambda name: "server-2" in volumes[name].values()):
        assert TimedExport(cluster, name).fill_range(0, size_bytes, b"a")[0] == "ok"
    export = TimedExport(cluster, healthy_name)
    with ThreadPoolExecutor(1) as executor:
        fill = executor.submit(export.fill_range, 0, size_bytes, b"b")
        assert wait([fill], timeout=10).not_done, fill.result()
        cluster.start("server-3")
    assert fill.result()[0] == "ok"
    cluster.wait_until_healthy()


def test_rollback_leaves_a_buddy_without_spare_space(create_cluster):
    cluster = create_cluster("--servers", 4, "--capacity", "1G", "--no-start")
    path, line = cluster.directory / "topology.toml", 'name = "server-3"\n'
    path.write_text(path.read_text().replace(line, line + 'capacity = "64M"\n'))
    cluster.up()
    volume = cluster.create_volume("disk", "64M")
    cluster.write_volume("disk", b"a" * 64 * MIB)
    cluster.run("snapshot", "create", "disk@first")
    with cluster.connect("disk") as handle:
        handle.trim(64 * MIB, 0)
    spare, = cluster.get_servers().keys() - {volume["primary"], volume["buddy"], "server-3"}
    cluster.kill(spare, volume["buddy"])
    wait_until(lambda: cluster.get_volume("disk")["buddy"] == "server-3", "server-3 is the buddy")
    cluster.start(spare)
    with subprocess.Popen([BUDDY, "volume", "rollback", "disk@first", "--force", "--config",
                           cluster.config]) as rollback:
        with contextlib.suppress(subprocess.TimeoutExpired):
            rollback.wait(TIMEOUT_SECONDS)
        rollback.kill()
    assert rollback.returncode == 0
    assert cluster.read_volume("disk", 64 * MIB) == b"a" * 64 * MIB


def test_outage_of_unwritten_volumes_leaves_reserved_space(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "128M")
    size_bytes = 36 * MIB
    cluster.run("volume", "create", "disk", "--count", 3, "--size", size_bytes)
    healthy_name, degraded_names = kill_third_server(cluster)
    exports = [TimedExport(cluster, name, timeout_seconds=8) for name in degraded_names]
    for export in exports:
        export.fill_range(0, size_bytes, b"a")  # It may wait for space.
    outcome, _ = TimedExport(cluster, healthy_name).fill_range(0, size_bytes, b"b")
    assert outcome == "ok"
