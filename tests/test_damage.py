"""Damaged blocks stay local, as a client of the gateway sees it."""

import os
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import MIB, wait_until

BLOCK_BYTES = 4096
DAMAGED_OFFSET = 16 * BLOCK_BYTES


def get_store(cluster, server):
    return Path(cluster.get_processes()[server]["data_directory"]) / "loop-0.store"


def corrupt_block(path, block):
    """Inverts one byte of the only occurrence of `block` in the file."""
    with open(path, "r+b", buffering=0) as file:
        offset = file.read().index(block)
        os.pwrite(file.fileno(), bytes([block[0] ^ 0xFF]), offset)
        os.fsync(file.fileno())


def get_damage(cluster):
    copies = cluster.get_volume("disk")["copies"]
    return {copy["server"]: copy["damaged_block_count"] for copy in copies
            if copy["damaged_block_count"]}


def wait_for_damaged_exports(cluster, expected):
    """`expected` maps export names to the first offset and a part of the remedy."""
    def is_reported():
        exports = {entry["name"]: entry for entry in cluster.get_volume("disk")["damaged_exports"]}
        return exports.keys() == expected.keys() and all(
            exports[name]["first_offset_bytes"] == offset and remedy in exports[name]["remedy"]
            for name, (offset, remedy) in expected.items())
    wait_until(is_reported, f"the damaged exports are {expected}")


def test_rebuild_passes_a_damaged_block_and_keeps_its_intact_copy(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("settings", "set", "scrub_bytes_per_second=0", "server_wait_seconds=1")
    original = cluster.create_volume("disk")
    data = os.urandom(8 * MIB)
    cluster.write_volume("disk", data)
    cluster.kill(original["buddy"])
    end = DAMAGED_OFFSET + BLOCK_BYTES
    corrupt_block(get_store(cluster, original["primary"]), data[DAMAGED_OFFSET:end])

    wait_until(lambda: cluster.get_volume("disk")["reason"] == "a member has damaged blocks",
               "the full copy finishes")
    volume = cluster.get_volume("disk")
    assert volume["retained"] == [original["buddy"]]
    assert get_damage(cluster) == {volume["primary"]: 1, volume["buddy"]: 1}
    assert f"on {volume['primary']}, the first at offset {DAMAGED_OFFSET}" in cluster.run(
        "volume", "show", "disk").stdout
    assert f"server {volume['primary']} has 1 damaged block" in cluster.run("status").stdout
    assert cluster.read_volume("disk", len(data) - end, end) == data[end:]
    with cluster.connect("disk") as handle, pytest.raises(nbd.Error) as error:
        handle.pread(BLOCK_BYTES, DAMAGED_OFFSET)
    assert error.value.errno == "EIO"
    wait_for_damaged_exports(cluster, {"disk": (DAMAGED_OFFSET, f"server {original['buddy']}")})
    assert "disk" in cluster.run_failing("server-admin", "remove", original["buddy"])

    cluster.start(original["buddy"])
    cluster.wait_until_healthy()
    cluster.destroy(original["primary"])
    assert cluster.read_volume("disk", len(data)) == data


def test_remedy_depends_on_the_exports_that_hold_the_damaged_version(create_cluster):
    cluster = create_cluster("--servers", 2)
    volume = cluster.create_volume("disk")
    old_block, live_block = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
    cluster.run("snapshot", "create", "disk@empty")
    cluster.write_volume("disk", old_block, DAMAGED_OFFSET)
    cluster.run("snapshot", "create", "disk@first")
    cluster.run("snapshot", "create", "disk@second")
    cluster.write_volume("disk", live_block, DAMAGED_OFFSET)
    cluster.run("snapshot", "create", "disk@third")

    def damage_both_copies(export, block):
        for member in ("primary", "buddy"):
            corrupt_block(get_store(cluster, volume[member]), block)
        with cluster.connect(export) as handle, pytest.raises(nbd.Error):
            handle.pread(BLOCK_BYTES, DAMAGED_OFFSET)

    damage_both_copies("disk@first", old_block)
    deletion = (DAMAGED_OFFSET, "delete it")
    wait_for_damaged_exports(cluster, {"disk@first": deletion, "disk@second": deletion})
    output = cluster.run("volume", "show", "disk").stdout
    assert "of the snapshot disk@first" in output and "live volume" not in output
    assert "disk@second" in cluster.run("status").stdout
    cluster.run("snapshot", "delete", "disk@first")
    cluster.run("snapshot", "delete", "disk@second")
    cluster.wait_until_healthy()
    assert cluster.read_volume("disk", BLOCK_BYTES, DAMAGED_OFFSET) == live_block

    damage_both_copies("disk", live_block)
    wait_for_damaged_exports(cluster, {"disk@third": deletion,
                                       "disk": (DAMAGED_OFFSET, "overwrite")})
    cluster.write_volume("disk", old_block, DAMAGED_OFFSET)
    wait_for_damaged_exports(cluster, {"disk@third": deletion})


def test_damaged_tail_block_costs_one_repair(create_cluster):
    cluster = create_cluster("--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    cluster.run("settings", "set", "hold_down_seconds=1")
    volume = cluster.create_volume("disk")
    neighbor = next(
        other for other in (cluster.create_volume(f"other{index}") for index in range(9))
        if volume["primary"] in (other["primary"], other["buddy"]))
    data, block = os.urandom(MIB), os.urandom(BLOCK_BYTES)
    cluster.write_volume(neighbor["name"], data)
    store = get_store(cluster, volume["primary"])
    with cluster.connect("disk") as handle:
        handle.pwrite(bytes(BLOCK_BYTES), 0)
        # Without the buddy's acknowledgement, the write stays in the primary's tail. The second
        # write confirms its batch, so that the damage is not taken for a torn write.
        cluster.pause(volume["buddy"])
        for index, content in enumerate((block, os.urandom(BLOCK_BYTES))):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(content)), index * BLOCK_BYTES)
            wait_until(lambda: content in store.read_bytes(), "the primary stores the write")
        cluster.kill(volume["primary"])
        corrupt_block(store, block)
        cluster.resume(volume["buddy"])
        cluster.start(volume["primary"])
        while handle.aio_in_flight():
            handle.poll(-1)
    cluster.wait_until_healthy()

    assert list(store.parent.glob("*.quarantined-*")) == []
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0
    cluster.kill(volume["buddy"])
    assert cluster.read_volume("disk", BLOCK_BYTES) == block
    assert cluster.read_volume(neighbor["name"], len(data)) == data


