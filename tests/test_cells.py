"""A cluster of several cells, as its users see it."""

import contextlib
import json
import subprocess
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUDDY, KIB, SECTOR, Cluster, connect_uri, run_buddy, wait_until
from nbd_tools import get_refusal
from test_deployment import format_topology
from verified_load import VerifiedLoad

CELL_COUNT = 3
CELLS = range(CELL_COUNT)


@pytest.fixture
def cluster(create_cluster):
    """Three cells with one server in each zone."""
    return create_cluster("--cells", CELL_COUNT, "--servers", 3 * CELL_COUNT)


def get_cells(cluster):
    return {volume["name"]: volume["cell"] for volume in cluster.run_json("volume", "list")}


def fetch_text(address, path):
    with urllib.request.urlopen(f"http://{address}/{path}", timeout=10) as response:
        return response.read().decode()


def count_used_cells(cluster):
    address = cluster.get_processes()["gateway-1"]["metrics_address"]
    return next(float(line.split()[1]) for line in fetch_text(address, "metrics").splitlines()
                if line.startswith("buddy_client_used_cells"))


def test_one_gateway_serves_the_volumes_of_all_cells(cluster):
    for cell in CELLS:
        assert cluster.create_volume(f"disk{cell}", "64M", "--cell", cell)["cell"] == cell
    for cell in CELLS:
        uri = cluster.get_uri(f"disk{cell}")
        subprocess.run(["qemu-io", "-f", "raw", "-c", f"write -P {cell + 1} 0 1M", "-c",
                        f"read -P {cell + 1} 0 1M", uri], check=True, capture_output=True)
        assert count_used_cells(cluster) == cell + 1
    jobs = [argument for cell in CELLS
            for argument in (f"--name=job{cell}", f"--uri={cluster.get_uri(f'disk{cell}')}")]
    subprocess.run(["fio", "--ioengine=nbd", "--rw=randwrite", "--offset=1M", "--size=2M",
                    "--verify=crc32c", "--verify_state_save=0", *jobs], check=True,
                   capture_output=True)
    listing = subprocess.run(["nbdinfo", "--list", "--json", "--no-content", cluster.get_uri("")],
                             check=True, capture_output=True).stdout
    assert [entry["export-name"] for entry in json.loads(listing)["exports"]] == [
        "disk0", "disk1", "disk2"]

    cluster.run("snapshot", "create", "disk2@base")
    assert cluster.run_json("volume", "clone", "disk2@base", "copy")["cell"] == 2
    assert cluster.read_byte("copy") == cluster.read_byte("disk2@base") == 3
    cluster.write_volume("disk2", SECTOR)
    cluster.run("volume", "rollback", "disk2@base")
    assert cluster.read_byte("disk2") == 3
    assert cluster.run_json("volume", "resize", "disk1", "--size", "+1M")["cell"] == 1

    # The name moves to another cell, and the earlier volume's endpoint does not follow it.
    endpoint = cluster.attach_volume("disk1")
    cluster.run("volume", "delete", "disk1", "--force")
    assert "does not exist" in cluster.run_failing("volume", "show", "disk1")
    cluster.create_volume("disk1", "64M", "--cell", 2)
    assert cluster.read_byte("disk1") == 0
    assert subprocess.run(["nbdinfo", cluster.get_uri(endpoint)], capture_output=True).returncode

    result = cluster.run_json("bench", "--count", 6, "--size", "1M", "--duration", "1s")
    assert result["wrong_reads"]["count"] == 0


