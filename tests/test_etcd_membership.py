"""`status` tells whether the control plane survives the loss of one more etcd member."""

import re
import shutil
import socket

import pytest

from control_plane import confirm_restore
from etcd_members import (CONTROLLERS, MEMBERS, append_raft_entries, call_member, connect_member,
                          get_data_directory, get_etcd_command, get_finding_messages,
                          get_member_status, read_log, run_without_launcher, try_call,
                          wait_for_control_leader)
from etcd_write_ahead_log import encode_varint, replace_in_write_ahead_log
from harness import SECTOR, wait_until


def test_status_reports_a_vote_that_is_not_configured(create_cluster):
    cluster = create_cluster("--servers", 2)
    # A deleted [[controller]] entry leaves the same: a member of etcd that nothing runs.
    process = cluster.get_processes()["etcd-1"]
    metrics_url = f"https://{process['host']}:{process['first_port'] + 2}"
    identifier = call_member(cluster, "etcd-1", "cluster/member/add",
                             peerURLs=[metrics_url])["member"]["ID"]
    wait_until(lambda: f"member remove {int(identifier):x}" in get_finding_messages(cluster),
               "status names the member and the remedy")
    assert cluster.run("status", "--wait", "1s", check=False).returncode == 1
    call_member(cluster, "etcd-1", "cluster/member/remove", ID=identifier)
    wait_until(lambda: "etcd" not in get_finding_messages(cluster), "the finding has ended")


@pytest.mark.parametrize("role", ["etcd", "controller"])
def test_status_waits_for_a_control_process_that_has_just_failed(create_cluster, role):
    cluster = create_cluster("--servers", 2)
    name = f"{role}-2"
    for inject_fault, end_fault in [(cluster.pause, cluster.resume), (cluster.kill, cluster.start)]:
        inject_fault(name)
        assert cluster.run("status", "--wait", "1s", check=False).returncode == 1
        wait_until(lambda: name in cluster.run("status", "--wait", "1s", check=False).stderr,
                   f"the error names {name}")
        cluster.run("status", "--wait", "120s", "--volumes-only")
        end_fault(name)
        cluster.run("status", "--wait", "120s")


def test_status_waits_for_the_etcd_member_of_a_zone_that_is_down(create_cluster):
    cluster = create_cluster("--servers", 3)
    names = ["server-2", "etcd-2"]
    cluster.kill(*names)
    wait_until(lambda: all(name in get_finding_messages(cluster) for name in names),
               "both are reported")
    assert "etcd-2" in cluster.run("status", "--wait", "1s", check=False).stderr


def list_voters(cluster, name):
    """Returns the sorted names, with "" for a member that has not started."""
    members = call_member(cluster, name, "cluster/member/list")["members"]
    return sorted(member.get("name", "") for member in members if not member.get("isLearner"))


def fail_first_join_of_sole_survivor(cluster):
    """Leaves etcd-3 as the sole survivor, after etcd-1 has added itself and exited."""
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")
    cluster.start("etcd-3", "--flag", "sole-survivor")
    confirm_restore(cluster)
    member = cluster.get_processes()["etcd-1"]
    # etcd exits while its metrics port is in use.
    with socket.create_server((member["host"], member["first_port"] + 2)):
        cluster.run("cluster", "start", "--dir", cluster.directory, "etcd-1", check=False)
        wait_until(lambda: not cluster.get_processes()["etcd-1"]["pid"], "etcd-1 has exited")
    assert len(call_member(cluster, "etcd-3", "cluster/member/list")["members"]) == 2


def test_member_joins_a_sole_survivor_after_a_failed_start(create_cluster):
    cluster = create_cluster("--servers", 3)
    fail_first_join_of_sole_survivor(cluster)
    cluster.start("etcd-1", "etcd-2")
    wait_until(lambda: list_voters(cluster, "etcd-3") == MEMBERS, "every member has a vote")
    cluster.run("status", "--wait", "120s")


def test_failed_join_blocks_neither_the_log_nor_the_next_join(create_cluster):
    cluster = create_cluster("--servers", 3)
    fail_first_join_of_sole_survivor(cluster)
    wait_for_control_leader(cluster)
    cluster.start("etcd-2")
    wait_until(lambda: list_voters(cluster, "etcd-3") == MEMBERS[1:], "etcd-2 has a vote")


def test_sole_survivor_start_can_be_repeated_after_a_failed_join(create_cluster):
    cluster = create_cluster("--servers", 3)
    fail_first_join_of_sole_survivor(cluster)
    cluster.kill("etcd-3")
    cluster.start("etcd-3", "--flag", "sole-survivor")
    cluster.start("etcd-1", "etcd-2")
    wait_until(lambda: list_voters(cluster, "etcd-3") == MEMBERS, "every member has a vote")


