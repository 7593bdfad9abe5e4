"""An outage that exhausts the spare space delays the writes that need it, and nothing else."""

import nbd
import pytest

from harness import KIB, MIB
from timed_export import TimedExport
from verified_load import create_volumes

BLOCK_BYTES = 4 * KIB
VOLUME_BYTES = 8 * MIB


def get_pairs(cluster):
    return {volume["name"]: (volume["primary"], volume["buddy"])
            for volume in cluster.run_json("volume", "list")}


def create_written_cluster(create_cluster):
    """Returns three servers that are 80% used, and the names of the volumes on server-3."""
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    for name in create_volumes(cluster, 24, VOLUME_BYTES):
        cluster.write_volume(name, b"a" * VOLUME_BYTES)
    return cluster, [name for name, pair in get_pairs(cluster).items() if "server-3" in pair]


def exhaust_spare_space(cluster, names):
    """Kills server-3 and overwrites `names`. Returns the first one whose write waits."""
    cluster.kill("server-3")
    for name in names:
        export = TimedExport(cluster, name, timeout_seconds=4)
        outcome, _ = export.fill_range(0, VOLUME_BYTES - MIB, b"b")
        if outcome != "ok":
            break
        export.handle.shutdown()
    assert outcome == "timeout"
    assert any("no unreserved space" in warning for warning in cluster.get_status()["warnings"])
    return name


def start_waiting_writes(export, length_bytes, step_bytes):
    buffer = nbd.Buffer.from_bytearray(bytearray(b"c" * step_bytes))
    cookies = [export.handle.aio_pwrite(buffer, offset)
               for offset in range(0, length_bytes, step_bytes)]
    timeout_seconds, export.timeout_seconds = export.timeout_seconds, 4
    assert export.wait_for_reply(cookies[-1]) == "timeout"
    export.timeout_seconds = timeout_seconds
    return cookies


def test_outage_fails_no_write_of_a_volume_with_a_snapshot(create_cluster):
    cluster, degraded_names = create_written_cluster(create_cluster)
    name = min(get_pairs(cluster).keys() - degraded_names)
    cluster.run("snapshot", "create", f"{name}@nightly")
    exhaust_spare_space(cluster, degraded_names)
    export = TimedExport(cluster, name)
    assert export.write_data(0, b"c" * BLOCK_BYTES) == "ok"  # Within the headroom.
    cookie, = start_waiting_writes(export, VOLUME_BYTES, VOLUME_BYTES)
    cluster.start("server-3")
    assert export.wait_for_reply(cookie) == "ok"


def test_disk_beyond_its_floor_becomes_the_buddy_of_a_stalled_volume(create_cluster):
    cluster, names = create_written_cluster(create_cluster)
    cluster.run("settings", "set", "space_floor_percent=40")
    cluster.kill("server-3")
    assert TimedExport(cluster, names[0]).read_data(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES


def create_cluster_without_spare_space(create_cluster):
    """Returns the cluster and the name of an idle volume whose writes will wait."""
    cluster, names = create_written_cluster(create_cluster)
    stalled_name = exhaust_spare_space(cluster, names)
    pairs = get_pairs(cluster)
    name = next(name for name in reversed(names)
                if name != stalled_name and pairs[name] == pairs[stalled_name])
    return cluster, name


@pytest.mark.parametrize("write_bytes", [6 * MIB, 64 * KIB])
def test_read_overtakes_a_waiting_write_of_a_limited_volume(create_cluster, write_bytes):
    cluster, name = create_cluster_without_spare_space(create_cluster)
    cluster.run("volume", "limit", name, "--bandwidth", "4M")
    export = TimedExport(cluster, name, timeout_seconds=3)
    start_waiting_writes(export, 6 * MIB, write_bytes)
    data = export.read_data(VOLUME_BYTES - BLOCK_BYTES, BLOCK_BYTES)
    assert data == b"a" * BLOCK_BYTES


def test_requests_overtake_writes_that_wait_for_spare_space(create_cluster):
    cluster, name = create_cluster_without_spare_space(create_cluster)
    export = TimedExport(cluster, name)
    cookies = start_waiting_writes(export, 6 * MIB, 16 * KIB)
    cookies += start_waiting_writes(export, 6 * MIB, 6 * MIB)  # Blocked by the overlap.
    offset = VOLUME_BYTES - BLOCK_BYTES
    assert export.read_data(offset, BLOCK_BYTES) == b"a" * BLOCK_BYTES
    assert export.trim_range(offset, BLOCK_BYTES) == "ok"
    reader = TimedExport(cluster, f"{name}+ro")
    assert reader.read_data(offset, BLOCK_BYTES) == bytes(BLOCK_BYTES)
    assert "nor spare space" in cluster.run("volume", "show", name).stdout
    cluster.start("server-3")
    assert {export.wait_for_reply(cookie) for cookie in cookies} == {"ok"}
    assert export.read_data(0, 6 * MIB) == b"c" * 6 * MIB
