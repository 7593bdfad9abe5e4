"""A write that both members have sealed is not given up without a forced vouch."""

from harness import wait_until
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import (NEW_BLOCK, OLD_BLOCK, is_sealed, is_truncation_reported,
                               zero_log_from_batch)
from timed_export import TimedExport


def test_write_erased_from_both_sealed_logs_is_not_reverted(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    volume = cluster.create_volume("disk")
    members = volume["primary"], volume["buddy"]
    stores = [get_store(cluster, member) for member in members]
    controllers = list(cluster.get_processes("controller"))
    export = TimedExport(cluster, "disk", timeout_seconds=15)
    assert export.write_data(0, OLD_BLOCK) == "ok"
    # A heartbeat with the last write's position would get the stores quarantined.
    cluster.kill(*controllers)
    assert export.write_data(0, NEW_BLOCK) == "ok"
    wait_until(lambda: all(is_sealed(store, NEW_BLOCK) for store in stores), "both logs are sealed")
    cluster.kill(*members)
    for store in stores:
        zero_log_from_batch(store, NEW_BLOCK)

    cluster.start(*controllers, *members)
    wait_until(lambda: is_truncation_reported(cluster), "status reports the truncated copies")
    assert "--force" in cluster.run_failing("vouch")
    assert export.read_data(0, BLOCK_BYTES) != OLD_BLOCK

    def vouch_and_check():
        cluster.run("vouch", "--force")
        return cluster.get_volume("disk")["state"] == "healthy"

    wait_until(vouch_and_check, "the volume serves")
    assert cluster.read_volume("disk", BLOCK_BYTES) == OLD_BLOCK
