"""A scripted vhost-user front end with one virtio-blk queue. It reconnects as QEMU does."""

import contextlib
import mmap
import os
import select
import socket
import struct
import time

from harness import MIB

(GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR,
 SET_VRING_BASE, GET_VRING_BASE, SET_VRING_KICK, SET_VRING_CALL, SET_PROTOCOL_FEATURES,
 SET_BACKEND_REQ_FD, GET_CONFIG, GET_INFLIGHT_FD, SET_INFLIGHT_FD) = (
    1, 2, 3, 5, 8, 9, 10, 11, 12, 13, 16, 21, 24, 31, 32)
READ, WRITE, FLUSH, GET_ID, DISCARD, WRITE_ZEROES = 0, 1, 4, 8, 11, 13
STATUS_OK, STATUS_IO_ERROR, STATUS_UNSUPPORTED = 0, 1, 2
READ_ONLY_FEATURE = 1 << 5
FEATURES = 1 << 32 | 1 << 30  # VERSION_1 and PROTOCOL_FEATURES
PROTOCOL_FEATURES = 1 << 5 | 1 << 9 | 1 << 12  # BACKEND_REQ, CONFIG and INFLIGHT_SHMFD
NEXT_FLAG, WRITE_FLAG = 1, 2
SECTOR_BYTES = 512

QUEUE_SIZE = 512
# Guest addresses, which are also the offsets in the memory file.
DESCRIPTOR_TABLE, AVAILABLE_RING, USED_RING, FIRST_BUFFER = 0, 0x2000, 0x3000, 0x5000
MEMORY_BYTES = 64 * MIB


def attach_socket(cluster, gateway_name, *options, name="vm", volume_name="disk"):
    return cluster.run_json("volume", "attach", volume_name, "--name", name, "--gateway",
                            gateway_name, "--transport", "vhost-user", *options)["socket"]


def get_qemu_arguments(path, memory_kib, queue_count=1, reconnect_seconds=1):
    return ["-m", f"{memory_kib}K", "-machine", "memory-backend=memory",
            "-object", f"memory-backend-memfd,id=memory,size={memory_kib}K,share=on",
            "-chardev", f"socket,id=disk,path={path},reconnect={reconnect_seconds}",
            "-device", f"vhost-user-blk-pci,chardev=disk,num-queues={queue_count}"]


