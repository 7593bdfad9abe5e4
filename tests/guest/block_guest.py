"""A Linux guest that runs block_workload.cpp, whose threads verify every read."""

import contextlib
import re
import time
from pathlib import Path

from harness import GIB, wait_until
from nbd_tools import start_tool
from qemu_monitor import QemuMonitor

THREAD_COUNT = 8


class BlockGuest:
    def __init__(self, process, path):
        self.process, self.path = process, path
        self.monitor = QemuMonitor(f"{path}.qmp")
        self.report_count = 0

    def read_console(self):
        assert self.process.poll() is None, "QEMU has exited"
        return self.path.read_text(errors="replace")

    def list_faults(self):
        return re.findall(r".*(?:FAULT|not a head|I/O error|panic).*", self.read_console())

    def wait_for_progress(self, description):
        """Waits until each thread has reported twice, and so has finished a later request."""
        start, start_time = len(self.read_console()), time.monotonic()

        def has_progressed():
            assert self.list_faults()[:5] == []
            threads = re.findall(r"thread=(\d+) requests", self.read_console()[start:])
            return all(threads.count(str(index)) >= 2 for index in range(THREAD_COUNT))

        wait_until(has_progressed, f"every thread progresses after: {description}", 120)
        counts = dict(re.findall(r"thread=(\d+) requests=(\d+) ", self.read_console()))
        print(f"{description}: {time.monotonic() - start_time:.1f} s,",
              sum(map(int, counts.values())), "requests so far")

    def take_longest_request_ms(self):
        """Covers the threads' reports since the previous call."""
        durations = re.findall(r"longest_ms=(\d+)\s", self.read_console())[self.report_count:]
        self.report_count += len(durations)
        return max(map(int, durations))

    def read_memory(self):
        (path,) = (path for path in Path(f"/proc/{self.process.pid}/fd").iterdir()
                   if "memory-backend" in str(path.readlink()))
        return path.read_bytes()

    def resume_after_migration(self, source):
        wait_until(lambda: self.monitor.execute("query-status")["status"] == "paused",
                   "the destination has the guest")
        is_complete = self.read_memory() == source.read_memory()
        assert is_complete, "the migration has lost a write to the guest's memory"
        source.process.kill()
        self.monitor.execute("cont")

    def limit_migration(self, bytes_per_second):
        self.monitor.execute("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})

    def start_migration(self, destination, bytes_per_second=GIB):
        self.limit_migration(bytes_per_second)
        self.monitor.execute("migrate", uri=f"unix:{destination.path}.migration")

    def wait_for_migration(self, status):
        wait_until(lambda: self.monitor.execute("query-migrate")["status"] == status,
                   f"the migration has {status}", 120)


@contextlib.contextmanager
def start_block_guest(image_directory, console_path, *arguments):
    """`arguments` give QEMU the memory and the disk."""
    with start_tool(
            "qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none", "-no-reboot",
            "-kernel", image_directory / "vmlinuz", "-append", "console=ttyS0 quiet",
            "-initrd", image_directory / "block_initrd", "-serial", f"file:{console_path}",
            "-qmp", f"unix:{console_path}.qmp,server=on,wait=off", *arguments) as process:
        yield BlockGuest(process, console_path)
