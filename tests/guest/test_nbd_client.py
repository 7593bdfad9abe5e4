"""Runs nbd-client and the Linux NBD driver inside a guest, with the commands of docs/nbd.md."""

import re
import socket
import subprocess
import time

import pytest

from harness import wait_until
from nbd_tools import run_tool, start_tool

CONNECT = "nbd-client -unix /run/buddy/nbd.sock /dev/nbd0 -name $export_name -block-size 4096"
MOUNT = "mount -t ext4 /dev/nbd0 /mnt"
DISCONNECT = "umount /mnt && nbd-client -d /dev/nbd0"
VERIFY = "echo 3 > /proc/sys/vm/drop_caches && sha256sum -c /tmp/checksums"
# The driver's own request timeout, where one applies, is 30 s.
LONG_STALL_SECONDS = 40


def make_write_command(name):
    return (f"head -c 8000000 /dev/urandom > /tmp/data && "
            f"dd if=/tmp/data of=/mnt/{name} bs=1M conv=fsync && "
            f"sha256sum /tmp/data | sed s,/tmp/data,/mnt/{name}, >> /tmp/checksums")


class GuestShell:
    def __init__(self, process, console_path):
        self.process = process
        self.console_path = console_path
        self.command_count = 0

    def start_command(self, command):
        self.command_count += 1
        print(f'{command}; echo "exit status $?"', file=self.process.stdin, flush=True)

    def wait_for_exit_status(self):
        def list_new_statuses():
            console = self.console_path.read_text(errors="replace")
            return re.findall(r"exit status (\d+)\s", console)[self.command_count:]

        return int(wait_until(list_new_statuses, "the guest's command ends", 120)[0])

    def run(self, command):
        self.start_command(command)
        assert self.wait_for_exit_status() == 0, command


@pytest.fixture
def shell(image_directory, cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    console_path = image_directory / "console.log"
    with console_path.open("w") as console, start_tool(
            "socat", f"TCP-LISTEN:{port},bind=127.0.0.1,fork,nodelay",
            f"UNIX-CONNECT:{cluster.socket}"), start_tool(
            "qemu-system-x86_64", "-accel", "tcg", "-m", "512", "-display", "none",
            "-nic", "user,model=virtio-net-pci,ipv6=off", "-monitor", "none", "-serial", "stdio",
            "-no-reboot", "-kernel", image_directory / "vmlinuz",
            "-initrd", image_directory / "nbd_initrd",
            "-append", f"console=ttyS0 panic=-1 quiet gateway_port={port}",
            stdin=subprocess.PIPE, stdout=console) as qemu:
        guest_shell = GuestShell(qemu, console_path)
        guest_shell.wait_for_exit_status()
        # BusyBox would run its own applet of this name.
        guest_shell.run("alias nbd-client=/sbin/nbd-client")
        yield guest_shell
    print(console_path.read_text(errors="replace"))


def test_driver_waits_through_stalls_and_is_reconnected_by_hand(shell, cluster, scratch_directory):
    image = scratch_directory / "disk.raw"
    run_tool("/sbin/mke2fs", "-q", "-t", "ext4", "-b", "4096", image, "256M")
    volume = cluster.create_volume("disk", "256M")
    run_tool("nbdcopy", image, cluster.get_uri("disk"))
    # The guest reaches the gateway through a relay.
    shell.run(f"export_name={cluster.attach_volume('disk')}")
    shell.run(f"{CONNECT} && {MOUNT} && {make_write_command('first')} && fstrim /mnt")

    cluster.pause(volume["primary"], volume["buddy"])
    shell.start_command(make_write_command("stalled"))
    time.sleep(LONG_STALL_SECONDS)
    cluster.resume(volume["primary"], volume["buddy"])
    assert shell.wait_for_exit_status() == 0
    cluster.wait_until_healthy()
    cluster.kill(cluster.get_volume("disk")["primary"])
    shell.run(f"{make_write_command('after-failover')} && {VERIFY}")

    (gateway,) = cluster.get_processes("gateway")
    shell.start_command(make_write_command("during-replacement"))
    cluster.run("cluster", "restart", "--dir", cluster.directory, gateway)
    assert shell.wait_for_exit_status() == 0
    shell.run(VERIFY)

    shell.run(DISCONNECT)
    cluster.stop(gateway)
    cluster.start(gateway)
    shell.run(f"{CONNECT} && {MOUNT} && {make_write_command('after-restart')} && {VERIFY}")
    shell.run("! dmesg | grep -E 'I/O error|EXT4-fs error'")

    # The driver does not reconnect, but every synced file survives.
    cluster.kill(gateway)
    cluster.start(gateway)
    shell.run(f"! ({make_write_command('refused')})")
    shell.run(DISCONNECT)
    shell.run(f"{CONNECT} && {MOUNT} && {VERIFY} && {DISCONNECT}")
    run_tool("nbdcopy", cluster.get_uri("disk"), image)
    run_tool("/sbin/e2fsck", "-f", "-n", image)
