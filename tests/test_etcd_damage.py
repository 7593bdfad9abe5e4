"""One damaged or old etcd disk never outvotes or blocks the two intact ones."""

import base64
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from etcd_members import (CONTROLLERS, MEMBERS, append_raft_entries, append_records,
                          call_member, connect_member, encode_key, find_consistent_indexes,
                          find_etcd_leader, flip_record_bit, get_consistent_index,
                          get_data_directory, get_database_path, get_etcd_command,
                          get_finding_messages, get_launcher_child_pid, get_member_status, read_key,
                          read_log, replace_consistent_index, run_without_launcher,
                          transfer_etcd_leadership, try_call, wait_for_control_leader)
from harness import BUDDY, SECTOR, wait_until
from namespaces import in_private_namespaces, run_tool

RECORD_KEY = f"buddy/v1/records/{1:020}"
RECORD_RANGE = {"key": encode_key("buddy/v1/records/"),
                "range_end": encode_key("buddy/v1/records0")}
SNAPSHOT_ENTRY_COUNT = 1120  # Exceeds --snapshot-count.


def stop_with_ranked_logs(cluster):
    """Stops the control plane as a power loss does, so that etcd-3 starts first and etcd-1 last."""
    cluster.kill(*CONTROLLERS)
    cluster.kill("etcd-1")
    append_raft_entries(cluster, "etcd-3", 1)
    cluster.kill("etcd-2")
    cluster.kill("etcd-3")


def copy_database(cluster, name):
    # A new member's file lacks that key until its first commit, and is then no usable old copy.
    wait_until(lambda: find_consistent_indexes(get_database_path(cluster, name).read_bytes()),
               f"{name} has stored its consistent_index")
    call_member(cluster, name, "maintenance/hash")  # It waits for the database's commit.
    cluster.pause(name)
    database = get_database_path(cluster, name).read_bytes()
    cluster.resume(name)
    return database


