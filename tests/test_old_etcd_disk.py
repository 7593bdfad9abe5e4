"""An etcd member whose disk is an old copy must not vote, whatever the servers have seen."""

import contextlib
import shutil
import time
from pathlib import Path

from control_plane import confirm_restore
from etcd_members import CONTROLLERS, get_etcd_command, read_log, run_without_launcher
from harness import SECTOR, wait_until
from namespaces import in_private_namespaces, run_tool
from partitions import start_partitionable_cluster
from verified_load import create_volumes

CONTROL_HOSTS = {number: [f"etcd-{number}", f"controller-{number}"] for number in (1, 2, 3)}


def wait_for_leader(cluster):
    wait_until(lambda: cluster.run("status", check=False).returncode == 0, "a controller leads")


def copy_data_directory(cluster, name):
    """Returns a function that replaces the stopped process's data directory with the copy."""
    directory = Path(cluster.get_processes()[name]["data_directory"])
    copy = directory.with_suffix(".copy")
    cluster.pause(name)
    run_tool("cp", "--archive", "--sparse=always", directory, copy)
    cluster.resume(name)

    def restore_copy():
        shutil.rmtree(directory)
        copy.rename(directory)

    return restore_copy


@contextlib.contextmanager
def keep_records_only_on_absent_member(cluster, network):
    """Only etcd-1 and etcd-2 store the body's records, and etcd-2 then restarts without them.

    Control host 1 fails at the end of the body, with the servers that the body has added to the
    yielded list. No controller may lead until they return.
    """
    processes = cluster.get_processes()
    lagging_hosts = {processes[name]["host"] for name in CONTROL_HOSTS[3]}
    other_hosts = {processes[name]["host"] for name in CONTROL_HOSTS[1] + CONTROL_HOSTS[2]}
    absent_names = list(CONTROL_HOSTS[1])
    with network.drop_packets(lagging_hosts, other_hosts):
        restore_copy = copy_data_directory(cluster, "etcd-2")
        # etcd's peer connections time out, so that the end of the partition delivers no entry.
        time.sleep(5)
        wait_for_leader(cluster)
        yield absent_names
        cluster.pause(*CONTROL_HOSTS[2])
        cluster.kill(*absent_names, *CONTROL_HOSTS[2])
        restore_copy()
    cluster.start(*CONTROL_HOSTS[2])  # Waits 10 s for etcd-2 to serve.
    assert "no reachable controller is the leader" in cluster.run_failing("status")
    cluster.start(*absent_names)
    wait_for_leader(cluster)


@in_private_namespaces
def test_volume_whose_members_are_absent_keeps_its_record(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6)
    with keep_records_only_on_absent_member(cluster, network) as absent_names:
        volume = cluster.create_volume("disk")
        cluster.write_volume("disk", SECTOR)
        absent_names += [volume["primary"], volume["buddy"]]
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


@in_private_namespaces
def test_servers_that_returned_briefly_keep_their_stores(create_cluster):
    cluster, network = start_partitionable_cluster(
        create_cluster, "--servers", 6, "--set", "settings.hold_down_seconds=30")
    names = create_volumes(cluster, 6, "1M")
    for name in names:
        cluster.write_volume(name, SECTOR)
    servers = ["server-1", "server-4"]
    cluster.kill(*servers)
    for name in names:
        cluster.write_volume(name, SECTOR, len(SECTOR))
    with keep_records_only_on_absent_member(cluster, network) as absent_names:
        cluster.start(*servers)
        wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 6, "all are up")
        absent_names += servers
    cluster.run("settings", "set", "hold_down_seconds=0")
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 6, "all are up")
    assert not list(cluster.directory.glob("data/*/*.quarantined-*"))
    for name in names:
        assert cluster.read_volume(name, 2 * len(SECTOR)) == 2 * SECTOR


@in_private_namespaces
def test_absent_controller_can_lead_after_idle_records(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    with keep_records_only_on_absent_member(cluster, network):
        pass
    cluster.kill("controller-2", "controller-3")
    wait_for_leader(cluster)
    cluster.create_volume("disk")


@contextlib.contextmanager
def resume_member_from_old_image(cluster, are_servers_absent):
    """Only etcd-1 and etcd-2 store the volume "disk". etcd-2 then votes with its earlier log.

    Control host 1 is down, and no other controller has seen the record.
    """
    etcd_command = get_etcd_command(cluster, "etcd-2")
    # SIGSTOP would leave the later entries in the socket buffers of etcd-3.
    lagging_command = get_etcd_command(cluster, "etcd-3")
    cluster.kill("controller-2", *CONTROL_HOSTS[3])
    restore_copy = copy_data_directory(cluster, "etcd-2")
    wait_for_leader(cluster)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    cluster.kill(*CONTROL_HOSTS[1], "etcd-2")
    if are_servers_absent:
        cluster.pause(*cluster.get_processes("server"))
    restore_copy()
    with run_without_launcher(etcd_command), run_without_launcher(lagging_command):
        cluster.start(*CONTROLLERS[1:])
        yield


def wait_for_refusal(cluster):
    for name in CONTROLLERS[1:]:
        wait_until(lambda: "control_log_rolled_back" in read_log(cluster, name),
                   f"{name} refuses the log")
    assert "restore a backup" in cluster.run_failing("volume", "create", "disk", "--size", "1M")


def test_log_of_a_member_with_old_memory_is_refused(create_cluster):
    cluster = create_cluster("--servers", 2)
    with resume_member_from_old_image(cluster, are_servers_absent=False):
        wait_for_refusal(cluster)
    # The procedure of docs/etcd.md.
    cluster.destroy("etcd-2", "etcd-3")
    cluster.start("etcd-1", "--flag", "sole-survivor")
    cluster.start("etcd-2", "etcd-3", "controller-1")
    confirm_restore(cluster)
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR


def test_log_of_a_member_with_old_memory_is_refused_without_servers(create_cluster):
    cluster = create_cluster("--servers", 2)
    with resume_member_from_old_image(cluster, are_servers_absent=True):
        wait_until(lambda: cluster.run("server-admin", "list", check=False).returncode == 0,
                   "a controller leads")
        for command in (["volume", "list"], ["volume", "create", "disk", "--size", "1M"],
                        ["control", "backup", cluster.directory / "control.backup"]):
            assert "the control log is unverified" in cluster.run_failing(*command)
        cluster.resume(*cluster.get_processes("server"))
        wait_for_refusal(cluster)
