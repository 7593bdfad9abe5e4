"""`volume resize` and `volume rollback` on links that are cut or slow."""

import contextlib
import select
import subprocess
import time

import pytest

from harness import BUDDY, MIB, SECTOR, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster


@in_private_namespaces
def test_resize_closes_the_connection_of_a_cut_off_gateway(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    handle = cluster.open_export("disk")
    handle.pwrite(SECTOR, 0)
    resize_arguments = ("volume", "resize", "disk", "--size", "2M", "--reconnect")
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "server")):
        time.sleep(13)  # The gateway closes its silent channel to the primary.
        result = cluster.run(*resize_arguments, check=False)
    is_closed = bool(select.select([handle.aio_get_fd()], [], [], 8)[0])
    assert is_closed or result.returncode != 0
    assert "repeat with --size 2097152" in result.stderr
    wait_until(lambda: cluster.run(*resize_arguments, check=False).returncode == 0,
               "the repeated resize succeeds")
    assert select.select([handle.aio_get_fd()], [], [], 30)[0]


@in_private_namespaces
def test_rollback_finishes_on_slow_links(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "8M")
    cluster.write_volume("disk", b"a" * (8 * MIB))
    cluster.run("snapshot", "create", "disk@first")
    cluster.write_volume("disk", b"b" * (8 * MIB))
    with contextlib.ExitStack() as stack:
        for host in get_hosts(cluster, "server"):
            stack.enter_context(network.limit_rate(host, "5mbit", max_queue_delay="2s"))
        rollback = stack.enter_context(
            start_tool(BUDDY, "volume", "rollback", "disk@first", "--config", cluster.config))
        with contextlib.suppress(subprocess.TimeoutExpired):
            rollback.wait(30)  # The link needs 14 s for the data.
        assert rollback.returncode == 0


@pytest.mark.parametrize("unreachable_role", ["controller", "server"])
@pytest.mark.parametrize("failed_member", ["primary", "buddy"])
@in_private_namespaces
def test_reader_of_a_cut_off_gateway_prevents_a_rollback_after_a_failover(
        create_cluster, failed_member, unreachable_role):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.run("snapshot", "create", "disk@first")
    cluster.write_volume("disk", SECTOR)
    reader = cluster.open_export(cluster.attach_volume("disk", "--read-only"))
    volume = cluster.get_volume("disk")
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, unreachable_role)):
        cluster.kill(volume[failed_member])
        wait_until(lambda: cluster.get_volume("disk")["epoch"] > volume["epoch"], "a failover")
        time.sleep(4)  # The primary has stopped waiting for the clients of the earlier epoch.
        result = cluster.run("volume", "rollback", "disk@first", check=False)
    assert result.returncode != 0
    assert "attached" in result.stderr
    assert reader.pread(len(SECTOR), 0) == SECTOR
