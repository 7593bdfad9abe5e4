"""A gateway keeps its buffers within `total_buffer`."""

import time
from pathlib import Path

import nbd

from harness import GATEWAY_NAME, KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from verified_load import create_volumes

TOTAL_BUFFER_BYTES = 128 * MIB
WRITE_BYTES = 68 * KIB


def read_resident_bytes(process_id):
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * 4 * KIB


@known_bug("the budget does not charge the rounding of a buffer to 64 KiB", is_intermittent=True)
def test_waiting_writes_stay_within_total_buffer(create_cluster):
    cluster = create_cluster("--servers", 2, "--set", "gateway.total_buffer=128M")
    handles = []
    for name in create_volumes(cluster, 150, "2M"):
        handles.append(nbd.NBD())
        handles[-1].connect_uri(cluster.get_uri(name))
        handles[-1].pwrite(SECTOR, 0)
    process_id = cluster.get_processes()[GATEWAY_NAME]["pid"]
    idle_bytes = read_resident_bytes(process_id)
    cluster.kill(*cluster.get_processes("server"))

    buffer = nbd.Buffer.from_bytearray(bytearray(b"b" * WRITE_BYTES))
    for index in range(14):
        for handle in handles:
            handle.aio_pwrite(buffer, index * WRITE_BYTES)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        for handle in handles:
            handle.poll(0)
        time.sleep(0.01)
    growth_bytes = read_resident_bytes(process_id) - idle_bytes
    cluster.kill(GATEWAY_NAME)
    with check_known_bug():
        assert growth_bytes <= 1.25 * TOTAL_BUFFER_BYTES