def test_members_join_a_sole_survivor_at_a_new_address(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill(*CONTROLLERS)
    # A move leaves the same: a stored peer address on which no peer listens.
    process = cluster.get_processes()["etcd-3"]
    call_member(cluster, "etcd-3", "cluster/member/update",
                ID=get_member_status(cluster, "etcd-3")["header"]["member_id"],
                peerURLs=[f"https://{process['host']}:{process['first_port'] + 2}"])
    append_raft_entries(cluster, "etcd-3", 2)  # etcd can apply an entry before it has stored it.
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")
    cluster.start("etcd-3", "--flag", "sole-survivor")
    cluster.start("etcd-1", "etcd-2")
    wait_until(lambda: list_voters(cluster, "etcd-3") == MEMBERS, "every member has a vote")


def test_learner_can_become_the_sole_survivor(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    etcd_command = get_etcd_command(cluster, "etcd-3")
    member, = (member for member in call_member(cluster, "etcd-3", "cluster/member/list")["members"]
               if member["name"] == "etcd-3")
    cluster.destroy("etcd-3")
    with connect_member(cluster, "etcd-1") as connection:
        def replace_with_learner():
            try_call(connection, "cluster/member/remove", ID=member["ID"])
            try_call(connection, "cluster/member/add", peerURLs=member["peerURLs"], isLearner=True)
            return all("isLearner" in str(call_member(cluster, name, "cluster/member/list"))
                       for name in MEMBERS[:2])

        wait_until(replace_with_learner, "etcd-3 is a learner")
    get_data_directory(cluster, "etcd-3").mkdir(0o700)
    shutil.copy(get_data_directory(cluster, "etcd-1") / "member.pem",
                get_data_directory(cluster, "etcd-3"))
    index = int(get_member_status(cluster, "etcd-1")["raftIndex"])
    # The launcher's child would promote the learner.
    with run_without_launcher([*etcd_command, "--initial-cluster-state=existing"]):
        wait_until(lambda: int(get_member_status(cluster, "etcd-3")["raftAppliedIndex"]) > index,
                   "the learner has caught up")
    cluster.destroy("etcd-1", "etcd-2")

    cluster.start("etcd-3", "--flag", "sole-survivor")
    wait_until(lambda: list_voters(cluster, "etcd-3") == ["etcd-3"], "the survivor has a vote")
    cluster.start("etcd-1", "etcd-2")
    confirm_restore(cluster)
    cluster.run("status", "--wait", "120s")
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_sole_survivor_starts_from_a_log_without_its_own_addition(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    header = get_member_status(cluster, "etcd-3")["header"]
    cluster.kill(*CONTROLLERS)
    append_raft_entries(cluster, "etcd-3", 2)  # etcd can apply an entry before it has stored it.
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")
    # An interrupted rejoin leaves the same: a new identity, whose log lists only the previous one.
    identifier = int(header["member_id"])
    suffix = b"\x10" + encode_varint(int(header["cluster_id"]))
    replace_in_write_ahead_log(cluster, "etcd-3", encode_varint(identifier) + suffix,
                               encode_varint(identifier ^ 1) + suffix)

    cluster.start("etcd-3", "--flag", "sole-survivor")
    assert int(get_member_status(cluster, "etcd-3")["header"]["member_id"]) == identifier ^ 1
    cluster.start("etcd-1", "etcd-2", *CONTROLLERS)
    confirm_restore(cluster)
    wait_until(lambda: list_voters(cluster, "etcd-3") == MEMBERS, "every member has a vote")
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_removed_member_is_refused_as_the_sole_survivor(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("status", "--wait", "120s")
    identifier = get_member_status(cluster, "etcd-3")["header"]["member_id"]
    cluster.destroy("etcd-2")  # The removal now commits only once etcd-3 has stored it.
    with connect_member(cluster, "etcd-1") as connection:
        wait_until(lambda: try_call(connection, "cluster/member/remove", ID=identifier) or
                   "etcd-3" not in list_voters(cluster, "etcd-1"), "etcd-3 is removed")
    wait_until(lambda: not cluster.get_processes()["etcd-3"]["pid"], "etcd-3 has exited")
    cluster.destroy("etcd-1")
    result = cluster.run("etcd", "--sole-survivor", "--config",
                         cluster.directory / "config/etcd/etcd-3.toml", check=False)
    assert "removes this member" in result.stderr


def test_waiting_member_names_the_procedure_after_every_address_has_changed(create_cluster):
    cluster = create_cluster("--servers", 2)
    processes = cluster.get_processes()
    cluster.kill(*(name for name in processes if name not in MEMBERS))
    for name in MEMBERS:
        append_raft_entries(cluster, name, 2)  # etcd can apply an entry before it has stored it.
    cluster.kill(*MEMBERS)
    host = processes["etcd-1"]["host"]
    network, _, host_number = host.rpartition(".")
    for path in [cluster.directory / "topology.toml", cluster.config]:
        path.write_text(path.read_text().replace(host, f"{network}.{int(host_number) % 250 + 1}"))
    cluster.start(*MEMBERS)
    wait_until(lambda: any("once with --sole-survivor" in read_log(cluster, name)
                           for name in MEMBERS), "the waiting member names --sole-survivor")

    def get_logged_position(name):
        return tuple(map(int, re.findall(r"term=(\d+) index=(\d+)", read_log(cluster, name))[-1]))

    cluster.kill(*MEMBERS)
    *others, survivor = sorted(MEMBERS, key=get_logged_position)
    cluster.destroy(*others)
    cluster.start(survivor, "--flag", "sole-survivor")
    cluster.start(*(name for name in processes if name != survivor))
    confirm_restore(cluster)
    cluster.run("status", "--wait", "120s")


def test_removed_members_cannot_rejoin_when_their_units_restart(create_cluster):
    """Follows "Remove a member" in docs/etcd.md."""
    cluster = create_cluster("--servers", 2)
    for name in ["etcd-3", "etcd-2"]:
        identifier = get_member_status(cluster, name)["header"]["member_id"]
        path = cluster.directory / f"config/etcd/{name}.toml"
        moved_path = path.rename(cluster.directory / path.name)
        with connect_member(cluster, "etcd-1") as connection:
            wait_until(lambda: try_call(connection, "cluster/member/remove", ID=identifier) or
                       name not in list_voters(cluster, "etcd-1"), f"{name} is removed")
        assert path.name in cluster.run("etcd", "--config", path, check=False).stderr
        moved_path.rename(path)
        wait_until(lambda: not cluster.get_processes()[name]["pid"], f"{name} has exited")
    assert list_voters(cluster, "etcd-1") == ["etcd-1"]
    wait_for_control_leader(cluster)
