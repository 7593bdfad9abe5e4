"""A session through QEMU's vhost-user-blk device, which reconnects and keeps the inflight region.

The machine's processor only halts. This module is its virtio-blk driver: it shares the guest's
memory, and uses QEMU's qtest protocol for the device's registers and interrupts. It learns of a
completion only through an interrupt, so a lost one stalls the request.
"""

import mmap
import os
import queue
import socket
import struct
import subprocess
import threading

from qemu_session import RangeLock
from sector_values import SECTOR_BYTES
from transports import RequestError

MIB = 1 << 20
MEMORY_BYTES = 16 * MIB
HALT_FIRMWARE = b"\xf4\xeb\xfd\x90" * 16384  # hlt, and a jump back to it.
START_TIMEOUT_SECONDS = 60

PCI_ADDRESS_PORT, PCI_DATA_PORT = 0xcf8, 0xcfc
PCI_SLOT = 4
PCI_COMMAND, PCI_BAR4 = 0x04, 0x20
PCI_MEMORY_AND_BUS_MASTER = 6
# QEMU's layout of BAR 4, at the address that this driver assigns.
COMMON_CONFIG, ISR_STATUS, DEVICE_CONFIG, QUEUE_NOTIFY = range(0xe0000000, 0xe0004000, 0x1000)
(DRIVER_FEATURE_SELECT, DRIVER_FEATURE, DEVICE_STATUS, QUEUE_SELECT, QUEUE_ENABLE, QUEUE_DESC,
 QUEUE_DRIVER, QUEUE_DEVICE) = (COMMON_CONFIG + offset
                                for offset in (8, 12, 20, 22, 28, 32, 40, 48))
STATUS_DRIVER, STATUS_FEATURES_OK, STATUS_DRIVER_OK = 3, 11, 15
# MQ, WRITE_ZEROES, INDIRECT_DESC, EVENT_IDX and VERSION_1.
FEATURES = 1 << 12 | 1 << 14 | 1 << 28 | 1 << 29 | 1 << 32
NEXT_FLAG, WRITE_FLAG, INDIRECT_FLAG = 1, 2, 4
REQUEST_TYPES = {"read": 0, "write": 1, "zero": 13}
UNMAP_FLAG = 1

QUEUE_COUNT = 2
QUEUE_SIZE = 128
SLOT_COUNT = 8
SEGMENT_BYTES = 64 * 1024
# A slot has one request. These are the offsets of its parts, after its indirect table.
SLOT_BYTES, HEADER_OFFSET, STATUS_OFFSET, DATA_OFFSET = MIB, 0x800, 0x900, 0x1000


class Virtqueue:
    def __init__(self, memory, index):
        self.memory = memory
        self.index = index
        self.table_address = MIB + index * 0x4000
        self.available_address = self.table_address + 0x1000
        self.used_address = self.table_address + 0x2000
        # Unlike struct.pack_into, a view stores each index once and whole.
        self.available_ring = memoryview(memory)[self.available_address:self.used_address].cast("H")
        self.used_ring = memoryview(memory)[self.used_address:self.used_address + 0x1000].cast("H")
        self.used_index = 0

    def add_request(self, head, table_address, descriptor_count):
        struct.pack_into("<QIHH", self.memory, self.table_address + 16 * head, table_address,
                         16 * descriptor_count, INDIRECT_FLAG, 0)
        index = self.available_ring[1]
        self.available_ring[2 + index % QUEUE_SIZE] = head
        self.available_ring[1] = (index + 1) & 0xffff

    def take_completed_heads(self):
        while self.used_index != self.used_ring[1]:
            head = self.used_ring[2 + 4 * (self.used_index % QUEUE_SIZE)]
            self.used_index = (self.used_index + 1) & 0xffff
            self.available_ring[2 + QUEUE_SIZE] = self.used_index  # used_event
            yield head


