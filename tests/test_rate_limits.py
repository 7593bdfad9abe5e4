"""A volume's IOPS and bandwidth limits bound its I/O, and nothing else."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from gateways import Gateway
from harness import KIB, MIB, connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, start_tool

BLOCK = 4 * KIB


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


def test_guest_starts_and_reads_behind_a_reader_with_a_deep_queue(cluster):
    cluster.create_volume("disk", "256M", "--bandwidth", "256K")
    with cluster.connect("disk+ro") as reader:
        # At the limit, these take four minutes.
        cookies = [reader.aio_pread(nbd.Buffer(256 * KIB), offset)
                   for offset in range(0, 60 * MIB, 256 * KIB)]
        wait_until(lambda: reader.poll(0) >= 0 and reader.aio_command_completed(cookies[0]),
                   "the reader is served")
        with ThreadPoolExecutor() as executor:
            command = ["qemu-io", "-f", "raw", "-c", "write 200M 4k", "-c", "read 200M 4k",
                       cluster.get_uri("disk")]
            guest = executor.submit(subprocess.run, command, capture_output=True, timeout=60)
            while not guest.done():
                reader.poll(100)
        unanswered_count = reader.aio_in_flight()
        cluster.run("volume", "limit", "disk", "--bandwidth", "0")
    assert (guest.result().returncode, guest.result().stderr) == (0, b"")
    assert unanswered_count > 0


def test_detach_does_not_wait_for_the_limit(cluster):
    cluster.create_volume("disk", "1M", "--bandwidth", "4K")
    with Gateway(cluster) as gateway:
        # One block leaves a debt of one second.
        for uri in 3 * [cluster.get_uri("disk"), gateway.get_uri("disk")]:
            run_tool("qemu-io", "-f", "raw", "-c", "write 0 4k", uri)


def count_concurrent_reads(uris, duration_seconds):
    def count_reads(uri):
        with connect_uri(uri) as handle:
            read_count = 0
            while time.monotonic() < end_time:
                handle.pread(BLOCK, 0)
                read_count += 1
            return read_count

    end_time = time.monotonic() + duration_seconds
    with ThreadPoolExecutor(len(uris)) as executor:
        return list(executor.map(count_reads, uris))


def test_snapshots_share_the_limit_of_their_volume(cluster):
    rate, duration_seconds = 100, 4
    cluster.create_volume("disk", "1M", "--iops", rate)
    names = ["disk"] + [f"disk@day-{index}" for index in range(4)]
    for name in names[1:]:
        cluster.run("snapshot", "create", name)
    read_counts = count_concurrent_reads(list(map(cluster.get_uri, names)), duration_seconds)
    assert min(read_counts) > 0
    assert sum(read_counts) <= 1.15 * rate * duration_seconds


@known_bug("each gateway enforces the whole limit by itself", is_intermittent=True)
def test_snapshot_on_another_gateway_shares_the_limit(cluster):
    rate, duration_seconds = 20, 4
    cluster.create_volume("disk", "1M", "--iops", rate)
    cluster.run("snapshot", "create", "disk@backup")
    with Gateway(cluster) as gateway:
        read_counts = count_concurrent_reads(
            [cluster.get_uri("disk"), gateway.get_uri("disk@backup")], duration_seconds)
    with check_known_bug():
        assert sum(read_counts) <= 1.15 * rate * duration_seconds


def test_limit_of_the_parent_does_not_apply_to_a_clone(cluster):
    cluster.create_volume("template", "4M")
    cluster.write_volume("template", b"a" * 4 * MIB)
    cluster.run("snapshot", "create", "template@base")
    cluster.run("volume", "limit", "template", "--iops", 1)
    cluster.run("budget", "set", "--server", "0")
    cluster.run("volume", "clone", "template@base", "clone")
    with cluster.connect("clone") as handle:
        buffers = [nbd.Buffer(BLOCK) for _ in range(200)]
        for index, buffer in enumerate(buffers):
            handle.aio_pread(buffer, index * BLOCK)
        deadline = time.monotonic() + 30
        while handle.aio_in_flight() > 0 and time.monotonic() < deadline:
            handle.poll(100)
        unanswered_count = handle.aio_in_flight()
        cluster.run("volume", "limit", "template", "--iops", 0)
    assert unanswered_count == 0
    assert all(buffer.to_bytearray() == b"a" * BLOCK for buffer in buffers)


def test_guest_starts_after_a_client_was_killed_during_a_long_zeroing(cluster):
    cluster.create_volume("disk", "256M", "--bandwidth", "256K")
    script = "h.aio_zero(200 << 20, 0, flags=nbd.CMD_FLAG_NO_HOLE); h.pread(512, 0)"
    with start_tool(sys.executable, "-m", "nbd", "-u", cluster.get_uri("disk"), "-c", script):
        wait_until(lambda: cluster.get_volume("disk")["used_bytes"], "the zeroing runs")
    command = ["qemu-io", "-f", "raw", "-c", "write 250M 4k", cluster.get_uri("disk")]
    assert subprocess.run(["timeout", "50", *command]).returncode == 0


@pytest.mark.parametrize("script", ["h.zero(200 << 20, 0, nbd.CMD_FLAG_NO_HOLE)",
                                    "h.pwrite(b'a' * (32 << 20), 0)"], ids=["zero", "write"])
def test_reader_opens_and_reads_during_a_long_modification(cluster, script):
    cluster.create_volume("disk", "256M", "--bandwidth", "256K")
    with start_tool(sys.executable, "-m", "nbd", "-u", cluster.get_uri("disk"), "-c", script):
        wait_until(lambda: cluster.get_volume("disk")["used_bytes"], "the modification runs")
        command = ["qemu-io", "-r", "-f", "raw", "-c", "read 250M 4k", "-c", "read 0 4k",
                   cluster.get_uri("disk")]
        assert subprocess.run(["timeout", "50", *command]).returncode == 0


def test_new_connection_inherits_the_debt_of_the_previous_one(cluster):
    cluster.create_volume("disk", "1M", "--bandwidth", "256K")
    start_time = time.monotonic()
    for _ in range(10):
        cluster.read_volume("disk", 128 * KIB)
    assert time.monotonic() - start_time > 4
