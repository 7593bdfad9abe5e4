"""Known issues of `volume fence` and `volume unlock`."""

import contextlib
import time

from background_commands import start_command
from gateways import Gateway
from harness import GATEWAY_NAME, SECTOR, Cluster, connect_uri
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu_io
from test_nbd_reader_records import try_open, write_two_versions
from upgrades import PREVIOUS_BUDDY


def run_fence_during_upgrade(create_cluster, clone_cell):
    previous = create_cluster("--servers", 6, "--cells", 2, executable=PREVIOUS_BUDDY)
    previous.create_volume("image", "4M", "--cell", 0)
    previous.write_volume("image", SECTOR)
    previous.run("snapshot", "create", "image@base")
    previous.run("volume", "clone", "image@base", "disk", "--cell", clone_cell)
    previous.attach_volume("disk")
    cluster = Cluster(previous.directory)
    return cluster.run("volume", "fence", "--gateway", GATEWAY_NAME, check=False)


@known_bug("beside processes of 0.4.0, a fence inspects imports, which no client can look up")
def test_fence_during_an_upgrade_succeeds_beside_an_import(create_cluster):
    result = run_fence_during_upgrade(create_cluster, clone_cell=1)
    with check_known_bug():
        assert result.returncode == 0, result.stderr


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
