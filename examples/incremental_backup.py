#!/usr/bin/python3
"""Writes a snapshot to a qcow2 file: all of it, or the blocks that changed since an earlier one.

Each file gets a label that identifies its snapshot. Unless the backing file has the label of the
earlier snapshot and is unmodified, the result is compared with the whole snapshot.

Needs qemu-img, qemu-nbd and Python's libnbd binding.
"""

import argparse
import contextlib
import fcntl
import hashlib
import json
import os
import subprocess
import sys
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import nbd  # type: ignore[import]

MAX_STATUS_BYTES = 2**30
MAX_READ_BYTES = 2**22
# Leaves 1,024 bytes of PATH_MAX for the directory of a chain's last file.
MAX_RELATIVE_PATH_BYTES = 3072


class BackupError(Exception):
    pass


def run_qemu_img(*arguments: str) -> bytes:
    return subprocess.check_output(["qemu-img", *arguments])


def open_image(path: str, bitmap: str | None = None) -> nbd.NBD:
    """Opens a qcow2 file for writing or, with `bitmap`, for list_changes.

    The file stays locked until the last reference to the handle is dropped.
    """
    handle = nbd.NBD()
    if bitmap:
        handle.add_meta_context(f"qemu:dirty-bitmap:{bitmap}")
    options = ["--read-only", "--bitmap", bitmap] if bitmap else []
    handle.connect_systemd_socket_activation(["qemu-nbd", "-f", "qcow2", *options, path])
    return handle


def open_snapshot(source: nbd.NBD, uri: str, earlier: str | None) -> tuple[str, str, str | None]:
    """Connects `source`. Returns its exact URI, and the identifiers of its snapshot and `earlier`.

    The export VOLUME@NAME+SNAPSHOT_ID never refers to a later snapshot of that name, so the gateway
    need not remember an interrupted backup.
    """
    source.set_opt_mode(True)
    source.connect_uri(uri)
    contexts: list[str] = []
    source.opt_list_meta_context(contexts.append)
    identifiers = dict(context.rpartition(":")[::2] for context in contexts)
    if "buddy:snapshot" not in identifiers:
        raise BackupError(f"{uri} is not a snapshot")
    prefix = "buddy:snapshot" if earlier is None else f"buddy:changes:{earlier}"
    if prefix not in identifiers:
        raise BackupError(f"{uri} has no earlier snapshot '{earlier}'")
    snapshot_id = identifiers["buddy:snapshot"]
    export_name = f"{source.get_export_name().partition('+')[0]}+{snapshot_id}"
    source.set_export_name(export_name)
    context = f"{prefix}:{identifiers[prefix]}"
    source.add_meta_context(context)
    source.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    source.opt_go()
    if not source.can_meta_context(context):
        raise BackupError(f"a snapshot of {uri} has just been replaced")
    parts = urllib.parse.urlsplit(uri)
    query = f"?{parts.query}" if parts.query else ""
    exact_uri = f"{parts.scheme}://{parts.netloc}/{urllib.parse.quote(export_name, '@+')}{query}"
    return exact_uri, snapshot_id, earlier and identifiers[prefix]


def list_changes(handle: nbd.NBD) -> Iterator[tuple[int, int, bool]]:
    """Yields each changed range's offset and length, and whether it is known to be zero."""
    offset, size = 0, handle.get_size()
    while offset < size:
        replies: dict[str, list[int]] = {}
        handle.block_status(min(MAX_STATUS_BYTES, size - offset), offset,
                            lambda name, _offset, entries, _error: replies.update({name: entries}))
        # Each list alternates lengths and flags. The two may end at different offsets.
        allocation = replies.pop(nbd.CONTEXT_BASE_ALLOCATION, [size - offset, 0])
        changes, = replies.values()
        while changes and allocation and offset < size:
            length = min(changes[0], allocation[0], size - offset)
            if changes[1]:
                yield offset, length, bool(allocation[1] & nbd.STATE_ZERO)
            offset += length
            for entries in (changes, allocation):
                entries[0] -= length
                if entries[0] == 0:
                    del entries[:2]


def read_chain(path: str) -> Any:
    return json.loads(run_qemu_img("info", "-f", "qcow2", "--backing-chain", "--output=json", path))


def make_label(path: str, snapshot_id: str) -> str:
    """Returns the name of the dirty bitmap that labels the file, and records later writes to it.

    The bitmap records only writes through QEMU, so the name depends on the modification time of
    every file of the chain. Adding the bitmap changes the size of `path`, which is thus left out.
    """
    statuses = [os.stat(image["filename"]) for image in read_chain(path)]
    versions = [statuses[0].st_mtime_ns,
                *((status.st_size, status.st_mtime_ns) for status in statuses[1:])]
    return f"buddy-{snapshot_id}-{hashlib.sha256(repr(versions).encode()).hexdigest()[:16]}"


def add_label(path: str, label: str) -> None:
    status = os.stat(path)
    run_qemu_img("bitmap", "-f", "qcow2", "--add", path, label)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def is_unmodified_backup(path: str, snapshot_id: str) -> bool:
    label = make_label(path, snapshot_id)
    bitmaps = read_chain(path)[0]["format-specific"]["data"].get("bitmaps", [])
    if not any(bitmap["name"] == label and bitmap["flags"] == ["auto"] for bitmap in bitmaps):
        return False
    image = open_image(path, label)
    is_modified = any(list_changes(image))
    image.shutdown()
    return not is_modified


