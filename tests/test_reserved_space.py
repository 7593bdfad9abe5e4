"""Outages, snapshots, rollbacks and settings leave each volume the space that it has reserved."""

import subprocess

from harness import BUDDY, KIB, MIB, wait_until
from known_bugs import check_known_bug, known_bug
from timed_export import TimedExport


def create_written_volumes(cluster, volume_count, size_mib):
    names = [f"disk{index}" for index in range(volume_count)]
    for name in names:
        cluster.create_volume(name, f"{size_mib}M")
        cluster.write_volume(name, b"a" * size_mib * MIB)
    return names


def assert_overwrites_succeed(cluster, names, length_bytes):
    for name in names:
        export = TimedExport(cluster, name)
        with check_known_bug():
            assert export.fill_range(0, length_bytes, b"b")[0] == "ok", name
        export.handle.shutdown()


def wait_until_rebuilt(cluster, name):
    with check_known_bug():
        wait_until(lambda: cluster.get_volume(name)["state"] == "healthy",
                   f"{name} has two complete copies", timeout_seconds=25)


@known_bug("temporary buddies use the space that other volumes have reserved")
def test_outage_leaves_reserved_space(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "128M")
    names = create_written_volumes(cluster, volume_count=12, size_mib=8)
    cluster.kill("server-3")
    assert_overwrites_succeed(cluster, names, 8 * MIB)
    cluster.start("server-3")
    cluster.wait_until_healthy()


@known_bug("snapshots outgrow their headroom, and take the space of other volumes")
def test_snapshots_leave_the_space_of_other_volumes(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    names = create_written_volumes(cluster, volume_count=12, size_mib=5)
    for name in names[1:]:
        cluster.run("snapshot", "create", f"{name}@first", check=False)
    for name in names[1:]:
        export = TimedExport(cluster, name)
        if export.fill_range(0, 5 * MIB, b"b")[0] != "ok":
            break
    assert_overwrites_succeed(cluster, names[:1], 5 * MIB)


@known_bug("rollbacks reserve no space for the blocks that they rewrite")
def test_concurrent_rollbacks_finish_or_are_refused(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    names = create_written_volumes(cluster, volume_count=8, size_mib=10)
    for name in names:
        for snapshot in ("day1", "day2", "day3", "day4", "day5", "good"):
            cluster.run("snapshot", "create", f"{name}@{snapshot}", check=snapshot == "good")
        cluster.write_volume(name, b"b" * 7 * MIB)
    for name in names:
        cluster.run("snapshot", "create", f"{name}@bad", check=False)
    rollbacks = [subprocess.Popen([BUDDY, "volume", "rollback", f"{name}@good", "--config",
                                   cluster.config]) for name in names]
    try:
        with check_known_bug():
            wait_until(lambda: all(rollback.poll() is not None for rollback in rollbacks),
                       "every rollback has ended", timeout_seconds=25)
    finally:
        for rollback in rollbacks:
            rollback.kill()
            rollback.wait()
    for name, rollback in zip(names, rollbacks):
        expected_byte = b"a" if rollback.returncode == 0 else b"b"
        assert cluster.read_volume(name, 7 * MIB) == expected_byte * 7 * MIB


@known_bug("a higher `loops` divides the capacity of an existing store")
def test_raised_loop_count_leaves_reserved_space(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M", "--loops", 2, "--no-start")
    path = cluster.directory / "topology.toml"
    two_loop_text = path.read_text()  # It has the ports of both loops.
    one_loop_text = two_loop_text.replace("loops = 2", "loops = 1")
    assert one_loop_text != two_loop_text
    path.write_text(one_loop_text)
    cluster.up()
    names = create_written_volumes(cluster, volume_count=6, size_mib=10)
    cluster.down()
    path.write_text(two_loop_text)
    cluster.run("cluster", "up", "--dir", cluster.directory, "--timeout", "10s", check=False)
    if not all(process["pid"] for process in cluster.get_processes("server").values()):
        cluster.down()
        path.write_text(one_loop_text)
        cluster.up()
    assert_overwrites_succeed(cluster, names, 4 * KIB)


@known_bug("a rebuild never uses a disk that holds a partial copy of the volume")
def test_rebuild_uses_the_disk_of_a_partial_copy(create_cluster):
    cluster = create_cluster("--servers", 4, "--capacity", "10G", "--no-start")
    path, line = cluster.directory / "topology.toml", 'name = "server-3"\n'
    path.write_text(path.read_text().replace(line, line + 'capacity = "200M"\n'))
    cluster.up()
    cluster.run("settings", "set", "hold_down_seconds=1")
    lost_server = cluster.create_volume("disk", "1G")["buddy"]
    export = TimedExport(cluster, "disk")
    assert export.write_data(0, b"a" * MIB) == "ok"
    cluster.stop("server-3")
    cluster.kill(lost_server)
    assert export.write_data(MIB, b"b" * MIB) == "ok"
    cluster.start("server-3")
    wait_until(lambda: cluster.get_servers()["server-3"]["state"] == "up", "server-3 is up")
    temporary_buddy = cluster.get_volume("disk")["buddy"]
    cluster.stop(temporary_buddy)
    assert export.write_data(2 * MIB, b"c" * MIB) == "ok"
    cluster.start(temporary_buddy)
    cluster.run("server-admin", "remove", lost_server)
    wait_until_rebuilt(cluster, "disk")
    assert export.read_data(0, 3 * MIB) == b"a" * MIB + b"b" * MIB + b"c" * MIB


@known_bug("no copy is moved to make space for the rebuild of a volume with large snapshots")
def test_volume_with_large_snapshots_is_rebuilt(create_cluster):
    cluster = create_cluster("--servers", 6, "--capacity", "128M")
    cluster.disable_latency_feedback()
    create_written_volumes(cluster, volume_count=24, size_mib=5)
    for day in range(10):
        if cluster.run("snapshot", "create", f"disk0@day{day}", check=False).returncode == 0:
            cluster.write_volume("disk0", bytes([day + 1]) * 5 * MIB)
    lost_server = cluster.get_volume("disk0")["buddy"]
    cluster.destroy(lost_server)
    wait_until(lambda: cluster.run("server-admin", "remove", lost_server,
                                   check=False).returncode == 0, f"{lost_server} is removed")
    wait_until_rebuilt(cluster, "disk0")
