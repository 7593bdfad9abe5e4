"""`buddy status` explains a wait for a disk that may be old, and `buddy vouch` ends it."""

import os
import shutil
import signal
import threading


from control_plane import destroy_control_plane, restore_control_plane
from harness import KIB, get_error, run_buddy, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool
from test_old_etcd_disk import copy_data_directory
from test_status import get_findings, wait_for_findings
from verified_load import create_volumes

DATA_BYTES = 64 * KIB


def power_off(cluster, names):
    cluster.pause(*names)
    cluster.kill(*names)


def get_member_names(result):
    return sorted(member["name"] for member in result["etcd_members"])


def test_one_command_restores_service_after_a_power_loss_without_one_zone(cluster):
    expected = {name: os.urandom(DATA_BYTES) for name in create_volumes(cluster, 12, "1M")}
    for name, data in expected.items():
        cluster.write_volume(name, data)
    assert cluster.run("vouch").stdout.startswith("No process waits")
    assert cluster.run_json("vouch", "--clear-report") == {"cleared": "writes_possibly_lost"}
    processes = cluster.get_processes()
    absent_names = {name for name, process in processes.items()
                    if process["zone"] == "zone-1" and process["role"] != "gateway"}
    pairs = [{volume["primary"], volume["buddy"]} for volume in cluster.run_json("volume", "list")]
    survivors = [(pair - absent_names).pop() for pair in pairs if pair & absent_names]

    power_off(cluster, processes)
    cluster.start(*(processes.keys() - absent_names))
    listed = cluster.run_json("vouch", "--dry-run")
    assert get_member_names(listed) == ["etcd-2", "etcd-3"]
    assert (listed["is_released"], listed["disks"]) == (False, None)
    gateway_config = cluster.directory / "config/gateway/gateway-1.toml"
    assert "key" in get_error(run_buddy("vouch", config=gateway_config, check=False))
    error = cluster.run_failing("status")
    for name in ("etcd-2", "etcd-3"):
        assert f"{name}: waits because its disk may be old, and the unreachable etcd-1" in error
    assert "start etcd-1, or run `buddy vouch`" in error

    released = cluster.run_json("vouch")
    assert released["is_released"] and get_member_names(released) == ["etcd-2", "etcd-3"]
    assert {disk["server_name"]: disk["volume_count"] for disk in released["disks"]} == {
        name: survivors.count(name) for name in survivors}
    for name, data in expected.items():
        assert cluster.read_volume(name, DATA_BYTES) == data
        cluster.write_volume(name, data[::-1], DATA_BYTES)

    cluster.start(*absent_names)
    wait_for_findings(cluster)
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0
    for name, data in expected.items():
        assert cluster.read_volume(name, 2 * DATA_BYTES) == data + data[::-1]


def test_vouch_waits_for_a_server_that_has_not_registered_with_a_new_leader(cluster):
    volume = cluster.create_volume("disk")
    cluster.write_volume("disk", os.urandom(DATA_BYTES))
    controllers = list(cluster.get_processes("controller"))
    power_off(cluster, [*controllers, volume["primary"], volume["buddy"]])
    cluster.start(volume["buddy"])
    pid = cluster.get_processes()[volume["buddy"]]["pid"]
    cluster.pause(volume["buddy"])
    cluster.start(*controllers)
    wait_until(lambda: cluster.get_status()["control"]["leader"], "a controller leads")
    threading.Timer(0.5, os.kill, (pid, signal.SIGCONT)).start()
    assert [disk["server_name"] for disk in cluster.run_json("vouch")["disks"]] == [volume["buddy"]]


def test_only_the_named_processes_are_released(cluster):
    volume = cluster.create_volume("disk")
    data = os.urandom(DATA_BYTES)
    cluster.write_volume("disk", data)
    power_off(cluster, ["etcd-1", "etcd-2", volume["primary"], volume["buddy"]])
    cluster.start("etcd-2", volume["buddy"])
    output = cluster.run("vouch", "etcd-2").stdout
    assert "etcd-2" in output and "can be lost" in output and volume["buddy"] not in output

    assert "'server-99'" in cluster.run_failing("vouch", volume["buddy"], "server-99")
    wait_until(lambda: volume["buddy"] in cluster.run("vouch", "--dry-run").stdout, "it is listed")
    assert cluster.get_volume("disk")["state"] == "unavailable"
    assert "buddy vouch" in cluster.run("status").stdout
    cluster.run("vouch", volume["buddy"])
    assert cluster.read_volume("disk", DATA_BYTES) == data


# On a loaded machine, the primary may not have stored the write when it is killed.
@known_bug("an unacknowledged write in a returning tail counts as possibly lost",
           is_intermittent=True)
