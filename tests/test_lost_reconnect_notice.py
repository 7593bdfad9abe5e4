"""`volume resize --reconnect` with a gateway that is cut off."""

import select
import signal
import time

import nbd

from gateways import Gateway
from harness import BUDDY, SECTOR, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster


@in_private_namespaces
def test_successful_resize_closes_the_connection_of_the_holder(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    hosts = get_hosts(cluster, "gateway"), get_hosts(cluster, "server")
    holder, reader = cluster.open_export("disk"), nbd.NBD()
    holder.pwrite(SECTOR, 0)
    with Gateway(cluster) as slow_gateway:
        reader.connect_uri(slow_gateway.get_uri("disk+ro"))
        time.sleep(4)  # The primary has stopped waiting for the clients of an earlier epoch.
        slow_gateway.process.send_signal(signal.SIGSTOP)
        with start_tool(BUDDY, "volume", "resize", "disk", "--size", "2M", "--reconnect",
                        "--config", cluster.config) as resize:
            time.sleep(1)  # The holder's gateway answers its probe.
            with network.drop_packets(*hosts):
                slow_gateway.process.send_signal(signal.SIGCONT)
                resize.wait(30)
                time.sleep(14)  # The gateway closes its silent channel to the primary.
        assert resize.returncode != 0 or select.select([holder.aio_get_fd()], [], [], 15)[0]


def test_reader_that_a_new_primary_does_not_know_reconnects_when_it_returns(cluster, disk, gateway):
    reader = nbd.NBD()
    reader.connect_uri(gateway.get_uri("disk+ro"))
    with gateway.pause():
        cluster.kill(disk["primary"])
        wait_until(lambda: cluster.get_volume("disk")["epoch"] > disk["epoch"], "a failover")
        wait_until(lambda: cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect",
                                       check=False).returncode == 0, "the resize succeeds")
    assert select.select([reader.aio_get_fd()], [], [], 15)[0]
