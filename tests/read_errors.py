"""Injects read errors into one file through FUSE, for tests in private namespaces."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import threading
import time

import pytest

GETATTR, OPEN, READ, WRITE, FSYNC, INIT, INTERRUPT, FALLOCATE = 3, 14, 15, 16, 20, 26, 36, 43
REQUEST_HEADER = struct.Struct("<IIQ24x")
WRITE_HEADER_BYTES = 40
MAX_WRITE_BYTES = 128 * 1024
# If the kernel splits a read and one part fails, io_uring repeats the rest at a wrong offset.
MAX_READ_PAGES = 256
MAX_PAGES_FLAG = 1 << 22
DIRECT_IO_FLAG = 1
MNT_DETACH = 2


class UnreliableFile:
    """Mounts itself over `path`. Reads of `unreadable_data` or `unreadable_offset` get EIO.

    With `has_short_reads`, a read returns its bytes before `unreadable_offset` instead, if any.
    The next `remaining_success_count` of those reads still succeed.
    An error takes `error_latency_seconds`, during which the file serves nothing else.
    """

    def __init__(self, path):
        if not os.access("/dev/fuse", os.W_OK):
            pytest.skip("injecting read errors needs /dev/fuse")
        self.path = path
        self.unreadable_data = None
        self.unreadable_offset = -1
        self.has_short_reads = False
        self.remaining_success_count = 0
        self.error_latency_seconds = 0
        self.error_count = 0
        self.file = os.open(path, os.O_RDWR)
        self.device = os.open("/dev/fuse", os.O_RDWR)
        self.libc = ctypes.CDLL(None, use_errno=True)
        options = f"fd={self.device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
        if self.libc.mount(b"store", bytes(path), b"fuse", 0, options.encode()) != 0:
            pytest.skip(f"cannot mount FUSE: {os.strerror(ctypes.get_errno())}")
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.libc.umount2(bytes(self.path), MNT_DETACH)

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
                error_number, reply = 0, self.execute_request(opcode, request[REQUEST_HEADER.size:])
            except OSError as error:
                error_number, reply = error.errno, b""
            header = struct.pack("<IiQ", 16 + len(reply), -error_number, request_id)
            with contextlib.suppress(FileNotFoundError):  # The request has been aborted.
                os.write(self.device, header + reply)

    def execute_request(self, opcode, body):
        if opcode == INIT:
            return struct.pack("<4I2HI4xH34x", 7, 28, 0, MAX_PAGES_FLAG, 16, 16, MAX_WRITE_BYTES,
                               MAX_READ_PAGES)
        if opcode == GETATTR:
            status = os.fstat(self.file)
            return struct.pack("<16x3Q36x2I20x", 1, status.st_size, status.st_blocks,
                               status.st_mode, 1)
        if opcode == OPEN:
            return struct.pack("<QI4x", 0, DIRECT_IO_FLAG)
        if opcode == READ:
            offset, length = struct.unpack_from("<8xQI", body)
            data, unreadable_data = os.pread(self.file, length, offset), self.unreadable_data
            if (offset <= self.unreadable_offset < offset + length
                    or (unreadable_data is not None and unreadable_data in data)):
                if self.remaining_success_count > 0:
                    self.remaining_success_count -= 1
                    return data
                self.error_count += 1
                if self.has_short_reads and offset < self.unreadable_offset:
                    return data[:self.unreadable_offset - offset]
                time.sleep(self.error_latency_seconds)
                raise OSError(errno.EIO, "injected read error")
            return data
        if opcode == WRITE:
            offset, = struct.unpack_from("<8xQ", body)
            return struct.pack("<I4x", os.pwrite(self.file, body[WRITE_HEADER_BYTES:], offset))
        if opcode == FALLOCATE:
            offset, length, mode = struct.unpack_from("<8x2QI", body)
            if self.libc.fallocate(self.file, mode, *map(ctypes.c_int64, (offset, length))) != 0:
                raise OSError(ctypes.get_errno(), "fallocate failed")
            return b""
        if opcode == FSYNC:
            return b""
        raise OSError(errno.ENOSYS, f"opcode {opcode} is not implemented")
