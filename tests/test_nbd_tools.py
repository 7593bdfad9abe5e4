"""Standard NBD clients against a healthy cluster."""

import errno
import json
import random

import nbd
import pytest

from harness import GIB, KIB, MIB, wait_until
from nbd_tools import get_map, run_tool

pytestmark = pytest.mark.shared_cluster


def create_sparse_image(path, size):
    """Has data in the first and the third MiB, and in the last sector."""
    generator = random.Random(1)
    with open(path, "wb") as image:
        for offset, length in ((0, MIB), (2 * MIB, MIB), (size - 512, 512)):
            image.seek(offset)
            image.write(generator.randbytes(length))


def test_image_copies_preserve_data_and_holes(cluster, scratch_directory):
    image = scratch_directory / "image.raw"
    create_sparse_image(image, 64 * MIB)
    cluster.create_volume("first")
    cluster.create_volume("second")
    first, second = cluster.get_uri("first"), cluster.get_uri("second")

    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, first)
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image, first)
    cluster.write_volume("second", b"x" * 8 * MIB)
    run_tool("nbdcopy", "--connections=4", "--threads=4", first, second)
    run_tool("nbdcopy", second, scratch_directory / "copy.raw")
    assert (scratch_directory / "copy.raw").read_bytes() == image.read_bytes()
    assert get_map(second) == [
        (0, MIB, "data"), (MIB, MIB, "hole,zero"), (2 * MIB, MIB, "data"),
        (3 * MIB, 61 * MIB - 4 * KIB, "hole,zero"), (64 * MIB - 4 * KIB, 4 * KIB, "data")]

    exports = json.loads(run_tool("nbdinfo", "--list", "--json", cluster.get_uri("")))["exports"]
    assert [export["export-name"] for export in exports] == ["first", "second"]
    for capability in ("flush", "fua", "trim", "zero", "fast_zero", "df"):
        assert exports[0][f"can_{capability}"]


def test_qemu_io_handles_unaligned_ranges(cluster):
    cluster.create_volume("disk")
    commands = [
        "write -P 1 0 1M", "write -P 2 -f 4607 1027", "write -z 20000 30000", "discard 128k 64k",
        "aio_write -P 3 512k 512", "aio_write -P 4 524800 512", "aio_flush",
        "read -P 1 0 4607", "read -P 2 4607 1027", "read -P 1 5634 14366",
        "read -P 0 20000 30000", "read -P 1 50000 81072", "read -P 0 128k 64k",
        "read -P 3 512k 512", "read -P 4 524800 512", "read -P 1 525312 3072"]
    run_tool("qemu-io", "-f", "raw", "-d", "unmap", *(f"--cmd={each}" for each in commands),
             cluster.get_uri("disk"))


def test_pipelined_overlapping_requests_apply_in_order(cluster):
    size = 2 * MIB
    cluster.create_volume("disk", size)
    generator = random.Random(2)
    expected = bytearray(size)
    reads, cookies = [], []
    with cluster.connect("disk") as handle:
        handle.set_strict_mode(0)
        for _ in range(1000):
            length = generator.randint(1, generator.choice((600, 20 * KIB, 600 * KIB)))
            offset = generator.randrange(size - length)
            operation = generator.choice(("write", "write", "zero", "read"))
            if operation == "read":
                buffer = nbd.Buffer(length)
                cookies.append(handle.aio_pread(buffer, offset))
                reads.append((buffer, expected[offset:offset + length]))
            elif operation == "zero":
                cookies.append(handle.aio_zero(length, offset))
                expected[offset:offset + length] = bytes(length)
            else:
                data = bytearray(generator.randbytes(length))
                cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset))
                expected[offset:offset + length] = data
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)
        assert all(buffer.to_bytearray() == data for buffer, data in reads)
        assert handle.pread(size, 0) == expected


