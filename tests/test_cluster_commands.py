"""`buddy cluster`: process management on one machine."""

import concurrent.futures
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from collections import Counter
from pathlib import Path

import nbd
import pytest

from harness import BUDDY, GIB, MIB, SECTOR, get_error, run_buddy, wait_until


def get_pids(cluster):
    return {name: process["pid"] for name, process in cluster.get_processes().items()}


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def test_default_cluster_has_three_zones_and_holds_a_large_volume(create_cluster):
    cluster = create_cluster()
    processes = cluster.get_processes().values()
    assert Counter(process["role"] for process in processes) == {
        "server": 9, "controller": 3, "etcd": 3, "gateway": 1, "api": 1}
    server_zones = Counter(server["zone"] for server in cluster.get_processes("server").values())
    assert list(server_zones.values()) == [3, 3, 3]
    for process in processes:
        assert Path(process["data_directory"]).is_dir()
        if process["role"] != "etcd":
            assert process["role"] in Path(f"/proc/{process['pid']}/cmdline").read_text()

    assert cluster.create_volume("large", "500G")["state"] == "healthy"
    cluster.write_volume("large", SECTOR, 500 * GIB - 512)
    assert cluster.read_volume("large", 1024, 500 * GIB - 1024) == bytes(512) + SECTOR


def test_up_starts_only_missing_processes_and_down_stops_paused_ones(cluster):
    original_pids = get_pids(cluster)
    os.kill(original_pids["server-2"], signal.SIGKILL)
    assert get_pids(cluster) == {**original_pids, "server-2": None}
    cluster.up()
    pids = get_pids(cluster)
    assert pids["server-2"] not in (None, original_pids["server-2"])
    assert pids == {**original_pids, "server-2": pids["server-2"]}

    cluster.start("server-1")
    assert get_pids(cluster) == pids
    assert "'server-99'" in cluster.run_failing("cluster", "start", "--dir", cluster.directory,
                                                "server-99")

    cluster.pause("server-1", "gateway-1", "etcd-1", "controller-2")
    cluster.down()
    assert set(get_pids(cluster).values()) == {None}
    wait_until(lambda: all(map(has_exited, pids.values())), "every process exits")
    cluster.down()


def test_every_role_starts_at_once_after_sigkill_with_a_deleted_data_directory(cluster):
    data = os.urandom(MIB)
    primary = cluster.create_volume("disk")["primary"]
    cluster.write_volume("disk", data)
    for name in (primary, "gateway-1", "controller-1", "etcd-2"):
        process = cluster.get_processes()[name]
        os.kill(process["pid"], signal.SIGKILL)
        wait_until(lambda: has_exited(process["pid"]), f"{name} exits")
        shutil.rmtree(process["data_directory"])
        cluster.start(name)
    assert cluster.read_volume("disk", MIB) == data
    cluster.wait_until_healthy()
    assert None not in get_pids(cluster).values()


def test_etcd_member_waits_until_its_port_is_released(cluster):
    process = cluster.get_processes()["etcd-2"]
    arguments = Path(f"/proc/{process['pid']}/cmdline").read_text()
    host, port = re.search(r"--listen-peer-urls[=\0]https://([\d.]+):(\d+)", arguments).groups()
    cluster.kill("etcd-2")
    shutil.rmtree(process["data_directory"])
    holder = socket.create_server((host, int(port)))
    threading.Timer(0.5, holder.close).start()
    cluster.start("etcd-2")
    cluster.wait_until_healthy()
    assert None not in get_pids(cluster).values()


def test_down_and_up_keep_the_data_and_copy_nothing(cluster):
    data = os.urandom(8 * MIB)
    cluster.create_volume("disk")
    cluster.write_volume("disk", data)
    cluster.down()
    cluster.up()
    assert cluster.read_volume("disk", len(data)) == data
    cluster.wait_until_healthy()
    recopy = cluster.get_status()["recopy"]
    assert (recopy["replay_bytes"], recopy["full_copy_bytes"]) == (0, 0)


