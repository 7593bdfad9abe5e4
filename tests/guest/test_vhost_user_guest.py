"""A Linux guest on vhost-user-blk, whose threads verify every read, through faults."""

import itertools
import random
import subprocess
import time

import pytest

from block_guest import start_block_guest
from gateways import Gateway, get_gateway_name
from harness import GIB, MIB, connect_uri, wait_until
from nbd_tools import run_tool, start_tool
from test_guest import (MEMORY_KIB, Guest, check_file_system, guest_cluster,  # noqa: F401
                        inject_zone_outages, list_primary_zone, restart_gateway, virsh)
from vhost_user import attach_socket, get_qemu_arguments

LOADED_BYTES = 16 * MIB
# TCG keeps its translation of code that a vhost-user device has overwritten. So no boot loader
# works, and the kernel must clear each page before it reads a program into it.
LIBVIRT_DOMAIN = """
<domain type='qemu'>
  <name>guest</name>
  <memory unit='MiB'>256</memory>
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <os>
    <type arch='x86_64'>hvm</type>
    <kernel>{directory}/vmlinuz</kernel>
    <initrd>{directory}/initrd</initrd>
    <cmdline>console=ttyS0 panic=-1 quiet init_on_alloc=1</cmdline>
  </os>
  <features><acpi/></features>
  <on_reboot>destroy</on_reboot>
  <devices>
    <disk type='vhostuser' device='disk'>
      <driver name='qemu' type='raw'/>
      <source type='unix' path='{socket}'><reconnect enabled='yes' timeout='1'/></source>
      <target dev='vda' bus='virtio'/>
    </disk>
    <serial type='unix'><source mode='bind' path='{console_socket}'/></serial>
  </devices>
</domain>
"""


@pytest.fixture
def block_cluster(create_cluster, image_directory):
    cluster = create_cluster()
    cluster.create_volume("guest", "64M")
    return cluster


@pytest.fixture
def start_guest(block_cluster, image_directory, exit_stack):
    numbers = itertools.count()

    def start(gateway_name, *options, name="vm", is_incoming=False):
        socket = attach_socket(block_cluster, gateway_name, *options, name=name,
                               volume_name="guest")
        path = image_directory / f"console-{next(numbers)}"
        return exit_stack.enter_context(start_block_guest(
            image_directory, path, "-smp", "2",
            *get_qemu_arguments(socket, MEMORY_KIB, queue_count=2),
            *["-S", "-incoming", f"unix:{path}.migration"] * is_incoming))

    return start


def kill_during_stall(cluster, gateway):
    """The guest then has requests in flight that later ones have overtaken."""
    members = [cluster.get_volume("guest")[role] for role in ("primary", "buddy")]
    cluster.pause(*members)
    time.sleep(1)
    cluster.kill(gateway)
    cluster.resume(*members)


def test_guest_survives_killed_gateways_restarts_outages_and_a_resize(block_cluster, start_guest):
    cluster, gateway = block_cluster, get_gateway_name(block_cluster)
    guest = start_guest(gateway)
    guest.wait_for_progress("boot")
    assert "serial=guest queues=mq/0 mq/1 cache=write through" in guest.read_console()
    for stop_gateway in [cluster.kill] * 12 + [cluster.stop] * 2:
        time.sleep(random.random() / 2)
        stop_gateway(gateway)
        cluster.start(gateway)
        guest.wait_for_progress(f"{stop_gateway.__name__} of the gateway")

    kill_during_stall(cluster, gateway)
    cluster.start(gateway)
    guest.wait_for_progress("kill of the gateway during a stall")
    cluster.wait_until_healthy()

    log_path = next(cluster.directory.rglob(f"{gateway}.log"))
    open_count = log_path.read_text().count("export_opened")
    for names in ([gateway], [gateway], [gateway], []):
        cluster.run("cluster", "restart", "--dir", cluster.directory, *names)
        guest.wait_for_progress(f"cluster restart {names}")
    assert log_path.read_text().count("export_opened") == open_count, "QEMU has reconnected"

    for begin_outage, end_outage in ((cluster.pause, cluster.resume),
                                     (cluster.kill, cluster.start)):
        zone = list_primary_zone(cluster)
        begin_outage(*zone)
        guest.wait_for_progress(f"{begin_outage.__name__} of the primary's zone")
        cluster.kill(gateway)
        cluster.start(gateway)
        guest.wait_for_progress("kill of the gateway during the outage")
        end_outage(*zone)
        cluster.wait_until_healthy()

    cluster.kill(gateway)
    guest.monitor.execute("stop")
    cluster.run("volume", "resize", "guest", "--size", "128M")
    cluster.start(gateway)
    guest.monitor.execute("cont")
    wait_until(lambda: f"size_bytes={128 * MIB}" in guest.read_console(), "the guest sees the size")
    guest.wait_for_progress("resize of a stopped guest's volume")


