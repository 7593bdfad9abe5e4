"""An overwrite repairs a volume's last block, even if the volume ends inside that block."""

import os

import nbd
import pytest

from harness import MIB
from nbd_tools import get_reconnecting_options, start_qemu_io
from test_damage import BLOCK_BYTES, corrupt_block, get_store


@pytest.mark.parametrize("length_bytes", [BLOCK_BYTES, 2560])
def test_overwrite_repairs_a_damaged_last_block(create_cluster, length_bytes):
    cluster = create_cluster("--servers", 2)
    cluster.run("settings", "set", "scrub_bytes_per_second=0")
    volume = cluster.create_volume("disk", MIB + length_bytes)
    data = os.urandom(length_bytes)
    cluster.write_volume("disk", data, MIB)
    cluster.write_volume("disk", os.urandom(MIB))
    for member in ("primary", "buddy"):
        corrupt_block(get_store(cluster, volume[member]), data)
    with cluster.connect("disk") as handle, pytest.raises(nbd.Error):
        handle.pread(length_bytes, MIB)

    with start_qemu_io(get_reconnecting_options(cluster.socket, "disk")) as guest:
        output = guest.run(f"write -P 1 {MIB} {length_bytes}")
    assert "wrote" in output
    assert cluster.read_volume("disk", length_bytes, MIB) == b"\x01" * length_bytes
