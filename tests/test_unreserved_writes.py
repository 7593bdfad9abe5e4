"""Writes in flight to temporary buddies when the spare space ends take no reserved space."""

import time

import nbd

from harness import KIB, MIB
from test_reserved_space import assert_overwrites_succeed, create_written_volumes
from test_waiting_writes import get_pairs
from timed_export import TimedExport

TAIL_BYTES = 4 * MIB


class Outage:
    """Three servers with 17.5 MiB of spare space each. `exports` are the 32 MiB of volumes that get
    their temporary buddies on `spare_server` while `absent_server` is down."""

    def __init__(self, create_cluster, size_mib):
        self.cluster = create_cluster("--servers", 3, "--capacity", "128M")
        self.size_bytes = size_mib * MIB
        create_written_volumes(self.cluster, volume_count=96 // size_mib, size_mib=size_mib)
        pairs = list(get_pairs(self.cluster).items())
        _, (primary, self.absent_server) = pairs[0]
        self.spare_server, = self.cluster.get_servers().keys() - {primary, self.absent_server}
        self.healthy_names = [name for name, pair in pairs if self.absent_server not in pair]
        self.exports = [TimedExport(self.cluster, name)
                        for name, pair in pairs if self.spare_server not in pair]
        for export in self.exports:
            assert export.write_data(0, b"a" * 4 * KIB) == "ok"

    def assert_tails_leave_reserved_space(self):
        """Sends TAIL_BYTES to each export, and then resumes the paused `spare_server`."""
        offset = self.size_bytes - TAIL_BYTES
        buffer = nbd.Buffer.from_bytearray(bytearray(b"c" * TAIL_BYTES))
        cookies = [export.handle.aio_pwrite(buffer, offset) for export in self.exports]
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            for export in self.exports:
                export.handle.poll(1)
        self.cluster.resume(self.spare_server)

        deadline = time.monotonic() + 4  # Servers report their usage periodically.
        while time.monotonic() < deadline:
            server = self.cluster.get_servers()[self.spare_server]
            assert server["used_bytes"] <= server["capacity_bytes"]
            time.sleep(0.2)
        assert_overwrites_succeed(self.cluster, self.healthy_names, self.size_bytes)

        self.cluster.start(self.absent_server)
        for export, cookie in zip(self.exports, cookies):
            assert export.wait_for_reply(cookie) == "ok"
            assert export.read_data(offset, TAIL_BYTES) == b"c" * TAIL_BYTES


def test_tails_for_a_paused_temporary_buddy_leave_reserved_space(create_cluster):
    outage = Outage(create_cluster, size_mib=8)
    outage.cluster.kill(outage.absent_server)
    for export in outage.exports[:4]:
        assert export.fill_range(0, TAIL_BYTES, b"b")[0] == "ok"
    outage.cluster.pause(outage.spare_server)
    outage.assert_tails_leave_reserved_space()


def test_tails_in_prepares_leave_reserved_space(create_cluster):
    outage = Outage(create_cluster, size_mib=4)
    outage.cluster.pause(outage.spare_server)
    outage.cluster.kill(outage.absent_server)
    outage.assert_tails_leave_reserved_space()
