"""Clusters whose hosts have names, with nameservers of the test's own."""

import signal
import socket
import subprocess
import time

from harness import GATEWAY_NAME, SECTOR, wait_until
from namespaces import in_private_namespaces, run_tool
from nbd_tools import try_write

# One host has only an IPv6 address.
ADDRESSES = {"a": "10.9.0.1", "b": "fd00::2", "c": "10.9.0.3"}
NAMESERVERS = ["127.0.0.53", "127.0.0.54"]
ETCD_PEER_PORTS = "{ 7121, 7221, 7321 }"
VOLUME_NAMES = [f"volume-{index}" for index in range(12)]


def start_nameservers(directory):
    run_tool("ip", "link", "set", "lo", "up")
    for address in ADDRESSES.values():
        run_tool("ip", "address", "add", address, "dev", "lo")
    # etcd gives up on a connection before the resolver turns to the second nameserver.
    (directory / "resolv.conf").write_text(
        "".join(f"nameserver {address}\n" for address in NAMESERVERS) + "options timeout:2\n")
    run_tool("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    records = [f"--host-record={role}-{zone}.test,{address}"
               for zone, address in ADDRESSES.items() for role in ("control", "store1", "store2")]
    nameservers = [
        subprocess.Popen(["dnsmasq", "--no-daemon", "--conf-file=", "--no-resolv", "--no-hosts",
                          "--local=/#/", "--bind-interfaces", f"--listen-address={address}",
                          *records]) for address in NAMESERVERS]
    wait_until(lambda: subprocess.run(["getent", "hosts", "control-a.test"]).returncode == 0,
               "a nameserver answers")
    return nameservers


def configure_cluster(create_cluster):
    text = '[defaults]\ndata_directory = "../../data/{name}"\n[defaults.server]\ncapacity = "1G"\n'
    for number, zone in enumerate(ADDRESSES, 1):
        port = 7000 + 100 * number
        text += f'[[controller]]\nhost = "control-{zone}.test"\nzone = "{zone}"\nport = {port}\n'
        text += f"etcd.port = {port + 20}\n"
        for index in (1, 2):
            text += f'[[server]]\nhost = "store{index}-{zone}.test"\nzone = "{zone}"\n'
            text += f'rack = "{zone}1"\nport = {port + 40 + 10 * index}\n'
    cluster = create_cluster("--no-start")
    text += f'[[gateway]]\nhost = "127.0.0.1"\nlisten = ["unix:{cluster.socket}"]\n'
    text += f'name = "{GATEWAY_NAME}"\n'
    (cluster.directory / "topology.toml").write_text(text)
    return cluster


def count_numeric_peers(cluster):
    lines = [line for path in cluster.directory.glob("logs/controller-*.log")
             for line in path.read_text().splitlines() if "etcd_peer_address_added" in line]
    return len({line.split("address=")[-1] for line in lines})


def wait_for_numeric_peers(cluster):
    wait_until(lambda: count_numeric_peers(cluster) == 3,
               "every etcd member has a numeric peer URL")


def start_cluster(create_cluster):
    cluster = configure_cluster(create_cluster)
    cluster.up()
    for name in VOLUME_NAMES:
        cluster.create_volume(name, "1M")
    wait_for_numeric_peers(cluster)
    return cluster


def get_zone_processes(cluster, zone):
    return [name for name, process in cluster.get_processes().items() if process["zone"] == zone]


def get_leader_zone(cluster):
    return cluster.get_processes()[cluster.get_status()["control"]["leader"]]["zone"]


def reset_etcd_peer_connections():
    rules = "".join(f"tcp {field} {ETCD_PEER_PORTS} reject with tcp reset;"
                    for field in ("sport", "dport"))
    run_tool("nft", "table inet reset_peers { chain input { type filter hook input priority 0;"
             f"{rules} }}; }}")
    time.sleep(2)  # Each Raft stream sends a keepalive within this time.
    run_tool("nft", "delete table inet reset_peers")


@in_private_namespaces
def test_peer_urls_do_not_change_while_a_member_may_join(create_cluster, scratch_directory):
    """A joining etcd exits if the peer URLs differ from those that its launcher has listed."""
    start_nameservers(scratch_directory)
    cluster = configure_cluster(create_cluster)
    cluster.up("--no-start")
    cluster.start(*cluster.get_processes("etcd"))
    time.sleep(3)  # Each member publishes its client address.
    cluster.kill("etcd-2")
    cluster.start(*cluster.get_processes("controller"))
    cluster.get_status()
    time.sleep(2)  # Each controller polls the members within this time.
    assert count_numeric_peers(cluster) == 0
    cluster.start("etcd-2")
    wait_for_numeric_peers(cluster)


@in_private_namespaces
def test_failover_without_any_nameserver(create_cluster, scratch_directory):
    """The gateway has not connected to any server yet, and etcd must connect again."""
    nameservers = start_nameservers(scratch_directory)
    cluster = start_cluster(create_cluster)
    lost_names = get_zone_processes(cluster, get_leader_zone(cluster))
    for nameserver in nameservers:
        nameserver.send_signal(signal.SIGSTOP)
    reset_etcd_peer_connections()
    cluster.kill(*lost_names)
    for name in VOLUME_NAMES:
        # A new process, such as `volume attach`, could not resolve the controllers' names.
        assert try_write(cluster.get_uri(name), 0x11)
        assert cluster.read_byte(name) == 0x11


@in_private_namespaces
def test_etcd_restarts_without_the_first_nameserver(create_cluster, scratch_directory):
    """The restarted member is needed for a majority, and knows no address."""
    nameservers = start_nameservers(scratch_directory)
    cluster = start_cluster(create_cluster)
    lost_zone = get_leader_zone(cluster)
    member = next(name for name, process in cluster.get_processes("etcd").items()
                  if process["zone"] != lost_zone)
    nameservers[0].send_signal(signal.SIGSTOP)
    cluster.kill(member, *get_zone_processes(cluster, lost_zone))
    cluster.start(member)
    cluster.run("vouch", member)
    for name in VOLUME_NAMES:
        cluster.write_volume(name, SECTOR)


@in_private_namespaces
def test_second_address_is_used_if_the_first_drops_packets(create_cluster, scratch_directory):
    run_tool("ip", "link", "set", "lo", "up")
    records = ""
    for number, zone in enumerate(ADDRESSES, 1):
        for address in (f"fd00::{number}", f"10.9.0.{number}"):
            run_tool("ip", "address", "add", address, "dev", "lo")
            records += "".join(f"{address} {role}-{zone}.test\n"
                               for role in ("control", "store1", "store2"))
    (scratch_directory / "hosts").write_text(records)
    run_tool("mount", "--bind", scratch_directory / "hosts", "/etc/hosts")
    assert socket.getaddrinfo("control-a.test", 0)[0][0] == socket.AF_INET6
    run_tool("nft", "table ip6 loss { chain input { type filter hook input priority 0; drop; }; }")
    cluster = configure_cluster(create_cluster)
    cluster.up()
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR
