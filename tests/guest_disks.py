"""One interface to a guest's disk for both front ends. Like QEMU, each reconnects and resends."""

import struct
import time

import nbd

import vhost_user
from harness import wait_until


class GuestDisk:
    """The start methods return a request, and `finish` its outcome."""

    def __enter__(self):
        return self

    def finish(self, request):
        """Returns a read's data, b"" for another success, or None for a failure."""
        assert self.wait_for(request, 60), "the request has not finished within 60 s"
        return self.outcomes.pop(request)

    def read(self, offset, length):
        return self.finish(self.start_read(offset, length))

    def write(self, offset, data):
        """Returns whether it has succeeded."""
        return self.finish(self.start_write(offset, data)) is not None


class NbdDisk(GuestDisk):
    def __init__(self, gateway, *options, name="vm"):
        self.uri = gateway.get_uri(gateway.attach_volume(*options, name=name))
        self.outcomes, self.requests = {}, {}
        self.request_count = 0
        self.connect()

    def __exit__(self, *_):
        self.handle = None

    def connect(self):
        self.handle = nbd.NBD()
        self.handle.set_strict_mode(0)
        self.handle.connect_uri(self.uri)
        self.cookies = {request: send() for request, (send, _) in self.requests.items()}

    def get_size(self):
        return self.handle.get_size()

    def is_read_only(self):
        return self.handle.is_read_only()

    def start(self, send, output=None):
        self.request_count += 1
        self.requests[self.request_count] = send, output
        try:
            self.cookies[self.request_count] = send()
        except nbd.Error:
            assert not self.is_connected()
        return self.request_count

    def start_read(self, offset, length):
        output = nbd.Buffer(length)
        return self.start(lambda: self.handle.aio_pread(output, offset), output)

    def start_write(self, offset, data):
        return self.start(lambda: self.handle.aio_pwrite(data, offset))

    def start_discard(self, offset, length):
        return self.start(lambda: self.handle.aio_trim(length, offset))

    def start_zeroing(self, offset, length, may_unmap):
        flags = 0 if may_unmap else nbd.CMD_FLAG_NO_HOLE
        return self.start(lambda: self.handle.aio_zero(length, offset, flags=flags))

    def start_flush(self):
        return self.start(lambda: self.handle.aio_flush())

    def is_connected(self):
        return self.handle.aio_is_ready() or self.handle.aio_is_processing()

    def collect_outcomes(self):
        for request, cookie in list(self.cookies.items()):
            output = self.requests[request][1]
            try:
                if not self.handle.aio_command_completed(cookie):
                    continue
                self.outcomes[request] = bytes(output.to_bytearray()) if output else b""
            except nbd.Error:
                if not self.is_connected():
                    return
                self.outcomes[request] = None
            del self.cookies[request], self.requests[request]

    def wait_for(self, request, timeout_seconds):
        """Returns whether the request has finished."""
        deadline = time.monotonic() + timeout_seconds
        while request not in self.outcomes and time.monotonic() < deadline:
            try:
                if self.is_connected():
                    self.collect_outcomes()
                    if request not in self.outcomes:
                        self.handle.poll(20)
                else:
                    self.connect()
            except nbd.Error as error:
                if "policy" in error.string:
                    self.outcomes |= dict.fromkeys(self.requests)
                    self.requests, self.cookies = {}, {}
                time.sleep(0.02)
        return request in self.outcomes


class VhostUserDisk(GuestDisk):
    def __init__(self, gateway, *options, name="vm"):
        self.path = vhost_user.attach_socket(gateway.cluster, gateway.name, *options, name=name)
        self.front_end = vhost_user.FrontEnd(self.path)
        self.outcomes = {}

    def __exit__(self, *_):
        self.front_end.__exit__()

    def get_size(self):
        return self.front_end.get_size()

    def is_read_only(self):
        return bool(self.front_end.features & vhost_user.READ_ONLY_FEATURE)

    def start_read(self, offset, length):
        return self.front_end.submit(vhost_user.READ, offset, output_bytes=length)

    def start_write(self, offset, data):
        return self.front_end.submit(vhost_user.WRITE, offset, data)

    def start_range_request(self, request_type, offset, length, flags):
        return self.front_end.submit(request_type, data=struct.pack(
            "QII", offset // vhost_user.SECTOR_BYTES, length // vhost_user.SECTOR_BYTES, flags))

    def start_discard(self, offset, length):
        return self.start_range_request(vhost_user.DISCARD, offset, length, 0)

    def start_zeroing(self, offset, length, may_unmap):
        return self.start_range_request(vhost_user.WRITE_ZEROES, offset, length, may_unmap)

    def start_flush(self):
        return self.front_end.submit(vhost_user.FLUSH)

    def wait_for(self, request, timeout_seconds):
        """Returns whether the request has finished."""
        if request not in self.outcomes and (
                result := self.front_end.wait_for_result(request, timeout_seconds)):
            status, output = result
            self.outcomes[request] = output if status == vhost_user.STATUS_OK else None
        return request in self.outcomes


def wait_for_used_bytes(cluster, expected_bytes):
    wait_until(lambda: cluster.get_volume("disk")["used_bytes"] == expected_bytes,
               f"the volume uses {expected_bytes} bytes")
