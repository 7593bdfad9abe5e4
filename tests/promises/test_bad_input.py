"""Wrong keys and malformed frames, sent to the test's own cluster as docs/wire-format.md says."""

import contextlib
import ctypes
import hmac
import os
import random
import socket
import struct

import pytest

from harness import MIB
from transports import NBD_REQUEST_MAGIC, NbdSession, connect_socket

PROTOCOL_VERSION = 8
CONTROLLER_SERVICE, SERVER_SERVICE = 1, 2
SERVICE_NAMES = {CONTROLLER_SERVICE: "controller", SERVER_SERVICE: "server"}
CLIENT_PRINCIPAL = struct.pack("<QBB6x128s", 0, 6, 0, b"client")
CLUSTER_PRINCIPAL = struct.pack("<QBB6x128s", 0, 1, 0, b"cluster")
HELLO_TYPE, RESPONSE_TYPE = 1, 3
CLIENT_HELLO_TYPE, CLIENT_PING_TYPE, CLIENT_REQUEST_TYPE = 16, 17, 18
FRAME_TYPES = [0, *range(16, 20), *range(32, 45), *range(64, 67), *range(80, 88), 0xffff]
BOUNDARY_VALUES = [0, 1, 511, 4096, 2**31, 2**32, 2**63, 2**64 - 4096, 2**64 - 1]
XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.restype = ctypes.c_uint64


def compute_checksum(data):
    return struct.pack("<Q", XXHASH.XXH3_64bits(data, ctypes.c_size_t(len(data))))


def encode_frame(frame_type, header=b"", payload=b"", payload_bytes=None):
    covered = compute_checksum(payload) + struct.pack(
        "<IHH", payload_bytes or len(payload), len(header), frame_type) + header
    return compute_checksum(covered) + covered + payload


def read_key(cluster, name):
    """Returns the fields of a key file."""
    words = (cluster.directory / "config" / name).read_text().split()
    return dict(zip(words[1::2], words[2::2]))


def derive_secret(key, principal, service):
    if "cluster-key" not in key:
        return bytes.fromhex(key[f"{SERVICE_NAMES[service]}-secret"])
    label = f"buddy-{SERVICE_NAMES[service]}s".encode()
    verifier = hmac.digest(bytes.fromhex(key["cluster-key"]), label, "sha256")
    return hmac.digest(verifier, principal, "sha256")


def list_native_addresses(cluster):
    server, controller = (cluster.get_processes()[name] for name in ("server-1", "controller-1"))
    return [(server["host"], server["first_port"], SERVER_SERVICE),
            (server["host"], server["fill_ports"][0], SERVER_SERVICE),
            (controller["host"], controller["first_port"], CONTROLLER_SERVICE)]


def open_channel(address, principal, key):
    connection = socket.create_connection(address[:2], timeout=30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    service = address[2]
    cluster_key_id = int(key["cluster-key-id"], 16)
    hello = struct.pack("<HHB3x2Q16s", PROTOCOL_VERSION, PROTOCOL_VERSION, service, cluster_key_id,
                        cluster_key_id, os.urandom(16)) + principal
    connection.sendall(encode_frame(HELLO_TYPE, hello))
    challenge = connection.makefile("rb", buffering=0).read(24 + 48)[24:]
    transcript = b"buddy-handshake\0" + struct.pack("<H", len(hello)) + hello + challenge[16:]
    digest = hmac.digest(derive_secret(key, principal, service), transcript, "sha256")
    connection.sendall(encode_frame(RESPONSE_TYPE, digest[16:]))
    return connection


def send_until_closed(connection, data, should_shut_down=True):
    """Returns what the peer sent before it closed the connection."""
    received = b""
    with connection, contextlib.suppress(ConnectionError):
        connection.sendall(data)
        if should_shut_down:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_WR)
        while part := connection.recv(MIB):
            received += part
    return received


@pytest.fixture
def serving_cluster(create_cluster):
    """Afterwards, the same processes must still serve the same data."""
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    data = os.urandom(MIB)
    cluster.write_volume("disk", data)
    processes = cluster.get_processes()
    yield cluster
    assert cluster.get_processes() == processes
    assert cluster.read_volume("disk", MIB) == data


def encode_client_hello(cluster, server):
    copy = next(copy for copy in cluster.get_volume("disk")["copies"] if copy["server"] == server)
    return encode_frame(CLIENT_HELLO_TYPE, struct.pack("<QQ", 77, int(copy["disk"], 16)))


