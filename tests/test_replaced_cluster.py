"""Controllers create a new cluster after a lost log, while the lost cluster's processes run."""

import subprocess

import pytest

from control_plane import bootstrap_etcd, destroy_control_plane, has_finding
from harness import SECTOR, wait_until


def wait_for_leader(cluster):
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "a controller leads a cluster")


def replace_with_empty_cluster(cluster):
    """Loses the log of a cluster of two servers, and lets two empty servers join a new one."""
    lost_term = cluster.get_status()["control"]["term"]
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.up("--servers", 4, "--no-start")
    cluster.start(*cluster.get_processes("controller"), "server-3", "server-4")
    wait_for_leader(cluster)
    # The gateway ignores a leader of an earlier term, and routes of an earlier epoch.
    while (control := cluster.get_status()["control"])["term"] <= lost_term + 2:
        cluster.kill(control["leader"])
        cluster.start(control["leader"])
        wait_for_leader(cluster)
    wait_until(lambda: cluster.get_status()["fleet"]["up_server_count"] == 2, "two servers are up")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    return cluster


def test_guest_never_reads_a_volume_of_another_cluster(cluster):
    with cluster.connect("disk") as guest:
        assert guest.pread(len(SECTOR), 0) == SECTOR
        replace_with_empty_cluster(cluster)
        cluster.create_volume("other", "1M")
        write = ["qemu-io", "-f", "raw", "-c", "write -P 7 0 512", cluster.get_uri("other")]
        result = subprocess.run(write, capture_output=True, text=True)
        assert guest.pread(len(SECTOR), 0) == SECTOR
        assert "another cluster" in result.stderr
    wait_until(lambda: subprocess.run(write).returncode == 0, "the gateway serves the new cluster")


def test_empty_cluster_with_servers_is_reported_and_replaces_no_backup(cluster):
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    content = backup.read_bytes()
    replace_with_empty_cluster(cluster)
    assert "another cluster" in cluster.run_failing("control", "backup", backup)
    assert backup.read_bytes() == content
    wait_until(lambda: has_finding(cluster, "no_cluster"), "the lost log is reported")
