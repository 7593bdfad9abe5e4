"""Boots Linux from a volume, and runs a file-system workload through outages."""

import contextlib
import itertools
import re
import subprocess
import time

import pytest

from gateways import Gateway
from harness import GIB, MIB, NEXT_BUDDY, Cluster, wait_until
from nbd_tools import get_reconnecting_options, run_tool, start_tool
from qemu_monitor import QemuMonitor
from upgrades import count_log_lines, rotate_keys_during_kills, upgrade_during_kills
from verified_load import start_client_programs

OUTAGE_SECONDS = 20
# With a multiple of 256 KiB, QEMU 7.2's migration loses some of a TCG guest's own writes to memory.
MEMORY_KIB = 256 * 1024 + 8
ROOT_PARTITION_OFFSET = 64 * MIB
LIBVIRT_DOMAIN = """
<domain type='qemu'>
  <name>guest</name>
  <memory unit='MiB'>256</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <features><acpi/></features>
  <on_reboot>destroy</on_reboot>
  <devices>
    <disk type='network' device='disk'>
      <driver name='qemu' type='raw' discard='unmap' error_policy='stop'/>
      <source protocol='nbd' name='{export_name}'>
        <host transport='unix' socket='{socket}'/>
      </source>
      <target dev='vda' bus='virtio'/>
    </disk>
    <serial type='unix'><source mode='bind' path='{console_socket}'/></serial>
  </devices>
</domain>
"""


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

    def stop_workload(self):
        print("stop", file=self.process.stdin, flush=True)
        wait_until(lambda: re.search("Power down|Kernel panic", self.read_console()),
                   "the guest ends", 300)
        assert "workload passed" in self.read_console(), self.read_console()[-4000:]


def inject_zone_outages(cluster, guest):
    guest.wait_for_progress("boot")
    guest.wait_for_progress("no fault", OUTAGE_SECONDS)
    outages = ((cluster.pause, cluster.resume), (cluster.kill, cluster.start))
    for begin_outage, end_outage in outages:
        zone = list_primary_zone(cluster)
        begin_outage(*zone)
        guest.wait_for_progress(f"{begin_outage.__name__} of the primary's zone", OUTAGE_SECONDS)
        end_outage(*zone)
        cluster.wait_until_healthy()


def restart_gateway(cluster, guest, resume_guest=lambda: None):
    (gateway,) = cluster.get_processes("gateway")
    for stop_gateway in (cluster.stop, cluster.kill):
        stop_gateway(gateway)
        cluster.start(gateway)
        resume_guest()
        guest.wait_for_progress(f"{stop_gateway.__name__} of the gateway")


def check_file_system(cluster, output_directory):
    image = output_directory / "result.raw"
    run_tool("nbdcopy", cluster.get_uri("guest"), image)
    partition = f"{image}?offset={ROOT_PARTITION_OFFSET}"
    print(run_tool("/sbin/e2fsck", "-f", "-n", partition))
    run_tool("/sbin/debugfs", "-R", f"rdump /data {output_directory}", partition)
    checksum_files = sorted((output_directory / "data").glob("*.sha256"))
    assert len(checksum_files) >= 100
    run_tool("sha256sum", "--check", "--strict", *checksum_files, cwd=output_directory / "data")
    print(f"{len(checksum_files)} checksums match")


@pytest.fixture
def guest_cluster(create_cluster, image_directory):
    """A cluster whose volume `guest` is bootable."""
    image = image_directory / "guest.raw"
    cluster = create_cluster()
    cluster.create_volume("guest", "1G")
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, cluster.get_uri("guest"))
    image.unlink()
    return cluster


@contextlib.contextmanager
def start_guest(socket, directory, name, *arguments):
    """Yields the guest and its monitor."""
    console_path = directory / f"{name}.log"
    monitor_path = directory / f"{name}.qmp"
    with console_path.open("w") as console, start_tool(
            "qemu-system-x86_64", "-accel", "tcg", "-m", f"{MEMORY_KIB}K", "-display", "none",
            "-nic", "none", "-qmp", f"unix:{monitor_path},server=on,wait=off",
            "-serial", "stdio", "-no-reboot",
            "-blockdev", f"{get_reconnecting_options(socket, 'guest')},node-name=disk",
            "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report", *arguments,
            stdin=subprocess.PIPE, stdout=console) as qemu:
        yield Guest(qemu, console_path), QemuMonitor(monitor_path)


def test_qemu_survives_zone_outages_and_gateway_restarts(guest_cluster, scratch_directory):
    with start_guest(guest_cluster.socket, scratch_directory, "guest") as (guest, _):
        inject_zone_outages(guest_cluster, guest)
        restart_gateway(guest_cluster, guest)
        guest.stop_workload()
    check_file_system(guest_cluster, scratch_directory)


def test_second_guest_does_not_start_and_first_sees_a_resize(guest_cluster, scratch_directory):
    with start_guest(guest_cluster.socket, scratch_directory, "guest") as (guest, monitor):
        guest.wait_for_progress("boot")
        second = subprocess.run(guest.process.args, capture_output=True, text=True, timeout=60)
        assert "read-only" in second.stderr or "Permission denied" in second.stderr, second.stderr

        guest_cluster.run("volume", "resize", "guest", "--size", "2G", "--reconnect")
        monitor.execute("human-monitor-command", **{"command-line": 'qemu-io disk "read 0 512"'})
        monitor.execute("block_resize", **{"node-name": "disk", "size": 2 * GIB})
        wait_until(lambda: f"of {2 * GIB // 512} sectors" in guest.read_console(),
                   "the guest sees the new size")
        wait_until(lambda: guest.count_rounds() >= 50, "the guest has written 100 files", 300)
        guest.stop_workload()
    check_file_system(guest_cluster, scratch_directory)


