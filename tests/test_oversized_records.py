"""No accepted input makes a record of the control log so large that a controller aborts."""

import contextlib
import os
import struct
import time

from background_commands import start_command, wait_for_exit
from control_plane import bootstrap_etcd, destroy_control_plane, has_finding, list_names
from etcd_members import CONTROLLERS, MEMBERS, call_member, encode_key, find_etcd_leader
from harness import KIB, MIB, Cluster, wait_until
from known_bugs import expensive
from native_client import (XXHASH, LeaderChannel, create_key_file, encode_field, encode_fixed64,
                           encode_varint)
from upgrades import PREVIOUS_BUDDY

BLOCK_BYTES = 4 * KIB
SNAPSHOT_RANGE = {"key": encode_key("buddy/v1/snapshots/"),
                  "range_end": encode_key("buddy/v1/snapshots0")}


def list_failed_checks(cluster):
    return [line for path in cluster.directory.glob("logs/controller-*.log")
            for line in path.read_text().splitlines() if "check failed" in line]


def create_keys_with_long_paths(cluster, directory):
    """The records of these 150 keys have over 512 KiB, like those of 3,500 ordinary ones."""
    directory = directory.joinpath(*["d" * 250] * 15)
    directory.mkdir(parents=True)
    for name in (f"key-{index}" for index in range(150)):
        cluster.run("key", "create", name, "--role", "gateway", "--output", directory / name)


def wait_for_exit_or_abort(cluster, command):
    wait_until(lambda: list_failed_checks(cluster) or wait_for_exit(command, 0) is not None,
               "the command ends, or a controller aborts", 180)


