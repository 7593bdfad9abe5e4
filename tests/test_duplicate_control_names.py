"""Two running controllers or etcd members have the same name."""

import contextlib
import re
import subprocess
import time

import pytest

from etcd_members import (MEMBERS, call_member, connect_member, find_etcd_leader,
                          get_data_directory, get_member_status, try_call,
                          wait_for_control_leader)
from harness import BUDDY, wait_until

DUPLICATE_PORT_OFFSET = 1000


@contextlib.contextmanager
def run_process(cluster, role, config):
    """Runs a process that the topology lacks, and yields the path of its log."""
    config_path = cluster.directory / f"config/{role}/duplicate.toml"
    config_path.write_text(config)
    log_path = cluster.directory / "logs/duplicate.log"
    with log_path.open("w") as log, subprocess.Popen([BUDDY, role, "--config", config_path],
                                                     stdout=log, stderr=log) as process:
        try:
            yield log_path
        finally:
            process.kill()


def run_duplicate(cluster, name):
    """Runs `name` a second time with other ports and data, as a replaced host does."""
    entry = cluster.get_processes()[name]
    config = (cluster.directory / f"config/{entry['role']}/{name}.toml").read_text()
    for port in range(entry["first_port"], entry["last_port"] + 1):
        config = config.replace(f':{port}"', f':{port + DUPLICATE_PORT_OFFSET}"')
    (cluster.directory / "data/duplicate").mkdir(0o700, exist_ok=True)
    return run_process(cluster, entry["role"], config.replace(f"data/{name}", "data/duplicate"))


def get_member_identifier(cluster, name):
    return get_member_status(cluster, name)["header"]["member_id"]


def list_member_identifiers(cluster, name):
    return [member["ID"] for member in call_member(cluster, name, "cluster/member/list")["members"]]


def wait_until_duplicate_has_joined(cluster):
    client_port = cluster.get_processes()["etcd-1"]["first_port"] + DUPLICATE_PORT_OFFSET
    wait_until(lambda: all(f":{client_port}" in
                           str(call_member(cluster, name, "cluster/member/list"))
                           for name in MEMBERS[1:]), "the duplicate of etcd-1 has joined")


@pytest.mark.parametrize("is_leader", [False, True])
def test_replaced_member_does_not_remove_its_running_successor(create_cluster, is_leader):
    cluster = create_cluster("--servers", 2)
    cluster.run("status", "--wait", "120s")
    leader = find_etcd_leader(cluster)
    name = leader if is_leader else MEMBERS[MEMBERS.index(leader) - 1]
    identifier = get_member_identifier(cluster, name)
    with run_duplicate(cluster, name) as log_path:
        wait_until(lambda: re.search(f"etcd_member_starting|another member named {name} runs at",
                                     log_path.read_text()), "the launcher has decided")
        assert identifier in list_member_identifiers(cluster, MEMBERS[MEMBERS.index(name) - 1])
        cluster.kill(name)
        wait_until(lambda: "etcd_member_starting" in log_path.read_text(), "the duplicate joins")


def test_renamed_member_does_not_remove_the_running_member_of_its_new_name(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("status", "--wait", "120s")
    cluster.kill("etcd-3")
    leader = find_etcd_leader(cluster, MEMBERS[:2])
    follower, = set(MEMBERS[:2]) - {leader}
    identifier = get_member_identifier(cluster, follower)
    # The deletion of an earlier [[controller]] entry shifts the default names in the same way.
    config = (cluster.directory / "config/etcd/etcd-3.toml").read_text()
    config = config.replace(f'"{follower}"', '"etcd-0"').replace('"etcd-3"', f'"{follower}"')
    with run_process(cluster, "etcd", config) as log_path:
        wait_until(lambda: "etcd_member_starting" in log_path.read_text() or
                   identifier not in list_member_identifiers(cluster, leader),
                   "the launcher has changed the membership")
        assert identifier in list_member_identifiers(cluster, leader)
        cluster.run("status", "--wait", "120s")
        # The third member rejoins two members of one name.
        cluster.kill(leader)
        cluster.start(leader)
        cluster.run("status", "--wait", "120s")


def test_controllers_of_one_name_do_not_keep_deposing_each_other(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("status", "--wait", "120s")
    with run_duplicate(cluster, cluster.get_status()["control"]["leader"]) as log_path:
        wait_until(lambda: "daemon_started" in log_path.read_text(), "the duplicate has started")
        time.sleep(4)
        # One takeover at the start, and on a busy machine one per idle timeout of 1.5 s.
        assert log_path.read_text().count("leadership_acquired") <= 4
        wait_for_control_leader(cluster)


def replace_duplicate_member(cluster):
    """Returns the identifier of the successor, etcd-1."""
    cluster.run("status", "--wait", "120s")
    cluster.destroy("etcd-1")
    with run_duplicate(cluster, "etcd-1"):
        wait_until_duplicate_has_joined(cluster)
    # The duplicate is now the failed host, and etcd-1 replaces it as in the runbook.
    cluster.start("etcd-1")
    cluster.run("status", "--wait", "120s")
    return get_member_identifier(cluster, "etcd-1")


def test_successor_rejoins_while_the_replaced_host_runs(create_cluster):
    cluster = create_cluster("--servers", 2)
    identifier = replace_duplicate_member(cluster)
    config = (cluster.directory / "config/etcd/duplicate.toml").read_text()

    def check_replaced_host_is_refused():
        with run_process(cluster, "etcd", config) as log_path:
            decision = wait_until(lambda: re.search("etcd_member_starting|been replaced",
                                                    log_path.read_text()),
                                  "the launcher has decided")
        assert decision[0] == "been replaced"

    cluster.kill("etcd-1")
    check_replaced_host_is_refused()
    assert identifier in list_member_identifiers(cluster, "etcd-2")
    # The state in the middle of the successor's rejoin.
    with connect_member(cluster, "etcd-2") as connection:
        wait_until(lambda: try_call(connection, "cluster/member/remove", ID=identifier) or
                   identifier not in list_member_identifiers(cluster, "etcd-2"),
                   "the successor's identity is removed")
    check_replaced_host_is_refused()
    cluster.start("etcd-1")
    cluster.run("status", "--wait", "120s")


def test_member_that_moves_with_its_data_directory_is_no_replaced_host(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.run("status", "--wait", "120s")
    cluster.kill("etcd-1")
    get_data_directory(cluster, "etcd-1").rename(cluster.directory / "data/duplicate")
    with run_duplicate(cluster, "etcd-1"):
        wait_until_duplicate_has_joined(cluster)
