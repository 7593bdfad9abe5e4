"""A disk's condition follows the latency that its volumes experience."""

import os
import time

from harness import KIB
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool
from read_errors import READ, WRITE, WRITE_HEADER_BYTES, UnreliableFile
from test_damage import get_store


class SlowFile(UnreliableFile):
    """Delays read errors and the writes that contain `slow_data`. A write ends a read error."""

    error_latency_seconds = 0
    write_latency_seconds = 0
    slow_data = None

    def execute_request(self, opcode, body):
        if opcode == WRITE:
            offset = int.from_bytes(body[8:16], "little")
            if 0 <= self.unreadable_offset - offset < len(body) - WRITE_HEADER_BYTES:
                self.unreadable_offset = -1
            if self.slow_data is not None and self.slow_data in body:
                time.sleep(self.write_latency_seconds)
        try:
            return super().execute_request(opcode, body)
        except OSError:
            if opcode == READ:
                time.sleep(self.error_latency_seconds)
            raise


@known_bug("every probe reads the unreadable superblock again, and nothing rewrites it")
@in_private_namespaces
def test_disk_recovers_from_one_unreadable_superblock(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.kill("server-1")
    with SlowFile(get_store(cluster, "server-1")) as store:
        cluster.start("server-1")
        time.sleep(4)  # The store finishes its checkpoints, which write the superblocks.
        store.error_latency_seconds = 0.5
        store.unreadable_offset = 0
        time.sleep(6)
        error_count = store.error_count
        assert error_count > 0
        time.sleep(4)
        with check_known_bug():
            assert store.error_count == error_count


@known_bug("a sample every 200 ms rarely sees an age above 100 ms", is_intermittent=True)
@in_private_namespaces
def test_volume_leaves_a_disk_that_takes_120_ms(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3, "--capacity", "1G")
    primary = cluster.create_volume("disk")["primary"]
    cluster.kill(primary)
    with SlowFile(get_store(cluster, primary)) as store:
        cluster.start(primary)
        cluster.wait_until_healthy()
        store.write_latency_seconds = 0.12
        store.slow_data = os.urandom(4 * KIB)
        with cluster.connect("disk") as handle:
            start_time = time.monotonic()
            handle.pwrite(store.slow_data, 0)
            assert time.monotonic() - start_time >= store.write_latency_seconds
            while time.monotonic() < start_time + 6:
                handle.pwrite(store.slow_data, 0)
            volume = cluster.get_volume("disk")
        with check_known_bug():
            assert primary not in (volume["primary"], volume["buddy"])