class FrontEnd:
    def __init__(self, path, is_started=True):
        self.path, self.is_started = path, is_started
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, MEMORY_BYTES)
        self.memory = mmap.mmap(self.memory_file, MEMORY_BYTES)
        self.kick, self.call = os.eventfd(0, os.EFD_NONBLOCK), os.eventfd(0, os.EFD_NONBLOCK)
        self.inflight = None  # The description and the descriptor.
        self.socket = self.channel = None
        self.connection_count = 0
        self.available_index = self.used_index = 0
        self.free_heads = list(range(0, QUEUE_SIZE - 2, 3))
        self.next_address = FIRST_BUFFER
        self.outputs, self.results = {}, {}  # By head, and by the index of the available entry.
        self.connect()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.disconnect()
        self.memory.close()
        for descriptor in (self.memory_file, self.kick, self.call, *(self.inflight or ())[1:]):
            os.close(descriptor)

    def disconnect(self):
        for connection in filter(None, (self.socket, self.channel)):
            connection.close()
        self.socket = self.channel = None

    def connect(self):
        self.disconnect()
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(self.path)
        self.features, = struct.unpack("Q", self.query(GET_FEATURES))
        self.send(SET_PROTOCOL_FEATURES, struct.pack("Q", PROTOCOL_FEATURES))
        self.channel, remote = socket.socketpair()
        with remote:
            self.send(SET_BACKEND_REQ_FD, b"", remote.fileno())
        self.send(SET_OWNER)
        self.connection_count += 1
        if self.is_started:
            self.start_queue()

    def start_queue(self):
        self.is_started = True
        self.send(SET_FEATURES, struct.pack("Q", FEATURES))
        if self.inflight is None:
            self.send(GET_INFLIGHT_FD, struct.pack("QQHH4x", 0, 0, 1, QUEUE_SIZE))
            description, (descriptor,) = self.receive()
            self.inflight = description, descriptor
        self.send(SET_INFLIGHT_FD, *self.inflight)
        self.send(SET_MEM_TABLE, struct.pack("5Q", 1, 0, MEMORY_BYTES, 0, 0), self.memory_file)
        self.send(SET_VRING_NUM, struct.pack("II", 0, QUEUE_SIZE))
        self.send(SET_VRING_BASE, struct.pack("II", 0, self.read_used_index()))
        self.send(SET_VRING_ADDR,
                  struct.pack("8x4Q", DESCRIPTOR_TABLE, USED_RING, AVAILABLE_RING, 0))
        self.send(SET_VRING_CALL, bytes(8), self.call)
        self.send(SET_VRING_KICK, bytes(8), self.kick)
        self.query(GET_FEATURES)

    def stop_queue(self):
        """Returns the index of the first request that the gateway has not taken."""
        self.is_started = False
        return struct.unpack("II", self.query(GET_VRING_BASE, bytes(8)))[1]

    def send(self, request, payload=b"", *descriptors):
        socket.send_fds(self.socket, [struct.pack("III", request, 1, len(payload)) + payload],
                        descriptors)

    def receive(self):
        message, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not message:
            raise ConnectionResetError
        return message[12:], descriptors

    def query(self, request, payload=b""):
        self.send(request, payload)
        return self.receive()[0]

    def get_size(self):
        reply = self.query(GET_CONFIG, struct.pack("III8x", 0, 8, 0))
        return struct.unpack_from("Q", reply, 12)[0] * SECTOR_BYTES

    def read_used_index(self):
        return struct.unpack_from("H", self.memory, USED_RING + 2)[0]

    def submit(self, request_type, offset=0, data=b"", output_bytes=0):
        """Returns the request's number."""
        if not self.outputs:
            self.next_address = FIRST_BUFFER
        head = self.free_heads.pop()
        address = self.next_address
        request = struct.pack("I4xQ", request_type, offset // SECTOR_BYTES) + data
        output_address = address + len(request)
        status_address = output_address + output_bytes
        self.next_address = status_address + 1
        self.memory[address:self.next_address] = request + b"\xff" * (output_bytes + 1)
        struct.pack_into("QIHH" * 3, self.memory, DESCRIPTOR_TABLE + 16 * head,
                         address, len(request), NEXT_FLAG, head + 1,
                         output_address, output_bytes, NEXT_FLAG | WRITE_FLAG, head + 2,
                         status_address, 1, WRITE_FLAG, 0)
        number = self.available_index
        self.outputs[head] = number, output_address, status_address
        self.available_index += 1
        # Unlike struct.pack_into, this stores the index once and whole.
        with memoryview(self.memory) as view, view[AVAILABLE_RING:USED_RING].cast("H") as ring:
            ring[2 + number % QUEUE_SIZE] = head
            ring[1] = self.available_index & 0xffff
        os.eventfd_write(self.kick, 1)
        return number

    def collect_completions(self):
        while self.used_index & 0xffff != self.read_used_index():
            head, = struct.unpack_from(
                "I", self.memory, USED_RING + 4 + 8 * (self.used_index % QUEUE_SIZE))
            assert head in self.outputs, f"head {head} is not in flight"
            number, output_address, status_address = self.outputs.pop(head)
            self.results[number] = (self.memory[status_address],
                                    self.memory[output_address:status_address])
            self.free_heads.append(head)
            self.used_index += 1

    def wait_for_result(self, number, timeout_seconds=60):
        """Returns the status and the output, or None after the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while number not in self.results and (remaining := deadline - time.monotonic()) > 0:
            if self.socket is None:
                try:
                    self.connect()
                except OSError:
                    self.disconnect()
                    time.sleep(0.02)
                continue
            ready, _, _ = select.select([self.call, self.socket], [], [], remaining)
            if self.socket in ready:
                self.disconnect()
            if self.call in ready:
                with contextlib.suppress(BlockingIOError):
                    os.eventfd_read(self.call)
                self.collect_completions()
        return self.results.pop(number, None)
