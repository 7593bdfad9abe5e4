"""Outages, snapshots, rollbacks and settings leave each volume the space that it has reserved."""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import BUDDY, KIB, MIB, wait_until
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
        assert export.fill_range(0, length_bytes, b"b")[0] == "ok", name
        export.handle.shutdown()


def wait_until_rebuilt(cluster, name):
    wait_until(lambda: cluster.get_volume(name)["state"] == "healthy",
               f"{name} has two complete copies")


def test_outage_leaves_reserved_space(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "128M")
    names = create_written_volumes(cluster, volume_count=12, size_mib=8)
    degraded_names = [volume["name"] for volume in cluster.run_json("volume", "list")
                      if "server-3" in (volume["primary"], volume["buddy"])]
    cluster.kill("server-3")
    # Two servers cannot hold two copies of everything, so some of these writes must wait.
    with ThreadPoolExecutor(len(degraded_names)) as executor:
        writes = [executor.submit(cluster.write_volume, name, b"b" * 8 * MIB)
                  for name in degraded_names]
        try:
            assert wait(writes, timeout=10).not_done
            assert_overwrites_succeed(cluster, set(names) - set(degraded_names), 8 * MIB)
        finally:
            cluster.start("server-3")
    for write in writes:
        write.result()
    cluster.wait_until_healthy()
    for name in names:
        assert cluster.read_volume(name, 8 * MIB) == b"b" * 8 * MIB


def test_snapshots_leave_the_space_of_other_volumes(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    names = create_written_volumes(cluster, volume_count=12, size_mib=5)
    for name in names[1:]:
        cluster.run("snapshot", "create", f"{name}@first", check=False)
    for name in names[1:]:
        outcome, _ = TimedExport(cluster, name).fill_range(0, 5 * MIB, b"b")
        assert outcome in ("ok", "ENOSPC")
        if outcome == "ENOSPC":
            break
    assert_overwrites_succeed(cluster, names[:1], 5 * MIB)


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
        wait_until(lambda: all(rollback.poll() is not None for rollback in rollbacks),
                   "every rollback has ended")
    finally:
        for rollback in rollbacks:
            rollback.kill()
            rollback.wait()
    for name, rollback in zip(names, rollbacks):
        expected_byte = b"a" if rollback.returncode == 0 else b"b"
        assert cluster.read_volume(name, 7 * MIB) == expected_byte * 7 * MIB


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


def test_lowered_capacity_is_refused_after_a_planned_stop(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "512M")
    server = cluster.create_volume("disk", "160M")["buddy"]
    cluster.write_volume("disk", b"a" * MIB)
    cluster.stop(server)
    assert server not in (cluster.get_volume("disk")[role] for role in ("primary", "buddy"))
    path, line = cluster.directory / "topology.toml", f'name = "{server}"\n'
    path.write_text(path.read_text().replace(line, line + 'capacity = "128M"\n'))
    cluster.run("cluster", "start", "--dir", cluster.directory, server, check=False)
    log_file = Path(cluster.get_processes()[server]["log_file"])
    wait_until(lambda: "have reserved 160 MiB" in log_file.read_text(), "the start is refused", 30)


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


def test_server_refuses_a_capacity_below_its_reservations(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    cluster.create_volume("disk", "128M")
    cluster.write_volume("disk", b"a" * MIB)
    cluster.down()
    path = cluster.directory / "topology.toml"
    text = path.read_text()
    line = 'name = "server-1"\n'
    path.write_text(text.replace(line, line + 'capacity = "128M"\n'))
    cluster.run("cluster", "up", "--dir", cluster.directory, "--timeout", "10s", check=False)
    wait_until(lambda: any("its volumes have reserved 128 MiB" in log.read_text()
                           for log in (cluster.directory / "logs").glob("server-*.log")),
               "a server has refused the capacity", timeout_seconds=15)
    cluster.down()
    path.write_text(text)
    cluster.up()
    assert cluster.read_volume("disk", MIB) == b"a" * MIB


def test_buddy_without_spare_space_is_replaced(create_cluster):
    cluster = create_cluster("--servers", 4, "--capacity", "1G", "--no-start")
    path, line = cluster.directory / "topology.toml", 'name = "server-3"\n'
    path.write_text(path.read_text().replace(line, line + 'capacity = "64M"\n'))
    cluster.up()
    volume = cluster.create_volume("disk", "128M")
    spare, = cluster.get_servers().keys() - {volume["primary"], volume["buddy"], "server-3"}
    cluster.kill(spare, volume["buddy"])
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(cluster.write_volume, "disk", b"a" * 64 * MIB)
        try:
            wait_until(lambda: "no unreserved space on server-3"
                       in cluster.run("status", check=False).stdout, "the status names the server")
            assert not write.done()
        finally:
            cluster.start(spare)
        is_finished = not wait([write], timeout=30).not_done
        cluster.start(volume["buddy"])
    assert is_finished
    assert cluster.read_volume("disk", 64 * MIB) == b"a" * 64 * MIB
