"""A drain's copy resumes after a restart of its source."""

from harness import MIB, SECTOR, wait_until

VOLUME_BYTES = 16 * MIB


def test_drain_keeps_its_progress_when_a_member_restarts(create_cluster):
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk", VOLUME_BYTES)
    cluster.write_volume("disk", b"a" * VOLUME_BYTES)
    cluster.run("budget", "set", "--server", "2M")
    cluster.disable_latency_feedback()

    def get_copied_bytes():
        return cluster.get_status()["recopy"]["full_copy_bytes"]

    cluster.run("server-admin", "drain", volume["buddy"], "--no-wait")
    wait_until(lambda: get_copied_bytes() > VOLUME_BYTES / 2, "half of the volume is copied")
    cluster.write_volume("disk", SECTOR)
    cluster.kill(volume["primary"], volume["buddy"])
    cluster.start(volume["primary"], volume["buddy"])
    cluster.run("server-admin", "drain", volume["buddy"])
    assert get_copied_bytes() < 1.25 * VOLUME_BYTES
