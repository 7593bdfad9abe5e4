"""The verdict of `buddy status`, and the figures of single volumes."""

import os
import shutil
import threading

import nbd
import pytest

from harness import KIB, MIB, SECTOR, run_buddy, wait_until
from namespaces import in_private_namespaces, run_tool
from partitions import get_hosts, start_partitionable_cluster
from verified_load import create_volumes


def get_findings(status):
    return {finding["code"]: finding["message"] for finding in status["findings"]}


def wait_for_findings(cluster, *codes):
    """Waits until the findings include `codes`, or until there is none. Returns the status."""
    def is_expected():
        status = cluster.get_status()
        findings = get_findings(status)
        return (findings.keys() >= set(codes) if codes else not findings) and status

    return wait_until(is_expected, f"the findings are {codes}")


def test_absent_controllers_etcd_members_and_gateways_are_named(cluster):
    version = run_buddy("--version").stdout.split()[1]
    status = cluster.get_status()
    assert (status["verdict"], status["findings"], status["warnings"]) == ("healthy", [], [])
    wait_until(lambda: f"6 of 6 up; version {version}\n" in cluster.run("status").stdout,
               "every server has reported its version")
    assert {(process["role"], process["version"]) for process in status["processes"]
            if process["role"] != "etcd"} == {("controller", version), ("gateway", version)}

    standbys = [name for name in cluster.get_processes("controller")
                if name != status["control"]["leader"]]
    cluster.kill(*standbys, "etcd-2", "gateway-1")

    # If etcd-2 has led, the other members rightly report an error until they have elected a leader.
    def has_only_expected_findings():
        status = cluster.get_status()
        codes = get_findings(status).keys()
        return codes == {"controllers_down", "etcd_down", "gateways_down"} and status

    status = wait_until(has_only_expected_findings, "only the killed processes are reported")
    findings = get_findings(status)
    assert status["verdict"] == "warning"
    assert findings["controllers_down"].endswith(", ".join(standbys))
    assert findings["etcd_down"].endswith(": etcd-2")
    assert findings["gateways_down"].endswith(": gateway-1")

    cluster.kill(status["control"]["leader"])
    cluster.start(*cluster.get_processes("controller"), "etcd-2")
    wait_for_findings(cluster, "no_gateway")
    cluster.start("gateway-1")
    wait_for_findings(cluster)

    cluster.kill("etcd-1", "etcd-3")
    wait_until(lambda: "etcd-3: " in cluster.run("status", check=False).stderr,
               "the error names the absent member")


def test_volumes_in_one_zone_and_a_full_cluster_are_not_healthy(create_cluster):
    cluster = create_cluster("--servers", 4, "--capacity", "1G")
    cluster.kill("server-2", "server-3")
    cluster.create_volume("disk", "500M")
    findings = get_findings(wait_for_findings(cluster, "volumes_in_one_zone", "space_low"))
    assert all(name in findings["volumes_in_one_zone"] for name in ("disk", "server-1", "server-4"))
    assert findings["servers_down"].endswith("server-2 in zone-2, server-3 in zone-3")
    assert "space" in cluster.run_failing("volume", "create", "other", "--size", "500M")


@in_private_namespaces
def test_servers_without_controllers_do_not_count_as_unavailable(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6)
    names = create_volumes(cluster, 12)
    controllers = get_hosts(cluster, "controller")
    with network.drop_packets(get_hosts(cluster, "server", "zone-1"), controllers):
        def has_disconnected_servers():
            status = wait_for_findings(cluster, "servers_disconnected")
            return "servers_down" not in get_findings(status) and status

        status = wait_until(has_disconnected_servers, "peers vouch for both servers")
        assert "server-1 in zone-1" in get_findings(status)["servers_disconnected"]
        assert status["volumes"]["unavailable"] == 0 and status["volumes"]["degraded"] > 0
        assert cluster.get_servers()["server-4"]["state"] == "disconnected"
        for name in names:
            cluster.write_volume(name, SECTOR)
    wait_for_findings(cluster)

    with network.drop_packets(get_hosts(cluster, "server"), controllers):
        wait_until(lambda: cluster.get_status()["unknown_volume_count"] == 12, "no server is heard")
        assert "0 degraded, 0 unavailable, 12 unknown" in cluster.run("status").stdout
        assert cluster.get_status()["verdict"] == "critical"
        assert cluster.get_volume(names[0])["state"] == "unknown"


