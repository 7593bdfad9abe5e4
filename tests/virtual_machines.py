"""QEMU virtual machines without a guest image, whose disk is used through the monitor."""

import contextlib
import itertools
import os
import select
import signal
import subprocess

from harness import wait_until
from nbd_tools import REFUSAL_SECONDS
from qemu_monitor import QemuMonitor

INCOMING = ("-incoming", "defer")


class StartError(Exception):
    """Has QEMU's standard error."""


class VirtualMachine:
    """Has the block nodes that libvirt creates, and runs as a daemon."""

    def __init__(self, cluster, path, block_options, arguments):
        self.cluster, self.path = cluster, path
        result = subprocess.run(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", "16", "-nodefaults", "-display", "none",
             "-daemonize", "-pidfile", f"{path}.pid", "-qmp", f"unix:{path}.qmp,server=on,wait=off",
             "-blockdev", f"{block_options},node-name=storage,auto-read-only=on",
             "-blockdev", "raw,node-name=disk,file=storage,read-only=off",
             "-device", "virtio-blk-pci,id=device,drive=disk", *arguments],
            capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            raise StartError(result.stderr)
        self.pidfd = os.pidfd_open(int(path.with_suffix(".pid").read_text()))
        self.monitor = QemuMonitor(f"{path}.qmp")

    def write(self, byte):
        """Returns whether the volume `disk` then has `byte`, which it must not have before."""
        command = f'qemu-io -d device/virtio-backend "write -P {byte} 0 4k"'
        self.monitor.execute("human-monitor-command", **{"command-line": command})
        return self.cluster.read_byte("disk") == byte

    def migrate_to(self, destination):
        """The source then stays paused."""
        uri = f"unix:{destination.path}.migration"
        destination.monitor.execute("migrate-incoming", uri=uri)
        self.monitor.execute("migrate", uri=uri)
        wait_until(lambda: destination.monitor.execute("query-status")["running"],
                   "the destination runs")

    def resume(self):
        """Continues a source although its destination runs, which no VM manager may do."""
        wait_until(lambda: self.monitor.execute("query-status")["status"] == "postmigrate",
                   "the migration has ended")
        self.monitor.execute("cont")

    def stop(self, signal_number=signal.SIGTERM):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, signal_number)
        assert select.select([self.pidfd], [], [], 60)[0], "QEMU has not exited within 60 s"

    def kill(self):
        self.stop(signal.SIGKILL)


@contextlib.contextmanager
def create_vm_starter(cluster, directory):
    """Yields a function that starts a VirtualMachine, and kills them all afterwards."""
    numbers = itertools.count()

    def start_vm(server, *arguments, export_name="disk", reconnect_seconds=REFUSAL_SECONDS):
        machine = VirtualMachine(cluster, directory / f"vm{next(numbers)}",
                                 server.get_qemu_options(export_name, reconnect_seconds), arguments)
        stack.callback(os.close, machine.pidfd)
        stack.callback(machine.kill)
        return machine

    with contextlib.ExitStack() as stack:
        yield start_vm
