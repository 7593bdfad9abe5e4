"""Upgrades a local cluster and rotates its keys, while its servers and leaders are killed."""

import concurrent.futures
import itertools
import os
import random
import struct
import time
from pathlib import Path

from harness import BUDDY, NEXT_BUDDY, REPOSITORY, Cluster, wait_until

PREVIOUS_BUDDY = Path(os.environ.get("BUDDY_PREVIOUS_EXECUTABLE",
                                     REPOSITORY / "build/previous-release/buddy"))
FAST_RETURN = ("--set", "settings.hold_down_seconds=1", "--set", "settings.max_hold_down_seconds=1")


def list_stores(cluster):
    return sorted(cluster.directory.glob("data/server-*/loop-0.store"))


def read_store_formats(cluster):
    """Returns the format versions in the stores' first superblocks."""
    formats = set()
    for path in list_stores(cluster):
        with path.open("rb") as store:
            formats.add(struct.unpack("<12xI", store.read(16))[0])
    return formats


def list_executables(cluster, *roles):
    return {os.readlink(f"/proc/{process['pid']}/exe") for role in roles
            for process in cluster.get_processes(role).values()}


def count_log_lines(cluster, role, text):
    return sum(path.read_text().count(text) for path in cluster.directory.glob(f"logs/{role}-*"))


def restart_cluster(cluster, executable, *arguments):
    return cluster.run("cluster", "restart", "--dir", cluster.directory,
                       "--executable", executable, *arguments, check=False)


def get_leader(cluster, cell):
    return cluster.run_json("status", "--cell", cell)["control"]["leader"]


def choose_server(cluster, cell):
    return random.choice([name for name, process in cluster.get_processes("server").items()
                          if process["cell"] == cell])


def kill_server_and_leader(cluster, delay_range_seconds=(1, 6)):
    """Kills both in each cell. They start again with the executable of `cluster`."""
    cells = list({process["cell"] for process in cluster.get_processes("server").values()})
    random.shuffle(cells)
    for cell, get_name in itertools.product(cells, (get_leader, choose_server)):
        time.sleep(random.uniform(*delay_range_seconds))
        name = get_name(cluster, cell)
        cluster.kill(name)
        cluster.start(name)


def roll_out_during_kills(cluster, executable):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        kills = pool.submit(kill_server_and_leader,
                            Cluster(cluster.directory, executable=executable))
        result = restart_cluster(cluster, executable)
        kills.result()
    if result.returncode != 0:
        # The command stops if a process that it has just started is killed.
        assert "has exited" in result.stderr
        assert restart_cluster(cluster, executable).returncode == 0
    assert list_executables(cluster, "controller", "server", "gateway") == {
        str(executable.resolve())}


def upgrade_during_kills(cluster, check_clients, old_executable=BUDDY, new_executable=NEXT_BUDDY):
    """Upgrades, goes back, upgrades again and finalizes."""
    upgraded = Cluster(cluster.directory, executable=new_executable)
    version = cluster.get_status()["cluster_version"]
    [store_format] = read_store_formats(cluster)
    for step, executable in {"upgrade": new_executable, "downgrade": old_executable,
                             "second upgrade": new_executable}.items():
        roll_out_during_kills(cluster, executable)
        assert cluster.get_status()["cluster_version"] == version
        assert read_store_formats(cluster) == {store_format}
        check_clients(step)
    assert restart_cluster(cluster, old_executable, "gateway-1").returncode == 0
    assert "not supported by gateway-1" in upgraded.run_failing("upgrade", "finalize")
    assert count_log_lines(cluster, "controller", "test_report_received") == 0

    assert restart_cluster(cluster, new_executable, "gateway-1").returncode == 0
    error = cluster.run_failing("upgrade", "finalize")
    assert "upgrade this command" in error, error
    assert upgraded.run_json("upgrade", "status")["outdated_processes"] == []
    assert upgraded.run_json("upgrade", "finalize")["cluster_version"] == version + 1
    kill_server_and_leader(upgraded)
    wait_until(lambda: read_store_formats(cluster) == {store_format + 1}, "the conversions")
    if new_executable == NEXT_BUDDY:
        assert count_log_lines(cluster, "controller", "test_report_received") >= len(
            list_stores(cluster))
    check_clients("finalization")


def rotate_keys_during_kills(cluster, check_clients):
    cluster.wait_until_healthy()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        kills = pool.submit(kill_server_and_leader, cluster, (0, 1))
        generation = cluster.run_json("key", "rotate")["generation"]
        while not kills.done():
            generation += 1
            assert cluster.run_json("key", "rotate")["generation"] == generation
        kills.result()
    check_clients("rotation")
