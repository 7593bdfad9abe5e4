"""Controllers create a new cluster after a lost log, while the lost cluster's processes run."""

import subprocess

import pytest

from control_plane import bootstrap_etcd, destroy_control_plane, has_finding
from gateways import Gateway
from harness import SECTOR, connect_uri, wait_until
from nbd_tools import run_tool, start_qemu, start_qemu_io, try_write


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
    with connect_uri(cluster.get_uri("disk")) as guest:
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


def create_snapshot(cluster, byte):
    assert try_write(cluster.get_uri("disk"), byte)
    cluster.run("snapshot", "create", "disk@base")


def test_reader_resumes_only_on_the_snapshot_of_its_cluster(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    create_snapshot(cluster, 0x11)
    with Gateway(cluster) as gateway, \
            start_qemu_io(gateway.get_qemu_options("disk@base", 10), "-r") as reader:
        gateway.stop()
        gateway.start()
        assert "failed" not in reader.run("read -P 0x11 0 4k")
        gateway.stop()
        replace_with_empty_cluster(cluster)
        # The same steps give the same volume identifier and sequence.
        cluster.create_volume("disk", "1M")
        create_snapshot(cluster, 0x22)
        gateway.start()
        output = reader.run("read -P 0x11 0 4k")
        run_tool("qemu-io", "-r", "-f", "raw", "-c", "read -P 0x22 0 4k",
                 gateway.get_uri("disk@base"))
    assert "read failed" in output


@pytest.mark.parametrize("has_token, stopped_servers", [
    (True, []), (False, ["server-1", "server-2"])], ids=["token", "stopped_servers"])
def test_gateway_serves_the_new_cluster_after_its_guest_is_killed(
        cluster, has_token, stopped_servers):
    with Gateway(cluster) as gateway:
        export_name = gateway.attach_volume() if has_token else "disk"
        with start_qemu(gateway, export_name=export_name) as killed_guest:
            assert killed_guest.write(0x11)
            replace_with_empty_cluster(cluster)
            cluster.create_volume("other", "1M")
            for name in stopped_servers:
                cluster.kill(name)
        wait_until(lambda: try_write(gateway.get_uri("other"), 0x22),
                   "the gateway serves the new cluster", timeout_seconds=15)