def test_commands_cover_all_cells(cluster, scratch_directory):
    cluster.run("volume", "create", "disk", "--count", 12, "--size", "1M")
    cells = get_cells(cluster)
    assert list(cells) == sorted(f"disk{index}" for index in range(12))
    assert Counter(cells.values()) == {0: 4, 1: 4, 2: 4}
    assert "exists" in cluster.run_failing("volume", "create", "disk", "--count=13", "--size=1M")
    assert get_cells(cluster) == cells
    assert "has the cells 0, 1, 2" in cluster.run_failing("volume", "list", "--cell", 3)

    status = cluster.run_json("status", "--wait", "30s")
    assert (status["verdict"], status["volumes"]["healthy"]) == ("healthy", 12)
    assert [cell["up_server_count"] for cell in status["cells"]] == [3, 3, 3]
    assert [zone["server_count"] for zone in status["fleet"]["groups"]] == [3, 3, 3]
    assert Counter(process["role"] for process in status["processes"]) == {
        "controller": 9, "etcd": 9, "gateway": 1}
    servers = cluster.get_servers()
    assert {name: server["cell"] for name, server in servers.items()} == {
        name: entry["cell"] for name, entry in cluster.get_processes("server").items()}
    assert {volume["cell"] for volume in cluster.run_json(
        "volume", "list", "--server", "server-9")} == {2}
    assert cluster.run_json("server-admin", "maintenance", "server-9")["cell"] == 2
    cluster.run("server-admin", "activate", "server-9")
    volume = cluster.run_json("volume", "list", "--cell", 0)[0]
    assert "only within its cell 0" in cluster.run_failing(
        "volume", "move", volume["name"], "--from", volume["buddy"], "--to", "server-9")

    assert cluster.run_json("server-admin", "ok-to-stop", "--zone", "zone-1")["names"] == [
        "server-1", "server-4", "server-7"]
    cluster.run("server-admin", "ok-to-stop", "etcd-1", "etcd-2-cell-1", "--rack", "rack-1-3")
    refusal = cluster.run("server-admin", "ok-to-stop", "server-1", "etcd-1-cell-2",
                          "etcd-2-cell-2", check=False)
    assert refusal.returncode == 1 and "1 of 3 etcd processes" in refusal.stderr

    cluster.run("budget", "set", "--server", "7MiB/s")
    for cell in CELLS:
        budget = cluster.run_json("status", "--cell", cell)["budget"]
        assert budget["server_bytes_per_second"] == 7 * KIB * KIB
    wait_until(lambda: [round(entry["zone_share"], 2) for entry in cluster.run_json(
        "budget", "show")["cells"]] == [0.33] * len(CELLS), "the cells have equal shares")
    assert cluster.run("budget", "show").stdout.count("33.3%") == len(CELLS)
    key_file = scratch_directory / "viewer.key"
    cluster.run("key", "create", "viewer", "--role", "read-only", "--output", key_file)
    viewer_config = scratch_directory / "viewer.toml"
    viewer_config.write_text(cluster.config.read_text().replace("config/cluster", "viewer"))
    run_buddy("status", "--cell", 2, config=viewer_config)
    cluster.run("key", "revoke", "viewer")
    assert run_buddy("status", "--cell", 2, config=viewer_config, check=False).returncode == 1
    cluster.run("key", "rotate")
    cluster.run("upgrade", "finalize")
    assert {entry["role"]: entry["process_count"] for entry in cluster.run_json(
        "upgrade", "status")["versions"]} == {"controller": 9, "etcd": 9, "gateway": 1, "server": 9}
    assert cluster.run_json("vouch", "--dry-run")["disks"] == []

    dashboard = cluster.get_processes()["controller-2-cell-1"]["dashboard_address"]
    summary = json.loads(fetch_text(dashboard, "api/summary"))
    assert (summary["status"]["volumes"]["healthy"], len(summary["servers"])) == (12, 9)
    assert len(json.loads(fetch_text(dashboard, "api/volumes?name=disk1"))["volumes"]) == 3

    # A file from before the further cells does not pass cell 0 off as the cluster.
    outdated_config = cluster.directory / "outdated.toml"
    outdated_config.write_text(cluster.config.read_text().partition("[[cluster.cell]]")[0])
    for command in (["status"], ["volume", "list"], ["volume", "detach", "disk11", "test"],
                    ["server-admin", "ok-to-stop", "--zone", "zone-1"]):
        result = run_buddy(*command, config=outdated_config, check=False)
        assert result.returncode == 1 and "no [[cluster.cell]] with the number" in result.stderr