def test_read_error_of_the_kernel_is_repaired(btrfs_file_system, create_cluster):
    """btrfs answers EIO for a block that is corrupted in its image."""
    image, mount_point = btrfs_file_system
    cluster = create_cluster("--servers", 3, "--no-start")
    cluster.link_data_directories(mount_point, *cluster.get_processes("server"))
    # btrfs keeps checksums only with copy-on-write, which a server disables for an empty file.
    for server in cluster.get_processes("server"):
        get_store(cluster, server).write_bytes(bytes(BLOCK_BYTES))
    cluster.up()
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    volume = cluster.create_volume("disk")
    data = os.urandom(MIB)
    cluster.write_volume("disk", data)
    block = data[DAMAGED_OFFSET:DAMAGED_OFFSET + BLOCK_BYTES]
    store = get_store(cluster, volume["primary"])
    store_offset = store.read_bytes().index(block)

    def is_unreadable():
        command = ["dd", f"if={store}", "iflag=direct", "bs=4096", "count=1", "of=/dev/null",
                   f"skip={store_offset // BLOCK_BYTES}"]
        subprocess.run(["dd", f"if={store}", "iflag=nocache", "count=0"], capture_output=True)
        return "Input/output error" in subprocess.run(command, capture_output=True, text=True,
                                                      env={"LC_ALL": "C"}).stderr

    # The image holds the block once for each member.
    content = image.read_bytes()
    with open(image, "r+b", buffering=0) as file:
        for offset in (content.index(block), content.rindex(block)):
            os.pwrite(file.fileno(), bytes(BLOCK_BYTES), offset)
            if is_unreadable():
                break
            os.pwrite(file.fileno(), block, offset)
    assert is_unreadable()

    assert cluster.read_volume("disk", len(data)) == data
    wait_until(lambda: cluster.get_status()["traffic"]["repaired_block_count"] == 1,
               "the repair is counted")
    assert {server["state"] for server in cluster.get_servers().values()} == {"up"}
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0


def test_read_that_awaits_a_repair_is_not_reported_as_a_failed_link(create_cluster):
    cluster = create_cluster("--servers", 3, "--set", "settings.scrub_bytes_per_second=0")
    volume = cluster.create_volume("disk")
    data = os.urandom(MIB)
    cluster.write_volume("disk", data)
    cluster.kill(volume["buddy"])
    handle = cluster.open_export("disk")
    handle.pwrite(bytes(BLOCK_BYTES), MIB)
    corrupt_block(get_store(cluster, volume["primary"]), data[:BLOCK_BYTES])
    handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0)

    def is_repair_awaited():
        volume = cluster.get_volume("disk")
        return volume["state"] == "unavailable" and "a repair" in volume["waiting_for"]

    wait_until(is_repair_awaited, "the damage is named as the cause", timeout_seconds=25)
