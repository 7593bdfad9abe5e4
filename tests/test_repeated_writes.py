"""A shared writer's write whose reply is lost does not revert another writer's later write."""

import contextlib
import os
import socket
import struct
import subprocess
import time

import nbd
import pytest

import vhost_user
from gateways import PYTHON_DIRECT_CLIENTS, Gateway
from harness import wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import get_host_prefix
from vhost_user import FrontEnd, attach_socket

FIRST_DATA, SECOND_DATA, THIRD_DATA = b"A" * 512, b"B" * 512, b"C" * 512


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


class TwoQueueFrontEnd(FrontEnd):
    """Queue 1 takes a single write."""

    RING_ADDRESS = vhost_user.MEMORY_BYTES // 2

    def start_queue(self):
        if self.inflight is None:
            self.send(vhost_user.GET_INFLIGHT_FD,
                      struct.pack("QQHH4x", 0, 0, 2, vhost_user.QUEUE_SIZE))
            description, (descriptor,) = self.receive()
            self.inflight = description, descriptor
            self.second_kick = os.eventfd(0, os.EFD_NONBLOCK)
        super().start_queue()
        address = self.RING_ADDRESS
        self.send(vhost_user.SET_VRING_NUM, struct.pack("II", 1, vhost_user.QUEUE_SIZE))
        self.send(vhost_user.SET_VRING_BASE, struct.pack("II", 1, self.count_second_results()))
        self.send(vhost_user.SET_VRING_ADDR,
                  struct.pack("I4x4Q", 1, address, address + vhost_user.USED_RING,
                              address + vhost_user.AVAILABLE_RING, 0))
        self.send(vhost_user.SET_VRING_CALL, struct.pack("Q", 1), self.call)
        self.send(vhost_user.SET_VRING_KICK, struct.pack("Q", 1), self.second_kick)
        self.query(vhost_user.GET_FEATURES)

    def submit_to_second_queue(self, data):
        address = self.RING_ADDRESS + vhost_user.FIRST_BUFFER
        request = struct.pack("I4xQ", vhost_user.WRITE, 0) + data
        self.memory[address:address + len(request)] = request
        struct.pack_into("QIHH" * 2, self.memory, self.RING_ADDRESS,
                         address, len(request), vhost_user.NEXT_FLAG, 1,
                         address + len(request), 1, vhost_user.WRITE_FLAG, 0)
        self.memory[self.RING_ADDRESS + vhost_user.AVAILABLE_RING + 2] = 1
        os.eventfd_write(self.second_kick, 1)

    def count_second_results(self):
        return self.memory[self.RING_ADDRESS + vhost_user.USED_RING + 2]


def try_write(handle, data):
    try:
        handle.pwrite(data, 0)
    except nbd.Error as error:
        return error.errno
    return "ok"


@in_private_namespaces
def test_only_writer_with_two_queues_repeats_no_write(create_cluster):
    with SharedVolume(create_cluster) as volume:
        cluster = volume.cluster
        cluster.create_volume("single", "1M")
        path = attach_socket(cluster, volume.gateway.name, volume_name="single")
        reader = cluster.open_export("single+ro")
        with TwoQueueFrontEnd(path) as guest:
            guest.wait_for_result(guest.submit(vhost_user.READ, output_bytes=512))
            with volume.network.drop_packets(get_hosts(cluster, "server"), {volume.host},
                                             is_one_way=True):
                guest.submit_to_second_queue(FIRST_DATA)
                wait_until(lambda: cluster.get_volume("single").get("used_bytes"), "it is stored")
                assert reader.pread(512, 0) == FIRST_DATA
                request = guest.submit(vhost_user.WRITE, data=SECOND_DATA)
                time.sleep(0.1)
                volume.gateway.kill()
            volume.start_gateway()
            assert guest.wait_for_result(request) == (vhost_user.STATUS_OK, b"")
            wait_until(guest.count_second_results, "the first write has finished")
        assert reader.pread(512, 0) == SECOND_DATA


@in_private_namespaces
def test_process_with_two_connections_reverts_no_write(create_cluster):
    volume = SharedVolume(create_cluster)
    volume.gateway.change_settings(direct_clients=PYTHON_DIRECT_CLIENTS)
    with volume:
        export_name = volume.gateway.attach_volume("--shared")
        handles = [volume.connect(export_name) for _ in range(2)]
        handles[0].pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: handles[0].aio_pwrite(FIRST_DATA, 0)):
            with socket.socket(fileno=os.dup(handles[0].aio_get_fd())) as connection:
                connection.shutdown(socket.SHUT_RDWR)
        try_write(volume.connect(export_name), FIRST_DATA)
        assert volume.read_sector() == SECOND_DATA


