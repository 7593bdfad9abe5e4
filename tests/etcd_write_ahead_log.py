"""Edits the write-ahead log of a stopped etcd member, and keeps its checksums valid."""

import re
import struct

from etcd_members import get_data_directory

VARINT_PATTERN = rb"[\x80-\xff]*[\x00-\x7f]"
# A walpb.Record: its type, the CRC-32C of all data so far, and optional data.
RECORD_PATTERN = re.compile(rb"(\x08.\x10)%s((?:\x1a%s)?)(.*)" % (VARINT_PATTERN, VARINT_PATTERN),
                            re.DOTALL)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def extend_checksum(checksum, data):
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (checksum & 1) * 0x82F63B78
    return checksum ^ 0xFFFFFFFF


def replace_in_write_ahead_log(cluster, name, old_bytes, new_bytes):
    """`old_bytes` and `new_bytes` must have one length, and the log must have one segment."""
    path, = get_data_directory(cluster, name).glob("etcd/member/wal/*.wal")
    frames = b""
    checksum = 0
    with path.open("r+b") as file:
        while record_bytes := int.from_bytes(file.read(8)[:7], "little"):
            type_prefix, data_prefix, data = RECORD_PATTERN.match(file.read(record_bytes)).groups()
            file.read(-record_bytes % 8)
            data = data.replace(old_bytes, new_bytes)
            checksum = extend_checksum(checksum, data)
            record = type_prefix + encode_varint(checksum) + data_prefix + data
            padding_bytes = -len(record) % 8
            length = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
            frames += struct.pack("<Q", length) + record + bytes(padding_bytes)
        assert new_bytes in frames
        end_offset = file.tell()
        file.seek(0)
        file.write(frames.ljust(end_offset, b"\0"))
