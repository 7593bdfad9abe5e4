"""A gateway keeps its buffers within `total_buffer`."""

import subprocess
import time
from pathlib import Path

import nbd

from gateways import Gateway
from harness import GATEWAY_NAME, KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug
from raw_nbd import COMMAND_WRITE, RawClient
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


@known_bug("a paused writer without a token keeps its connection and its buffer",
           is_intermittent=True)
def test_paused_unidentified_writers_do_not_block_another_client(create_cluster, exit_stack):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    gateway = exit_stack.enter_context(Gateway(cluster, total_buffer="128M"))
    uri = gateway.get_uri(gateway.attach_volume())
    for name in create_volumes(cluster, 4, "64M"):
        writer = exit_stack.enter_context(RawClient(gateway.address))
        assert writer.open_export(name)
        writer.send_write(0, SECTOR)
        assert writer.receive_error_number() == 0
        writer.send_command(COMMAND_WRITE, 0, 32 * MIB, SECTOR)
    # The gateway's timeout for a client without progress is 3 s.
    result = subprocess.run(["timeout", "8", "qemu-io", "-f", "raw", "-c", "write 0 32M", uri])
    with check_known_bug():
        assert result.returncode != 124, "the write has timed out"
    assert result.returncode == 0