def test_concurrent_clusters_do_not_interfere(create_cluster, scratch_directory):
    def create(name):
        return create_cluster("--servers", 3, directory=scratch_directory / name)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        first, same_as_first, second = executor.map(create, ["a", "a", "b"])
    first.create_volume("only-in-first")
    assert len(same_as_first.run_json("volume", "list")) == 1
    assert second.run_json("volume", "list") == []


def test_directory_may_be_relative_long_and_contain_spaces(create_cluster, scratch_directory):
    name = "with 'spaces' and \"quotes\" " + "x" * 100
    cluster = create_cluster("--servers", 3, directory=scratch_directory / name)
    result = run_buddy("cluster", "up", "--dir", name, cwd=scratch_directory)
    assert "Started 0 of" in result.stdout
    assert "Unix socket" in result.stderr
    cluster.create_volume("disk", "1M")
    (scratch_directory / "link").symlink_to(cluster.socket)
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///disk?socket={scratch_directory}/link")
    assert handle.get_size() == MIB


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run without root")
def test_cluster_needs_no_root(create_cluster, scratch_directory):
    shutil.chown(scratch_directory, "nobody")
    executable = shutil.copy(BUDDY, scratch_directory)
    cluster = create_cluster(executable=executable, user="nobody", group="nogroup", cwd="/")
    cluster.create_volume("disk")
    cluster.write_volume("disk", SECTOR)


def test_start_reports_why_a_process_exited(create_cluster):
    cluster = create_cluster("--servers", 2, "--no-start")
    server = cluster.get_processes()["server-1"]
    with socket.create_server((server["host"], server["first_port"])):
        message = cluster.run_failing("cluster", "start", "--dir", cluster.directory, "server-1")
    assert f"{server['host']}:{server['first_port']}" in message and "in use" in message


def test_server_with_several_loops_refuses_to_orphan_a_store(create_cluster):
    cluster = create_cluster("--servers", 3, "--loops", 3, "--capacity", "30G")
    for server in cluster.get_servers().values():
        assert server["disk_count"] == 3
        assert 20 * GIB < server["capacity_bytes"] <= 30 * GIB
    cluster.run("volume", "create", "disk", "--count", 12, "--size", "1M")
    for index in range(12):
        cluster.write_volume(f"disk{index}", bytes([index]) * 4096)
    cluster.stop("server-1")
    for index in range(12):
        assert cluster.read_volume(f"disk{index}", 4096) == bytes([index]) * 4096

    topology = cluster.directory / "topology.toml"
    topology.write_text(topology.read_text().replace("loops = 3", "loops = 2"))
    message = cluster.run_failing("cluster", "start", "--dir", cluster.directory, "server-1")
    assert "loop-2.store" in message


def test_daemons_exit_cleanly_on_sigterm(cluster):
    for role, name in [("server", "server-1"), ("gateway", "gateway-1"),
                       ("controller", "controller-3")]:
        cluster.stop(name)
        config = cluster.directory / "config" / role / f"{name}.toml"
        with subprocess.Popen([BUDDY, role, "--config", config], stderr=subprocess.PIPE,
                              text=True) as daemon:
            assert any("daemon_started" in line for line in daemon.stderr)
            daemon.terminate()
            daemon.communicate(timeout=60)
            assert daemon.returncode == 0


@pytest.mark.parametrize("arguments, expected_text", [
    (["ps"], "not a cluster directory"),
    (["up", "--servers", "1"], "--servers 1"),
    (["up", "--servers", "many"], "'many'"),
    (["up", "--capacity", "1M"], "capacity"),
    (["up", "--set", "server.colour=blue"], "server.colour: unknown key"),
    (["up", "--set", "settings.recovery_policy=fast"], "'fast'"),
])
def test_invalid_arguments_create_no_cluster(scratch_directory, arguments, expected_text):
    result = run_buddy("cluster", *arguments, "--dir", scratch_directory, check=False)
    assert expected_text in get_error(result)
    assert list(scratch_directory.iterdir()) == []
