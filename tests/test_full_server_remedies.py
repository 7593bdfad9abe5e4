"""Trims, a snapshot's deletion and a drain relieve a server whose file system is full."""

import shutil
import time

import pytest

from harness import KIB, MIB, wait_until
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from timed_export import TimedExport

TIMEOUT_SECONDS = 20


def fill_store(cluster, export, server, offset):
    """Fills the file system, and writes from `offset` until the cleaner frees no more space."""
    fill_file_system(cluster, server)
    previous_offset = None
    while offset != previous_offset:
        previous_offset = offset
        outcome, offset = export.fill_range(offset, export.handle.get_size() - offset, b"c")
        assert outcome == "ENOSPC"


@pytest.fixture
def full_retained_copy(create_mounted_cluster):  # noqa: F811
    """Returns the cluster, and the full server on which `disk@first` holds 24 MiB."""
    cluster = create_mounted_cluster()
    server = cluster.create_volume("disk", "96M")["buddy"]
    export = TimedExport(cluster, "disk")
    assert export.fill_range(0, 24 * MIB, b"a")[0] == "ok"
    cluster.run("snapshot", "create", "disk@first")
    assert export.fill_range(0, 24 * MIB, b"b")[0] == "ok"
    fill_store(cluster, export, server, 24 * MIB)
    cluster.up("--servers", 3)
    wait_until(lambda: "server-3" in map(cluster.get_volume("disk").get, ("primary", "buddy")),
               "server-3 replaces the full member")
    return cluster, server


@pytest.mark.parametrize("is_absent", [False, True])
def test_snapshot_deletion_frees_a_full_retained_copy(full_retained_copy, is_absent):
    cluster, server = full_retained_copy
    if is_absent:
        cluster.kill(server)
    cluster.run("snapshot", "delete", "disk@first")
    if is_absent:
        cluster.start(server)
    result = cluster.run("status", "--wait", TIMEOUT_SECONDS, check=False)
    assert result.returncode == 0, f"{server} stays full"


def test_drain_of_a_full_server_starts_at_once(full_retained_copy):
    cluster, server = full_retained_copy
    cluster.disable_latency_feedback()
    cluster.run("server-admin", "drain", server, "--no-wait")
    result = cluster.run("status", "--wait", TIMEOUT_SECONDS, check=False)
    assert result.returncode == 0, f"{server} keeps its copy"


def test_trim_succeeds_after_restarts_on_a_full_xfs(create_mounted_cluster):  # noqa: F811
    if shutil.which("mkfs.xfs") is None:
        pytest.skip("creating an XFS needs xfsprogs")
    cluster = create_mounted_cluster("xfs")
    server = cluster.create_volume("disk", "96M")["primary"]
    export = TimedExport(cluster, "disk", TIMEOUT_SECONDS)
    assert export.fill_range(0, 48 * MIB, b"a")[0] == "ok"
    fill_store(cluster, export, server, 48 * MIB)
    for index in range(4):
        cluster.kill(server)
        fill_file_system(cluster, server)
        cluster.start(server)
        time.sleep(1)  # A full store starts with a checkpoint.
        assert export.trim_range(index * 4 * KIB, 4 * KIB) == "ok"
