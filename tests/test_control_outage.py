"""What works while the control plane is down, or a server cannot reach it."""

import signal
import subprocess
import time

from harness import BUDDY, SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster


@known_bug("every new NBD connection looks its export up at the control leader")
def test_new_client_opens_a_healthy_volume_without_the_control_plane(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")

    def try_read():
        command = ["timeout", "10", "qemu-io", "-r", "-f", "raw", "-c", "read 0 4k",
                   cluster.get_uri("disk")]
        return subprocess.run(command, capture_output=True).returncode == 0

    with cluster.connect("disk+ro") as handle:
        handle.pread(len(SECTOR), 0)
        assert try_read()
        cluster.kill(*cluster.get_processes("controller"))
        with check_known_bug():
            assert try_read()


def list_pending_flags(cluster):
    return [snapshot["is_pending"] for snapshot in cluster.run_json("snapshot", "list", "disk")]


# The write precedes the snapshot only if the pair serves throughout the partition.
@in_private_namespaces
def test_interrupted_snapshot_holds_no_later_write(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 2)
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(bytes(len(SECTOR)), 0)
        with network.drop_packets(get_hosts(cluster, "server"), get_hosts(cluster, "controller")):
            with start_tool(BUDDY, "--config", cluster.config, "snapshot", "create",
                            "disk@first") as command:
                wait_until(lambda: list_pending_flags(cluster), "the snapshot is recorded")
                assert "pending" in cluster.run_failing("snapshot", "create", "disk@first")
                command.send_signal(signal.SIGINT)
                assert command.wait(30) != 0
            handle.aio_pwrite(SECTOR, 0)
            deadline = time.monotonic() + 10
            while handle.aio_in_flight() and time.monotonic() < deadline:
                handle.poll(100)
        while handle.aio_in_flight():
            handle.poll(-1)
    wait_until(lambda: not any(list_pending_flags(cluster)), "the snapshot is decided")
    content = list_pending_flags(cluster) and cluster.read_volume("disk@first", len(SECTOR))
    assert content != SECTOR


@in_private_namespaces
def test_snapshot_is_created_while_the_buddy_reaches_no_controller(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    buddy = cluster.get_processes()[cluster.create_volume("disk")["buddy"]]["host"]
    cluster.write_volume("disk", SECTOR)
    with network.drop_packets({buddy}, get_hosts(cluster, "controller")):
        cluster.run("snapshot", "create", "disk@first")
        assert "already exists" in cluster.run_failing("snapshot", "create", "disk@first")
        assert list_pending_flags(cluster) == [False]
        assert cluster.read_volume("disk@first", len(SECTOR)) == SECTOR
