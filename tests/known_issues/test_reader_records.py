"""Known issues of the records of unidentified readers (rule B11)."""

import time

import nbd
import pytest

from gateways import Gateway
from harness import connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu_io
from test_vhost_user import create_gateway_without_self_attach

MAX_READER_RECORD_COUNT = 128


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


def try_open(uri, timeout_seconds=5):
    handle = nbd.NBD()

    def has_finished_handshake():
        handle.poll(100)
        return not handle.aio_is_connecting()

    try:
        handle.aio_connect_uri(uri)
        any(has_finished_handshake() for _ in range(10 * timeout_seconds))
    except nbd.Error:
        return False
    return handle.aio_is_ready()


@known_bug("an unlock also removes the record of a reader that is connected and current")
def test_connected_reader_is_refused_after_an_unlock_and_a_rollback(cluster, disk):
    cluster.write_volume("disk", b"\x11" * 4096)
    cluster.run("snapshot", "create", "disk@daily")
    cluster.write_volume("disk", b"\x22" * 4096)
    with (Gateway(cluster, "tcp") as gateway,
          start_qemu_io(gateway.get_qemu_options("disk+ro", 2), "-r") as reader):
        assert reader.read() == 0x22
        cluster.run("volume", "unlock", "disk", "--force")
        gateway.kill()
        gateway.delete_state()
        cluster.run("volume", "rollback", "disk@daily", "--force")
        gateway.start()
        byte = reader.read()
    with check_known_bug():
        assert byte is None


@known_bug("the record of a reader needs a write to the volume's log")
def test_unidentified_reader_opens_a_snapshot_of_a_volume_without_a_buddy(cluster, disk):
    cluster.run("snapshot", "create", "disk@daily")
    with Gateway(cluster, "tcp") as gateway:
        for server in cluster.run_json("server-admin", "list"):
            if server["name"] != disk["primary"]:
                cluster.kill(server["name"])
        wait_until(lambda: cluster.get_volume("disk")["state"] == "unavailable",
                   "the loss of the buddy")
        is_open = try_open(gateway.get_uri("disk@daily"))
    with check_known_bug():
        assert is_open


@known_bug("the records of deleted snapshots stay in the volume's table")
def test_readers_of_deleted_snapshots_do_not_block_a_later_snapshot(cluster, disk):
    with Gateway(cluster, "tcp") as gateway:
        for index in range(MAX_READER_RECORD_COUNT):
            name = f"disk@hour-{index}"
            cluster.run("snapshot", "create", name)
            assert try_open(gateway.get_uri(name))
            cluster.run("snapshot", "delete", name)
        cluster.run("snapshot", "create", "disk@next")
        is_open = try_open(gateway.get_uri("disk@next"))
    with check_known_bug():
        assert is_open


@known_bug("a key without an attachment cannot remove its reader's record", is_intermittent=True)
def test_reader_that_leaves_after_a_detach_does_not_block_the_next_snapshot(cluster, disk,
                                                                            scratch_directory):
    gateway = create_gateway_without_self_attach(cluster, scratch_directory)
    uri = gateway.add_tcp_address().get_uri("disk@daily")
    with gateway:
        gateway.attach_volume()
        cluster.run("snapshot", "create", "disk@daily")
        with connect_uri(uri):
            cluster.run("volume", "detach", "disk", "vm")
        time.sleep(2)  # The gateway tries to remove the record.
        gateway.attach_volume()
        cluster.run("snapshot", "delete", "disk@daily")
        cluster.run("snapshot", "create", "disk@daily")
        is_open = try_open(uri)
    with check_known_bug():
        assert is_open