def test_member_that_skipped_entries_is_outvoted_and_reported(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill("controller-3")  # It asks etcd-3 first, and must not know of the later records.
    wait_for_control_leader(cluster)
    append_records(cluster, 10)
    old_database = copy_database(cluster, "etcd-3")
    cluster.create_volume("later", "1M")
    cluster.write_volume("later", SECTOR)
    path = get_database_path(cluster, "etcd-3")
    index = int(get_member_status(cluster, "etcd-3")["raftIndex"])
    wait_until(lambda: get_consistent_index(path.read_bytes()) >= index, "etcd-3 has synced")
    etcd_command = get_etcd_command(cluster, "etcd-3")
    stop_with_ranked_logs(cluster)
    path.write_bytes(replace_consistent_index(old_database, index))

    with run_without_launcher(etcd_command):
        cluster.start("etcd-1", "etcd-2")
        cluster.run("cluster", "start", "--dir", cluster.directory, "controller-3", check=False)
        wait_for_control_leader(cluster)
        assert cluster.read_volume("later", len(SECTOR)) == SECTOR
        wait_until(lambda: "etcd-3 (its database is damaged" in get_finding_messages(cluster),
                   "status names the damaged member")
    cluster.start("etcd-3")
    wait_until(lambda: "etcd" not in get_finding_messages(cluster), "the restart has repaired it")
    cluster.create_volume("last", "1M")


def zero_record_key(cluster):
    path = get_database_path(cluster, "etcd-3")
    field = b"\x0a" + bytes([len(RECORD_KEY)]) + RECORD_KEY.encode()
    database = path.read_bytes()
    assert field in database
    path.write_bytes(database.replace(field, bytes(len(field))))


def raise_consistent_index(cluster):
    path = get_database_path(cluster, "etcd-3")
    database = path.read_bytes()
    path.write_bytes(replace_consistent_index(database, get_consistent_index(database) | 1 << 30))


def flip_value_bit(cluster):
    assert flip_record_bit(get_database_path(cluster, "etcd-3"), RECORD_KEY)


@pytest.mark.parametrize("damage_database",
                         [zero_record_key, raise_consistent_index, flip_value_bit])
def test_damaged_database_never_starts(create_cluster, damage_database):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    expected = read_key(cluster, "etcd-3", RECORD_KEY)
    old_identifier = get_member_status(cluster, "etcd-3")["header"]["member_id"]
    path = get_database_path(cluster, "etcd-3")
    wait_until(lambda: RECORD_KEY.encode() in path.read_bytes(), "etcd-3 has synced")
    stop_with_ranked_logs(cluster)
    damage_database(cluster)
    cluster.start(*MEMBERS, *CONTROLLERS)
    assert get_member_status(cluster, "etcd-3")["header"]["member_id"] != old_identifier
    assert [read_key(cluster, name, RECORD_KEY) for name in MEMBERS] == [expected] * 3
    wait_for_control_leader(cluster)
    cluster.get_volume("disk")


@in_private_namespaces
def test_read_only_member_does_not_block_the_others(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2)
    stop_with_ranked_logs(cluster)
    directory = get_data_directory(cluster, "etcd-3")
    run_tool("mount", "--bind", "-o", "ro", directory, directory)
    try:
        cluster.start(*MEMBERS)
        cluster.start(*CONTROLLERS)
        wait_until(lambda: "its disk is not writable" in get_finding_messages(cluster),
                   "a leader reports the read-only member")
        run_tool("mount", "-o", "remount,bind,rw", directory)
        read_key(cluster, "etcd-3", RECORD_KEY)
    finally:
        run_tool("umount", "--lazy", directory)


def test_rejoin_never_copies_a_damaged_database(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill(*CONTROLLERS)
    # After a Raft snapshot and a restart, the leader sends its database instead of its entries.
    append_raft_entries(cluster, "etcd-1", 1100)
    cluster.kill(*MEMBERS)
    cluster.start(*MEMBERS)
    expected = read_key(cluster, "etcd-1", RECORD_KEY)
    leader = find_etcd_leader(cluster)
    wait_until(lambda: flip_record_bit(get_database_path(cluster, leader), RECORD_KEY),
               "the leader has synced")
    assert read_key(cluster, leader, RECORD_KEY) != expected
    for name in sorted(MEMBERS, key=lambda name: name == leader):
        cluster.stop(name)
        cluster.start(name)
        assert read_key(cluster, name, RECORD_KEY) == expected


def append_raft_entries_concurrently(cluster, name, total_count):
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda count: append_raft_entries(cluster, name, count),
                          [total_count // 16] * 16))


def compact_raft_logs(cluster, name):
    """etcd takes a snapshot every 1,000 entries and keeps 5,000 before it. 512 can be in flight."""
    append_raft_entries_concurrently(cluster, name, 7200)


def damage_leader_of_lagging_member(cluster):
    """Leaves etcd-3 paused behind the leader's log. Returns the leader and RECORD_KEY's value."""
    # A small bucket is inline in the root page, which etcd can cache and rewrites at each commit.
    append_records(cluster, 20)
    cluster.kill(*CONTROLLERS)
    expected = read_key(cluster, "etcd-3", RECORD_KEY)
    cluster.pause("etcd-3")
    compact_raft_logs(cluster, "etcd-1")
    leader = find_etcd_leader(cluster, ["etcd-1", "etcd-2"])
    wait_until(lambda: flip_record_bit(get_database_path(cluster, leader), RECORD_KEY),
               "the leader has synced")
    assert read_key(cluster, leader, RECORD_KEY) != expected
    return leader, expected


def test_lagging_member_never_receives_a_damaged_database(create_cluster):
    cluster = create_cluster("--servers", 2)
    _, expected = damage_leader_of_lagging_member(cluster)
    cluster.resume("etcd-3")
    assert read_key(cluster, "etcd-3", RECORD_KEY) == expected


def leave_lagging_member_with_damaged_leader(cluster):
    """Returns the leader, the killed intact member, and RECORD_KEY's value."""
    leader, expected = damage_leader_of_lagging_member(cluster)
    intact_member, = set(MEMBERS) - {leader, "etcd-3"}
    cluster.kill(intact_member)
    cluster.resume("etcd-3")
    wait_until(lambda: "etcd_received_database_refused" in read_log(cluster, "etcd-3"),
               "etcd-3 refuses the database")
    return leader, intact_member, expected


def test_lagging_member_waits_while_only_a_damaged_member_runs(create_cluster):
    cluster = create_cluster("--servers", 2)
    leader, intact_member, expected = leave_lagging_member_with_damaged_leader(cluster)
    # The intact member then needs etcd-3 for a majority, so no third member confirms its database.
    cluster.kill(leader)
    cluster.start(leader, intact_member)
    assert [read_key(cluster, name, RECORD_KEY) for name in MEMBERS] == [expected] * 3


def test_intact_member_returns_beside_a_damaged_leader_and_a_lagging_member(create_cluster):
    cluster = create_cluster("--servers", 2)
    _, intact_member, expected = leave_lagging_member_with_damaged_leader(cluster)
    cluster.start(intact_member)
    with connect_member(cluster, "etcd-3") as connection:
        def restart_and_read():
            if not cluster.get_processes()["etcd-3"]["pid"]:
                cluster.start("etcd-3")  # As its unit does.
            return try_call(connection, "kv/range", key=encode_key(RECORD_KEY))

        assert wait_until(restart_and_read, "etcd-3 serves")["kvs"][0]["value"] == expected
    assert read_key(cluster, intact_member, RECORD_KEY) == expected


def test_status_reports_a_lagging_member(create_cluster):
    cluster = create_cluster("--servers", 2)
    child_pid = get_launcher_child_pid(cluster, "etcd-3")
    cluster.pause("etcd-3")
    os.kill(child_pid, signal.SIGSTOP)  # etcd-3 then cannot install the leader's database.
    compact_raft_logs(cluster, "etcd-1")
    cluster.resume("etcd-3")
    wait_until(lambda: "etcd members lag: etcd-3" in get_finding_messages(cluster),
               "status names the lagging member")
    assert "etcd-3" in cluster.run("status", "--wait", "1s", check=False).stderr
    os.kill(child_pid, signal.SIGCONT)
    cluster.run("status", "--wait", "120s")


def count_sockets(pid):
    return sum(path.is_socket() for path in Path(f"/proc/{pid}/fd").iterdir())


def test_lagging_member_keeps_a_valid_database_whose_sender_stops_answering(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill(*CONTROLLERS)
    cluster.pause("etcd-3")
    compact_raft_logs(cluster, "etcd-1")
    leader = find_etcd_leader(cluster, ["etcd-1", "etcd-2"])
    processes = cluster.get_processes()
    pid = processes["etcd-3"]["pid"]
    child_pid = get_launcher_child_pid(cluster, "etcd-3")
    idle_socket_count = count_sockets(child_pid)
    path = get_database_path(cluster, "etcd-3")
    inode = path.stat().st_ino
    os.kill(pid, signal.SIGCONT)
    # The verification begins at the second connection, and can be shorter than wait_until's poll.
    deadline = time.monotonic() + 60
    while count_sockets(child_pid) < idle_socket_count + 2 and path.stat().st_ino == inode:
        assert time.monotonic() < deadline, "etcd-3 receives no database"
        time.sleep(0.001)
    os.kill(processes[leader]["pid"], signal.SIGSTOP)
    append_raft_entries(cluster, "etcd-3", 1)
    log = read_log(cluster, "etcd-3")
    cluster.resume(leader)
    assert not re.search('database_refused.*reason="(it cannot|no second member|etcd:)', log)


def read_records(cluster, name):
    return call_member(cluster, name, "kv/range", **RECORD_RANGE)["kvs"]


def stop_with_synced_records(cluster, name):
    """Kills the controllers and the member. Returns a record that its database file contains."""
    cluster.kill(*CONTROLLERS)
    last_record = read_records(cluster, name)[-1]
    path = get_database_path(cluster, name)
    wait_until(lambda: base64.b64decode(last_record["key"]) in path.read_bytes(),
               f"{name} has synced")
    call_member(cluster, name, "maintenance/hash")  # It waits for the database's commit.
    cluster.kill(name)
    return last_record


def stop_with_skipped_entries(cluster, old_database):
    """Kills etcd-2 and etcd-3, which gets `old_database` with the current consistent_index."""
    # After a Raft snapshot and a restart, the leader sends its database instead of its entries.
    append_raft_entries_concurrently(cluster, "etcd-3", SNAPSHOT_ENTRY_COUNT)
    index = int(get_member_status(cluster, "etcd-3")["raftIndex"])
    append_raft_entries(cluster, "etcd-3", 2)  # etcd can apply an entry before it has stored it.
    cluster.kill("etcd-2", "etcd-3")
    get_database_path(cluster, "etcd-3").write_bytes(replace_consistent_index(old_database, index))


def vouch_until(cluster, condition, description):
    def vouch_and_check():
        # The command would go on to wait for a controller that leads.
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([BUDDY, "vouch", "--config", cluster.config], check=False, timeout=5)
        return condition()

    wait_until(vouch_and_check, description)


def test_lagging_member_never_receives_a_database_with_skipped_entries(create_cluster):
    cluster = create_cluster("--servers", 2)
    # etcd-1 would refuse a database that lacks a record of its own.
    stop_with_synced_records(cluster, "etcd-1")
    old_database = get_database_path(cluster, "etcd-1").read_bytes()
    cluster.start(*CONTROLLERS)
    wait_for_control_leader(cluster)
    append_records(cluster, 10)
    cluster.kill(*CONTROLLERS)
    last_record = read_records(cluster, "etcd-2")[-1]
    stop_with_skipped_entries(cluster, old_database)

    cluster.start("etcd-1", "etcd-3", *CONTROLLERS)
    with connect_member(cluster, "etcd-1") as connection:
        vouch_until(cluster, lambda: ("lacks the record" in read_log(cluster, "etcd-3")
                                      or try_call(connection, "kv/range", **RECORD_RANGE)),
                    "etcd-3 refuses its database, or etcd-1 accepts it")
    cluster.start("etcd-2")
    records = read_records(cluster, "etcd-1")
    assert last_record in records


def test_member_applies_the_entries_that_replace_its_uncommitted_ones(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill(*CONTROLLERS)
    damaged = find_etcd_leader(cluster)
    intact, absent = (name for name in MEMBERS if name != damaged)
    etcd_commands = [get_etcd_command(cluster, name) for name in (intact, absent)]
    pids = [cluster.get_processes()[name]["pid"] for name in (intact, absent)]
    append_raft_entries(cluster, damaged, 1)
    path = get_database_path(cluster, damaged)
    last_key = base64.b64decode(read_records(cluster, damaged)[-1]["key"])
    wait_until(lambda: last_key in path.read_bytes(), f"{damaged} has synced")
    # The leader stores these requests, which are no appends, but cannot commit them.
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_member(cluster, damaged)) for _ in range(20)]
        for connection in connections:
            connection.connect()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        with ThreadPoolExecutor(len(connections)) as pool:
            for connection in connections:
                pool.submit(try_call, connection, "kv/deleterange", key=encode_key("absent"))
    cluster.kill(*MEMBERS)
    cluster.start(damaged)
    position = wait_until(lambda: re.search(r"etcd_member_waiting.* index=([1-9]\d*)",
                                            read_log(cluster, damaged)), "it reads its log")
    cluster.kill(damaged)
    path.write_bytes(replace_consistent_index(path.read_bytes(), int(position[1])))

    with run_without_launcher(etcd_commands[0]):
        with run_without_launcher(etcd_commands[1]):
            cluster.start(*CONTROLLERS)
            wait_for_control_leader(cluster)
            last_record = read_records(cluster, intact)[-1]
        with connect_member(cluster, intact) as connection:
            wait_until(lambda: "leader" not in try_call(connection, "maintenance/status"),
                       f"{intact} has no leader")
        cluster.start(damaged)
        with connect_member(cluster, damaged) as connection:
            vouch_until(cluster, lambda: try_call(connection, "kv/range", **RECORD_RANGE),
                        f"{damaged} starts from its disk")
        assert last_record in read_records(cluster, damaged)
        wait_for_control_leader(cluster)


def test_lagging_member_refuses_a_database_that_is_behind_its_own(create_cluster):
    cluster = create_cluster("--servers", 2)
    old_database = copy_database(cluster, "etcd-3")
    etcd_command = get_etcd_command(cluster, "etcd-3")
    append_records(cluster, 10)
    last_record = stop_with_synced_records(cluster, "etcd-1")
    stop_with_skipped_entries(cluster, old_database)

    with run_without_launcher(etcd_command):
        cluster.start("etcd-1", *CONTROLLERS)
        vouch_until(cluster, lambda: "but this member's has" in read_log(cluster, "etcd-1"),
                    "etcd-1 refuses the database")
    cluster.start("etcd-2", "etcd-3")
    for name in MEMBERS:
        assert last_record in read_records(cluster, name)


@pytest.mark.parametrize("is_disarmed", [False, True])
def test_append_that_an_alarm_rejected_does_not_count_as_skipped(create_cluster, is_disarmed):
    cluster = create_cluster("--servers", 2)
    alarm = {"memberID": get_member_status(cluster, "etcd-1")["header"]["member_id"],
             "alarm": "NOSPACE"}
    call_member(cluster, "etcd-1", "maintenance/alarm", action="ACTIVATE", **alarm)
    wait_until(lambda: any("space exceeded" in read_log(cluster, name) for name in CONTROLLERS),
               "etcd rejects an append")
    cluster.kill(*CONTROLLERS)
    # A Raft snapshot stores consistent_index.
    append_raft_entries_concurrently(cluster, "etcd-1", SNAPSHOT_ENTRY_COUNT)
    if is_disarmed:
        call_member(cluster, "etcd-1", "maintenance/alarm", action="DEACTIVATE", **alarm)
    cluster.stop(*MEMBERS)
    cluster.start(*MEMBERS)
    for name in MEMBERS:
        read_key(cluster, name, RECORD_KEY)
        assert "etcd_data_unusable" not in read_log(cluster, name)


def test_disk_from_before_a_restore_never_outranks_the_current_ones(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.kill(*CONTROLLERS)
    while int((status := get_member_status(cluster, "etcd-1"))["raftTerm"]) < 20:
        transfer_etcd_leadership(cluster)
    cluster.kill(*MEMBERS)
    directory = get_data_directory(cluster, "etcd-1")
    old_directory = cluster.directory / "old"
    run_tool("cp", "--archive", "--sparse=always", directory, old_directory)

    cluster.destroy(*MEMBERS, *CONTROLLERS)
    for name in MEMBERS:
        cluster.run("etcd", "--authorize-bootstrap", "--config",
                    cluster.directory / f"config/etcd/{name}.toml")
    cluster.start(*MEMBERS)
    cluster.start(*CONTROLLERS, "--flag", "restore")
    cluster.run("control", "restore", backup)
    expected = read_key(cluster, "etcd-2", RECORD_KEY)
    cluster_identifier = get_member_status(cluster, "etcd-2")["header"]["cluster_id"]

    cluster.kill(*CONTROLLERS, *MEMBERS)
    shutil.rmtree(directory)
    old_directory.rename(directory)
    cluster.start(*MEMBERS)
    assert [read_key(cluster, name, RECORD_KEY) for name in MEMBERS] == [expected] * 3
    assert cluster_identifier != status["header"]["cluster_id"]


def restart_and_get_decision(cluster, name):
    """Returns the first log line in which the stopped member's launcher waits or starts."""
    start = len(read_log(cluster, name))
    cluster.start(name)
    return wait_until(lambda: next((line for line in read_log(cluster, name)[start:].splitlines()
                                    if " etcd_member_" in line), None), f"{name} has decided")


def test_btrfs_snapshot_is_not_proven(btrfs_file_system, create_cluster):
    _, mount_directory = btrfs_file_system
    subvolume, snapshot = mount_directory / "subvolume", mount_directory / "snapshot"
    run_tool("btrfs", "subvolume", "create", subvolume)
    cluster = create_cluster("--servers", 2)
    cluster.destroy("etcd-1")
    (subvolume / "etcd-1").mkdir()
    get_data_directory(cluster, "etcd-1").symlink_to(subvolume / "etcd-1")
    cluster.start("etcd-1")
    read_key(cluster, "etcd-1", RECORD_KEY)
    run_tool("btrfs", "subvolume", "snapshot", subvolume, snapshot)
    append_records(cluster, 3)
    cluster.kill(*MEMBERS)
    subvolume.rename(mount_directory / "replaced")
    snapshot.rename(subvolume)
    assert "etcd_member_waiting" in restart_and_get_decision(cluster, "etcd-1")


def roll_back_in_place(cluster, write_file):
    """Kills etcd, and calls `write_file(path, content)` with older contents of etcd-1's files."""
    member_directory = get_data_directory(cluster, "etcd-1") / "etcd/member"
    cluster.pause("etcd-1")
    contents = {path: path.read_bytes() for path in
                [member_directory / "snap/db", *member_directory.glob("wal/*.wal")]}
    cluster.resume("etcd-1")
    append_records(cluster, 3)
    read_key(cluster, "etcd-1", RECORD_KEY)
    cluster.kill(*MEMBERS)
    for path, content in contents.items():
        write_file(path, content)


def test_files_overwritten_in_place_are_not_proven(create_cluster):
    cluster = create_cluster("--servers", 2)
    roll_back_in_place(cluster, Path.write_bytes)
    assert "etcd_member_waiting" in restart_and_get_decision(cluster, "etcd-1")


def write_changed_blocks(path, content, block_bytes=4096):
    current = path.read_bytes()
    with path.open("r+b") as file:
        for offset in range(0, len(content), block_bytes):
            block = content[offset:offset + block_bytes]
            if block != current[offset:offset + block_bytes]:
                file.seek(offset)
                file.write(block)


def test_files_with_reverted_blocks_are_not_proven(create_cluster):
    cluster = create_cluster("--servers", 2)
    roll_back_in_place(cluster, write_changed_blocks)
    assert "etcd_member_waiting" in restart_and_get_decision(cluster, "etcd-1")
