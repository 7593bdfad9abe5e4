"""A primary withstands attachment changes that no program of the product sends."""

import struct

from gateways import get_gateway_name
from harness import SECTOR, connect_uri
from native_client import (Channel, create_key_file, decode_fields, encode_field, encode_fixed64,
                           generate_id)
from nbd_tools import run_tool

CLIENT_HELLO_TYPE, CLIENT_REQUEST_TYPE, CLIENT_REPLY_TYPE = 16, 18, 19
CHANGE_OPERATION = 5
INSPECTION = encode_field(10, b"")


def send_change(cluster, key_path, change, client_id=None, connection_number=1):
    """Returns the fields of the AttachmentResult."""
    volume = cluster.get_volume("disk")
    (primary,) = (copy for copy in volume["copies"] if copy["role"] == "primary")
    with Channel(cluster.get_processes()[primary["server"]], key_path) as channel:
        channel.send_frame(CLIENT_HELLO_TYPE, struct.pack("<QQ", client_id or generate_id(),
                                                          int(primary["disk"], 16)))
        header = struct.pack("<12Q2I", generate_id(), volume["id"], volume["epoch"], 0, 0,
                             connection_number, 0, 0, 0, 0, 0, 0, CHANGE_OPERATION, 0)
        channel.send_frame(CLIENT_REQUEST_TYPE, header, encode_fixed64(1, generate_id()) + change)
        return decode_fields(channel.receive_frame(CLIENT_REPLY_TYPE)[2])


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
        for role in ("read-only", "orchestrator"):
            key_path = create_key_file(cluster, role, role)
            table = decode_fields(send_change(cluster, key_path, INSPECTION)[1])
            send_change(cluster, key_path, INSPECTION, decode_fields(table[2])[8], 2**64 - 1)
    run_tool("qemu-io", "-f", "raw", "-c", "read 0 512", uri)
