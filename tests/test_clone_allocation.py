"""base:allocation of a clone that still has a parent."""

import nbd

from harness import MIB

HOLE = nbd.STATE_HOLE | nbd.STATE_ZERO


def test_trimmed_block_of_a_dependent_clone_is_a_hole(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "5M")
    cluster.write_volume("disk", b"a" * 3 * MIB)
    cluster.run("snapshot", "create", "disk@base")
    cluster.run("budget", "set", "--server", "0")
    cluster.run("volume", "clone", "disk@base", "clone")
    handle, extents = nbd.NBD(), []
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.get_uri("clone"))
    handle.trim(MIB, MIB)
    handle.pwrite(b"b" * MIB, 4 * MIB)
    handle.block_status(5 * MIB, 0, lambda _name, _offset, entries, _error: extents.extend(entries))
    handle.shutdown()
    assert cluster.get_volume("clone")["parent"]
    assert extents == [MIB, 0, MIB, HOLE, MIB, 0, MIB, HOLE, MIB, 0]
