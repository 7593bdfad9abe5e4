"""Damaged and full disks, and the resources that a recovery uses, on real processes."""

import os
import random
import re
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import MIB, wait_until
from store_files import BLOCK_BYTES, flip_bits


def damage_block(cluster, server, block):
    directory = Path(cluster.get_processes()[server]["data_directory"])
    flip_bits(directory, random.Random(1), 1, lambda content: content == block)


def test_scrub_repairs_blocks_that_nobody_reads(cluster):
    volume = cluster.create_volume("disk")
    blocks = [os.urandom(BLOCK_BYTES) for _ in range(8)]
    cluster.write_volume("disk", b"".join(blocks))
    for index, block in enumerate(blocks):
        damage_block(cluster, volume["buddy" if index % 2 else "primary"], block)
    wait_until(lambda: cluster.get_status()["traffic"]["repaired_block_count"] == len(blocks),
               "the scrub repairs both copies")
    cluster.destroy(volume["primary"])
    assert cluster.read_volume("disk", len(blocks) * BLOCK_BYTES) == b"".join(blocks)


def test_block_damaged_on_both_copies_fails_until_overwritten(cluster):
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    volume = cluster.create_volume("disk")
    lost_block, intact_block = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
    with cluster.connect("disk") as handle:
        handle.pwrite(lost_block + intact_block, 0)
        handle.pwrite(os.urandom(8 * MIB), MIB)  # Longer than the tail, which is also in memory.
        for role in ("primary", "buddy"):
            damage_block(cluster, volume[role], lost_block)
        with pytest.raises(nbd.Error) as error:
            handle.pread(BLOCK_BYTES, 0)
        assert error.value.errno == "EIO"
        assert handle.pread(BLOCK_BYTES, BLOCK_BYTES) == intact_block
        handle.pwrite(lost_block, 0)
        assert handle.pread(BLOCK_BYTES, 0) == lost_block


@pytest.fixture
def small_file_system():
    """A tmpfs of 192 MiB, in a mount namespace that ends with this process."""
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    script = "mount -t tmpfs -o size=192M tmpfs /mnt && echo && exec cat"
    with subprocess.Popen(["unshare", *user_options, "--mount", "sh", "-c", script],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline(), "mounting a tmpfs failed"
        yield Path(f"/proc/{holder.pid}/root/mnt")


def write_until_full(cluster, name):
    """Returns the acknowledged data."""
    data = bytearray()
    with cluster.connect(name) as handle, pytest.raises(nbd.Error) as error:
        while True:
            chunk = os.urandom(MIB // 4)
            handle.pwrite(chunk, len(data))
            data += chunk
    assert error.value.errno == "ENOSPC"
    return data


def test_full_file_system_refuses_writes_serves_reads_and_recovers(small_file_system,
                                                                   create_cluster):
    cluster = create_cluster("--servers", 3, "--no-start")
    servers = cluster.get_processes("server")
    cluster.link_data_directories(small_file_system, *servers)
    filler = small_file_system / "filler"
    filler.write_bytes(bytes(128 * MIB))
    cluster.up()
    cluster.create_volume("disk", "1G")

    data = write_until_full(cluster, "disk")
    assert len(data) > 8 * MIB
    assert cluster.read_volume("disk", len(data)) == data
    cluster.kill(*servers)
    cluster.start(*servers)
    assert cluster.read_volume("disk", len(data)) == data

    filler.unlink()
    cluster.wait_until_healthy()
    wait_until(lambda: {server["state"] for server in cluster.get_servers().values()} == {"up"},
               "no server is full")
    appended_data = os.urandom(4 * MIB)
    cluster.write_volume("disk", appended_data, len(data))
    cluster.kill(cluster.get_volume("disk")["primary"])
    assert cluster.read_volume("disk", len(data) + 4 * MIB) == data + appended_data


def test_long_absence_and_slow_replay_use_bounded_memory(cluster):
    """Each server stays within three times its cache, while 512 MiB are written and replayed."""
    cluster.run("budget", "set", "--server", "64MiB/s")
    buddy = cluster.create_volume("disk", "1G")["buddy"]
    cluster.kill(buddy)
    data = os.urandom(512 * MIB)
    cluster.write_volume("disk", data)
    cluster.start(buddy)
    cluster.wait_until_healthy()
    for name, server in cluster.get_processes("server").items():
        status = Path(f"/proc/{server['pid']}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 192 * 1024, name
    assert cluster.read_volume("disk", len(data)) == data


def test_restart_with_500_copies_disturbs_no_other_volume(create_cluster):
    """The servers share their disk with the control plane."""
    def get_volumes():
        return cluster.run_json("volume", "list")

    cluster = create_cluster("--servers", 3, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk", "1M", "--count", 750)
    affected, others = [], []
    for volume in get_volumes():
        (affected if "server-1" in (volume["primary"], volume["buddy"]) else others).append(volume)
    assert len(affected) > 450
    term = cluster.get_status()["control"]["term"]

    cluster.kill("server-1")
    data = os.urandom(16 * BLOCK_BYTES)
    for volume in affected:
        cluster.write_volume(volume["name"], data)
    cluster.start("server-1")
    cluster.wait_until_healthy()

    status = cluster.get_status()
    assert (status["control"]["term"], status["recopy"]["full_copy_bytes"]) == (term, 0)
    epochs = {volume["name"]: volume["epoch"] for volume in get_volumes()}
    assert [volume for volume in others if volume["epoch"] != epochs[volume["name"]]] == []
    assert all(cluster.read_volume(volume["name"], len(data)) == data for volume in affected)
