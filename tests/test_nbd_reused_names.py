"""A name means other data after a deletion or a rollback. Its earlier readers never see that."""

import contextlib
import time

import nbd
import pytest

from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import get_refusal, run_tool, start_qemu, start_qemu_io, try_write
from proxies import start_proxy
from raw_nbd import RawClient

shared_cluster = pytest.mark.shared_cluster


def get_snapshot_export(cluster, name):
    """Returns VOLUME@NAME+SNAPSHOT_ID."""
    handle, contexts = nbd.NBD(), []
    handle.set_opt_mode(True)
    handle.connect_uri(cluster.get_uri(name))
    handle.opt_list_meta_context(contexts.append)
    handle.opt_abort()
    (context,) = (context for context in contexts if context.startswith("buddy:snapshot:"))
    return f"{name}+{context.rpartition(':')[2]}"


def recreate_volume(cluster):
    cluster.run("snapshot", "delete", "disk@daily")
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    cluster.write_volume("disk", b"\x22" * 4096)


def roll_back_volume(cluster):
    cluster.run("volume", "rollback", "disk@daily", "--force")
    cluster.write_volume("disk", b"\x22" * 4096)


def recreate_snapshot(cluster):
    cluster.run("snapshot", "delete", "disk@daily")
    cluster.write_volume("disk", b"\x22" * 4096)
    cluster.run("snapshot", "create", "disk@daily")


@pytest.fixture
def snapshot(cluster, disk):
    cluster.write_volume("disk", b"\x11" * 4096)
    cluster.run("snapshot", "create", "disk@daily")


@shared_cluster
@pytest.mark.usefixtures("snapshot")
@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("export_name, reuse_name", [
    ("disk", recreate_volume), ("disk+ro", recreate_volume), ("disk", roll_back_volume),
    ("disk+ro", roll_back_volume), ("disk@daily", recreate_snapshot)])
def test_reader_never_continues_on_other_data(cluster, gateway, exit_stack, export_name, reuse_name,
                                              is_connected):
    proxy = exit_stack.enter_context(start_proxy(gateway))
    with cluster.connect("disk"):  # Beside a writer, the bare name gives no attachment.
        readers = [exit_stack.enter_context(
            start_qemu_io(server.get_qemu_options(export_name, 2), "-r"))
            for server in (gateway, proxy)]
    gateway.restart()
    assert [reader.read() for reader in readers] == [0x11, 0x11]
    # The disconnect of another client of the same marker does not delete it.
    run_tool("qemu-img", "info", "-f", "raw", proxy.get_uri(export_name))
    if not is_connected:
        gateway.kill()
    reuse_name(cluster)
    if not is_connected:
        gateway.start()
    assert [reader.read() for reader in readers] == [None, None]

    check_command = ("qemu-io", "-r", "-f", "raw", "-c", "read -P 0x22 0 4k")
    run_tool(*check_command, cluster.get_uri(export_name))
    for server in (gateway, proxy):  # Each may be the reconnect of the unidentified reader.
        assert "buddy volume unlock disk" in get_refusal(server.get_uri(export_name))
    for reader in readers:
        reader.kill()
    cluster.run("volume", "unlock", "disk", "--force")
    for server in (gateway, proxy):
        run_tool(*check_command, server.get_uri(export_name))


@shared_cluster
@pytest.mark.usefixtures("snapshot")
def test_interrupted_readers_of_a_snapshot_block_no_later_one(cluster, gateway):
    export_name = get_snapshot_export(cluster, "disk@daily")
    with (start_qemu_io(gateway.get_qemu_options("disk@daily"), "-r"),
          RawClient(gateway.address) as first, RawClient(gateway.address) as second):
        assert first.open_export(export_name) and second.open_export(export_name)
    recreate_snapshot(cluster)
    gateway.restart()
    with RawClient(gateway.address) as reconnecting_reader:
        assert not reconnecting_reader.open_export(export_name)
    for name in ("disk@daily", get_snapshot_export(cluster, "disk@daily")):
        with connect_uri(gateway.get_uri(name)) as reader:
            assert reader.pread(1, 0) == b"\x22"


@shared_cluster
@pytest.mark.usefixtures("snapshot")
def test_killed_listed_tool_blocks_nobody_after_a_recreation(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x12)
        gateway.kill()
    recreate_volume(cluster)
    gateway.start()
    with connect_uri(gateway.get_uri("disk")) as handle:
        handle.pwrite(SECTOR, 0)


