"""Sector contents that identify their write, and so its volume, and their position."""

import functools
import hashlib
import itertools
import struct

SECTOR_BYTES = 512
# Every other value is the positive identifier of a write.
ZERO_VALUE = 0
CORRUPT_VALUE = -1

ZERO_SECTOR = bytes(SECTOR_BYTES)
# The value and the sector's index.
HEADER_FORMAT = struct.Struct("<QQ")


@functools.lru_cache(maxsize=4096)
def generate_padding(value):
    return hashlib.shake_128(str(value).encode()).digest(SECTOR_BYTES - HEADER_FORMAT.size)


def encode_sector(sector_index, value):
    return HEADER_FORMAT.pack(value, sector_index) + generate_padding(value)


def encode_sectors(first_sector, sector_count, value):
    return b"".join(encode_sector(first_sector + index, value) for index in range(sector_count))


def decode_sector(sector_index, content):
    if content == ZERO_SECTOR:
        return ZERO_VALUE
    value, _ = HEADER_FORMAT.unpack_from(content)
    return value if content == encode_sector(sector_index, value) else CORRUPT_VALUE


def decode_sectors(first_sector, data):
    """Returns the values of `data` as [value, sector_count] runs."""
    values = (decode_sector(first_sector + index, data[offset:offset + SECTOR_BYTES])
              for index, offset in enumerate(range(0, len(data), SECTOR_BYTES)))
    return [[value, len(list(run))] for value, run in itertools.groupby(values)]
