"""The store's cleaner uses the parallelism of a disk whose reads are slower than its writes."""

import contextlib
import os
import queue
import random
import struct
import threading
import time

import nbd

from harness import KIB, MIB
from namespaces import in_private_namespaces, run_tool
from read_errors import (INIT, INTERRUPT, MAX_PAGES_FLAG, MAX_READ_PAGES, MAX_WRITE_BYTES, READ,
                         REQUEST_HEADER, UnreliableFile)
from test_damage import get_store

BLOCK_BYTES = 4 * KIB
VOLUME_BYTES = 64 * MIB
QUEUE_DEPTH = 64
ASYNC_DIRECT_IO_FLAG = 1 << 15
MAX_BACKGROUND_REQUESTS = 256
READ_LATENCY_SECONDS = 0.02


class SlowReadFile(UnreliableFile):
    """Answers each read after READ_LATENCY_SECONDS, in parallel, and other requests at once."""

    def __init__(self, path):
        self.delayed_replies = queue.SimpleQueue()
        self.read_depths = []  # The reads in flight at the start of each read, including itself.
        super().__init__(path)
        threading.Thread(target=self.send_delayed_replies, daemon=True).start()

    def execute_request(self, opcode, body):
        if opcode != INIT:
            return super().execute_request(opcode, body)
        return struct.pack("<4I2HI4xH34x", 7, 28, 0, MAX_PAGES_FLAG | ASYNC_DIRECT_IO_FLAG,
                           MAX_BACKGROUND_REQUESTS, MAX_BACKGROUND_REQUESTS, MAX_WRITE_BYTES,
                           MAX_READ_PAGES)

    def send_reply(self, request_id, error_number, reply):
        with contextlib.suppress(OSError):  # The request has been aborted.
            os.write(self.device,
                     struct.pack("<IiQ", 16 + len(reply), -error_number, request_id) + reply)

    def send_delayed_replies(self):
        while True:
            deadline, reply = self.delayed_replies.get()
            time.sleep(max(0, deadline - time.monotonic()))
            self.send_reply(*reply)

    def serve_requests(self):
        while True:
            try:
                request = os.read(self.device, 2 * MAX_WRITE_BYTES)
            except OSError:  # The file has been unmounted and closed.
                return
            _, opcode, request_id = REQUEST_HEADER.unpack_from(request)
            if opcode == INTERRUPT:
                continue
            try:
                reply = request_id, 0, self.execute_request(opcode, request[REQUEST_HEADER.size:])
            except OSError as error:
                reply = request_id, error.errno, b""
            if opcode == READ:
                self.delayed_replies.put((time.monotonic() + READ_LATENCY_SECONDS, reply))
                self.read_depths.append(self.delayed_replies.qsize() + 1)
            else:
                self.send_reply(*reply)


@in_private_namespaces
def test_cleaner_reads_in_parallel_if_reads_are_slower_than_writes(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    cluster.kill("server-1")
    with SlowReadFile(get_store(cluster, "server-1")) as store:
        cluster.start("server-1")
        cluster.create_volume("disk", VOLUME_BYTES)
        cluster.write_volume("disk", os.urandom(VOLUME_BYTES))
        handle = cluster.open_export("disk")
        block = nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_BYTES)))
        generator = random.Random(1)
        store.read_depths.clear()
        deadline = time.monotonic() + 60
        # The overwrites start the cleaner, and then wait for it.
        while len(store.read_depths) < 600:
            assert time.monotonic() < deadline, "the cleaner has not read 600 times in 60 s"
            while handle.aio_in_flight() < QUEUE_DEPTH:
                handle.aio_pwrite(block, generator.randrange(0, VOLUME_BYTES, BLOCK_BYTES))
            handle.poll(100)
        max_depth = max(store.read_depths[300:])
        cluster.kill("server-1")
    assert max_depth >= 8
