"""A guest gets its volume if no other client uses it."""

import sys

import pytest

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_tool, try_write


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@pytest.mark.parametrize("read_count", [0, 8])
def test_killed_client_releases_a_limited_volume(cluster, read_count):
    cluster.create_volume("disk", "256M", "--bandwidth", "256K")
    script = ("cookie = h.aio_zero(200 << 20, 0, flags=nbd.CMD_FLAG_NO_HOLE)\n"
              f"for _ in range({read_count}): h.aio_pread(nbd.Buffer(32 << 20), 0)\n"
              "while not h.aio_command_completed(cookie): h.poll(-1)")
    with Gateway(cluster) as second:
        with start_tool(sys.executable, "-m", "nbd", "-u", cluster.get_uri("disk"), "-c", script):
            wait_until(lambda: cluster.get_volume("disk")["used_bytes"], "the zeroing runs")
        wait_until(lambda: try_write(second.get_uri("disk"), 0x11), "the next client writes",
                   timeout_seconds=15 if read_count else 60)