def test_live_migration_under_load(guest_cluster, scratch_directory):
    """Between two gateways: without a fault, abandoned, and while the primary's zone is down."""
    with Gateway(guest_cluster) as gateway, contextlib.ExitStack() as guests:
        sockets = itertools.cycle([gateway.address, guest_cluster.socket])
        numbers = itertools.count()

        def start_migration(source_monitor, socket):
            name = f"destination-{next(numbers)}"
            uri = f"unix:{scratch_directory / name}.migration"
            guest_cluster.run("volume", "allow-handover", "guest")
            started = guests.enter_context(
                start_guest(socket, scratch_directory, name, "-incoming", uri))
            source_monitor.execute("migrate", uri=uri)
            return started

        def wait_for_migration(source_monitor, status):
            wait_until(lambda: source_monitor.execute("query-migrate")["status"] == status,
                       f"the migration has {status}", 300)

        guest, monitor = guests.enter_context(
            start_guest(guest_cluster.socket, scratch_directory, "source"))
        guest.wait_for_progress("boot")
        for outage in (None, guest_cluster.pause, guest_cluster.kill):
            socket = next(sockets)
            monitor.execute("migrate-set-parameters", **{"max-bandwidth": MIB})
            abandoned, _ = start_migration(monitor, socket)
            abandoned.process.kill()
            wait_for_migration(monitor, "failed")
            guest_cluster.wait_for_roles("guest", "writer")
            guest.wait_for_progress("abandoned migration")

            zone = list_primary_zone(guest_cluster)
            destination = start_migration(monitor, socket)
            monitor.execute("migrate-set-parameters", **{"max-bandwidth": GIB})
            if outage:
                outage(*zone)
            wait_for_migration(monitor, "completed")
            print("QEMU's downtime in ms:", monitor.execute("query-migrate")["downtime"])
            guest.process.terminate()
            guest, monitor = destination
            guest.wait_for_progress(f"migration, outage: {outage and outage.__name__}")
            if outage:
                (guest_cluster.resume if outage == guest_cluster.pause else guest_cluster.start)(
                    *zone)
                guest_cluster.wait_until_healthy()
        guest.stop_workload()
    guest_cluster.wait_for_roles("guest")
    check_file_system(guest_cluster, scratch_directory)


@pytest.fixture
def virsh(scratch_directory):
    """The command that controls a private libvirt daemon."""
    directory = scratch_directory / "libvirt"
    directory.mkdir()
    (directory / "qemu.conf").write_text('stdio_handler = "file"\n')
    variables = [f"XDG_{name}={scratch_directory}"
                 for name in ("CONFIG_HOME", "CACHE_HOME", "RUNTIME_DIR")]
    # As root, it would be the system's daemon.
    with start_tool("unshare", "--map-user=1", "--map-group=1", "env", *variables,
                    "/usr/sbin/libvirtd"):
        wait_until((directory / "libvirt-sock").exists, "libvirtd listens")
        yield ("virsh", "--connect", f"qemu+unix:///session?socket={directory}/libvirt-sock")


@contextlib.contextmanager
def start_libvirt_guest(export_name, socket, virsh, directory):
    """Its QEMU does not reconnect in time, so a closed connection pauses the guest."""
    console_socket = directory / "console.sock"
    domain_path = directory / "guest.xml"
    domain_path.write_text(LIBVIRT_DOMAIN.format(
        export_name=export_name, socket=socket, console_socket=console_socket))
    run_tool(*virsh, "create", "--validate", domain_path)
    console_path = directory / "console.log"
    try:
        with console_path.open("w") as console, start_tool(
                "socat", "-", f"UNIX-CONNECT:{console_socket}",
                stdin=subprocess.PIPE, stdout=console) as relay:
            yield Guest(relay, console_path)
    finally:
        subprocess.run([*virsh, "destroy", "guest"], capture_output=True)


def resume_libvirt_guest(virsh):
    def is_paused():
        return "paused" in run_tool(*virsh, "domstate", "guest")

    def try_resume_guest():
        run_tool(*virsh, "resume", "guest")
        time.sleep(2)
        return not is_paused()

    # QEMU reconnects in the background, so the first retried request can pause the guest again.
    wait_until(is_paused, "the guest pauses")
    wait_until(try_resume_guest, "the guest keeps running")


def test_libvirt_guest_is_resumed_after_gateway_restarts(guest_cluster, virsh, scratch_directory):
    with start_libvirt_guest(guest_cluster.attach_volume("guest"), guest_cluster.socket, virsh,
                             scratch_directory) as guest:
        inject_zone_outages(guest_cluster, guest)
        restart_gateway(guest_cluster, guest, lambda: resume_libvirt_guest(virsh))
        guest.stop_workload()
    check_file_system(guest_cluster, scratch_directory)


def test_libvirt_guest_runs_through_an_upgrade(guest_cluster, virsh, scratch_directory):
    upgraded = Cluster(guest_cluster.directory, executable=NEXT_BUDDY)
    with start_libvirt_guest(guest_cluster.attach_volume("guest"), guest_cluster.socket, virsh,
                             scratch_directory) as guest, \
            start_client_programs(upgraded) as check_programs:
        def check_clients(step):
            check_programs(step)
            guest.wait_for_progress(step)
            assert count_log_lines(upgraded, "gateway", "export_opened volume=guest") == open_count

        guest.wait_for_progress("boot")
        open_count = count_log_lines(upgraded, "gateway", "export_opened volume=guest")
        upgrade_during_kills(guest_cluster, check_clients)
        rotate_keys_during_kills(upgraded, check_clients)
        guest.stop_workload()
    check_file_system(guest_cluster, scratch_directory)