def test_true_vouch_reports_no_lost_writes(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("settings", "set", "hold_down_seconds=1", "is_rebalance_enabled=false")
    volume = cluster.create_volume("disk", "8M")
    controllers = list(cluster.get_processes("controller"))
    data = os.urandom(DATA_BYTES)
    handle = cluster.open_export("disk")
    handle.pwrite(data, 0)
    cluster.kill(*controllers)  # They would replace the paused buddy.
    cluster.pause(volume["buddy"])
    handle.aio_pwrite(os.urandom(4 * KIB), DATA_BYTES)
    assert handle.poll(1000) == 0, "the write has a reply although the buddy is paused"
    cluster.kill(volume["primary"], volume["buddy"], "gateway-1")

    cluster.start(*controllers, volume["buddy"], "gateway-1")
    wait_until(lambda: volume["buddy"] in cluster.run("vouch", "--dry-run", check=False).stdout,
               "the restarted server waits")
    cluster.run("vouch")
    assert cluster.read_volume("disk", DATA_BYTES) == data
    cluster.start(volume["primary"])
    cluster.wait_until_healthy()
    findings = get_findings(cluster.get_status())
    with check_known_bug():
        assert "writes_possibly_lost" not in findings


def test_controller_that_cannot_lead_after_a_wrong_assertion_is_critical(cluster):
    restore_functions = [copy_data_directory(cluster, name) for name in ("etcd-2", "etcd-3")]
    cluster.kill(*cluster.get_processes("controller"), *cluster.get_processes("server"))
    cluster.start("controller-1")
    wait_for_findings(cluster, "controllers_down")  # Only controller-1 has seen its new term.
    cluster.kill("controller-1", *cluster.get_processes("etcd"))
    for restore_copy in restore_functions:
        restore_copy()
    shutil.rmtree(cluster.directory / "data/controller-2")
    cluster.start("etcd-2", "etcd-3", "controller-2")
    cluster.run("vouch")

    cluster.start("controller-1")
    status = wait_for_findings(cluster, "log_rolled_back")
    assert (status["verdict"], status["control"]["leader"]) == ("critical", "controller-2")
    assert "cannot lead: controller-1 (" in get_findings(status)["log_rolled_back"]
    cluster.kill("controller-2")
    assert "controller-1: the control log lacks records" in cluster.run_failing("status")


def test_restore_after_a_wrong_assertion_recovers_the_lost_records(cluster, scratch_directory):
    backup = scratch_directory / "control.backup"
    cluster.create_volume("early")
    cluster.run("control", "backup", backup)
    restore_functions = [copy_data_directory(cluster, name) for name in ("etcd-2", "etcd-3")]
    cluster.create_volume("late")
    expected = {name: os.urandom(DATA_BYTES) for name in ("early", "late")}
    replaced = cluster.get_volume("early")["primary"]
    cluster.kill(replaced)
    for name, data in expected.items():
        cluster.write_volume(name, data)
    controllers = list(cluster.get_processes("controller"))
    cluster.kill(*controllers, *cluster.get_processes("etcd"))
    for restore_copy in restore_functions:
        restore_copy()
    cluster.start("etcd-2", "etcd-3", *controllers, replaced)
    assert "the control log lacks records" in cluster.run_failing("vouch")

    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    wait_until(lambda: cluster.get_status()["volumes"]["healthy"] == 2, "every volume heals")
    assert not list(cluster.directory.glob("data/*/*.quarantined-*"))
    cluster.run("control", "confirm-names", "--all")
    for name, data in expected.items():
        assert cluster.read_volume(name, DATA_BYTES) == data


def test_running_servers_reveal_control_hosts_from_an_earlier_term(create_cluster):
    cluster = create_cluster("--servers", 3)
    names = [*cluster.get_processes("etcd"), *cluster.get_processes("controller")]
    cluster.kill(*cluster.get_processes("controller"))
    cluster.kill(*cluster.get_processes("etcd"))
    directories = [cluster.directory / "data" / name for name in names]
    for directory in directories:
        run_tool("cp", "--archive", "--sparse=always", directory, directory.with_suffix(".copy"))
    cluster.start(*names)
    for _ in range(4):
        cluster.wait_until_healthy()
        leader = cluster.get_status()["control"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
    cluster.create_volume("later")
    cluster.kill(*names)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
    cluster.start(*names)
    wait_until(lambda: "restore a backup" in cluster.run("status", check=False).stderr,
               "no controller leads")


def test_standby_with_a_damaged_position_file_is_reported(create_cluster):
    cluster = create_cluster("--servers", 2)
    name = min(cluster.get_processes("controller").keys()
               - {cluster.get_status()["control"]["leader"]})
    cluster.kill(name)
    (cluster.directory / "data" / name / "log_position").write_bytes(b"x" * 4 * KIB)
    cluster.start(name)
    status = wait_for_findings(cluster, "controllers_impaired")
    finding = get_findings(status)["controllers_impaired"]
    assert name in finding and "log_position" in finding
