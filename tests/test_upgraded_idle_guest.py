"""A gateway protects an idle local guest whose session an earlier release has recorded."""

import ctypes
import struct

import pytest

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_qemu, try_write

SLOT_BYTES = 512
CHECKSUM_BYTES = 8


def set_record_versions(session_file, version):
    """Version 2 has the same layout as version 3, and ignores the peer's origin."""
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    content = bytearray(session_file.read_bytes())
    for offset in range(0, len(content), SLOT_BYTES):
        if not any(content[offset:offset + SLOT_BYTES]):
            continue
        struct.pack_into("<H", content, offset + CHECKSUM_BYTES, version)
        record = bytes(content[offset + CHECKSUM_BYTES:offset + SLOT_BYTES])
        checksum = compute_checksum(record, ctypes.c_size_t(len(record)))
        struct.pack_into("<Q", content, offset, checksum)
    session_file.write_bytes(content)


def upgrade_gateway(gateway, former_version):
    gateway.stop()
    set_record_versions(gateway.find_session_file(), former_version)
    gateway.start()


@pytest.mark.parametrize("version, export_name", [(3, "disk"), (2, "disk"), (2, "disk+vm")])
def test_idle_guest_keeps_its_volume_after_an_upgrade(create_cluster, version, export_name):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    with Gateway(cluster) as gateway:
        with start_qemu(gateway, reconnect_seconds=30, export_name=export_name) as guest:
            assert guest.write(0x11)
            upgrade_gateway(gateway, version)
            assert not try_write(gateway.get_uri("disk"), 0x22)
            assert guest.write(0x12)
            upgrade_gateway(gateway, version)
            assert not try_write(gateway.get_uri("disk"), 0x22)
        wait_until(lambda: try_write(cluster.get_uri("disk"), 0x33),
                   "the killed guest's volume is writable")
