"""Prometheus metrics and alert rules."""

import json
import re
import subprocess
import urllib.request

from harness import REPOSITORY, SECTOR, wait_until
from verified_load import create_volumes

ALERTS = REPOSITORY / "packaging/prometheus"
# Loopback requests must not go to a proxy that the environment names.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_text(address, path):
    with OPENER.open(f"http://{address}{path}", timeout=30) as response:
        return response.read().decode()


def test_alert_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "test", "rules", ALERTS / "alerts_test.yml"], check=True)


def test_every_daemon_serves_valid_metrics_that_the_alerts_use(create_cluster):
    cluster = create_cluster("--servers", 3, "--loops", 2)
    cluster.create_volume("disk")
    cluster.write_volume("disk", SECTOR)
    groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
    assert len(groups) == 11
    pages = [fetch_text(group["targets"][0], "/metrics") for group in groups]
    assert all("etcd_server_has_leader 1" in page for page in pages[:3])
    pages = pages[3:]
    for page in pages:
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
        series = [line.rsplit(" ", 1)[0] for line in page.splitlines() if line[0] != "#"]
        assert series and len(series) == len(set(series))

    text = "".join(pages)
    assert text.count('buddy_volumes{state="healthy"} 1\n') == 1
    assert "buddy_gateway_written_bytes_total 512\n" in text
    assert "buddy_cluster_verdict 0\n" in text
    cluster.kill("gateway-1")

    def fetch_findings():
        text = "".join(fetch_text(group["targets"][0], "/metrics") for group in groups[3:6])
        return 'buddy_cluster_finding{code="gateways_down"} 2\n' in text and text

    def fetch_round_trips():
        text = fetch_text(groups[6]["targets"][0], "/metrics")
        return re.search(r"^buddy_server_segments_total\S* [1-9]", text, re.MULTILINE) and text

    text += wait_until(fetch_findings, "the absent gateway is a finding")
    text += wait_until(fetch_round_trips, "a server has measured its links")
    used_names = set(re.findall(r"buddy_\w+", (ALERTS / "alerts.yml").read_text()))
    assert used_names <= set(re.findall(r"^buddy_\w+", text, re.MULTILINE))


def test_gateway_loops_share_their_controller_connections(create_cluster):
    cluster = create_cluster("--servers", 3)
    groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
    addresses = {group["labels"]["instance"]: group["targets"][0] for group in groups}

    def fetch_connection_count():
        page = fetch_text(addresses["controller-1"], "/metrics")
        return int(re.search(r"^buddy_controller_connections (\d+)", page, re.MULTILINE)[1])

    # Each dashboard connects at its first use.
    for controller in cluster.get_processes("controller").values():
        fetch_text(controller["dashboard_address"], "/api/summary")
    initial_count = fetch_connection_count()
    for name in create_volumes(cluster, 16):
        cluster.write_volume(name, SECTOR)
    wait_until(lambda: fetch_connection_count() <= initial_count, "no loop has added a connection")
    assert "buddy_client_controller_connected 1\n" in fetch_text(addresses["gateway-1"], "/metrics")
