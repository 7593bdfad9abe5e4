"""The space that snapshots hold, on a cluster whose volumes reserve 70% of it."""

import os

from harness import KIB, wait_until

BLOCK = 4 * KIB


def fill_cluster(create_cluster, server_count, volume_count, written_percent=100):
    """Returns the cluster, and the content of each volume by name."""
    cluster = create_cluster("--servers", server_count, "--capacity", "128M")
    cluster.disable_latency_feedback()
    cluster.run("settings", "set", "hold_down_seconds=1")
    capacity_bytes = cluster.get_status()["fleet"]["capacity_bytes"]
    size_bytes = capacity_bytes * 7 // 10 // (2 * volume_count) // BLOCK * BLOCK
    contents = {f"disk{index}": bytearray(size_bytes) for index in range(volume_count)}
    for name in contents:
        cluster.create_volume(name, f"{size_bytes // KIB}K")
        overwrite_range(cluster, contents, name, 0,
                        size_bytes * written_percent // 100 // BLOCK * BLOCK)
    return cluster, contents


def overwrite_range(cluster, contents, name, offset, length):
    contents[name][offset:offset + length] = data = os.urandom(length)
    cluster.write_volume(name, data, offset)


def assert_contents(cluster, contents):
    assert [name for name, content in contents.items()
            if cluster.read_volume(name, len(content)) != content] == []


def rebuild_server(cluster, name):
    cluster.destroy(name)
    wait_until(lambda: cluster.run("server-admin", "remove", name, check=False).returncode == 0,
               f"{name} is removed")
    wait_until(lambda: all(
        volume["state"] == "healthy" and name not in (volume["primary"], volume["buddy"])
        for volume in cluster.run_json("volume", "list")), "every volume has two copies")


def test_first_snapshots_do_not_block_a_rebuild(create_cluster):
    cluster, contents = fill_cluster(create_cluster, server_count=6, volume_count=30,
                                     written_percent=50)
    for name in list(contents):
        cluster.run("snapshot", "create", f"{name}@first")
        contents[f"{name}@first"] = contents[name]
    rebuild_server(cluster, "server-2")
    assert_contents(cluster, contents)


def test_seven_snapshots_survive_a_zone_outage_and_a_lost_server(create_cluster):
    cluster, contents = fill_cluster(create_cluster, server_count=12, volume_count=96)
    names = list(contents)
    daily_bytes = len(contents["disk0"]) // 50 // BLOCK * BLOCK
    contents |= {f"{name}@day0": bytes(contents[name]) for name in names[::8]}
    for day in range(7):
        for name in names:
            cluster.run("snapshot", "create", f"{name}@day{day}")
            overwrite_range(cluster, contents, name, day * daily_bytes, daily_bytes)

    servers = cluster.get_servers()
    zone = [name for name in servers if servers[name]["zone"] == servers["server-1"]["zone"]]
    cluster.kill(*zone)
    for name in names:
        overwrite_range(cluster, contents, name, 7 * daily_bytes, 2 * BLOCK)
    cluster.start(*zone)
    cluster.wait_until_healthy()

    rebuild_server(cluster, "server-2")
    assert_contents(cluster, contents)


def test_guest_that_overwrites_everything_gets_no_write_error(create_cluster):
    """No volume can move, and each snapshot takes 5.8% of a disk, so three fit below 90%."""
    cluster, contents = fill_cluster(create_cluster, server_count=2, volume_count=12)
    names = list(contents)
    size_bytes = len(contents["disk0"])
    snapshot_count = 0
    while (result := cluster.run("snapshot", "create", f"disk0@day{snapshot_count}",
                                 check=False)).returncode == 0:
        contents[f"disk0@day{snapshot_count}"] = bytes(contents["disk0"])
        snapshot_count += 1
        overwrite_range(cluster, contents, "disk0", 0, size_bytes)
    assert "no space" in result.stderr
    assert snapshot_count >= 3
    wait_until(lambda: "most for volume disk0" in cluster.run("status", check=False).stdout,
               "the status names the cause")
    wait_until(lambda: cluster.run_json("snapshot", "list")[0]["held_bytes"]
               >= 0.95 * snapshot_count * size_bytes, "the list shows the held bytes")
    assert "disk0" in cluster.run("snapshot", "list").stdout
    for name in names:
        overwrite_range(cluster, contents, name, 0, size_bytes)
    assert_contents(cluster, contents)
