"""The forced vouch for two truncated members keeps the writes that either still holds."""

from harness import wait_until
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import (NEW_BLOCK, OLD_BLOCK, is_sealed, is_truncation_reported,
                               zero_log_from_batch)
from timed_export import TimedExport

LAST_BLOCK = b"l" * BLOCK_BYTES


def test_forced_vouch_keeps_the_longer_log_of_a_running_buddy(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "1G")
    volume = cluster.create_volume("disk")
    members = volume["primary"], volume["buddy"]
    stores = [get_store(cluster, member) for member in members]
    controllers = list(cluster.get_processes("controller"))
    export = TimedExport(cluster, "disk")
    assert export.write_data(0, OLD_BLOCK) == "ok"
    # A heartbeat with the last writes' position would get the stores quarantined.
    cluster.kill(*controllers)
    assert export.write_data(0, NEW_BLOCK) == "ok"
    assert export.write_data(BLOCK_BYTES, LAST_BLOCK) == "ok"
    wait_until(lambda: all(is_sealed(store, LAST_BLOCK) for store in stores),
               "both logs are sealed")
    cluster.kill(*members)
    zero_log_from_batch(stores[0], NEW_BLOCK)
    zero_log_from_batch(stores[1], LAST_BLOCK)

    cluster.start(*controllers, *members)
    wait_until(lambda: is_truncation_reported(cluster), "status reports the truncated copies")

    def is_remedy_possible():
        remedy = cluster.run("volume", "show", "disk").stdout.partition("Waiting for:")[2]
        return "buddy vouch --force" in remedy and "absent member" not in remedy

    wait_until(is_remedy_possible, "the remedy names no absent member")

    def vouch_and_check():
        cluster.run("vouch", "--force", check=False)
        return cluster.get_volume("disk")["state"] in ("healthy", "degraded")

    wait_until(vouch_and_check, "the volume serves")
    assert export.read_data(0, BLOCK_BYTES) == "ENOTCONN", "the writer of LAST_BLOCK is fenced"
    assert cluster.read_volume("disk+ro", BLOCK_BYTES) == NEW_BLOCK
