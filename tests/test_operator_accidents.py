"""Accidents around the runbook's procedures."""

import os
import subprocess

from harness import BUDDY, MIB, SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool


@known_bug("a quarantined store is neither reported nor subtracted from the capacity")
def test_quarantined_store_is_reported_or_lowers_the_capacity(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.disable_latency_feedback()
    name = cluster.create_volume("disk", "8M")["buddy"]
    cluster.write_volume("disk", os.urandom(8 * MIB))
    capacity_bytes = cluster.get_servers()[name]["capacity_bytes"]
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.run("server-admin", "remove", name, check=False).returncode == 0,
               f"{name} is removed")
    cluster.stop(name)
    cluster.wait_until_healthy()
    cluster.start(name)
    wait_until(lambda: list(cluster.directory.glob(f"data/{name}/*.quarantined-*")),
               f"{name} has quarantined its store")
    cluster.run("server-admin", "activate", name)
    wait_until(lambda: cluster.get_servers()[name]["state"] == "up", f"{name} has rejoined")
    with check_known_bug():
        wait_until(lambda: "quarantined" in cluster.run("status", check=False).stdout
                   or cluster.get_servers()[name]["capacity_bytes"] < capacity_bytes,
                   "the status or the capacity shows the quarantined store", timeout_seconds=5)


def test_wait_fails_while_a_volume_has_both_members_in_one_zone(create_cluster):
    cluster = create_cluster("--servers", 4)
    cluster.run("budget", "set", "--server", 0)  # Postpones the move to another zone.
    other_zone_servers = ("server-2", "server-3")
    cluster.stop(*other_zone_servers)
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 2, "two servers are up")
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    cluster.start(*other_zone_servers)
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 4, "every server is up")
    result = cluster.run("status", "--wait", 5, "--json", check=False)
    assert result.returncode != 0 or "volumes_in_one_zone" not in result.stdout
    cluster.run("budget", "set", "--server", "100M")
    assert "volumes_in_one_zone" not in cluster.run("status", "--wait", 180, "--json").stdout


def start_control_hosts(cluster, hosts, addresses):
    """Returns the etcd processes. Each listens only on its address, because they share ports."""
    hosts.write_text("".join(f"{address} control-{number}.test\n"
                             for number, address in enumerate(addresses, 1)))
    members = []
    for number, address in enumerate(addresses, 1):
        generated = cluster.directory / f"config/etcd/etcd-{number}.toml"
        config = generated.with_suffix(".bound")
        config.write_text(generated.read_text().replace(
            "[etcd]\n", f'[etcd]\nclient_listen_address = "{address}:7020"\n'
            f'peer_listen_address = "{address}:7021"\n').replace("0.0.0.0", address))
        members.append(subprocess.Popen([BUDDY, "etcd", "--config", config]))
    cluster.start(*cluster.get_processes("controller"))
    return members


def is_control_plane_healthy(cluster):
    return cluster.run("status", "--wait", 1, check=False).returncode == 0


def count_numeric_peers(cluster):
    return len({line.split("address=")[-1]
                for path in cluster.directory.glob("logs/controller-*.log")
                for line in path.read_text().splitlines() if "etcd_peer_address_added" in line})


@known_bug("etcd's numeric peer URLs lead to the wrong members", is_intermittent=True)
@in_private_namespaces
def test_etcd_restarts_after_its_hosts_have_exchanged_addresses(create_cluster, scratch_directory):
    run_tool("ip", "link", "set", "lo", "up")
    hosts = scratch_directory / "hosts"
    hosts.touch()
    run_tool("mount", "--bind", hosts, "/etc/hosts")
    text = '[defaults]\ndata_directory = "../../data/{name}"\n'
    for number in (1, 2, 3):
        run_tool("ip", "address", "add", f"10.9.0.{number}", "dev", "lo")
        text += f'[[controller]]\nhost = "control-{number}.test"\nzone = "zone-{number}"\n'
        text += f"port = {7200 + 10 * number}\n"
    text += '[[server]]\nhost = "127.0.0.1"\nzone = "a"\nrack = "a1"\ncount = 2\ncapacity = "1G"\n'
    cluster = create_cluster("--no-start")
    (cluster.directory / "topology.toml").write_text(text)
    cluster.up("--no-start")
    for name in cluster.get_processes("etcd"):  # A start generates the member's file.
        cluster.start(name)
        cluster.kill(name)
    members = start_control_hosts(cluster, hosts, ["10.9.0.1", "10.9.0.2", "10.9.0.3"])
    wait_until(lambda: is_control_plane_healthy(cluster), "every etcd member is up")
    wait_until(lambda: count_numeric_peers(cluster) == 3, "every member has a numeric peer URL")

    cluster.kill(*cluster.get_processes("controller"))
    for member in members:
        member.kill()
        member.wait()
    start_control_hosts(cluster, hosts, ["10.9.0.2", "10.9.0.3", "10.9.0.1"])
    with check_known_bug():
        wait_until(lambda: is_control_plane_healthy(cluster), "every etcd member is up again",
                   timeout_seconds=25)
