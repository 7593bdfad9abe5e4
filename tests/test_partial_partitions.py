"""Partitions that leave a guest a path to only some of the pairs that the servers can form."""

import collections
import contextlib
import threading
import time

import nbd

from gateways import Gateway
from harness import MIB, SECTOR, connect_uri, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import ROUTER_ADDRESS, apply_rules
from verified_load import create_volumes

STALL_BOUND_SECONDS = 5


def connect_volumes(cluster, names):
    """Returns a handle of each volume that has written to it."""
    handles = {name: cluster.open_export(name) for name in names}
    for handle in handles.values():
        handle.pwrite(SECTOR, 0)
    return handles


def list_stalled_volumes(handles, data):
    """Writes to all volumes at once, and returns those that miss the stall bound."""
    deadline = time.monotonic() + STALL_BOUND_SECONDS
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    cookies = {name: handle.aio_pwrite(buffer, 0) for name, handle in handles.items()}
    while cookies and time.monotonic() < deadline:
        for name in list(cookies):
            handles[name].poll(0)
            if handles[name].aio_command_completed(cookies[name]):
                del cookies[name]
        time.sleep(0.002)
    return list(cookies)


@in_private_namespaces
def test_idle_guest_keeps_a_primary_when_the_buddy_loses_both(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6)
    handles = connect_volumes(cluster, create_volumes(cluster, 48, "4M"))
    pairs = collections.Counter((volume["primary"], volume["buddy"])
                                for volume in cluster.run_json("volume", "list"))
    primary, buddy = (cluster.get_processes()[name]["host"] for name in pairs.most_common(1)[0][0])
    time.sleep(2)  # The channels are idle after 1 s.
    with network.drop_packets({buddy}, {primary} | get_hosts(cluster, "gateway")):
        time.sleep(2)  # An idle pair waits 0.5 s for its link.
        stalled_names = list_stalled_volumes(handles, SECTOR)
    assert not stalled_names


@in_private_namespaces
def test_guests_write_while_the_zone_of_the_leader_receives_no_large_packets(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 9)
    handles = connect_volumes(cluster, create_volumes(cluster, 150, "4M"))
    leader = cluster.get_processes()[cluster.get_status()["control"]["leader"]]
    inside_hosts = get_hosts(cluster, zone=leader["zone"]) - get_hosts(cluster, "gateway")
    host_set = f"{{ {', '.join(inside_hosts)} }}"
    with apply_rules(f"ip saddr != {host_set} ip daddr {host_set} ip length > 1400 drop;"):
        end_time = time.monotonic() + 2 * STALL_BOUND_SECONDS
        stalled_names = []
        while not stalled_names and time.monotonic() < end_time:
            stalled_names = list_stalled_volumes(handles, 8 * SECTOR)
            time.sleep(0.25)
    assert not stalled_names


@contextlib.contextmanager
def read_continuously(handle):
    stop_event = threading.Event()

    def read_blocks():
        while not stop_event.wait(0.005):
            handle.pread(len(SECTOR), 0)

    thread = threading.Thread(target=read_blocks, daemon=True)
    thread.start()
    yield
    stop_event.set()
    thread.join()


@in_private_namespaces
def test_snapshot_reader_does_not_move_the_primary_away_from_the_guest(create_cluster):
    cluster, network = start_partitionable_cluster(
        create_cluster, "--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    handles = connect_volumes(cluster, ["disk"])
    cluster.run("snapshot", "create", "disk@monday")
    volume = cluster.get_volume("disk")
    processes = cluster.get_processes()
    primary, buddy = (processes[volume[role]]["host"] for role in ("primary", "buddy"))
    (guest_host,) = get_hosts(cluster, "gateway")
    data = b"a" * MIB  # It takes 1.4 s on the guest's link.
    with (Gateway(cluster) as gateway, connect_uri(gateway.get_uri("disk@monday")) as reader,
          network.limit_rate(guest_host, "6mbit")):
        reader.pread(len(SECTOR), 0)
        wait_until(lambda: not list_stalled_volumes(handles, data), "the guest writes")
        with (read_continuously(reader),
              apply_rules(f"ip saddr {guest_host} ip daddr {buddy} drop;"
                          f"ip saddr {ROUTER_ADDRESS} ip daddr {primary} drop;"
                          f"ip saddr {primary} ip daddr {ROUTER_ADDRESS} drop;")):
            is_stalled = any(list_stalled_volumes(handles, data) for _ in range(6))
    assert not is_stalled
