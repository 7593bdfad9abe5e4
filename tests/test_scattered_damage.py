"""Many damaged blocks, spread over one volume."""

import mmap

import nbd

from harness import KIB, MIB, wait_until
from queued_writer import STALL_BOUND_SECONDS
from test_damage import BLOCK_BYTES, get_damage, get_store
from timed_export import TimedExport


def make_block(offset):
    return (b"position" + offset.to_bytes(8, "little")).ljust(BLOCK_BYTES, b"x")


def corrupt_blocks(path, offsets):
    """Damages every stored version of the blocks that make_block has made for `offsets`."""
    blocks = set(map(make_block, offsets))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        for position in range(0, len(content), BLOCK_BYTES):
            if content[position:position + BLOCK_BYTES] in blocks:
                content[position + 100] ^= 0xFF
        content.flush()


def create_damaged_primary(create_cluster, size_bytes, damaged_offsets):
    """Returns the cluster, the volume and its export. The buddy is down, and has been replaced."""
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    cluster.run("settings", "set", "scrub_bytes_per_second=0", "is_rebalance_enabled=false")
    cluster.create_volume("disk", size_bytes)
    cluster.write_volume("disk", b"".join(map(make_block, range(0, size_bytes, BLOCK_BYTES))))
    cluster.wait_until_healthy()
    volume = cluster.get_volume("disk")
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    cluster.kill(volume["buddy"])
    export.handle.pwrite(make_block(BLOCK_BYTES), BLOCK_BYTES)  # Returns after the failover.
    corrupt_blocks(get_store(cluster, volume["primary"]), damaged_offsets)
    return cluster, volume, export


def test_known_damage_is_repaired_quickly_after_a_restart(create_cluster):
    offsets = range(0, 96 * MIB, 768 * KIB)
    cluster, volume, export = create_damaged_primary(create_cluster, 96 * MIB, offsets)
    for offset in offsets:
        export.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), offset)
    wait_until(lambda: sum(get_damage(cluster).values()) > 100, "the damage is known")
    cluster.kill("gateway-1")  # Otherwise the waiting reads would repair the blocks.
    cluster.stop(volume["primary"])
    cluster.start(volume["primary"], volume["buddy"])
    result = cluster.run("status", "--wait", 12, "--volumes-only", check=False)
    assert result.returncode == 0