def reload_gateway(volume):
    gateway, old_process = volume.gateway, volume.gateway.process
    gateway.process = subprocess.Popen([*get_host_prefix(volume.host), gateway.executable,
                                        "gateway", "--config", gateway.config, "--replace"])
    assert old_process.wait(timeout=60) == 0


@pytest.mark.parametrize("event", ["reload", "disconnect_command"])
@in_private_namespaces
def test_repetition_on_the_remaining_connection_reverts_no_write(create_cluster, event):
    volume = SharedVolume(create_cluster)
    volume.gateway.change_settings(direct_clients=PYTHON_DIRECT_CLIENTS)
    with volume:
        export_name = volume.gateway.attach_volume("--shared")
        first, second = (volume.connect(export_name) for _ in range(2))
        first.pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: first.aio_pwrite(FIRST_DATA, 0)):
            with socket.socket(fileno=os.dup(first.aio_get_fd())) as connection:
                if event == "disconnect_command":
                    first.aio_disconnect(0)
                    time.sleep(0.1)
                connection.shutdown(socket.SHUT_RDWR)
        time.sleep(1)
        if event == "reload":
            reload_gateway(volume)
        result = try_write(second, FIRST_DATA)
        data = volume.read_sector()
    assert data == SECOND_DATA, f"the repetition returned {result}"


@pytest.mark.parametrize("is_reloaded", [False, True])
@in_private_namespaces
def test_answered_write_of_a_process_with_two_connections_is_not_ambiguous(create_cluster,
                                                                           is_reloaded):
    volume = SharedVolume(create_cluster)
    volume.gateway.change_settings(direct_clients=PYTHON_DIRECT_CLIENTS)
    with volume:
        export_name = volume.gateway.attach_volume("--shared")
        first, second = (volume.connect(export_name) for _ in range(2))
        first.pwrite(FIRST_DATA, 0)
        if is_reloaded:
            reload_gateway(volume)
        first.pwrite(THIRD_DATA, 4096)
        volume.other.pwrite(SECOND_DATA, 0)
        with socket.socket(fileno=os.dup(first.aio_get_fd())) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        assert try_write(second, FIRST_DATA) == "ok"


@in_private_namespaces
def test_answered_trim_of_a_busy_connection_is_not_ambiguous(create_cluster):
    with SharedVolume(create_cluster) as volume:
        volume.cluster.run("volume", "limit", "disk", "--iops", 10)
        export_name = volume.gateway.attach_volume("--shared")
        writer = volume.connect(export_name)
        writer.aio_trim(4096, 0)
        for index in range(100):
            writer.aio_pwrite(THIRD_DATA, 4096 * (index + 1))
        while writer.aio_in_flight() > 70:
            writer.poll(1000)
        volume.gateway.kill()
        volume.other.pwrite(SECOND_DATA, 0)
        volume.start_gateway()
        volume.connect(export_name).trim(4096, 0)
        assert volume.read_sector() == bytes(512)


@in_private_namespaces
def test_write_that_equals_an_answered_one_succeeds_after_a_failover(create_cluster):
    with SharedVolume(create_cluster) as volume:
        export_name = volume.gateway.attach_volume("--shared")
        writer = volume.connect(export_name)
        writer.pwrite(FIRST_DATA, 0)
        time.sleep(2)  # The gateway tells the primary of the delivery after 100 ms.
        volume.other.pwrite(SECOND_DATA, 0)
        volume.cluster.stop(volume.cluster.get_volume("disk")["primary"])
        volume.read_sector()
        volume.gateway.stop()
        volume.start_gateway()
        writer = volume.connect(export_name)
        assert writer.pread(512, 0) == SECOND_DATA
        assert try_write(writer, FIRST_DATA) == "ok"


@in_private_namespaces
def test_write_of_new_data_is_not_ambiguous(create_cluster):
    with SharedVolume(create_cluster) as volume:
        export_name = volume.gateway.attach_volume("--shared")
        writer = volume.connect(export_name)
        writer.pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: writer.aio_pwrite(FIRST_DATA, 0)):
            volume.gateway.kill()
        volume.start_gateway()
        writer = volume.connect(export_name)
        with volume.gateway.pause():
            writer.aio_pread(nbd.Buffer(512), 0)
            cookie = writer.aio_pwrite(THIRD_DATA, 0)
            writer.aio_pwrite(FIRST_DATA, 0)
        while writer.aio_in_flight():
            writer.poll(1000)
        assert writer.aio_command_completed(cookie)
