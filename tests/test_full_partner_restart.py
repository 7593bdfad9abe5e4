"""A volume with a full member serves reads after both members have restarted."""

import time

import nbd

from harness import KIB, MIB
from known_bugs import check_known_bug, known_bug
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401
from timed_export import TimedExport


@known_bug("a read waits in the client behind writes that fail for lack of space",
           is_intermittent=True)
def test_volume_with_a_full_buddy_serves_after_a_restart(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    names = [f"disk{index}" for index in range(4)]
    volumes = [cluster.create_volume(name, "16M", "--zone", "zone-1") for name in names]
    exports = [TimedExport(cluster, name, timeout_seconds=20) for name in names]
    for export in exports:
        assert export.write_data(0, b"a" * 4 * KIB) == "ok"
    fill_file_system(cluster, volumes[0]["buddy"])
    for export in exports:
        for offset in range(MIB, 16 * MIB, MIB):
            export.handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * MIB)), offset)
    # The primary would drop its tails after 1 s.
    deadline = time.monotonic() + 0.6
    while time.monotonic() < deadline:
        for export in exports:
            export.handle.poll(1)
    members = volumes[0]["primary"], volumes[0]["buddy"]
    cluster.kill(*members)
    cluster.start(*members)
    with check_known_bug():
        for export in exports:
            assert export.read_data(0, 4 * KIB) == b"a" * 4 * KIB
