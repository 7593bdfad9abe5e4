"""A client of docs/wire-format.md, for requests that no program of the product sends."""

import ctypes
import hmac
import os
import random
import socket
import struct

MIN_VERSION, MAX_VERSION = 7, 0xFFFF  # The listener chooses its latest.
CONTROLLER_SERVICE, SERVER_SERVICE = 1, 2
ROLE_NUMBERS = {"server": 2, "gateway": 3, "orchestrator": 4, "read-only": 5}
HELLO_TYPE, RESPONSE_TYPE, LEADERSHIP_TYPE, ROUTE_REQUEST_TYPE = 1, 3, 80, 83
ADMIN_REQUEST_TYPE, ADMIN_REPLY_TYPE, PROCESS_REPORT_TYPE = 85, 86, 90
TICKET_FIELD = 30
XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.restype = ctypes.c_uint64


def encode_varint(value):
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_field(number, value):
    """Encodes an integer as a varint field, and bytes or text as a length-delimited field."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    data = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(data)) + data


def encode_fixed64(number, value):
    return encode_varint(number << 3 | 1) + struct.pack("<Q", value)


def decode_fields(data):
    """Returns the last value of each field of a protobuf message, by field number."""
    fields, position = {}, 0

    def read_varint():
        nonlocal position
        value = shift = 0
        while True:
            byte = data[position]
            position += 1
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    while position < len(data):
        number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            fields[number] = read_varint()
            continue
        length = {1: 8, 5: 4}.get(wire_type) or read_varint()
        value = data[position:position + length]
        fields[number] = value if wire_type == 2 else int.from_bytes(value, "little")
        position += length
    return fields


def compute_checksum(data):
    return struct.pack("<Q", XXHASH.XXH3_64bits(data, ctypes.c_size_t(len(data))))


def encode_frame(frame_type, header=b"", payload=b""):
    covered = compute_checksum(payload) + struct.pack(
        "<IHH", len(payload), len(header), frame_type) + header
    return compute_checksum(covered) + covered + payload


def generate_id():
    return random.getrandbits(63) | 1


def create_key_file(cluster, name, role):
    path = cluster.directory / f"{name}.key"
    cluster.run("key", "create", name, "--role", role, "--output", path)
    return path


class Channel:
    """An authenticated connection to `process`, an entry of `cluster ps`."""

    def __init__(self, process, key_path, timeout_seconds=60):
        words = key_path.read_text().split()
        key = dict(zip(words[1::2], words[2::2]))
        service = SERVER_SERVICE if process["role"] == "server" else CONTROLLER_SERVICE
        self.connection = socket.create_connection((process["host"], process["first_port"]),
                                                   timeout_seconds)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        key_id = int(key["cluster-key-id"], 16)
        hello = struct.pack("<HHB3x2Q16sQBB6x128s", MAX_VERSION, MIN_VERSION, service,
                            key_id, key_id, os.urandom(16), int(key["serial"], 16),
                            ROLE_NUMBERS[key["role"]], key["self-attach"] == "yes",
                            key["name"].encode())
        self.send_frame(HELLO_TYPE, hello)
        _, challenge, _ = self.receive_frame()
        transcript = b"buddy-handshake\0" + struct.pack("<H", len(hello)) + hello + challenge[16:]
        secret = bytes.fromhex(key[f"{process['role']}-secret"])
        self.send_frame(RESPONSE_TYPE, hmac.digest(secret, transcript, "sha256")[16:])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.close()

    def send_frame(self, frame_type, header=b"", payload=b""):
        self.connection.sendall(encode_frame(frame_type, header, payload))

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            if not (part := self.connection.recv(length - len(data))):
                raise ConnectionError("the peer has closed the connection")
            data += part
        return bytes(data)

    def receive_frame(self, expected_type=None):
        """Returns the type, the header and the payload. Skips the frames of other types."""
        while True:
            payload_bytes, header_bytes, frame_type = struct.unpack("<16xIHH",
                                                                    self.receive_bytes(24))
            frame = frame_type, self.receive_bytes(header_bytes), self.receive_bytes(payload_bytes)
            if expected_type in (None, frame_type):
                return frame


def encode_admin_request(command, request_id=None):
    """`command` has the encoded fields of an AdminRequest, except for its identifier."""
    return encode_frame(ADMIN_REQUEST_TYPE,
                        payload=encode_fixed64(1, request_id or generate_id()) + command)


class LeaderChannel(Channel):
    """Its methods raise ConnectionError if that controller stops leading."""

    def __init__(self, cluster, key_path):
        leader = cluster.get_status()["control"]["leader"]
        super().__init__(cluster.get_processes()[leader], key_path)

    def call_batch(self, commands, request_id=None):
        """Returns the decoded replies, in the order of their arrival."""
        self.connection.sendall(b"".join(encode_admin_request(command, request_id)
                                         for command in commands))
        return [decode_fields(self.receive_frame(ADMIN_REPLY_TYPE)[2]) for _ in commands]

    def call_with_ticket(self, command):
        request_id = generate_id()
        (reply,) = self.call_batch([command], request_id)
        return self.call_batch([command + encode_field(TICKET_FIELD, reply[TICKET_FIELD])],
                               request_id)[0]
