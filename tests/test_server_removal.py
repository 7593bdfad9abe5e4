"""Which other copies allow the removal of a server, and what a removal leaves behind."""

import time

from harness import MIB, wait_until


def fail_disk(cluster, server):
    (cluster.directory / "data" / server / "loop-0.store").unlink()
    wait_until(lambda: cluster.get_servers()[server]["state"] == "failed", f"{server} has failed")
    wait_until(lambda: cluster.get_volume("disk")["buddy"] != server, f"{server} is replaced")


def test_copy_on_a_failed_disk_allows_no_removal(create_cluster):
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", b"a" * MIB)
    cluster.run("budget", "set", "--server", "0")
    fail_disk(cluster, volume["buddy"])
    cluster.stop(volume["primary"])
    assert ": disk;" in cluster.run_failing("server-admin", "remove", volume["primary"])
    # New controllers have never heard that disk as failed.
    controllers = list(cluster.get_processes("controller"))
    cluster.kill(volume["buddy"], *controllers)
    cluster.start(*controllers)
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0, "a leader")
    assert ": disk;" in cluster.run_failing("server-admin", "remove", volume["primary"])
    assert ": disk;" in cluster.run("server-admin", "remove", volume["primary"], "--force").stderr


def test_writes_on_a_failed_temporary_buddy_are_copied_during_the_wait(create_cluster):
    cluster = create_cluster("--servers", 4)
    volume = cluster.create_volume("disk", "4M")
    cluster.disable_latency_feedback()
    cluster.write_volume("disk", b"a" * MIB)
    cluster.kill(volume["buddy"])
    cluster.write_volume("disk", b"b" * MIB, MIB)
    fail_disk(cluster, cluster.get_volume("disk")["buddy"])
    wait_until(lambda: cluster.get_status()["recopy"]["replay_bytes"] >= MIB,
               "the writes with one copy are copied", 30)


def test_partner_of_a_restarted_member_is_given_up_only_after_a_vouch(create_cluster):
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk", "4M")
    primary, buddy = volume["primary"], volume["buddy"]
    cluster.write_volume("disk", b"a" * MIB)
    controllers = list(cluster.get_processes("controller"))
    cluster.kill(*controllers)  # They would let one member replace the other.
    cluster.kill(primary)
    cluster.destroy(buddy)
    cluster.start(*controllers, primary)
    wait_until(lambda: primary in cluster.run("vouch", "--dry-run", check=False).stdout,
               "the restarted server waits")
    assert "buddy vouch" in cluster.run_failing("server-admin", "remove", buddy)
    cluster.start(buddy)
    wait_until(lambda: "is refused" in cluster.run("status", check=False).stdout,
               "the empty disk is refused", 20)
    assert cluster.get_volume("disk")["epoch"] == volume["epoch"]
    cluster.run("vouch")
    assert cluster.read_volume("disk", MIB) == b"a" * MIB
    wait_until(lambda: cluster.get_servers()[buddy]["state"] == "up", "the empty disk is admitted")


def test_repeated_removal_keeps_a_running_server_out(create_cluster):
    cluster = create_cluster("--servers", 3)
    for _ in range(2):
        cluster.run("server-admin", "remove", "server-3")
        wait_until(lambda: "has been removed" in cluster.run("status", check=False).stdout,
                   "the server is refused")
    deadline = time.monotonic() + 4  # A refused server registers again every second.
    while time.monotonic() < deadline:
        assert cluster.get_servers()["server-3"]["mode"] == "removed"


def test_server_with_fewer_loops_is_up(create_cluster):
    cluster = create_cluster("--servers", 3, "--loops", 2)
    cluster.destroy("server-3")
    topology = cluster.directory / "topology.toml"
    entry = 'name = "server-3"\n'
    topology.write_text(topology.read_text().replace(entry, entry + "loops = 1\n"))
    cluster.start("server-3")
    wait_until(lambda: cluster.get_servers()["server-3"]["state"] == "up", "the server is up", 30)
    assert cluster.get_servers()["server-3"]["disk_count"] == 1
