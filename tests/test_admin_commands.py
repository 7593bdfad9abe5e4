"""The administrative commands: results, output formats and errors."""

import json
import shutil

import pytest

from harness import GIB, MIB, get_error, run_buddy


@pytest.mark.shared_cluster
def test_volume_life_cycle(cluster):
    cluster.run("volume", "create", "list", "--size", "1G")
    volume = cluster.get_volume("list")
    assert (volume["name"], volume["size_bytes"]) == ("list", GIB)
    assert (volume["state"], volume["retained"]) == ("healthy", [])
    assert isinstance(volume["epoch"], int)
    servers = cluster.get_processes("server")
    assert servers[volume["primary"]]["zone"] != servers[volume["buddy"]]["zone"]
    assert volume["primary"] in cluster.run("volume", "show", "list").stdout

    assert cluster.create_volume("decimal", "1GB")["size_bytes"] == 10**9
    cluster.run("volume", "create", "bulk", "--count", 30, "--size", "1M")
    names = {entry["name"] for entry in cluster.run_json("volume", "list")}
    assert names == {"list", "decimal", *(f"bulk{index}" for index in range(30))}
    assert len(cluster.run("volume", "list").stdout.splitlines()) == 33
    assert cluster.run_json("volume", "list", "--state", "degraded") == []
    assert cluster.get_status()["volumes"] == {"healthy": 32, "degraded": 0, "unavailable": 0}

    cluster.run("volume", "delete", "list")
    for arguments, expected_text in [
        (["volume", "show", "list"], "list"),
        (["volume", "delete", "list"], "list"),
        (["volume", "create", "bulk7", "--size", "1M"], "bulk7"),
        (["volume", "create", "a/b", "--size", "1M"], "a/b"),
        (["volume", "create", "odd", "--size", "1000"], "1000"),
        (["volume", "create", "huge", "--size", "60T"], "huge"),
        (["volume", "resize", "decimal", "--size", "1M"], "decimal"),
        (["server-admin", "drain", "server-99"], "server-99"),
        (["settings", "set", "colour=blue"], "colour"),
        (["settings", "set", "space_floor_percent=200"], "200"),
        (["budget", "set"], "--server"),
    ]:
        assert expected_text in cluster.run_failing(*arguments)


@pytest.mark.shared_cluster
def test_global_options_work_in_any_position(cluster):
    config = ["--config", cluster.config]
    for arguments in ([*config, "--json", "budget", "show"], ["budget", *config, "--json", "show"],
                      ["budget", "show", "--json", f"--config={cluster.config}"]):
        assert "server_bytes_per_second" in json.loads(run_buddy(*arguments).stdout)


@pytest.mark.quick
def test_settings_survive_the_loss_of_the_leader(cluster):
    zone_budget = cluster.run_json("budget", "show")["zone_bytes_per_second"]
    cluster.run("budget", "set", "--server", "10MiB/s", "--rack", "0")
    cluster.run("settings", "set", "server_wait_seconds=5m", "recovery_policy=wait_for_buddy")
    leader = cluster.get_status()["control"]["leader"]
    cluster.pause(leader)

    budget = cluster.run_json("budget", "show")
    assert [budget[f"{scope}_bytes_per_second"] for scope in ("server", "rack", "zone")] == [
        10 * MIB, 0, zone_budget]
    assert "paused" in cluster.run("budget", "show").stdout
    settings = cluster.run_json("settings", "show")
    assert (settings["server_wait_seconds"], settings["recovery_policy"]) == (300, "wait_for_buddy")
    assert cluster.get_status()["control"]["leader"] != leader


def test_unusable_cluster_gets_a_clear_error(cluster, create_cluster):
    gateway_config = cluster.directory / "config/gateway/gateway-1.toml"
    assert "has the role gateway" in cluster.run_failing("status", "--config", gateway_config)

    stopped = create_cluster("--no-start")
    controller = stopped.get_processes()["controller-1"]
    assert f"{controller['host']}:{controller['first_port']}" in stopped.run_failing("status")

    shutil.copy(stopped.directory / "config/cluster.key", cluster.directory / "config")
    assert "key" in cluster.run_failing("status")


@pytest.mark.parametrize("arguments, expected_text", [
    (["status"], "BUDDY_CONFIG"),
    (["status", "--config", "/nonexistent/cluster.toml"], "/nonexistent/cluster.toml"),
    (["volume", "create", "disk"], "--size"),
    (["volume", "create", "disk", "--size", "1Q"], "'1Q'"),
    (["volume", "shrink", "disk"], "unknown command 'shrink'"),
    (["budget", "set", "--server", "fast"], "'fast'"),
])
def test_usage_error_is_one_line(arguments, expected_text):
    assert expected_text in get_error(run_buddy(*arguments, check=False))
