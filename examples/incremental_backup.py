#!/usr/bin/python3
"""Writes the blocks that changed between two snapshots to a qcow2 file.

Needs qemu-img, qemu-nbd and Python's libnbd binding.
"""

import argparse
import os
import subprocess
from collections.abc import Iterator

import nbd  # type: ignore[import]

MAX_STATUS_BYTES = 2**30
MAX_READ_BYTES = 2**22


def list_changes(source: nbd.NBD) -> Iterator[tuple[int, int]]:
    """Yields the offset and the length of each changed range."""
    offset, size = 0, source.get_size()
    while offset < size:
        entries: list[int] = []
        source.block_status(min(MAX_STATUS_BYTES, size - offset), offset,
                            lambda _context, _offset, more, _error: entries.extend(more))
        for length, is_changed in zip(entries[::2], entries[1::2]):
            if is_changed:
                yield offset, min(length, size - offset)
            offset += length


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="NBD URI of VOLUME@LATER")
    parser.add_argument("earlier", help="name of the earlier snapshot")
    parser.add_argument("backing_file", help="qcow2 backup of the earlier snapshot")
    parser.add_argument("output_file", help="qcow2 file to create")
    arguments = parser.parse_args()

    context = f"qemu:dirty-bitmap:{arguments.earlier}"
    source = nbd.NBD()
    source.add_meta_context(context)
    source.connect_uri(arguments.uri)
    if not source.can_meta_context(context):
        parser.error(f"{arguments.uri} has no earlier snapshot '{arguments.earlier}'")
    if os.path.lexists(arguments.output_file):
        parser.error(f"{arguments.output_file} already exists")

    # An interrupted backup must not look like a complete one.
    partial_file = os.path.abspath(arguments.output_file + ".partial")
    backing_path = os.path.relpath(arguments.backing_file, os.path.dirname(partial_file))
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", "qcow2", "-b",
                    os.path.join(".", backing_path), partial_file, str(source.get_size())],
                   check=True)
    target = nbd.NBD()
    target.connect_systemd_socket_activation(["qemu-nbd", "-f", "qcow2", partial_file])
    for offset, length in list_changes(source):
        for start in range(offset, offset + length, MAX_READ_BYTES):
            data = source.pread(min(MAX_READ_BYTES, offset + length - start), start)
            if data.count(0) == len(data):
                target.zero(len(data), start)
            else:
                target.pwrite(data, start)
    target.flush()
    target.shutdown()
    source.shutdown()
    os.rename(partial_file, arguments.output_file)


if __name__ == "__main__":
    main()
