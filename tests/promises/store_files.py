"""Damages a store file without knowledge of its format beyond the block size."""

import errno
import os

BLOCK_BYTES = 4096


def list_allocated_offsets(descriptor):
    end = 0
    while True:
        try:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        yield from range(start, end, BLOCK_BYTES)


def flip_bits(data_directory, random, block_count, is_eligible=any):
    """Flips one bit in each of `block_count` random blocks whose content `is_eligible`."""
    with open(data_directory / "loop-0.store", "r+b", buffering=0) as file:
        descriptor = file.fileno()
        offsets = [offset for offset in list_allocated_offsets(descriptor)
                   if is_eligible(os.pread(descriptor, BLOCK_BYTES, offset))]
        for block_offset in random.sample(offsets, block_count):
            offset = block_offset + random.randrange(BLOCK_BYTES)
            (byte,) = os.pread(descriptor, 1, offset)
            os.pwrite(descriptor, bytes([byte ^ (1 << random.randrange(8))]), offset)
        os.fsync(descriptor)
