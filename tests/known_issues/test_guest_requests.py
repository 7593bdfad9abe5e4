"""Requests that the manual permits work on both front ends."""

import subprocess

import pytest

from gateways import Gateway
from guest_disks import NbdDisk, VhostUserDisk
from harness import KIB, MIB, SECTOR
from known_bugs import check_known_bug, known_bug

pytestmark = pytest.mark.shared_cluster


@known_bug("the gateway does not split a transfer")
def test_vhost_user_driver_without_size_limits_reads_40_mib_at_once(gateway):
    """OVMF negotiates neither `size_max` nor `seg_max`, and reads a boot file like this."""
    with VhostUserDisk(gateway) as guest:
        data = guest.read(0, 40 * MIB)
    with check_known_bug():
        assert data is not None
    assert data.count(0) == 40 * MIB


@known_bug("the gateway reads no request while the rate window is full", is_intermittent=True)
@pytest.mark.parametrize("disk_type", [NbdDisk, VhostUserDisk])
def test_read_overtakes_the_writes_that_wait_for_a_rate_limit(cluster, gateway, disk_type):
    cluster.run("volume", "limit", "disk", "--iops", 20)
    with disk_type(gateway) as guest:
        writes = [guest.start_write(index * 4 * KIB, SECTOR) for index in range(100)]
        assert guest.read(32 * MIB, 512) == bytes(512)
        finished_count = sum(guest.wait_for(write, 0.001) for write in writes)
    with check_known_bug():
        assert finished_count < 80


@known_bug("the export offers several connections, but admits only one", is_intermittent=True)
def test_nbdcopy_reads_a_read_only_attachment_over_tcp(cluster, disk, scratch_directory):
    with Gateway(cluster, "tcp") as gateway:
        result = subprocess.run(
            ["nbdcopy", "--connections=2", "--threads=2",
             gateway.get_uri(gateway.attach_volume("--read-only")), scratch_directory / "copy"],
            capture_output=True, text=True)
    with check_known_bug():
        assert result.returncode == 0, result.stderr
