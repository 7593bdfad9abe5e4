"""A guest's latency and throttling, in `volume show` and in the gateway's metrics."""

import re
import subprocess
import time
import urllib.error

import pytest

from gateways import Gateway, find_free_address
from guest_disks import NbdDisk, VhostUserDisk
from harness import KIB, wait_until
from test_monitoring import fetch_text

BLOCK = b"a" * 4 * KIB
pytestmark = pytest.mark.shared_cluster


@pytest.fixture
def gateway(cluster, disk):
    address = "%s:%d" % find_free_address()
    with Gateway(cluster, name="host-a", metrics_address=address) as started:
        started.metrics_address = address
        yield started


def fetch_samples(gateway):
    page = fetch_text(gateway.metrics_address, "/metrics/guests")
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    samples = re.findall(r'^buddy_guest_(\w+)\{volume="disk",attachment="vm",?(.*)\} (.+)$', page,
                         re.MULTILINE)
    return {(name, labels): float(value) for name, labels, value in samples}


def test_guest_metrics_reach_other_hosts_only_if_configured(cluster):
    port = find_free_address()[1]
    with Gateway(cluster, metrics_address=f"0.0.0.0:{port}"):
        assert "buddy_" in fetch_text(f"127.0.0.1:{port}", "/metrics")
        with pytest.raises(urllib.error.HTTPError, match="404"):
            fetch_text(f"127.0.0.1:{port}", "/metrics/guests")
    with Gateway(cluster, metrics_address=f"0.0.0.0:{port}", public_guest_metrics=True):
        fetch_text(f"127.0.0.1:{port}", "/metrics/guests")


@pytest.mark.parametrize("disk_type", [NbdDisk, VhostUserDisk])
def test_throttled_guest_is_reported_with_its_own_latency(cluster, gateway, disk_type):
    cluster.run("volume", "limit", "disk", "--iops", 100)
    with disk_type(gateway) as disk:
        assert disk.read(0, len(BLOCK)) == bytes(len(BLOCK))
        guest_seconds = 0
        for _ in range(12):
            start_time = time.monotonic()
            for request in [disk.start_write(2 * index * len(BLOCK), BLOCK) for index in range(16)]:
                assert disk.finish(request) == b""
                guest_seconds += time.monotonic() - start_time
        (guest,) = cluster.get_volume("disk")["guests"]
        assert (guest["attachment"], guest["gateway"]) == ("vm", "host-a")
        assert 0 < guest["mean_throttled_seconds"] <= guest["traffic"]["max_latency_seconds"]
        assert re.search(r"^vm +host-a ", cluster.run("volume", "show", "disk").stdout, re.M)
    wait_until(lambda: cluster.get_volume("disk")["guests"] == [], "the guest has left")
    samples = fetch_samples(gateway)
    assert samples["requests_total", 'operation="read"'] == 1
    assert samples["requests_total", 'operation="write"'] == 12 * 16
    assert samples["bytes_total", 'operation="write"'] == 12 * 16 * len(BLOCK)
    latency_seconds = samples["latency_seconds_total", 'operation="write"']
    # At the limit, the requests of a round wait for 10, 20 and up to 160 ms.
    assert 10 < latency_seconds <= guest_seconds
    assert 5 < samples["throttled_seconds_total", ""] <= latency_seconds
    assert samples["slow_requests_total", 'over_seconds="0.05"'] > 12 * 8
    assert 'volume="' not in fetch_text(gateway.metrics_address, "/metrics")


def test_silent_gateway_makes_the_guests_unknown(cluster, gateway):
    with NbdDisk(gateway) as disk:
        assert disk.write(0, BLOCK)
        assert fetch_samples(gateway)["throttled_seconds_total", ""] == 0
        with gateway.pause():
            assert cluster.get_volume("disk")["guests"] is None
