"""One client takes no queue or thread from the others."""

import subprocess
import time

import nbd
import pytest

from gateways import Gateway
from harness import GATEWAY_NAME, MIB, SECTOR
from known_bugs import check_known_bug, expensive, known_bug
from namespaces import in_private_namespaces, run_tool
from nbd_tools import start_tool
from packet_delays import PacketDelay, needs_packet_delays
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS
from scripted_guest import ScriptedGuest
from timed_export import TimedExport, list_stalled_writers
from verified_load import create_volumes
from vhost_user import attach_socket


@needs_packet_delays
@known_bug("all clients share a volume's 512 request slots", is_intermittent=True)
@in_private_namespaces
def test_many_readers_cause_no_swap_of_roles(create_cluster, exit_stack):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 2)
    cluster.create_volume("disk")
    # The delay between the members keeps the reads in the primary, as a slow disk would.
    PacketDelay(get_hosts(cluster, "server"), round_trip_seconds=0.05)
    writers = {"disk": TimedExport(cluster, "disk")}
    gateways = [exit_stack.enter_context(Gateway(cluster, name=f"host-{index}"))
                for index in range(6)]
    list_stalled_writers(writers, duration_seconds=1)
    first_count = cluster.get_status()["control"]["commit_count"]
    for gateway in gateways:
        exit_stack.enter_context(start_tool(
            "fio", "--name=reader", "--ioengine=nbd", "--thread", "--rw=randread", "--bs=4k",
            "--iodepth=256", f"--uri={gateway.get_uri('disk+ro')}", "--time_based", "--runtime=60",
            stdout=subprocess.DEVNULL))
    assert list_stalled_writers(writers, duration_seconds=10) == []
    commit_count = cluster.get_status()["control"]["commit_count"] - first_count
    with check_known_bug():
        assert commit_count < 3


@expensive
@known_bug("an event loop unmaps the guest's memory", is_intermittent=True)
@pytest.mark.shared_cluster
def test_killed_guest_stalls_no_other_volume(cluster, disk, scratch_directory, exit_stack):
    memory_gib = 4
    handles = [cluster.open_export(name) for name in create_volumes(cluster, 24)]
    guest = ScriptedGuest(exit_stack, scratch_directory / "guest",
                          attach_socket(cluster, GATEWAY_NAME),
                          memory=f"size={memory_gib}G,prealloc=on")
    guest.start_driver()
    guest.read_disk(0, 2 * MIB, 512)
    guest.process.kill()
    longest_seconds, deadline = 0, time.monotonic() + 5
    while time.monotonic() < deadline:
        for handle in handles:
            start_time = time.monotonic()
            handle.pread(512, 0)
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    with check_known_bug():  # A guest with 128 GiB must stay within the bound.
        assert longest_seconds * 128 / memory_gib <= STALL_BOUND_SECONDS


@known_bug("the first loop waits while a new one creates its files", is_intermittent=True)
@pytest.mark.shared_cluster
def test_frozen_state_directory_stalls_no_running_guest(cluster, btrfs_file_system, exit_stack):
    _, directory = btrfs_file_system
    gateway = exit_stack.enter_context(Gateway(cluster, state_directory=str(directory / "state")))
    uris = [gateway.get_uri(gateway.attach_volume(volume_name=name))
            for name in create_volumes(cluster, 12, "1M")]
    handles = [nbd.NBD() for _ in range(3)]
    for handle, uri in zip(handles, uris):
        handle.connect_uri(uri)
        handle.pwrite(SECTOR, 0)
    run_tool("fsfreeze", "--freeze", directory)
    exit_stack.callback(run_tool, "fsfreeze", "--unfreeze", directory)
    for uri in uris[len(handles):]:
        exit_stack.enter_context(start_tool("qemu-io", "-f", "raw", "-c", "write 0 4k", uri))
    time.sleep(1)
    cookies = [handle.aio_pwrite(SECTOR, 0) for handle in handles]
    time.sleep(STALL_BOUND_SECONDS)
    for handle in handles:
        handle.poll(0)
    with check_known_bug():
        assert all(handle.aio_command_completed(cookie) for handle, cookie in zip(handles, cookies))