def test_only_the_right_key_gets_a_reply(serving_cluster):
    client_key = read_key(serving_cluster, "client.key")
    zero_key = client_key | {"controller-secret": "00" * 32, "server-secret": "00" * 32}
    addresses = list_native_addresses(serving_cluster)
    ping = encode_frame(CLIENT_PING_TYPE, bytes(8))
    frames = encode_client_hello(serving_cluster, "server-1") + ping
    with open_channel(addresses[0], CLIENT_PRINCIPAL, client_key) as connection:
        connection.sendall(frames)
        assert connection.recv(MIB) == ping
    for address in addresses:
        for principal, key in [(CLIENT_PRINCIPAL, zero_key), (CLUSTER_PRINCIPAL, client_key)]:
            assert send_until_closed(open_channel(address, principal, key), frames, False) == b""
        assert send_until_closed(socket.create_connection(address[:2], 30), frames, False) == b""


def test_malformed_frames_leave_the_daemons_serving(serving_cluster):
    generator = random.Random(1)
    principals = [(CLIENT_PRINCIPAL, read_key(serving_cluster, "client.key")),
                  (CLUSTER_PRINCIPAL, read_key(serving_cluster, "cluster.key"))]
    for address in list_native_addresses(serving_cluster):
        send_until_closed(socket.create_connection(address[:2], 30), generator.randbytes(MIB),
                          False)
        for principal, key in principals:
            oversized_frame = encode_frame(CLIENT_REQUEST_TYPE, payload_bytes=2**32 - 1)
            send_until_closed(open_channel(address, principal, key), oversized_frame, False)
            for frame_type in FRAME_TYPES:
                for header_bytes in range(0, 80, 8):
                    frame = encode_frame(frame_type, generator.randbytes(header_bytes),
                                         generator.randbytes(generator.choice([0, 3, 4096])))
                    send_until_closed(open_channel(address, principal, key), frame + frame[:-1])


def test_requests_with_extreme_fields_leave_the_primary_serving(serving_cluster):
    """The requests come from the attached client, for a second volume."""
    volume = serving_cluster.create_volume("second")
    server = serving_cluster.get_processes()[volume["primary"]]

    def encode_request(operation, generation, offset_bytes, length_bytes, payload=b""):
        return encode_frame(CLIENT_REQUEST_TYPE, struct.pack(
            "<12QII", 1, volume["id"], volume["epoch"], generation, 0, 1, 0, offset_bytes,
            length_bytes, 0, 0, 0, operation, 0), payload)

    def exchange(frame):
        """Returns the reply's status, or None if the server closes the connection."""
        address = (server["host"], server["first_port"], SERVER_SERVICE)
        with open_channel(address, CLIENT_PRINCIPAL, key) as connection:
            connection.sendall(hello + frame)
            reply = connection.makefile("rb").read(24 + 32)
            return struct.unpack_from("<Q", reply, 32)[0] if reply else None

    key = read_key(serving_cluster, "client.key")
    hello = encode_client_hello(serving_cluster, volume["primary"])
    # An AttachmentChange with the id 1 and an empty open_library, which gets generation 1.
    assert exchange(encode_request(5, 0, 0, 0, struct.pack("<BQBB", 0x09, 1, 0x6a, 0))) == 0
    assert exchange(encode_request(1, 1, 0, 512)) == 0
    for operation in [0, 1, 2, 3, 4, 2**32 - 1]:
        for offset_bytes in BOUNDARY_VALUES:
            for length_bytes in BOUNDARY_VALUES:
                payload = bytes(min(length_bytes, 4096)) if operation == 2 else b""
                status = exchange(encode_request(operation, 1, offset_bytes, length_bytes, payload))
                if offset_bytes + length_bytes > volume["size_bytes"]:
                    assert status != 0, (operation, offset_bytes, length_bytes)


def test_malformed_nbd_traffic_leaves_the_gateway_serving(serving_cluster):
    generator = random.Random(1)
    uri = serving_cluster.get_uri("")
    for data in [generator.randbytes(MIB), struct.pack(">I8sII", 3, b"IHAVEOPT", 7, 2**32 - 1),
                 struct.pack(">I8sIII", 3, b"IHAVEOPT", 7, 6, 2**32 - 1) + bytes(2)]:
        send_until_closed(connect_socket(uri), data)
    for length_bytes in (4096, 2**32 - 1):
        truncated_write = struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, 1, 1, 0, length_bytes) + b"x"
        assert send_until_closed(NbdSession(uri, "disk").socket, truncated_write) == b""
    assert send_until_closed(NbdSession(uri, "disk").socket, generator.randbytes(28), False) == b""