@pytest.mark.usefixtures("snapshot")
def test_readers_of_a_paused_gateway_see_no_rollback_after_a_failover(cluster, gateway):
    """Only a gateway knows its readers, of which there may be any number."""
    def read_first_byte(reader):
        with contextlib.suppress(nbd.Error):
            return reader.pread(1, 0)[0]
        return None

    for options in (["--force"], []):
        cluster.write_volume("disk", b"\x22" * 4096)
        readers = [nbd.NBD() for _ in range(300)]
        for reader in readers:
            reader.connect_uri(gateway.get_uri("disk+ro"))
        with gateway.pause():
            cluster.kill(primary := cluster.get_volume("disk")["primary"])
            cluster.run("volume", "rollback", "disk@daily", *options)
        assert set(map(read_first_byte, readers)) == {None}
        cluster.start(primary)
        cluster.wait_until_healthy()
        cluster.run("volume", "unlock", "disk", "--force")


@shared_cluster
def test_damaged_markers_admit_no_client_of_a_deleted_volume(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.stop()
        paths = [path for path in gateway.state_directory.rglob("*")
                 if path.is_file() and path.stat().st_size > 0]
        assert paths
        for path in paths:
            with path.open("r+b") as file:
                file.write(bytes(16))
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
        gateway.start()
        assert not guest.write(0xaa)
    assert try_write(gateway.get_uri(gateway.attach_volume()), 0x22)


@shared_cluster
def test_running_gateway_replaces_its_lost_markers(cluster, gateway):
    assert try_write(gateway.get_uri("disk"), 0x10)
    for path in gateway.state_directory.iterdir():
        path.unlink()
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.kill()
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
        gateway.start()
        assert not guest.write(0xaa)


@shared_cluster
@pytest.mark.parametrize("is_relayed", [False, True])
def test_gateway_without_markers_refuses_the_guest_of_a_deleted_volume(cluster, gateway, exit_stack,
                                                                       is_relayed):
    target = exit_stack.enter_context(start_proxy(gateway)) if is_relayed else gateway
    guest = exit_stack.enter_context(start_qemu(target))
    assert guest.write(0x11)
    gateway.kill()
    gateway.delete_state()
    for _ in range(2):  # A volume that nobody has opened passes the clients on.
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
    gateway.start()
    assert not guest.write(0xaa)
    assert try_write(gateway.get_uri("disk"), 0x22) == (not is_relayed)
    assert try_write(gateway.get_uri(gateway.attach_volume()), 0x33)


@shared_cluster
@known_bug("the exit of a deleted volume's guest does not reach the name's next volume")
def test_guest_that_exits_before_the_next_creation_leaves_no_fenced_entry(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        cluster.run("volume", "delete", "disk", "--force")
    time.sleep(1)  # The gateway handles the exit before the creation.
    cluster.create_volume("disk")
    assert try_write(cluster.get_uri("disk"), 0x22)
    with check_known_bug():
        wait_until(lambda: cluster.get_roles("disk") == [], "the table is empty", 3)


def test_deletion_of_an_unavailable_volume_locks_its_name(cluster, gateway):
    with start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.kill()
        gateway.delete_state()
        volume = cluster.get_volume("disk")
        cluster.kill(volume["primary"], volume["buddy"])
        cluster.run("volume", "delete", "disk", "--force")
        controllers = list(cluster.get_processes("controller"))
        cluster.kill(*controllers)
        for name in [volume["primary"], volume["buddy"], *controllers]:
            cluster.start(name)
        cluster.create_volume("disk")
        gateway.start()
        assert not guest.write(0xaa)
    assert "volume unlock" in get_refusal(gateway.get_uri("disk"))
    cluster.run("volume", "unlock", "disk", "--force")
    assert try_write(gateway.get_uri("disk"), 0x22)


@shared_cluster
def test_gateway_needs_a_writable_state_directory(cluster):
    gateway = Gateway(cluster, state_directory=str(cluster.config / "state"))
    assert str(cluster.config) in cluster.run_failing("gateway", "--config", gateway.config)


@shared_cluster
@pytest.mark.usefixtures("snapshot")
@pytest.mark.parametrize("export_name, reuse_name", [
    ("disk+ro", recreate_volume), ("disk+ro", roll_back_volume),
    ("disk@daily", recreate_snapshot)])
def test_unidentified_reader_is_refused_by_a_gateway_without_its_marker(cluster, export_name,
                                                                        reuse_name):
    with (Gateway(cluster, "tcp") as gateway,
          start_qemu_io(gateway.get_qemu_options(export_name, 2), "-r") as reader):
        assert reader.read() == 0x11
        gateway.kill()
        gateway.delete_state()
        reuse_name(cluster)
        gateway.start()
        assert reader.read() is None
