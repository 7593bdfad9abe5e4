"""A fill advances whatever its frames consist of."""

from harness import KIB, wait_until

BLOCK = 4 * KIB


def test_volume_whose_first_block_is_zeroed_in_64_snapshots_is_rebuilt(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    with cluster.connect("disk") as handle:
        for index in range(64):
            handle.pwrite(b"a" * BLOCK, 0)
            handle.trim(BLOCK, 0)
            cluster.run("snapshot", "create", f"disk@s{index}")
        handle.pwrite(b"b" * BLOCK, 0)
    buddy = cluster.get_volume("disk")["buddy"]
    cluster.kill(buddy)
    wait_until(lambda: cluster.run("server-admin", "remove", buddy, check=False).returncode == 0,
               f"{buddy} is removed")

    def is_rebuilt():
        volume = cluster.get_volume("disk")
        return volume["state"] == "healthy" and buddy not in (volume["primary"], volume["buddy"])

    wait_until(is_rebuilt, "the volume has two complete copies")
    assert cluster.read_volume("disk", BLOCK) == b"b" * BLOCK
    assert cluster.read_volume("disk@s63", BLOCK) == bytes(BLOCK)


def test_replay_of_only_zeroed_ranges_reports_progress(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("budget", "set", "--server", "32K")
    buddy = cluster.create_volume("disk", "256M")["buddy"]
    with cluster.connect("disk") as handle:
        handle.trim(BLOCK, 0)
        cluster.kill(buddy)
        for index in range(20_000):
            handle.aio_trim(BLOCK, 2 * index * BLOCK, completion=lambda _error: 1)
            while handle.aio_in_flight() > 128:
                handle.poll(100)
        while handle.aio_in_flight() > 0:
            handle.poll(100)
    cluster.start(buddy)
    wait_until(lambda: cluster.get_volume("disk")["fill_sent_bytes"] > 0,
               "the controller sees the replay's progress", 40)
