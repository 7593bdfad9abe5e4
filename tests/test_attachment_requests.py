"""A primary withstands attachment changes that no program of the product sends."""

import struct

from gateways import get_gateway_name
from harness import SECTOR, connect_uri
from native_client import (Channel, create_key_file, decode_fields, encode_field, encode_fixed64,
                           encode_frame, generate_id)
from nbd_tools import run_tool

CLIENT_HELLO_TYPE, CLIENT_REQUEST_TYPE, CLIENT_REPLY_TYPE = 16, 18, 19
CHANGE_OPERATION = 5
OK_STATUS, UNAVAILABLE_STATUS = 0, 3
INSPECTION = encode_field(10, b"")


def send_changes(cluster, key_path, changes, client_id=None, connection_number=1):
    """Returns the status and the payload of each reply."""
    volume = cluster.get_volume("disk")
    (primary,) = (copy for copy in volume["copies"] if copy["role"] == "primary")
    header = struct.pack("<12Q2I", generate_id(), volume["id"], volume["epoch"], 0, 0,
                         connection_number, 0, 0, 0, 0, 0, 0, CHANGE_OPERATION, 0)
    with Channel(cluster.get_processes()[primary["server"]], key_path) as channel:
        channel.send_frame(CLIENT_HELLO_TYPE, struct.pack("<QQ", client_id or generate_id(),
                                                          int(primary["disk"], 16)))
        channel.connection.sendall(b"".join(
            encode_frame(CLIENT_REQUEST_TYPE, header, encode_fixed64(1, generate_id()) + change)
            for change in changes))
        replies = [channel.receive_frame(CLIENT_REPLY_TYPE) for _ in changes]
    return [(struct.unpack_from("<QQ", fields)[1], payload) for _, fields, payload in replies]


def send_change(cluster, key_path, change, *arguments):
    """Returns the fields of the AttachmentResult."""
    ((_, payload),) = send_changes(cluster, key_path, [change], *arguments)
    return decode_fields(payload)


def get_client_id(cluster, key_path):
    table = decode_fields(send_change(cluster, key_path, INSPECTION)[1])
    return decode_fields(table[2])[8]


def test_open_with_a_large_unknown_field_stores_none(cluster):
    cluster.create_volume("disk")
    key_path = create_key_file(cluster, get_gateway_name(cluster), "gateway")
    token = bytes.fromhex(cluster.attach_volume("disk")[-32:])
    version = decode_fields(send_change(cluster, key_path, INSPECTION)[1])[1]
    process = encode_field(3, 1234)
    peer = encode_field(2, process + encode_field(99, bytes(16310)))
    result = send_change(cluster, key_path, encode_field(2, version) + encode_field(
        11, encode_field(1, token) + encode_field(2, peer)))
    assert 2 in result and decode_fields(result[2])[7] == process, result


def test_other_keys_cannot_supersede_the_changes_of_a_gateway(cluster):
    cluster.create_volume("disk")
    uri = cluster.get_uri(cluster.attach_volume("disk"))
    with connect_uri(uri) as handle:
        handle.pwrite(SECTOR, 0)
        client_id = get_client_id(cluster,
                                  create_key_file(cluster, get_gateway_name(cluster), "gateway"))
        for role in ("read-only", "orchestrator"):
            key_path = create_key_file(cluster, role, role)
            assert get_client_id(cluster, key_path) != client_id
            send_change(cluster, key_path, INSPECTION, client_id, 2**64 - 1)
    run_tool("qemu-io", "-f", "raw", "-c", "read 0 512", uri)


def test_key_without_a_right_cannot_fill_the_queue_of_a_volume(cluster):
    cluster.create_volume("disk")
    key_path = create_key_file(cluster, "stranger", "gateway")
    replies = send_changes(cluster, key_path, [INSPECTION] * 200)
    assert {status for status, _ in replies} == {OK_STATUS, UNAVAILABLE_STATUS}