@in_private_namespaces
def test_stuck_copy_is_named_and_has_no_time_to_heal(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk")
    cluster.write_volume("disk", os.urandom(MIB))
    ports = ", ".join(str(server["fill_ports"][0])
                      for server in cluster.get_processes("server").values())
    run_tool("nft", "table inet fills { chain input { type filter hook input priority 0;"
             f"tcp dport {{ {ports} }} drop; }}; }}")
    cluster.kill(volume["buddy"])
    cluster.run("server-admin", "remove", volume["buddy"])

    status = wait_for_findings(cluster, "recovery_stuck")
    assert f"from {volume['primary']} to server-" in get_findings(status)["recovery_stuck"]
    assert status["recopy"]["seconds_to_heal"] is None
    assert cluster.get_volume("disk")["seconds_to_heal"] is None
    run_tool("nft", "delete table inet fills")
    wait_for_findings(cluster)


def test_top_finds_the_busy_volume(cluster):
    for name in ("busy", "large", "idle"):
        cluster.create_volume(name)
    cluster.write_volume("large", os.urandom(32 * MIB))
    is_finished = threading.Event()

    def write_continuously():
        with cluster.connect("busy") as handle:
            while not is_finished.wait(0.01):
                handle.pwrite(SECTOR * 16, 0)

    def find_busy_volume():
        volumes = cluster.run_json("volume", "top")
        return [volume["name"] for volume in volumes] == ["busy"] and volumes[0]

    writer = threading.Thread(target=write_continuously)
    writer.start()
    try:
        traffic = wait_until(find_busy_volume, "only one volume has traffic")["traffic"]
        assert "IOPS:" in cluster.run("volume", "show", "busy").stdout
    finally:
        is_finished.set()
        writer.join()
    assert 0 < traffic["writes_per_second"] <= 101 and traffic["reads_per_second"] == 0
    assert traffic["written_bytes_per_second"] == pytest.approx(
        traffic["writes_per_second"] * 8 * KIB, abs=1)
    assert 0 < traffic["mean_write_seconds"] <= traffic["max_latency_seconds"]
    assert traffic["mean_read_seconds"] is None

    def get_used_bytes():
        return [(volume["name"], volume["used_bytes"])
                for volume in cluster.run_json("volume", "top", "--sort", "used", "--count", 1)]

    wait_until(lambda: get_used_bytes() == [("large", 32 * MIB)], "the size is reported")
    wait_until(lambda: cluster.run_json("volume", "top") == [], "the volume is idle")
    assert cluster.get_volume("idle")["traffic"]["writes_per_second"] == 0
    volume = cluster.get_volume("idle")
    cluster.kill(volume["primary"], volume["buddy"])
    wait_until(lambda: cluster.get_volume("idle")["traffic"] is None, "the traffic is unknown")


def test_wrong_client_key_is_named_at_once(cluster, create_cluster):
    cluster.create_volume("disk")
    other = create_cluster("--no-start")
    shutil.copy(other.directory / "config/client.key",
                cluster.directory / "config/gateway/gateway-1.key")
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    with pytest.raises(nbd.Error):
        cluster.read_volume("disk", 512)
    log_path = cluster.directory / "logs/gateway-1.log"
    wait_until(lambda: "check its key_file" in log_path.read_text(), "the refusal is logged", 10)
    assert "error controller_key_mismatch" in log_path.read_text()
