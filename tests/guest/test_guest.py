"""Boots Linux from a volume, and runs a file-system workload through outages. See docs/nbd.md."""

import itertools
import os
import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB, wait_until
from nbd_tools import get_reconnecting_options, run_tool, start_tool

OUTAGE_SECONDS = 20
ROOT_PARTITION_OFFSET = 64 * MIB

pytestmark = pytest.mark.skipif("BUDDY_GUEST_TEST" not in os.environ,
                                reason="downloads a kernel and takes minutes; set BUDDY_GUEST_TEST")


def list_primary_zone(cluster):
    """Returns the processes, other than the gateway, in the zone of the volume's primary."""
    processes = cluster.get_processes()
    zone = processes[cluster.get_volume("guest")["primary"]]["zone"]
    return [name for name, process in processes.items()
            if process["zone"] == zone and process["role"] != "gateway"]


class Guest:
    def __init__(self, process, console_path):
        self.process = process
        self.console_path = console_path

    def read_console(self):
        return self.console_path.read_text(errors="replace")

    def count_rounds(self):
        assert self.process.poll() is None, self.read_console()[-4000:]
        return self.read_console().count("finished round")

    def wait_for_progress(self, description, minimum_seconds=0):
        """Waits for ten more rounds, and prints the longest time without a finished round."""
        start_count = self.count_rounds()
        times = {start_count: time.monotonic()}

        def has_progressed():
            round_count = self.count_rounds()
            elapsed_seconds = times.setdefault(round_count, time.monotonic()) - times[start_count]
            return round_count >= start_count + 10 and elapsed_seconds >= minimum_seconds

        wait_until(has_progressed, description, 300)
        longest = max(later - earlier for earlier, later in itertools.pairwise(times.values()))
        print(f"{description}: {max(times) - start_count} rounds, the longest {longest:.1f} s")


def inject_faults(cluster, guest):
    guest.wait_for_progress("boot")
    guest.wait_for_progress("no fault", OUTAGE_SECONDS)
    outages = ((cluster.pause, cluster.resume), (cluster.kill, cluster.start))
    for begin_outage, end_outage in outages:
        zone = list_primary_zone(cluster)
        begin_outage(*zone)
        guest.wait_for_progress(f"{begin_outage.__name__} of the primary's zone", OUTAGE_SECONDS)
        end_outage(*zone)
        cluster.wait_until_healthy()
    (gateway,) = cluster.get_processes("gateway")
    for stop_gateway in (cluster.stop, cluster.kill):
        stop_gateway(gateway)
        cluster.start(gateway)
        guest.wait_for_progress(f"{stop_gateway.__name__} of the gateway")


def check_file_system(image, output_directory):
    partition = f"{image}?offset={ROOT_PARTITION_OFFSET}"
    print(run_tool("/sbin/e2fsck", "-f", "-n", partition))
    run_tool("/sbin/debugfs", "-R", f"rdump /data {output_directory}", partition)
    checksum_files = sorted((output_directory / "data").glob("*.sha256"))
    assert len(checksum_files) >= 100
    run_tool("sha256sum", "--check", "--strict", *checksum_files, cwd=output_directory / "data")
    print(f"{len(checksum_files)} checksums match")


def test_guest_survives_zone_outages_and_gateway_restarts(create_cluster, scratch_directory):
    run_tool(Path(__file__).parent / "build_image", scratch_directory)
    image = scratch_directory / "guest.raw"
    cluster = create_cluster()
    cluster.create_volume("guest", "1G")
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, cluster.get_uri("guest"))
    image.unlink()

    console_path = scratch_directory / "console.log"
    with console_path.open("w") as console, start_tool(
            "qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-display", "none", "-nic", "none",
            "-monitor", "none", "-serial", "stdio", "-no-reboot",
            "-blockdev", get_reconnecting_options(cluster.socket, "guest") + ",node-name=disk",
            "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report",
            stdin=subprocess.PIPE, stdout=console) as qemu:
        guest = Guest(qemu, console_path)
        inject_faults(cluster, guest)
        qemu.communicate("stop\n", timeout=300)
        assert "workload passed" in guest.read_console(), guest.read_console()[-4000:]

    run_tool("nbdcopy", cluster.get_uri("guest"), image)
    check_file_system(image, scratch_directory)