def test_invalid_requests_get_errors_and_leave_connection_usable(cluster):
    cluster.create_volume("disk")
    size = 64 * MIB
    with cluster.connect("disk") as handle:
        handle.set_strict_mode(0)
        for request, expected_error in (
                (lambda: handle.pwrite(bytes(1024), size - 512), errno.ENOSPC),
                (lambda: handle.zero(512, size), errno.ENOSPC),
                (lambda: handle.pread(512, size), errno.EINVAL),
                (lambda: handle.trim(512, 2**64 - 256), errno.EINVAL),
                (lambda: handle.pread(512, 0, flags=1 << 9), errno.EINVAL),
                (lambda: handle.cache(512, 0), errno.EINVAL),
                (lambda: handle.pread(33 * MIB, 0), errno.EOVERFLOW)):
            with pytest.raises(nbd.Error) as failure:
                request()
            assert failure.value.errnum == expected_error
        assert handle.pread(512, size - 512) == bytes(512)
    for name in ("absent", "", "%01"):
        with pytest.raises(nbd.Error) as failure:
            nbd.NBD().connect_uri(cluster.get_uri(name))
        assert failure.value.errnum == errno.ENOENT


def test_old_handshake_with_simple_replies_and_pipelined_disconnect(cluster):
    cluster.create_volume("disk")
    handle = nbd.NBD()
    handle.set_handshake_flags(0)
    handle.connect_uri(cluster.get_uri("disk"))
    assert not handle.get_structured_replies_negotiated()
    handle.pwrite(b"x" * 512, 512)
    assert handle.pread(1024, 0) == bytes(512) + b"x" * 512
    cookie = handle.aio_zero(512, 512)
    handle.shutdown()
    assert handle.aio_command_completed(cookie)


def test_large_thin_volume_is_trimmed_zeroed_and_mapped(cluster):
    size = 500 * GIB
    cluster.create_volume("disk", size)
    uri = cluster.get_uri("disk")
    for operation in ("trim", "zero"):
        with cluster.connect("disk") as handle:
            handle.pwrite(b"x" * 4 * KIB, 300 * GIB)
            handle.pwrite(b"y" * 4 * KIB, size - 4 * KIB)
            assert [entry[:2] for entry in get_map(uri) if entry[2] == "data"] == [
                (300 * GIB, 4 * KIB), (size - 4 * KIB, 4 * KIB)]
            for offset in range(0, size, 2 * GIB):
                getattr(handle, operation)(2 * GIB, offset)
            assert handle.pread(4 * KIB, 300 * GIB) == bytes(4 * KIB)
        assert get_map(uri) == [(0, size, "hole,zero")]


def test_resize_and_delete_reach_open_export(cluster):
    cluster.create_volume("disk")
    old_handle = cluster.open_export("disk")
    old_handle.pwrite(b"x" * 512, 0)
    cluster.run("volume", "resize", "disk", "--size", "128M")
    wait_until(lambda: int(run_tool("nbdinfo", "--size", cluster.get_uri("disk"))) == 128 * MIB,
               "the new size is advertised")
    assert cluster.read_volume("disk", 512, 127 * MIB) == bytes(512)

    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    assert cluster.read_volume("disk", 512) == bytes(512)
    with pytest.raises(nbd.Error):
        old_handle.pread(512, 0)
    assert not old_handle.aio_is_ready()


def test_libnbd_sends_unaligned_requests(cluster):
    cluster.create_volume("unaligned")
    cluster.write_volume("unaligned", b"abc", 4095)
    assert cluster.read_volume("unaligned", 5, 4094) == b"\0abc\0"


def test_no_hole_provisions(cluster):
    cluster.create_volume("disk", "4M")
    run_tool("qemu-io", "-f", "raw", "--discard=unmap", "-c", "write -P 1 0 2M", "-c",
             "write -z -u 0 1M", "-c", "write -z 1M 2M", cluster.get_uri("disk"))
    assert get_map(cluster.get_uri("disk")) == [
        (0, MIB, "hole,zero"), (MIB, 2 * MIB, "data"), (3 * MIB, MIB, "hole,zero")]
    assert cluster.read_volume("disk", 4 * MIB) == bytes(4 * MIB)


def test_bench_overwrites_foreign_data_only_by_force(cluster):
    cluster.create_volume("disk", "8M")
    arguments = ("bench", "--volume", "disk", "--prefill", "--duration", 0)
    cluster.run(*arguments)
    cluster.run(*arguments)
    cluster.write_volume("disk", b"x" * 512, 7 * MIB)
    assert f"did not write at offset_bytes={7 * MIB}" in cluster.run_failing(*arguments)
    assert cluster.read_volume("disk", 512, 7 * MIB) == b"x" * 512
    cluster.run(*arguments, "--force")
    assert cluster.read_volume("disk", 512, 7 * MIB) != b"x" * 512
