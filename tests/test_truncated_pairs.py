"""If both members lack their last write, only its writer or a forced vouch gives it up."""

import signal
import time

from harness import wait_until
from known_bugs import check_known_bug, known_bug
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import (NEW_BLOCK, OLD_BLOCK, is_sealed, is_truncation_reported,
                               list_quarantined_stores, zero_log_from_batch, zero_log_from_block)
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


def has_sealed_write(store):
    return NEW_BLOCK in store.read_bytes() and is_sealed(store, NEW_BLOCK)


def test_pair_continues_without_a_write_that_its_gateway_still_awaits(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    volume = cluster.create_volume("disk")
    members = primary, buddy = volume["primary"], volume["buddy"]
    stores = [get_store(cluster, member) for member in members]
    controllers = list(cluster.get_processes("controller"))
    export = TimedExport(cluster, "disk", timeout_seconds=30)
    assert export.write_data(0, OLD_BLOCK) == "ok"
    cluster.kill(*controllers)
    # Each member stores the write while the other is paused, so it is never acknowledged.
    cluster.send_signal(signal.SIGSTOP, buddy)
    cookie = export.handle.aio_pwrite(NEW_BLOCK, BLOCK_BYTES)
    wait_until(lambda: has_sealed_write(stores[0]), "the primary has the write")
    cluster.send_signal(signal.SIGSTOP, primary)
    cluster.send_signal(signal.SIGCONT, buddy)
    wait_until(lambda: has_sealed_write(stores[1]), "the buddy has the write")
    cluster.kill(*members)
    for store in stores:
        zero_log_from_block(store, NEW_BLOCK)

    cluster.start(*controllers, *members)
    assert export.wait_for_reply(cookie) == "ok"
    assert export.read_data(0, 2 * BLOCK_BYTES) == OLD_BLOCK + NEW_BLOCK
    logs = [path.read_text() for path in cluster.directory.glob("logs/controller-*.log")]
    assert any("truncation_harmless" in log for log in logs)


@known_bug("a store that lacks a position of its heartbeats is quarantined with all its copies")
def test_other_volume_outlasts_a_reported_write_that_both_members_lack(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    members = list(cluster.get_processes("server"))
    stores = [get_store(cluster, member) for member in members]
    for name in ("other", "disk"):
        cluster.create_volume(name)
    cluster.write_volume("other", OLD_BLOCK)
    assert TimedExport(cluster, "disk").write_data(0, NEW_BLOCK) == "ok"
    time.sleep(1)  # Several heartbeats report the write's position.
    cluster.kill(*members)
    for store in stores:
        zero_log_from_block(store, NEW_BLOCK)

    def vouch_and_check():
        cluster.run("vouch", "--force")
        return all(map(list_quarantined_stores, stores)) or cluster.run(
            "status", "--wait", "2s", "--volumes-only", check=False).returncode == 0

    cluster.start(*members)
    wait_until(vouch_and_check, "the volumes serve, or both stores are quarantined")
    with check_known_bug():
        assert not all(map(list_quarantined_stores, stores))
    assert cluster.read_volume("other", BLOCK_BYTES) == OLD_BLOCK
