"""A real QEMU with a vhost-user disk, whose guest is a virtio driver in the test's process."""

import socket
import struct
import subprocess
import time
from pathlib import Path

from qemu_monitor import QemuMonitor


class ScriptedGuest:
    """The processor is halted, and a legacy driver runs through QEMU's qtest protocol."""

    IO_BASE = 0xc000
    QUEUE_SIZE = 128
    DESCRIPTOR_TABLE, AVAILABLE_RING, USED_RING, HEADER = 0x100000, 0x100800, 0x101000, 0x102000

    def __init__(self, stack, path, disk_socket, *arguments, memory="size=64M"):
        listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        listener.bind(f"{path}.qtest")
        listener.listen()
        listener.settimeout(60)
        Path(f"{path}.bios").write_bytes(b"\xfa\xf4\xeb\xfd" * 16384)  # cli; hlt; jmp to the hlt
        self.process = stack.enter_context(subprocess.Popen([
            "qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none",
            "-bios", f"{path}.bios",
            "-qtest", f"unix:{path}.qtest", "-qtest-log", "none",
            "-qmp", f"unix:{path}.qmp,server=on,wait=off",
            "-machine", "pc,memory-backend=memory",
            "-object", f"memory-backend-memfd,id=memory,share=on,{memory}",
            "-chardev", f"socket,id=disk,path={disk_socket},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk,num-queues=1,addr=4", *arguments]))
        stack.callback(self.process.kill)
        self.lines = stack.enter_context(listener.accept()[0].makefile("rw"))
        self.monitor = QemuMonitor(f"{path}.qmp")
        self.request_count = 0

    def run_command(self, command):
        print(command, file=self.lines, flush=True)
        reply = self.lines.readline().split()
        assert reply[:1] == ["OK"], f"{command}: {reply}"
        return reply[-1]

    def write_memory(self, address, data):
        self.run_command(f"write {address:#x} {len(data)} 0x{data.hex()}")

    def read_memory(self, address, size_bytes):
        return bytes.fromhex(self.run_command(f"read {address:#x} {size_bytes}")[2:])

    def start_driver(self):
        for register, value in ((0x10, self.IO_BASE), (0x04, 5)):  # BAR 0; I/O and bus master.
            self.run_command(f"outl 0xcf8 {0x80000000 | 4 << 11 | register:#x}")
            self.run_command(f"outl 0xcfc {value:#x}")
        self.run_command(f"outb {self.IO_BASE + 18:#x} 3")
        self.run_command(f"outl {self.IO_BASE + 4:#x} {1 << 29:#x}")  # EVENT_IDX
        self.run_command(f"outl {self.IO_BASE + 8:#x} {self.DESCRIPTOR_TABLE >> 12:#x}")
        self.run_command(f"outb {self.IO_BASE + 18:#x} 7")

    def submit_read(self, offset_bytes, address, size_bytes):
        self.write_memory(self.HEADER, struct.pack("<I4xQB", 0, offset_bytes // 512, 0xff))
        self.write_memory(self.DESCRIPTOR_TABLE, struct.pack(
            "<" + "QIHH" * 3, self.HEADER, 16, 1, 1, address, size_bytes, 3, 2,
            self.HEADER + 16, 1, 2, 0))
        self.request_count += 1  # Every entry of the available ring already holds head 0.
        self.run_command(f"writew {self.AVAILABLE_RING + 2:#x} {self.request_count}")
        self.run_command(f"outw {self.IO_BASE + 16:#x} 0")

    def wait_for_status(self, timeout_seconds=60):
        """Returns the status of the last request, or None after the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while int(self.run_command(f"readw {self.USED_RING + 2:#x}"), 16) != self.request_count:
            if time.monotonic() > deadline:
                return None
            time.sleep(0.02)
        return self.read_memory(self.HEADER + 16, 1)[0]

    def read_disk(self, offset_bytes, address, size_bytes):
        self.submit_read(offset_bytes, address, size_bytes)
        status = self.wait_for_status()
        assert status == 0, f"the read has status={status}, expected 0"
