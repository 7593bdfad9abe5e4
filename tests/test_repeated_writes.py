"""A shared writer's write whose reply is lost does not revert another writer's later write."""

import contextlib

import nbd
import pytest

import vhost_user
from gateways import Gateway
from harness import wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import get_host_prefix
from vhost_user import FrontEnd, attach_socket

FIRST_DATA, SECOND_DATA = b"A" * 512, b"B" * 512


class SharedVolume:
    """`gateway` serves the first writer on a host of its own. `other` is the second writer."""

    def __init__(self, create_cluster):
        self.cluster, self.network = start_partitionable_cluster(create_cluster, "--servers", 3)
        self.cluster.create_volume("disk", "1M")
        controllers = self.cluster.get_processes("controller")
        del controllers[self.cluster.get_status()["control"]["leader"]]
        self.host = max({entry["host"] for entry in controllers.values()}
                        - get_hosts(self.cluster, "gateway"))
        self.gateway = Gateway(self.cluster)
        self.other = self.cluster.open_export(
            self.cluster.attach_volume("disk", "--shared", name="other"))

    def __enter__(self):
        self.start_gateway()
        return self

    def __exit__(self, *_):
        self.gateway.kill()

    def start_gateway(self):
        self.gateway.start(get_host_prefix(self.host))

    def connect(self, export_name):
        handle = nbd.NBD()
        handle.connect_uri(self.gateway.get_uri(export_name))
        return handle

    @contextlib.contextmanager
    def overwrite_unanswered_write(self, submit_write):
        """The block runs while the first writer still lacks its reply."""
        with self.network.drop_packets(get_hosts(self.cluster, "server"), {self.host},
                                       is_one_way=True):
            request = submit_write()
            # A read would make the primary refuse a write that has not arrived yet.
            wait_until(lambda: self.cluster.get_volume("disk").get("used_bytes"), "it is stored")
            assert self.read_sector() == FIRST_DATA
            self.other.pwrite(SECOND_DATA, 0)
            yield request

    def read_sector(self):
        return self.other.pread(512, 0)


@in_private_namespaces
def test_failover_repeats_no_write(create_cluster):
    with SharedVolume(create_cluster) as volume:
        writer = volume.connect(volume.gateway.attach_volume("--shared"))
        writer.pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: writer.aio_pwrite(FIRST_DATA, 0)) as cookie:
            volume.cluster.kill(volume.cluster.get_volume("disk")["primary"])
        while not writer.aio_command_completed(cookie):
            writer.poll(1000)
        assert volume.read_sector() == SECOND_DATA


@in_private_namespaces
def test_gateway_crash_repeats_no_vhost_user_write(create_cluster):
    with (SharedVolume(create_cluster) as volume,
          FrontEnd(attach_socket(volume.cluster, volume.gateway.name, "--shared")) as guest):
        guest.wait_for_result(guest.submit(vhost_user.READ, output_bytes=512))
        with volume.overwrite_unanswered_write(
                lambda: guest.submit(vhost_user.WRITE, data=FIRST_DATA)) as request:
            volume.gateway.kill()
        volume.start_gateway()
        assert guest.wait_for_result(request) == (vhost_user.STATUS_OK, b"")
        assert volume.read_sector() == SECOND_DATA


@in_private_namespaces
def test_nbd_write_that_may_be_a_repetition_fails_once(create_cluster):
    with SharedVolume(create_cluster) as volume:
        export_name = volume.gateway.attach_volume("--shared")
        writer = volume.connect(export_name)
        writer.pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: writer.aio_pwrite(FIRST_DATA, 0)):
            volume.gateway.kill()
        volume.start_gateway()
        writer = volume.connect(export_name)
        with pytest.raises(nbd.Error, match="Input/output error"):
            writer.pwrite(FIRST_DATA, 0)
        assert volume.read_sector() == SECOND_DATA
        writer.pwrite(FIRST_DATA, 0)
        assert volume.read_sector() == FIRST_DATA
