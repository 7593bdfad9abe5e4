"""A member that runs out of space after a rollback's admission leaves the volume readable."""

import contextlib
import os
import subprocess

from harness import BUDDY, MIB, wait_until
from known_bugs import check_known_bug, known_bug
from test_full_disk import create_mounted_cluster, fill_file_system  # noqa: F401

VOLUME_BYTES = 64 * MIB
FREE_BYTES = 8 * MIB
READ_TIMEOUT_SECONDS = 5


def can_read_volume(cluster, name):
    """Returns whether a new client reads a sector within READ_TIMEOUT_SECONDS."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return subprocess.run(["qemu-io", "-r", "-f", "raw", "-c", "read 0 512",
                               cluster.get_uri(name)], timeout=READ_TIMEOUT_SECONDS).returncode == 0
    return False


@known_bug("a rollback that runs out of space waits, and its volume cannot be opened")
def test_volume_opens_after_its_rollback_fills_a_file_system(create_mounted_cluster):  # noqa: F811
    cluster = create_mounted_cluster()
    buddy = cluster.create_volume("disk", VOLUME_BYTES)["buddy"]
    cluster.write_volume("disk", b"a" * VOLUME_BYTES)
    cluster.run("snapshot", "create", "disk@first")
    with cluster.connect("disk") as handle:
        handle.trim(VOLUME_BYTES, 0)
    cluster.wait_until_healthy()
    wait_until(lambda: can_read_volume(cluster, "disk"), "the volume is readable")
    filler = fill_file_system(cluster, buddy)
    os.truncate(filler, filler.stat().st_size - FREE_BYTES)

    with contextlib.ExitStack() as stack:
        rollback = stack.enter_context(subprocess.Popen(
            [BUDDY, "volume", "rollback", "disk@first", "--config", cluster.config]))
        stack.callback(rollback.kill)
        wait_until(lambda: rollback.poll() is not None
                   or cluster.get_servers()[buddy]["state"] == "full",
                   "the rollback has ended or has filled the file system")
        is_readable = can_read_volume(cluster, "disk")
        filler.unlink()
        expected_byte = b"a" if rollback.wait(120) == 0 else b"\0"
    assert cluster.read_volume("disk", VOLUME_BYTES).count(expected_byte) == VOLUME_BYTES
    with check_known_bug():
        assert is_readable