def test_concurrent_creations_in_different_cells_give_each_name_one_volume(cluster):
    def create(attempt):
        name, cell = attempt
        return cluster.run("volume", "create", name, "--size", "1M", "--cell", cell, check=False)

    attempts = [(f"disk{index}", cell) for index in range(15) for cell in CELLS]
    with ThreadPoolExecutor(3 * CELL_COUNT) as pool:
        results = dict(zip(attempts, pool.map(create, attempts)))
    winners = sorted(attempt for attempt, result in results.items() if result.returncode == 0)
    assert [name for name, _ in winners] == sorted({name for name, _ in attempts})
    assert [(volume["name"], volume["cell"])
            for volume in cluster.run_json("volume", "list")] == winners


def test_cluster_of_one_cell_gains_a_cell_under_load(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("old")
    gateway_pid = cluster.get_processes()["gateway-1"]["pid"]
    with VerifiedLoad(cluster, ["old"]):
        cluster.up("--cells", 2, "--servers", 6)
        assert "exists" in cluster.run_failing("volume", "create", "old", "--size", "1M")
        assert cluster.run("volume", "create", "old", "--size", "1M", "--cell", 1,
                           check=False).returncode == 1
        cluster.create_volume("new", "64M", "--cell", 1)
        cluster.write_volume("new", SECTOR)
        assert cluster.read_volume("new", len(SECTOR)) == SECTOR
    assert get_cells(cluster) == {"old": 0, "new": 1}
    assert cluster.get_processes()["gateway-1"]["pid"] == gateway_pid
    wait_until(lambda: cluster.get_status()["verdict"] == "healthy", "the cluster is healthy")
    assert "only adds cells" in cluster.run_failing(
        "cluster", "up", "--dir", cluster.directory, "--cells", 1)


def test_generated_deployment_serves_a_gateway_without_self_attach(scratch_directory):
    """Each host has a rack in each of two cells, and the gateway's key opens only its volumes."""
    text = format_topology(scratch_directory)
    for entry in text.split("[[server]]")[1:]:
        location = entry.partition("rack")[0]
        text += f'[[server]]{location}rack = "second"\n'
    topology = scratch_directory / "topology.toml"
    topology.write_text(f"cell_count = 2\nindependent_servers = true\n{text}")
    cluster = Cluster(scratch_directory / "output")
    processes = cluster.run_json("init", topology, "--output", cluster.directory)
    assert (cluster.directory / "cells.txt").read_text().startswith("a/a1 0\na/second 1\n")
    with contextlib.ExitStack() as stack:
        for process in processes:
            if process["role"] == "etcd":
                run_buddy("etcd", "--authorize-bootstrap", "--config", process["config"])
            daemon = stack.enter_context(
                subprocess.Popen([BUDDY, process["role"], "--config", process["config"]]))
            stack.callback(daemon.kill)
        wait_until(lambda: "9 of 9 up" in cluster.run("status", check=False).stdout,
                   "every server registers")
        for name in ("disk", "other"):
            cluster.create_volume(name, "1M", "--cell", 1)
        uri = cluster.run_json("volume", "attach", "disk", "--name", "vm")["uri"]
        with connect_uri(uri) as handle:
            handle.pwrite(SECTOR, 0)
        for name in ("disk", "other"):
            cluster.run("snapshot", "create", f"{name}@first")
        socket_path = scratch_directory / "nbd.sock"
        with connect_uri(f"nbd+unix:///disk@first?socket={socket_path}") as handle:
            assert handle.pread(len(SECTOR), 0) == SECTOR
        assert "not attached" in get_refusal(f"nbd+unix:///other@first?socket={socket_path}")
