"""Writes regain their second copy when the wait for a temporary buddy ends."""

import time

from harness import MIB, SECTOR


def test_writes_of_an_expired_temporary_buddy_are_copied(cluster):
    cluster.run("settings", "set", "server_wait_seconds=2", "outage_wait_seconds=2")
    buddy = cluster.create_volume("disk")["buddy"]
    cluster.write_volume("disk", b"a" * MIB)
    cluster.run("server-admin", "maintenance", buddy)
    cluster.stop(buddy)
    cluster.write_volume("disk", b"b" * MIB)
    cluster.kill(cluster.get_volume("disk")["buddy"])
    cluster.write_volume("disk", SECTOR)
    for _ in range(30):
        recopy = cluster.get_status()["recopy"]
        if copied_bytes := recopy["replay_bytes"] + recopy["full_copy_bytes"]:
            break
        time.sleep(0.5)
    assert copied_bytes > 0
