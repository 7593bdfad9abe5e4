"""`volume resize` and `volume rollback` on links that are cut or slow."""

import contextlib
import select
import subprocess
import time

import nbd

from harness import BUDDY, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster


@known_bug("the primary sends its reconnect notice once, on a dead channel", is_intermittent=True)
@in_private_namespaces
def test_resize_closes_the_connection_of_a_cut_off_gateway(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_uri("disk"))
    handle.pwrite(SECTOR, 0)
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "server")):
        time.sleep(13)  # The gateway closes its silent channel to the primary.
        result = cluster.run("volume", "resize", "disk", "--size", "2M", "--reconnect", check=False)
    is_closed = bool(select.select([handle.aio_get_fd()], [], [], 8)[0])
    with check_known_bug():
        assert is_closed or result.returncode != 0


@known_bug("the rollback's queue causes failovers, each of which restarts it", is_intermittent=True)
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
        with check_known_bug():
            assert rollback.returncode == 0