def test_backup_with_many_keys_is_restored(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    create_keys_with_long_paths(cluster, scratch_directory)
    cluster.run("control", "backup", scratch_directory / "backup")
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.start(*list_names(cluster, "controller", None), "--flag", "restore")
    with start_command(cluster, "control", "restore", scratch_directory / "backup") as restore:
        wait_for_exit_or_abort(cluster, restore)
        assert list_failed_checks(cluster) == []
        assert restore.returncode == 0, restore.stdout.read()


@expensive
def test_cell_is_added_after_many_revocations(create_cluster):
    cluster = create_cluster("--servers", 3)
    servers = cluster.get_processes("server")
    cluster.stop(*servers)  # Each would verify the whole list after every revocation.
    for index in range(3700):
        cluster.run("key", "revoke", f"key-{index}-".ljust(128, "k"), "--force")
    cluster.start(*servers)
    with start_command(cluster, "cluster", "up", "--dir", cluster.directory, "--cells", 2,
                       "--servers", 6) as addition:
        wait_for_exit_or_abort(cluster, addition)
        time.sleep(3)  # The cells exchange their revocations in the background.
        assert list_failed_checks(cluster) == []
        assert addition.returncode == 0, addition.stdout.read()


def test_snapshot_request_with_a_large_unknown_field_aborts_no_controller(create_cluster):
    cluster = create_cluster("--servers", 2)
    key_path = create_key_file(cluster, "nova", "orchestrator")
    volume_id = cluster.create_volume("disk")["id"]
    group = (encode_fixed64(1, 7) + encode_fixed64(2, 7) + encode_field(3, volume_id)
             + encode_field(4, "disk") + encode_field(99, bytes(600 * KIB)))
    create_snapshot = encode_field(
        40, encode_field(1, "disk") + encode_field(2, "first") + encode_field(240, group))

    def send_request():
        with contextlib.suppress(ConnectionError), LeaderChannel(cluster, key_path) as channel:
            return channel.call_with_ticket(create_snapshot)
        return list_failed_checks(cluster)

    wait_until(send_request, "the leader answers or aborts")
    assert list_failed_checks(cluster) == []


@expensive
def test_dense_server_registers_after_damage_to_its_last_batch(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    server, _, drained_server = list_names(cluster, "server", 1)
    controllers = list_names(cluster, "controller", 1)
    cluster.run("server-admin", "drain", drained_server)
    cluster.run("volume", "create", "disk", "--count", 60_000, "--size", "1M", "--cell", 1)
    cluster.wait_until_healthy()
    handle, block = cluster.open_export("disk0"), os.urandom(BLOCK_BYTES)
    time.sleep(5)  # The stores finish their checkpoints.
    cluster.kill(*controllers)  # No heartbeat then reports the write.
    handle.pwrite(block, 0)
    time.sleep(0.3)  # The store seals the batch.
    cluster.kill(server)
    with open(cluster.directory / f"data/{server}/loop-0.store", "r+b") as file:
        os.pwrite(file.fileno(), bytes(3 * BLOCK_BYTES), file.read().index(block) - BLOCK_BYTES)
    cluster.start(*controllers, server)

    def is_healthy():
        return cluster.run("status", "--wait", 1, "--volumes-only", check=False).returncode == 0

    wait_until(lambda: list_failed_checks(cluster) or is_healthy(),
               "the volumes heal, or a controller aborts", 300)
    assert list_failed_checks(cluster) == []
    assert handle.pread(BLOCK_BYTES, 0) == block


def encode_backup_record(record):
    checksum = XXHASH.XXH3_64bits(record, len(record))
    return struct.pack("<4sIQ", b"BDSN", len(record), checksum) + record


def add_volumes_to_backup(path, count):
    """Each has the longest name and labels, and its copies on the first two disks."""
    content = path.read_bytes()
    end = encode_backup_record(b"")
    label = encode_field(220, "key=".ljust(512, "v"))
    with path.open("wb") as file:
        file.write(content.removesuffix(end))
        for first in range(1, count + 1, 1000):
            entries = []
            for number in range(first, first + 1000):
                name = encode_field(1, f"disk-{number}-".ljust(128, "d"))
                volume = (encode_field(1, number) + encode_field(6, 1)
                          + encode_field(2, name + encode_field(2, 512) + label))
                entries.append(encode_field(5, encode_field(5, volume)))
            file.write(encode_backup_record(encode_field(1, 1) + b"".join(entries)))
        file.write(end)


@expensive
def test_backup_of_over_a_gibibyte_is_restored(create_cluster, scratch_directory):
    volume_count = 1_700_000
    cluster = create_cluster("--servers", 2)
    backup = scratch_directory / "backup"
    cluster.run("control", "backup", backup)
    add_volumes_to_backup(backup, volume_count)
    assert backup.stat().st_size > 1024 * MIB
    cluster.kill(*cluster.get_processes("server"))
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    # One control host needs a third of the memory and the disk space.
    survivor = find_etcd_leader(cluster)
    cluster.kill(*MEMBERS)
    cluster.start(survivor, "--flag", "sole-survivor")
    cluster.start(CONTROLLERS[0], "--flag", "restore")
    with start_command(cluster, "control", "restore", backup) as restore:
        assert wait_for_exit(restore, 900) == 0, restore.stdout.read()
    last_name = f"disk-{volume_count}-".ljust(128, "d")
    wait_until(lambda: cluster.run("volume", "show", last_name, check=False).returncode == 0,
               "the leader has the last volume", 300)


def test_previous_release_continues_after_an_entry_that_it_could_not_log(create_cluster,
                                                                         scratch_directory):
    previous = create_cluster("--servers", 2, executable=PREVIOUS_BUDDY)
    upgraded = Cluster(previous.directory)
    backup = scratch_directory / "backup"
    create_keys_with_long_paths(previous, scratch_directory)
    previous.run("control", "backup", backup)
    truncated_volumes = b"".join(encode_varint(2**56 + number) for number in range(100_000))
    disk = (encode_fixed64(1, 7) + encode_field(2, encode_field(1, "dense") + encode_field(4, "z"))
            + encode_field(14, truncated_volumes))
    end = encode_backup_record(b"")
    record = encode_backup_record(encode_field(1, 1) + encode_field(5, encode_field(8, disk)))
    backup.write_bytes(backup.read_bytes().removesuffix(end) + record + end)
    destroy_control_plane(previous)
    bootstrap_etcd(previous)
    upgraded.start(CONTROLLERS[0], "--flag", "restore")
    upgraded.run("control", "restore", backup)
    wait_until(lambda: call_member(previous, MEMBERS[0], "kv/range", **SNAPSHOT_RANGE).get("kvs"),
               "the leader has stored a snapshot")

    upgraded.kill(CONTROLLERS[0])
    previous.start(*CONTROLLERS)
    wait_until(lambda: has_finding(previous, "restore_unconfirmed"), "the previous release leads")
    assert "dense" in previous.get_servers()
    assert "key-149" in previous.run("key", "list").stdout
    assert list_failed_checks(previous) == []
