"""`qemu-img info` opens the tagged export of an idle source during its migration."""

import pytest

from gateways import Gateway
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, start_qemu

EXPORT_NAME = "disk+vm"
KNOWN_BUG = known_bug("the tag's former process counts as a new one")


@pytest.fixture
def cluster(create_cluster):
    started = create_cluster("--servers", 3)
    started.create_volume("disk", "1M")
    return started


@pytest.fixture
def gateways(cluster):
    with Gateway(cluster, name="first") as first, Gateway(cluster) as second:
        yield first, second


def restart_and_inspect(gateway, inspection_count):
    gateway.stop()
    gateway.start()
    for _ in range(inspection_count):
        run_tool("qemu-img", "info", "-f", "raw", gateway.get_uri(EXPORT_NAME))


@pytest.mark.parametrize("is_destination_killed", [False, True])
@pytest.mark.parametrize("has_source_written, inspection_count", [
    (True, 0), pytest.param(True, 2, marks=KNOWN_BUG),
    (False, 0), pytest.param(False, 1, marks=KNOWN_BUG)])
def test_source_cannot_overwrite_its_destination(
        cluster, gateways, has_source_written, inspection_count, is_destination_killed):
    with start_qemu(gateways[0], 6, EXPORT_NAME) as source:
        assert not has_source_written or source.write(0x11)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as destination:
            restart_and_inspect(gateways[0], inspection_count)
            assert destination.write(0x22)
            if is_destination_killed:
                destination.process.kill()
                destination.process.wait()
            else:
                restart_and_inspect(gateways[1], 0)
            has_stale_source_written = source.write(0x33)
    data = cluster.read_volume("disk", 1)
    with check_known_bug():
        assert (has_stale_source_written, data) == (False, b"\x22")


@pytest.mark.parametrize("inspection_count", [0, pytest.param(1, marks=KNOWN_BUG)])
def test_write_of_the_source_leaves_the_permit_in_force(cluster, gateways, inspection_count):
    with start_qemu(gateways[0], 10, EXPORT_NAME) as source:
        assert source.write(0x11)
        restart_and_inspect(gateways[0], inspection_count)
        cluster.run("volume", "allow-handover", "disk")
        with start_qemu(gateways[1], export_name=EXPORT_NAME) as destination:
            assert source.write(0x22)
            has_destination_written = destination.write(0x33)
    with check_known_bug():
        assert has_destination_written
