"""A disk's condition follows the latency that its volumes experience."""

import os
import time

from harness import KIB
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool
from read_errors import WRITE, UnreliableFile
from test_damage import get_store


class SlowFile(UnreliableFile):
    """Delays the writes that contain `slow_data`."""

    write_latency_seconds = 0
    slow_data = None

    def execute_request(self, opcode, body):
        if opcode == WRITE and self.slow_data is not None and self.slow_data in body:
            time.sleep(self.write_latency_seconds)
        return super().execute_request(opcode, body)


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
