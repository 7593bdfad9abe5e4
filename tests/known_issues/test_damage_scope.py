"""A damaged block delays only the requests that need it."""

import os
import signal
import time

import nbd

from harness import KIB, MIB
from known_bugs import check_known_bug, known_bug
from queued_writer import STALL_BOUND_SECONDS
from test_damage import BLOCK_BYTES, get_store
from test_scattered_damage import corrupt_blocks, create_damaged_primary, make_block
from timed_export import TimedExport


@known_bug("parts that wait for a repair stay in the client's window", is_intermittent=True)
def test_read_of_many_damaged_ranges_delays_no_other_request(create_cluster):
    _, _, export = create_damaged_primary(create_cluster, 17 * MIB, range(0, 16 * MIB, 256 * KIB))
    export.handle.aio_pread(nbd.Buffer(16 * MIB), 0)
    time.sleep(1)
    outcome = export.write_data(16 * MIB, bytes(BLOCK_BYTES))
    with check_known_bug():
        assert outcome == "ok"


@known_bug("a vouch does not cover a copy whose last entry is damaged", is_intermittent=True)
def test_intact_block_is_read_after_a_vouch_for_a_damaged_tail(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    volume = cluster.create_volume("disk")
    members = [volume["primary"], volume["buddy"]]
    process_ids = [cluster.get_processes()[name]["pid"] for name in members]
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    export.handle.pwrite(make_block(0), 0)
    time.sleep(3)
    export.handle.pwrite(make_block(MIB), MIB)
    time.sleep(0.2)  # The batch is sealed, but its watermark is not yet in the log.
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    cluster.kill(*members)
    corrupt_blocks(get_store(cluster, volume["primary"]), [MIB])
    cluster.start(volume["primary"])
    time.sleep(3)  # It registers.
    cluster.run("vouch", "--force", check=False)
    outcome = export.read_data(0, BLOCK_BYTES)
    with check_known_bug():
        assert outcome != "timeout"
    assert outcome == make_block(0)
