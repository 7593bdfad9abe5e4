"""Sector contents that identify their write, and so its volume, and their position."""

import hashlib
import itertools
import struct

SECTOR_BYTES = 512
# Every other value is the positive identifier of a write.
ZERO_VALUE = 0
CORRUPT_VALUE = -1

ZERO_SECTOR = bytes(SECTOR_BYTES)
VALUE_FORMAT = struct.Struct("<Q")


def encode_sector(sector_index, value):
    content = hashlib.shake_128(f"{sector_index}/{value}".encode())
    return VALUE_FORMAT.pack(value) + content.digest(SECTOR_BYTES - VALUE_FORMAT.size)


def encode_sectors(first_sector, sector_count, value):
    return b"".join(encode_sector(first_sector + index, value) for index in range(sector_count))


def decode_sector(sector_index, content):
    if content == ZERO_SECTOR:
        return ZERO_VALUE
    (value,) = VALUE_FORMAT.unpack_from(content)
    return value if content == encode_sector(sector_index, value) else CORRUPT_VALUE


def decode_sectors(first_sector, data):
    """Returns the values of `data` as [value, sector_count] runs."""
    values = (decode_sector(first_sector + index, data[offset:offset + SECTOR_BYTES])
              for index, offset in enumerate(range(0, len(data), SECTOR_BYTES)))
    return [[value, len(list(run))] for value, run in itertools.groupby(values)]
