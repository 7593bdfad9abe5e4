"""etcd rejects every put during an alarm, including the marker of a truncated log."""

import shutil

import pytest

from control_plane import confirm_restore
from etcd_members import (CONTROLLERS, append_raft_entries, call_member, encode_key,
                          get_database_path, wait_for_control_leader)
from etcd_write_ahead_log import encode_varint, replace_in_write_ahead_log
from harness import SECTOR, wait_until

ALARMS = [{"memberID": 0x1122334455667788 + index, "alarm": alarm_type}
          for index, alarm_type in enumerate(["NOSPACE", "NOSPACE", "CORRUPT"])]
RAFT_SNAPSHOT_ENTRY_COUNT = 1000


def has_truncation_marker(cluster, name):
    return "kvs" in call_member(cluster, name, "kv/range", key=encode_key("buddy/v1/truncated"))


@pytest.mark.parametrize("location", ["log_and_database", "log", "database", "received_database"])
def test_sole_survivor_with_an_alarm_continues_as_a_restore(create_cluster, location):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    cluster.kill(*CONTROLLERS)
    database_path = get_database_path(cluster, "etcd-3")
    append_raft_entries(cluster, "etcd-3", 1)  # The member may still be joining.
    cluster.pause("etcd-3")
    database_without_alarms = database_path.read_bytes()
    cluster.resume("etcd-3")
    for alarm in ALARMS[:2]:
        call_member(cluster, "etcd-3", "maintenance/alarm", action="ACTIVATE", **alarm)
    if location == "received_database":
        append_raft_entries(cluster, "etcd-3", RAFT_SNAPSHOT_ENTRY_COUNT)
        wait_until(lambda: list(database_path.parent.glob("*.snap")), "etcd has a Raft snapshot")
        append_raft_entries(cluster, "etcd-3", 100)  # The log records the snapshot after its file.
    for _ in range(3):  # etcd can apply an entry before it has stored it.
        call_member(cluster, "etcd-3", "maintenance/alarm", action="ACTIVATE", **ALARMS[2])
    wait_until(lambda: encode_varint(ALARMS[2]["memberID"]) in database_path.read_bytes(),
               "the database has the last alarm")
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")

    if location in ["database", "received_database"]:
        # The log lacks the alarms, as after a snapshot from the leader.
        for alarm in ALARMS:
            replace_in_write_ahead_log(cluster, "etcd-3", encode_varint(alarm["memberID"]),
                                       encode_varint(alarm["memberID"] + len(ALARMS)))
    if location == "received_database":
        index = max(database_path.parent.glob("*.snap")).stem.split("-")[1]
        database_path.rename(database_path.with_name(f"{index}.snap.db"))
    if location in ["log", "received_database"]:
        database_path.write_bytes(database_without_alarms)

    cluster.start("etcd-3", "--flag", "sole-survivor")
    assert has_truncation_marker(cluster, "etcd-3")
    cluster.start("etcd-1", "etcd-2", *CONTROLLERS)
    confirm_restore(cluster)
    wait_for_control_leader(cluster)
    cluster.run("status", "--wait", "120s")
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_sole_survivor_above_its_quota_stores_the_marker(create_cluster, scratch_directory):
    program = scratch_directory / "etcd"
    script = f'#!/bin/sh\nexec {shutil.which("etcd")} "$@"'
    program.write_text(script)
    program.chmod(0o700)
    cluster = create_cluster("--servers", 2, "--set", f"etcd.program={program}")
    cluster.kill(*CONTROLLERS)
    call_member(cluster, "etcd-3", "maintenance/alarm", action="ACTIVATE", **ALARMS[0])
    append_raft_entries(cluster, "etcd-3", 2)  # etcd can apply an entry before it has stored it.
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")

    program.write_text(f"{script} --quota-backend-bytes=4096")
    cluster.start("etcd-3", "--flag", "sole-survivor")
    assert has_truncation_marker(cluster, "etcd-3")
    wait_until(lambda: "NOSPACE" in str(call_member(cluster, "etcd-3", "maintenance/status")),
               "etcd raises the alarm again")