def choose_backing_path(backing_file: str, path: str) -> str:
    """Returns the name that `path` stores for `backing_file`, which is relative if possible.

    QEMU concatenates the directories of consecutive relative names without normalizing them.
    """
    absolute_path = os.path.realpath(backing_file)
    relative_path = os.path.join(".", os.path.relpath(absolute_path, os.path.dirname(path)))
    joined_path = relative_path
    for image in read_chain(absolute_path):
        if len(os.fsencode(joined_path)) > MAX_RELATIVE_PATH_BYTES:
            return absolute_path
        joined_path = os.path.join(os.path.dirname(joined_path), image.get("backing-filename", ""))
        if os.path.isabs(joined_path):
            break
    return relative_path


def write_changes(source: nbd.NBD, backing_file: str, path: str) -> None:
    backing_path = choose_backing_path(backing_file, path)
    run_qemu_img("create", "-f", "qcow2", "-F", "qcow2", "-b", backing_path, path,
                 str(source.get_size()))
    target = open_image(path)
    for offset, length, is_zero in list_changes(source):
        if is_zero:
            target.zero(length, offset)
            continue
        for start in range(offset, offset + length, MAX_READ_BYTES):
            data = source.pread(min(MAX_READ_BYTES, offset + length - start), start)
            if data.count(0) == len(data):
                target.zero(len(data), start)
            else:
                target.pwrite(data, start)
    target.flush()
    target.shutdown()


def check_chain(uri: str, earlier: str | None, earlier_id: str, path: str) -> None:
    backing_file = read_chain(path)[1]["filename"]
    if is_unmodified_backup(backing_file, earlier_id):
        return
    comparison = subprocess.run(["qemu-img", "compare", "-f", "qcow2", "-F", "raw", path, uri],
                                stdout=subprocess.PIPE, text=True, check=False)
    if comparison.returncode == 1:
        raise BackupError(f"{os.path.normpath(backing_file)} is not a backup of the snapshot "
                          f"'{earlier}': {comparison.stdout.strip()}")
    comparison.check_returncode()


def write_backup(uri: str, earlier: str | None, backing_file: str, path: str) -> None:
    """The directory of `path` must contain no symbolic link."""
    source = nbd.NBD()
    try:
        uri, snapshot_id, earlier_id = open_snapshot(source, uri, earlier)
        if earlier_id is None:
            # With any other cache mode, qemu-img flushes only at its exit, and ignores errors.
            run_qemu_img("convert", "-f", "raw", "-O", "qcow2", "-t", "writethrough", uri, path)
        else:
            write_changes(source, backing_file, path)
        # Made before the check, so that a modification of the chain after it voids the label.
        label = make_label(path, snapshot_id)
        if earlier_id is not None:
            check_chain(uri, earlier, earlier_id, path)
    finally:
        with contextlib.suppress(nbd.Error):
            source.shutdown()
    add_label(path, label)


def check_temporary_files(output_file: str, backing_file: str) -> None:
    """Fails if lock_output or create_output would delete a file of the chain."""
    for path in filter(os.path.exists, (output_file + ".lock", output_file + ".partial")):
        if any(os.path.samefile(path, image["filename"])
               for image in read_chain(os.path.realpath(backing_file))):
            raise BackupError(f"{path} belongs to the backing chain; choose another output_file")


@contextlib.contextmanager
def lock_output(output_file: str) -> Iterator[None]:
    """Excludes other runs with this `output_file`. QEMU's own locks end with each program."""
    lock_path = output_file + ".lock"
    with open(lock_path, "a", encoding="utf-8") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The previous holder may have deleted the file between the open and the lock.
            is_locked = os.path.samestat(os.fstat(lock_file.fileno()), os.stat(lock_path))
        except (BlockingIOError, FileNotFoundError):
            is_locked = False
        if not is_locked:
            raise BackupError(f"another backup is writing {output_file}")
        try:
            yield
        finally:
            os.unlink(lock_path)


def sync_path(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def create_output(output_file: str) -> Iterator[str]:
    """Yields a path that becomes `output_file` on success, and is deleted otherwise."""
    directory, name = os.path.split(output_file)
    directory = os.path.realpath(directory)
    partial_file = os.path.join(directory, name + ".partial")
    try:
        # A program of an interrupted backup may still have the old file open.
        Path(partial_file).unlink(missing_ok=True)
        # Only a descriptor that is already open reports an error that QEMU has seen and ignored.
        with open(partial_file, "xb") as image:
            yield partial_file
            os.fsync(image)
        os.rename(partial_file, output_file)
        sync_path(directory)
    finally:
        Path(partial_file).unlink(missing_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="NBD URI of VOLUME@SNAPSHOT")
    parser.add_argument("earlier", nargs="?", help="name of the earlier snapshot")
    parser.add_argument("backing_file", nargs="?", help="qcow2 backup of the earlier snapshot")
    parser.add_argument("output_file", help="qcow2 file to create")
    arguments = parser.parse_args()
    if arguments.earlier is not None and arguments.backing_file is None:
        parser.error(f"the earlier snapshot '{arguments.earlier}' needs a backing_file")

    try:
        if arguments.backing_file is not None:
            check_temporary_files(arguments.output_file, arguments.backing_file)
        with lock_output(arguments.output_file):
            if os.path.lexists(arguments.output_file):
                parser.error(f"{arguments.output_file} already exists")
            with create_output(arguments.output_file) as partial_file:
                write_backup(arguments.uri, arguments.earlier, arguments.backing_file, partial_file)
    except (BackupError, nbd.Error, subprocess.CalledProcessError, OSError, ValueError) as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()
