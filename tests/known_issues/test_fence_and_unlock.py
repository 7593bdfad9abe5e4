"""Known issues of `volume unlock`."""

import contextlib
import time

from background_commands import start_command
from gateways import Gateway
from harness import connect_uri
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu_io
from test_nbd_reader_records import try_open, write_two_versions


def list_refused_names_after_unlock(create_cluster, is_concurrent):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    names = [f"disk@job{index}" for index in range(16)]
    with contextlib.ExitStack() as stack:
        commands = []
        for name in names:
            commands.append(stack.enter_context(start_command(cluster, "snapshot", "create", name)))
            if not is_concurrent:
                commands[-1].wait()
        assert all(command.wait() == 0 for command in commands)
    reused_names = names[::2]
    with Gateway(cluster, "tcp") as gateway:
        for name in reused_names:
            assert try_open(gateway.get_uri(name))
            cluster.run("snapshot", "delete", name)
            cluster.run("snapshot", "create", name)
            assert not try_open(gateway.get_uri(name))
        for _ in range(3):
            cluster.run("volume", "unlock", "disk", "--force")
            refused_names = [name for name in reused_names if not try_open(gateway.get_uri(name))]
    return refused_names


@known_bug("a reader's record stays current while another snapshot has the same sequence",
           is_intermittent=True)
def test_unlock_admits_readers_after_the_deletion_of_a_simultaneous_snapshot(create_cluster):
    refused_names = list_refused_names_after_unlock(create_cluster, is_concurrent=True)
    with check_known_bug():
        assert refused_names == []


def read_after_rollback(create_cluster, is_unlocked):
    """The reader is idle from the gateway's restart until the rollback has finished."""
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    write_two_versions(cluster)
    with (Gateway(cluster, "tcp") as gateway,
          start_qemu_io(gateway.get_qemu_options("disk+ro", 2), "-r") as reader):
        assert reader.read() == 0x22
        gateway.restart()
        if is_unlocked:
            cluster.run("volume", "unlock", "disk", "--force")
        with connect_uri(gateway.get_uri("disk+ro")):
            pass
        time.sleep(1)  # The gateway removes the record.
        cluster.run("volume", "rollback", "disk@daily", "--force")
        return reader.read()


@known_bug("an unlock removes a current marker, so another reader's DISC removes the record")
def test_idle_reader_is_refused_after_an_unlock_another_reader_and_a_rollback(create_cluster):
    byte = read_after_rollback(create_cluster, is_unlocked=True)
    with check_known_bug():
        assert byte is None
