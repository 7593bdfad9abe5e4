"""The records of unidentified readers (rule B11) refuse every stale reader, and few others."""

import contextlib
import time

import nbd
import pytest

from background_commands import start_command
from gateways import Gateway
from harness import BUDDY, Cluster, connect_uri, wait_until
from nbd_tools import get_refusal, start_qemu_io
from test_vhost_user import create_gateway_without_self_attach
from upgrades import PREVIOUS_BUDDY

MAX_READER_RECORD_COUNT = 128


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


def try_open(uri, timeout_seconds=5):
    """Leaves without DISC."""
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


def rotate_snapshot(cluster):
    cluster.run("snapshot", "delete", "disk@daily")
    cluster.run("snapshot", "create", "disk@daily")


def write_two_versions(cluster):
    cluster.write_volume("disk", b"\x11" * 4096)
    cluster.run("snapshot", "create", "disk@daily")
    cluster.write_volume("disk", b"\x22" * 4096)


def roll_back_without_marker(cluster, gateway):
    gateway.kill()
    gateway.delete_state()
    cluster.run("volume", "rollback", "disk@daily", "--force")
    gateway.start()


def test_connected_reader_is_refused_after_an_unlock_and_a_rollback(cluster, disk):
    write_two_versions(cluster)
    with (Gateway(cluster, "tcp") as gateway,
          start_qemu_io(gateway.get_qemu_options("disk+ro", 2), "-r") as reader):
        assert reader.read() == 0x22
        cluster.run("volume", "unlock", "disk", "--force")
        roll_back_without_marker(cluster, gateway)
        assert reader.read() is None
        cluster.run("volume", "unlock", "disk", "--force")
        assert try_open(gateway.get_uri("disk+ro"))


def test_idle_reader_is_refused_after_an_unlock_another_reader_and_a_rollback(cluster, disk):
    write_two_versions(cluster)
    with (Gateway(cluster, "tcp") as gateway,
          start_qemu_io(gateway.get_qemu_options("disk+ro", 2), "-r") as reader):
        assert reader.read() == 0x22
        gateway.restart()
        cluster.run("volume", "unlock", "disk", "--force")
        with connect_uri(gateway.get_uri("disk+ro")):
            pass
        time.sleep(1)  # A gateway without the first reader's marker would remove the record.
        cluster.run("volume", "rollback", "disk@daily", "--force")
        assert reader.read() is None


def test_unlock_admits_readers_after_the_deletion_of_a_simultaneous_snapshot(cluster, disk):
    names = [f"disk@job{index}" for index in range(16)]
    with contextlib.ExitStack() as stack:
        commands = [stack.enter_context(start_command(cluster, "snapshot", "create", name))
                    for name in names]
        assert all(command.wait() == 0 for command in commands)
    reused_names = names[::2]
    with Gateway(cluster, "tcp") as gateway:
        for name in reused_names:
            assert try_open(gateway.get_uri(name))
            cluster.run("snapshot", "delete", name)
            cluster.run("snapshot", "create", name)
            assert not try_open(gateway.get_uri(name))
        cluster.run("volume", "unlock", "disk", "--force")
        assert [name for name in reused_names if not try_open(gateway.get_uri(name))] == []

        cluster.run("volume", "unlock", "disk", "--force")  # It keeps the current records.
        gateway.kill()
        gateway.delete_state()
        gateway.start()
        cluster.run("snapshot", "delete", names[0])
        cluster.run("snapshot", "create", names[0])
        assert "volume unlock" in get_refusal(gateway.get_uri(names[0]))


@pytest.mark.parametrize("is_reloaded", [True, False], ids=["reload", "restart"])
def test_reader_from_before_the_upgrade_is_refused_after_a_rollback(create_cluster, is_reloaded):
    previous = create_cluster("--servers", 3, executable=PREVIOUS_BUDDY)
    previous.create_volume("disk")
    write_two_versions(previous)
    with (Gateway(previous, "tcp", executable=PREVIOUS_BUDDY) as gateway,
          start_qemu_io(gateway.get_qemu_options("disk+ro", 2), "-r") as reader):
        assert reader.read() == 0x22
        cluster = Cluster(previous.directory)
        servers = cluster.get_processes("server")
        cluster.stop(*servers)
        cluster.start(*servers)
        cluster.wait_until_healthy()
        gateway.executable = BUDDY
        gateway.replace() if is_reloaded else gateway.restart()
        time.sleep(2)  # The gateway adds the record.
        roll_back_without_marker(cluster, gateway)
        assert reader.read() is None


def test_unidentified_reader_opens_a_snapshot_of_a_volume_without_a_buddy(cluster, disk):
    write_two_versions(cluster)
    others = set(cluster.get_processes("server")) - {disk["primary"]}
    with Gateway(cluster, "tcp") as gateway:
        uri = gateway.get_uri("disk@daily")
        cluster.kill(*others)
        wait_until(lambda: cluster.get_volume("disk")["state"] == "unavailable",
                   "the loss of the buddy")
        with connect_uri(uri) as handle:
            assert handle.pread(1, 0) == b"\x11"
        assert try_open(uri)

        gateway.kill()
        gateway.delete_state()
        cluster.start(*others)
        cluster.wait_until_healthy()
        rotate_snapshot(cluster)
        gateway.start()
        assert "volume unlock" in get_refusal(uri)


def test_readers_of_deleted_snapshots_do_not_block_a_later_snapshot(cluster, disk):
    with Gateway(cluster, "tcp") as gateway:
        for index in range(MAX_READER_RECORD_COUNT + 1):
            name = f"disk@hour-{index}"
            cluster.run("snapshot", "create", name)
            assert try_open(gateway.get_uri(name))
            cluster.run("snapshot", "delete", name)
        gateway.kill()
        gateway.delete_state()
        gateway.start()
        cluster.run("snapshot", "create", "disk@hour-0")
        assert "volume unlock" in get_refusal(gateway.get_uri("disk@hour-0"))


def test_reader_that_leaves_after_a_detach_does_not_block_the_next_snapshot(cluster, disk,
                                                                            scratch_directory):
    gateway = create_gateway_without_self_attach(cluster, scratch_directory)
    uri = gateway.add_tcp_address().get_uri("disk@daily")
    with gateway:
        gateway.attach_volume()
        cluster.run("snapshot", "create", "disk@daily")
        with connect_uri(uri):
            cluster.run("volume", "detach", "disk", "vm")
        time.sleep(2)  # The gateway removes the record.
        gateway.attach_volume()
        rotate_snapshot(cluster)
        assert try_open(uri)
