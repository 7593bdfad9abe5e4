"""A member that still sends heartbeats, but serves late or not at all, is replaced."""

import subprocess

import pytest

from harness import wait_until
from namespaces import in_private_namespaces
from partitions import start_partitionable_cluster
from verified_load import VerifiedLoad, create_volumes

STALL_BOUND_SECONDS = 5


def list_volumes(cluster, server, *roles):
    return [volume["name"] for volume in cluster.run_json("volume", "list")
            if any(volume[role] == server for role in roles)]


def check_replacement(cluster, server, load):
    wait_until(lambda: not load.expected.keys() & list_volumes(cluster, server, "primary", "buddy"),
               f"{server} is a member of no loaded volume", 2 * STALL_BOUND_SECONDS)
    load.wait_for_progress()
    assert load.longest_stall_seconds < STALL_BOUND_SECONDS
    assert cluster.get_servers()[server]["state"] != "down"


def check_network_fault(create_cluster, role, inject_fault):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6)
    server = cluster.create_volume("disk")[role]
    with VerifiedLoad(cluster, ["disk"]) as load:
        with inject_fault(network, cluster.get_processes()[server]["host"]):
            check_replacement(cluster, server, load)


def drop_large_packets(network, host):
    return network.drop_large_packets(host, max_bytes=1000)


@in_private_namespaces
def test_primary_whose_port_drops_large_packets_is_replaced(create_cluster):
    check_network_fault(create_cluster, "primary", drop_large_packets)


@in_private_namespaces
def test_buddy_whose_port_drops_large_packets_is_replaced(create_cluster):
    check_network_fault(create_cluster, "buddy", drop_large_packets)


@in_private_namespaces
def test_late_primary_is_replaced(create_cluster):
    check_network_fault(create_cluster, "primary",
                        lambda network, host: network.delay_packets(host))


@pytest.mark.parametrize("role", ["primary", "buddy"])
def test_member_whose_disk_reads_but_hangs_on_writes_is_replaced(create_cluster, btrfs_file_system,
                                                                 role):
    _, mount_point = btrfs_file_system
    cluster = create_cluster("--servers", 3, "--no-start")
    cluster.link_data_directories(mount_point, "server-1")
    cluster.up()
    create_volumes(cluster, 12, "4M")
    with VerifiedLoad(cluster, [list_volumes(cluster, "server-1", role)[0]]) as load:
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        check_replacement(cluster, "server-1", load)