class VhostUserSession:
    """One QEMU process. It fails to start if the socket is missing or a first read fails.

    Several threads may use it at once. Overlapping writes wait for each other, as in QemuSession.
    """

    def __init__(self, socket_path):
        if not os.path.exists(socket_path):
            raise RequestError(f"refused: {socket_path} does not exist")
        self.range_lock = RangeLock()
        self.command_lock = threading.Lock()
        self.replies = queue.SimpleQueue()
        self.interrupts = queue.SimpleQueue()
        self.free_slots = queue.SimpleQueue()
        for slot in range(SLOT_COUNT):
            self.free_slots.put(slot)
        self.condition = threading.Condition()
        self.pending_slots = set()
        self.failure = None  # The error of every request from now on.
        self.start_qemu(socket_path)
        # QEMU waits without end for a socket that is removed during its start.
        timer = threading.Timer(START_TIMEOUT_SECONDS, self.process.kill)
        timer.start()
        try:
            self.start_device()
            self.execute("read", 0, SECTOR_BYTES)
        except RequestError as error:
            self.close()
            raise RequestError(f"refused: {error.code}") from error
        finally:
            timer.cancel()

    def start_qemu(self, socket_path):
        memory_file, firmware_file = os.memfd_create("guest"), os.memfd_create("firmware")
        os.ftruncate(memory_file, MEMORY_BYTES)
        os.write(firmware_file, HALT_FIRMWARE)
        self.memory = mmap.mmap(memory_file, MEMORY_BYTES)
        self.queues = [Virtqueue(self.memory, index) for index in range(QUEUE_COUNT)]
        self.socket, remote = socket.socketpair()
        self.process = subprocess.Popen(
            ["qemu-system-x86_64", "-machine", "q35,memory-backend=memory", "-nodefaults",
             "-display", "none", "-accel", "tcg,tb-size=8", "-m", f"{MEMORY_BYTES}B",
             "-bios", f"/proc/self/fd/{firmware_file}",
             "-object", f"memory-backend-file,id=memory,size={MEMORY_BYTES},share=on,"
                        f"mem-path=/proc/self/fd/{memory_file}",
             "-chardev", f"socket,id=registers,fd={remote.fileno()}",
             "-object", "qtest,id=driver,chardev=registers,log=none",
             "-chardev", f"socket,id=disk,path={socket_path},reconnect=1",
             "-device", f"vhost-user-blk-pci,chardev=disk,addr={PCI_SLOT},"
                        f"num-queues={QUEUE_COUNT},queue-size={QUEUE_SIZE}"],
            pass_fds=[memory_file, firmware_file, remote.fileno()], stderr=subprocess.DEVNULL)
        for descriptor in (memory_file, firmware_file, remote.detach()):
            os.close(descriptor)
        for function in (self.receive_lines, self.handle_interrupts):
            threading.Thread(target=function, daemon=True).start()

    def receive_lines(self):
        try:
            for line in self.socket.makefile():
                if not line.startswith("IRQ"):
                    self.replies.put(line)
                elif line.startswith("IRQ raise"):
                    self.interrupts.put(True)
        except ConnectionError:
            pass
        self.fail_requests("closed")
        self.replies.put("")
        self.interrupts.put(False)

    def fail_requests(self, code):
        with self.condition:
            self.failure = self.failure or code
            self.condition.notify_all()

    def run_command(self, *words):
        """Returns the value that a read of a register has."""
        with self.command_lock:
            try:
                self.socket.sendall(" ".join(map(str, words)).encode() + b"\n")
            except OSError as error:
                raise RequestError("closed") from error
            if not (reply := self.replies.get()):
                self.replies.put(reply)
                raise RequestError("closed")
        status, *values = reply.split()
        assert status == "OK", f"qtest has answered {words} with {reply!r}"
        return int(values[0], 0) if values else None

    def start_device(self):
        self.run_command("irq_intercept_in", "ioapic")
        for register, value in [(PCI_BAR4, COMMON_CONFIG), (PCI_BAR4 + 4, 0),
                                (PCI_COMMAND, PCI_MEMORY_AND_BUS_MASTER)]:
            self.run_command("outl", PCI_ADDRESS_PORT, 1 << 31 | PCI_SLOT << 11 | register)
            self.run_command("outl", PCI_DATA_PORT, value)
        self.run_command("writeb", DEVICE_STATUS, STATUS_DRIVER)
        for index, word in enumerate([FEATURES & 0xffffffff, FEATURES >> 32]):
            self.run_command("writel", DRIVER_FEATURE_SELECT, index)
            self.run_command("writel", DRIVER_FEATURE, word)
        self.run_command("writeb", DEVICE_STATUS, STATUS_FEATURES_OK)
        for virtqueue in self.queues:
            self.run_command("writew", QUEUE_SELECT, virtqueue.index)
            self.run_command("writel", QUEUE_DESC, virtqueue.table_address)
            self.run_command("writel", QUEUE_DRIVER, virtqueue.available_address)
            self.run_command("writel", QUEUE_DEVICE, virtqueue.used_address)
            self.run_command("writew", QUEUE_ENABLE, 1)
        self.run_command("writeb", DEVICE_STATUS, STATUS_DRIVER_OK)
        self.size_bytes = self.run_command("readl", DEVICE_CONFIG) * SECTOR_BYTES

    def handle_interrupts(self):
        while self.interrupts.get():
            try:
                self.run_command("readb", ISR_STATUS)  # Lowers the interrupt line.
            except RequestError:
                return
            with self.condition:
                for virtqueue in self.queues:
                    for slot in virtqueue.take_completed_heads():
                        if slot not in self.pending_slots:
                            self.fail_requests("protocol")
                        self.pending_slots.discard(slot)
                self.condition.notify_all()

    def submit_request(self, slot, address, buffers):
        """Each buffer is (address, length, flags). Returns when the request has completed."""
        for index, (start, length, flags) in enumerate(buffers):
            struct.pack_into("<QIHH", self.memory, address + 16 * index, start, length,
                             flags | NEXT_FLAG * (index + 1 < len(buffers)), index + 1)
        virtqueue = self.queues[slot % QUEUE_COUNT]
        with self.condition:
            self.pending_slots.add(slot)
            virtqueue.add_request(slot, address, len(buffers))
        self.run_command("writew", QUEUE_NOTIFY + 4 * virtqueue.index, virtqueue.index)
        with self.condition:
            self.condition.wait_for(lambda: self.failure or slot not in self.pending_slots)
            if self.failure:
                raise RequestError(self.failure)

    def execute_in_slot(self, slot, kind, offset_bytes, length_bytes, data):
        address = (2 + slot) * SLOT_BYTES
        sector, sector_count = offset_bytes // SECTOR_BYTES, length_bytes // SECTOR_BYTES
        struct.pack_into("<I4xQ", self.memory, address + HEADER_OFFSET, REQUEST_TYPES[kind], sector)
        self.memory[address + STATUS_OFFSET] = 0xff
        if kind != "write":
            data = (b"\xff" * length_bytes if kind == "read"
                    else struct.pack("<QII", sector, sector_count, UNMAP_FLAG))
        start, end = address + DATA_OFFSET, address + DATA_OFFSET + len(data)
        self.memory[start:end] = data
        self.submit_request(slot, address, [
            (address + HEADER_OFFSET, 16, 0),
            *((segment, min(SEGMENT_BYTES, end - segment), WRITE_FLAG * (kind == "read"))
              for segment in range(start, end, SEGMENT_BYTES)),
            (address + STATUS_OFFSET, 1, WRITE_FLAG)])
        if status := self.memory[address + STATUS_OFFSET]:
            raise RequestError("EIO" if status == 1 else "protocol")
        return self.memory[start:end] if kind == "read" else None

    def execute(self, kind, offset_bytes, length_bytes, data=b""):
        with self.range_lock.lock_request(kind, offset_bytes, length_bytes):
            slot = self.free_slots.get()
            try:
                return self.execute_in_slot(slot, kind, offset_bytes, length_bytes, data)
            finally:
                self.free_slots.put(slot)

    def close(self):
        self.process.kill()
        self.process.wait()
