"""Operators' accidents with stores lose no intact disk, as a client of the gateway sees it."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import MIB, REPOSITORY, wait_until

DATA = os.urandom(8 * MIB)
UPDATE = os.urandom(MIB // 16)
UPDATED_DATA = UPDATE + DATA[len(UPDATE):]


@pytest.fixture
def cluster(create_cluster):
    """Four servers, and the volume `disk` that holds DATA."""
    cluster = create_cluster("--servers", 4, "--set", "settings.is_rebalance_enabled=false")
    cluster.run("settings", "set", "hold_down_seconds=1", "max_hold_down_seconds=1")
    cluster.create_volume("disk")
    cluster.write_volume("disk", DATA)
    return cluster


def get_directory(cluster, server):
    return Path(cluster.get_processes()[server]["data_directory"])


def wait_for_warning(cluster, text):
    wait_until(lambda: any(text in warning for warning in cluster.get_status()["warnings"]),
               f"status warns: {text}")


def assert_replayed(cluster, server):
    """The server holds a complete copy again, without a full copy or a quarantine."""
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_status()["recopy"]["replay_bytes"] >= len(UPDATE),
               "the replay is counted")
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0
    assert list(cluster.directory.glob("data/*/*.quarantined-*")) == []
    volume = cluster.get_volume("disk")
    [partner] = {volume["primary"], volume["buddy"]} - {server}
    cluster.destroy(partner)
    assert cluster.read_volume("disk", len(DATA)) == UPDATED_DATA


def start_without_store(cluster, server):
    """Returns a function that restarts the server with its store."""
    directory = get_directory(cluster, server)
    cluster.kill(server)
    cluster.write_volume("disk", UPDATE)
    hidden = directory.rename(directory.with_name("hidden"))
    cluster.start(server)
    wait_until(lambda: any(copy["is_lost"] for copy in cluster.get_volume("disk")["copies"]),
               "the empty store replaces the disk")

    def restart_with_store():
        cluster.destroy(server)
        hidden.rename(directory)
        cluster.start(server)

    return restart_with_store


def test_start_without_the_store_costs_a_replay(cluster):
    buddy = cluster.get_volume("disk")["buddy"]
    start_without_store(cluster, buddy)()
    assert_replayed(cluster, buddy)


def test_replaced_store_restores_a_volume_that_has_lost_its_other_copy(cluster):
    volume = cluster.get_volume("disk")
    restart_with_store = start_without_store(cluster, volume["buddy"])
    cluster.destroy(volume["primary"])
    cluster.run("server-admin", "remove", volume["primary"], "--force")
    assert "only on a lost disk" in cluster.get_volume("disk")["reason"]
    restart_with_store()
    assert cluster.read_volume("disk", len(DATA)) == UPDATED_DATA
    cluster.wait_until_healthy()


def test_server_with_unmounted_disk_is_refused(cluster):
    if subprocess.check_output(["stat", "--format=%m", cluster.directory]) != b"/\n":
        pytest.skip("the data directories must be on the root file system")
    buddy = cluster.get_volume("disk")["buddy"]
    directory = get_directory(cluster, buddy)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_file_system:
        mounted = Path(other_file_system) / "data"

        def restart_mounted():
            directory.symlink_to(mounted)
            cluster.start(buddy)
            wait_until(lambda: cluster.get_servers()[buddy]["state"] == "up", "it registers")

        cluster.kill(buddy)
        shutil.move(directory, mounted)
        restart_mounted()
        cluster.destroy(buddy)  # Deletes only the link.
        cluster.start(buddy)
        wait_for_warning(cluster, "/dev/shm")
        cluster.write_volume("disk", UPDATE)
        cluster.destroy(buddy)
        restart_mounted()
        assert_replayed(cluster, buddy)


@pytest.mark.parametrize("accident", ["swap", "duplicate"])
def test_store_of_another_server_is_refused(cluster, accident):
    volume = cluster.get_volume("disk")
    buddy = volume["buddy"]
    other = min(set(cluster.get_servers()) - {volume["primary"], buddy})
    stores = [get_directory(cluster, name) / "loop-0.store" for name in (buddy, other)]
    cluster.kill(buddy, other)
    cluster.write_volume("disk", UPDATE)
    originals = [store.rename(store.with_suffix(".original")) for store in stores]
    shutil.copy(originals[0], stores[1])
    shutil.copy(originals[1 if accident == "swap" else 0], stores[0])
    cluster.start(other, buddy)
    wait_for_warning(cluster, f"belongs to loop 0 of server {buddy}")
    assert cluster.read_volume("disk", len(DATA)) == UPDATED_DATA

    if accident == "swap":
        cluster.kill(buddy)
        originals[0].replace(stores[0])
        cluster.start(buddy)
    cluster.kill(other)
    originals[1].replace(stores[1])
    cluster.start(other)
    assert_replayed(cluster, buddy)


def test_store_that_is_moved_while_open_takes_no_write_and_returns(cluster):
    buddy = cluster.get_volume("disk")["buddy"]
    store = get_directory(cluster, buddy) / "loop-0.store"
    # A failed disk is not awaited.
    cluster.run("budget", "set", "--server", "0")
    moved = store.rename(store.with_suffix(".moved"))
    cluster.write_volume("disk", UPDATE)
    wait_until(lambda: cluster.get_servers()[buddy]["state"] == "failed", "the store fails")
    cluster.kill(buddy)
    moved.rename(store)
    cluster.start(buddy)
    # The full copy that its failure has started could finish within its hold-down.
    wait_until(lambda: "replay" in cluster.get_volume("disk")["waiting_for"], "it may rejoin")
    cluster.run("budget", "set", "--server", "100MiB/s")
    assert_replayed(cluster, buddy)


def test_units_require_the_mounts_of_their_data_directories(scratch_directory):
    configs = {"server/a": 'data_directory = "/srv/disk 1%/buddy"', "gateway/b": "",
               "etcd/c": "data_directory = '../data'  # Relative"}
    for name, text in configs.items():
        path = scratch_directory / f"config/{name}.toml"
        path.parent.mkdir(parents=True)
        path.write_text(text + "\n")
    output = scratch_directory / "output"
    subprocess.run([REPOSITORY / "packaging/systemd/buddy-mount-generator", output], check=True,
                   env={**os.environ, "BUDDY_CONFIG_DIRECTORY": str(scratch_directory / "config")})
    assert {path.parent.name: path.read_text() for path in output.glob("*/*.conf")} == {
        "buddy-server@a.service.d": '[Unit]\nRequiresMountsFor="/srv/disk 1%%/buddy"\n',
        "buddy-etcd@c.service.d": f'[Unit]\nRequiresMountsFor="{scratch_directory}/config/data"\n'}
