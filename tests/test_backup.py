"""examples/incremental_backup.py writes a right image or none."""

import json
import os
import re
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

import raw_nbd
from gateways import Gateway
from harness import MIB, wait_until
from nbd_tools import run_tool
from test_monitoring import fetch_text

SCRIPT = Path(__file__).parent.parent / "examples/incremental_backup.py"


class Backups:
    """The volume `disk` has three snapshots, and another MiB is written before each."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        cluster.create_volume("disk", "8M")
        for index, name in enumerate(("monday", "tuesday", "wednesday")):
            self.take_snapshot(f"disk@{name}", index * MIB)
        # Records the subcommands that the script runs. One waits if `pause-SUBCOMMAND` exists.
        wrapper = directory / "qemu-img"
        wrapper.write_text('#!/bin/sh\necho "$1" >> commands\n'
                           'if mv "pause-$1" paused 2>/dev/null; then\n'
                           '  while [ -e paused ]; do sleep 0.05; done\n'
                           'fi\nexec /usr/bin/qemu-img "$@"\n')
        wrapper.chmod(0o755)
        self.environment = {**os.environ, "PATH": f"{directory}:{os.environ['PATH']}"}

    def take_snapshot(self, export, offset):
        self.cluster.write_volume(export.split("@")[0], os.urandom(MIB), offset)
        self.cluster.run("snapshot", "create", export)

    def run_script(self, export, *arguments):
        (self.directory / "commands").write_text("")
        return subprocess.run(
            ["/usr/bin/python3", SCRIPT, self.cluster.get_uri(export), *arguments],
            cwd=self.directory, capture_output=True, text=True, env=self.environment)

    def assert_written(self, export, *arguments, is_compared=False):
        result = self.run_script(export, *arguments)
        assert (result.returncode, result.stderr) == (0, "")
        assert ("compare" in (self.directory / "commands").read_text()) == is_compared
        run_tool("qemu-img", "compare", "-F", "raw", self.directory / arguments[-1],
                 self.cluster.get_uri(export))

    def assert_refused(self, export, earlier, backing_file, message="is not a backup of"):
        result = self.run_script(export, earlier, backing_file, "refused")
        assert result.returncode != 0 and message in result.stderr
        assert list(self.directory.glob("refused*")) == []


@pytest.fixture
def backups(create_cluster, tmp_path):
    return Backups(create_cluster("--servers", 2), tmp_path)


def test_refuses_every_backing_file_but_that_of_the_earlier_snapshot(backups):
    (backups.directory / "tuesday.partial").write_text("left by an interrupted backup")
    backups.assert_written("disk@monday", "monday")
    backups.assert_written("disk@tuesday", "monday", "monday", "tuesday")
    backups.assert_written("disk@wednesday", "tuesday", "tuesday", "wednesday")
    backups.assert_refused("disk@wednesday", "tuesday", "monday")
    backups.assert_refused("disk@tuesday", "monday", "wednesday")
    backups.assert_refused("disk@monday", "tuesday", "tuesday", "no earlier snapshot")
    backups.assert_refused("disk", "monday", "monday", "not a snapshot")

    backups.cluster.create_volume("other", "8M")
    backups.take_snapshot("other@monday", 0)
    backups.take_snapshot("other@tuesday", MIB)
    backups.assert_refused("other@tuesday", "monday", "monday")

    backups.cluster.run("snapshot", "delete", "disk@monday")
    backups.take_snapshot("disk@monday", 3 * MIB)
    backups.take_snapshot("disk@thursday", 4 * MIB)
    backups.assert_refused("disk@thursday", "monday", "monday")

    run_tool("qemu-io", "-c", "write 6M 4k", backups.directory / "wednesday")
    backups.assert_refused("disk@thursday", "wednesday", "wednesday")

    (backups.directory / "monday").unlink()
    backups.assert_written("disk@monday", "monday")
    backups.assert_refused("disk@wednesday", "tuesday", "tuesday")


def test_reads_no_trimmed_range(backups):
    cluster = backups.cluster
    backups.assert_written("disk@wednesday", "wednesday")
    run_tool("qemu-io", "-f", "raw", "-c", "discard 2M 6M", "-c", "write 5M 4k",
             cluster.get_uri("disk"))
    cluster.run("snapshot", "create", "disk@thursday")

    def get_read_bytes():
        groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
        text = "".join(fetch_text(group["targets"][0], "/metrics") for group in groups)
        return float(re.search(r"^buddy_gateway_read_bytes_total (.+)$", text, re.MULTILINE)[1])

    start_bytes = get_read_bytes()
    assert backups.run_script("disk@thursday", "wednesday", "wednesday", "thursday").returncode == 0
    assert 4096 <= get_read_bytes() - start_bytes <= 8192
    run_tool("qemu-img", "compare", "-F", "raw", backups.directory / "thursday",
             cluster.get_uri("disk@thursday"))


def test_compares_a_chain_without_labels_once(backups):
    run_tool("qemu-img", "create", "-f", "qcow2", backups.directory / "interrupted", "8M")
    backups.assert_refused("disk@tuesday", "monday", "interrupted")

    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2",
             backups.cluster.get_uri("disk@monday"), backups.directory / "monday")
    backups.assert_written("disk@tuesday", "monday", "monday", "tuesday", is_compared=True)
    backups.cluster.run("volume", "resize", "disk", "--size", "16M")
    backups.take_snapshot("disk@larger", 12 * MIB)
    backups.assert_written("disk@larger", "tuesday", "tuesday", "larger")


def test_second_run_for_one_output_is_refused_and_leaves_the_first_intact(backups):
    backups.assert_written("disk@monday", "monday")
    job = ("disk@tuesday", "monday", "monday", "tuesday")
    paused = backups.directory / "paused"
    (backups.directory / "pause-bitmap").touch()
    with ThreadPoolExecutor() as executor:
        first = executor.submit(backups.run_script, *job)
        try:
            wait_until(paused.exists, "the first run is about to label its file")
            second = backups.run_script(*job)
        finally:
            paused.unlink(missing_ok=True)
    assert second.returncode == 1 and "another backup is writing tuesday" in second.stderr
    assert (first.result().returncode, first.result().stderr) == (0, "")
    assert [path.name for path in backups.directory.glob("tuesday*")] == ["tuesday"]
    run_tool("qemu-img", "compare", "-F", "raw", backups.directory / "tuesday",
             backups.cluster.get_uri("disk@tuesday"))


def test_refuses_a_backing_file_whose_modification_its_bitmap_does_not_record(backups):
    backups.assert_written("disk@tuesday", "shrunk")
    run_tool("qemu-img", "resize", "--shrink", backups.directory / "shrunk", "1M")
    backups.assert_refused("disk@wednesday", "tuesday", "shrunk")

    backups.assert_written("disk@tuesday", "overwritten")
    with open(backups.directory / "overwritten", "r+b") as file:
        file.seek(file.read().index(backups.cluster.read_volume("disk@tuesday", 4096)))
        file.write(bytes(4096))
    backups.assert_refused("disk@wednesday", "tuesday", "overwritten")


def test_follows_symbolic_links_to_the_directory_and_the_backing_file(backups):
    (backups.directory / "disks/second/daily").mkdir(parents=True)
    (backups.directory / "daily").symlink_to("disks/second/daily")
    backups.assert_written("disk@monday", "monday")
    backups.assert_written("disk@tuesday", "monday", "monday", "daily/tuesday")
    (backups.directory / "latest").symlink_to("daily/tuesday")
    backups.assert_written("disk@wednesday", "tuesday", "latest", "wednesday")


def test_failed_backup_ends_its_connection_with_a_disconnect_request(backups):
    proxy_path, sent_path = (backups.cluster.directory / name for name in ("proxy.sock", "sent"))
    with subprocess.Popen(["socat", "-r", sent_path, f"UNIX-LISTEN:{proxy_path}",
                           f"UNIX-CONNECT:{backups.cluster.directory / 'nbd.sock'}"]) as proxy:
        try:
            wait_until(proxy_path.exists, "the proxy listens")
            result = subprocess.run(
                ["/usr/bin/python3", SCRIPT, f"nbd+unix:///disk@tuesday?socket={proxy_path}",
                 "monday", "absent", "tuesday"], cwd=backups.directory, capture_output=True)
            proxy.wait(timeout=30)
        finally:
            proxy.kill()
    assert result.returncode == 1 and b"absent" in result.stderr
    magic, _, command = struct.unpack(">IHH", sent_path.read_bytes()[-28:-20])
    assert (magic, command) == (raw_nbd.REQUEST_MAGIC, raw_nbd.COMMAND_DISCONNECT)


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs loop devices")
def test_backup_fails_if_its_disk_reports_an_error_at_writeback(backups):
    backups.cluster.write_volume("disk", os.urandom(8 * MIB))
    backups.cluster.run("snapshot", "create", "disk@full")
    # XFS on a thin device with 5 MiB free. Unlike ext4, it continues after a failed data write.
    script = """mkdir pool output; mount -t tmpfs -o size=128m none pool
        truncate -s 320M pool/image; mkfs.xfs -q pool/image; mount -o loop pool/image output
        fallocate -l $(($(df -B1M --output=avail pool | tail -1) - 5))M pool/filler
        "$@" output/backup || echo failed; ls output"""
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-ec", script, "sh", "/usr/bin/python3", SCRIPT,
         backups.cluster.get_uri("disk@full")],
        cwd=backups.directory, capture_output=True, text=True, check=True)
    assert result.stdout == "failed\n" and "No space left on device" in result.stderr


@pytest.mark.parametrize("suffix", [".partial", ".lock"])
def test_keeps_a_file_of_the_chain_that_has_the_name_of_a_temporary_file(backups, suffix):
    name = "output" + suffix
    backups.assert_written("disk@monday", name)
    backups.assert_written("disk@tuesday", "monday", name, "tuesday")
    for earlier, backing_file in (("monday", name), ("tuesday", "tuesday")):
        result = backups.run_script("disk@wednesday", earlier, backing_file, "output")
        assert result.returncode == 1 and "belongs to the backing chain" in result.stderr
    backups.assert_written("disk@wednesday", "tuesday", "tuesday", "wednesday")


def test_chain_grows_although_its_relative_paths_exceed_path_max(backups):
    previous = []
    for index in range(8):
        path = Path(*[str(index) * 220] * 3, "backup")
        (backups.directory / path).parent.mkdir(parents=True)
        backups.take_snapshot(f"disk@day{index}", index * MIB)
        backups.assert_written(f"disk@day{index}", *previous, path)
        previous = [f"day{index}", path]


def test_interrupted_backup_does_not_block_a_later_snapshot_with_its_name(backups):
    cluster, output_file, export = backups.cluster, backups.directory / "monday", "disk@monday"
    with Gateway(cluster, direct_clients=[]) as gateway:
        # A reader with the same export name leaves without NBD_CMD_DISC, and may reconnect.
        nbd.NBD().connect_uri(gateway.get_uri(export))
        command = ["/usr/bin/python3", SCRIPT, gateway.get_uri(export), output_file]
        (backups.directory / "pause-convert").touch()
        with subprocess.Popen(command, cwd=backups.directory, env=backups.environment,
                              start_new_session=True) as interrupted:
            try:
                wait_until((backups.directory / "paused").exists, "the snapshot is open")
            finally:
                os.killpg(interrupted.pid, signal.SIGKILL)
        cluster.run("snapshot", "delete", "disk@monday")
        backups.take_snapshot("disk@monday", 0)

        run_tool(*command)
        run_tool("qemu-img", "compare", "-F", "raw", output_file, cluster.get_uri("disk@monday"))
        with raw_nbd.RawClient(gateway.address) as reconnecting_reader:
            assert not reconnecting_reader.open_export(export)
