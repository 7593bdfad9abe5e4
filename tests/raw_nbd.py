"""An NBD client that sends each option and command separately, and awaits no reply unasked."""

import contextlib
import socket
import struct

OPTION_MAGIC = b"IHAVEOPT"
REQUEST_MAGIC = 0x25609513
OPTION_GO, OPTION_STRUCTURED_REPLY, OPTION_SET_META_CONTEXT = 7, 8, 10
REPLY_ACK = 1
REPLY_HEADER_BYTES = 16
FIRST_ERROR_REPLY = 1 << 31
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2


def encode_string(text):
    return struct.pack(">I", len(text)) + text.encode()


class RawClient:
    def __init__(self, socket_path, sends_flags=True):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(str(socket_path))
        self.receive_bytes(18)
        if sends_flags:
            self.send_flags()

    def send_flags(self):
        self.socket.sendall(struct.pack(">I", 3))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def receive_bytes(self, size):
        data = b""
        while len(data) < size:
            chunk = self.socket.recv(size - len(data))
            assert chunk, "the gateway has closed the connection"
            data += chunk
        return data

    def count_remaining_bytes(self):
        size_bytes = 0
        with contextlib.suppress(ConnectionResetError):
            while data := self.socket.recv(1 << 20):
                size_bytes += len(data)
        return size_bytes

    def run_option(self, option, data=b""):
        """Returns whether the gateway has acknowledged it."""
        self.socket.sendall(OPTION_MAGIC + struct.pack(">II", option, len(data)) + data)
        return self.receive_option_replies()

    def receive_option_replies(self):
        while True:
            reply_type, length = struct.unpack(">12xII", self.receive_bytes(20))
            self.receive_bytes(length)
            if reply_type == REPLY_ACK or reply_type >= FIRST_ERROR_REPLY:
                return reply_type == REPLY_ACK

    def open_export(self, name):
        return self.run_option(OPTION_GO, encode_string(name) + bytes(2))

    def send_command(self, command, offset=0, length=0, data=b""):
        self.socket.sendall(
            struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, offset, length) + data)

    def send_write(self, offset, data):
        self.send_command(COMMAND_WRITE, offset, len(data), data)

    def receive_error_number(self):
        """Of the next simple reply."""
        return struct.unpack(">4xI8x", self.receive_bytes(REPLY_HEADER_BYTES))[0]