def test_guest_survives_live_migrations(block_cluster, start_guest):
    """Between two gateways. Each follows an abandoned attempt."""
    cluster = block_cluster
    with Gateway(cluster) as second_gateway:
        gateway_names = [get_gateway_name(cluster), second_gateway.name]
        guest = start_guest(gateway_names[0], name="vm-0")
        guest.wait_for_progress("boot")
        faults = ["dead source", "replaced source", "dead source", "none", "killed source",
                  "paused zone", "killed zone"]
        for number, fault in enumerate(faults, 1):
            source_name, name = f"vm-{number - 1}", f"vm-{number}"
            source_gateway, gateway_name = gateway_names
            gateway_names.reverse()
            outage = {"paused zone": cluster.pause, "killed zone": cluster.kill}.get(fault)
            abandoned = start_guest(gateway_name, "--migrate-from", source_name, name=name,
                                    is_incoming=True)
            guest.start_migration(abandoned, MIB)
            guest.wait_for_progress("start of a slow migration")
            abandoned.process.kill()
            guest.wait_for_migration("failed")
            cluster.run("volume", "detach", "guest", name, "--if-successor")

            zone = list_primary_zone(cluster)
            destination = start_guest(gateway_name, "--migrate-from", source_name, name=name,
                                      is_incoming=True)
            if fault == "dead source":
                kill_during_stall(cluster, source_gateway)
            if fault in ("replaced source", "killed source"):
                guest.start_migration(destination, 4 * MIB)
                guest.wait_for_progress("start of the migration")
                if fault == "replaced source":
                    second_gateway.replace()
                else:
                    cluster.kill(source_gateway)
                    cluster.start(source_gateway)
                guest.wait_for_progress(f"{fault} during the migration")
                guest.limit_migration(GIB)
            else:
                guest.start_migration(destination)
            if outage:
                outage(*zone)
            guest.wait_for_migration("completed")
            print("QEMU's downtime in ms:", guest.monitor.execute("query-migrate")["downtime"])
            assert guest.list_faults() == []
            destination.resume_after_migration(guest)
            guest = destination
            guest.wait_for_progress(f"migration, fault: {fault}")
            if fault == "dead source":
                cluster.start(source_gateway)
                cluster.wait_until_healthy()
            cluster.run("volume", "detach", "guest", source_name)
            if outage:
                (cluster.resume if outage == cluster.pause else cluster.start)(*zone)
                cluster.wait_until_healthy()


def read_content(gateway):
    with connect_uri(gateway.get_uri("guest+ro")) as reader:
        return reader.pread(LOADED_BYTES, 0)


@pytest.mark.parametrize("command", ["detach", "replace"])
def test_stale_guest_never_writes(block_cluster, start_guest, command):
    cluster, gateway = block_cluster, get_gateway_name(block_cluster)
    guest = start_guest(gateway)
    guest.wait_for_progress("boot")
    with Gateway(cluster) as second_gateway:
        if command == "detach":
            cluster.run("volume", "detach", "guest", "vm")
        else:
            cluster.pause(gateway)
            attach_socket(cluster, second_gateway.name, "--replace", "vm", volume_name="guest")
        content = read_content(second_gateway)
        cluster.resume(gateway)
        wait_until(lambda: any("call=write" in fault for fault in guest.list_faults()),
                   "the guest's writes fail")
        cluster.kill(gateway)
        cluster.start(gateway)
        time.sleep(3)  # QEMU tries to reconnect once a second.
        assert any(content) and read_content(second_gateway) == content


def test_libvirt_guest_keeps_its_file_system(guest_cluster, virsh, scratch_directory):  # noqa: F811
    console_socket = scratch_directory / "console.sock"
    domain_path = scratch_directory / "guest.xml"
    domain_path.write_text(LIBVIRT_DOMAIN.format(
        socket=attach_socket(guest_cluster, get_gateway_name(guest_cluster), volume_name="guest"),
        directory=scratch_directory, console_socket=console_socket))
    run_tool(*virsh, "create", "--validate", domain_path)
    console_path = scratch_directory / "console.log"
    try:
        with console_path.open("w") as console, start_tool(
                "socat", "-", f"UNIX-CONNECT:{console_socket}",
                stdin=subprocess.PIPE, stdout=console) as relay:
            guest = Guest(relay, console_path)
            inject_zone_outages(guest_cluster, guest)
            restart_gateway(guest_cluster, guest)
            guest.stop_workload()
    finally:
        subprocess.run([*virsh, "destroy", "guest"], capture_output=True)
    guest_cluster.run("volume", "detach", "guest", "vm")
    check_file_system(guest_cluster, scratch_directory)
