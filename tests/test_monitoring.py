"""Prometheus metrics, alert rules and the dashboard."""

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


def render_page(url, profile_directory, virtual_milliseconds=2500):
    """Returns the document after Chromium has run the page's scripts."""
    command = ["chromium", "--headless", "--no-sandbox", "--no-proxy-server",
               "--disable-background-networking", "--disable-component-update",
               f"--user-data-dir={profile_directory}", "--dump-dom",
               f"--virtual-time-budget={virtual_milliseconds}", url]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout


def test_alert_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "test", "rules", ALERTS / "alerts_test.yml"], check=True)


def test_every_daemon_serves_valid_metrics_that_the_alerts_use(create_cluster):
    cluster = create_cluster("--servers", 3, "--loops", 2)
    cluster.create_volume("disk")
    cluster.write_volume("disk", SECTOR)
    groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
    assert len(groups) == 7
    pages = [fetch_text(group["targets"][0], "/metrics") for group in groups]
    for page in pages:
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
        series = [line.rsplit(" ", 1)[0] for line in page.splitlines() if line[0] != "#"]
        assert series and len(series) == len(set(series))

    text = "".join(pages)
    assert text.count('buddy_volumes{state="healthy"} 1\n') == 1
    assert "buddy_gateway_written_bytes_total 512\n" in text
    used_names = set(re.findall(r"buddy_\w+", (ALERTS / "alerts.yml").read_text()))
    assert used_names <= set(re.findall(r"^buddy_\w+", text, re.MULTILINE))


def test_dashboard_shows_a_zone_outage(cluster, scratch_directory):
    for name in create_volumes(cluster, 12):
        cluster.write_volume(name, SECTOR)
    processes = cluster.get_processes()
    cluster.kill(*(name for name, process in processes.items() if process["zone"] == "zone-1"))

    def has_failed_over():
        status = cluster.get_status()
        is_serving = status["volumes"]["unavailable"] == 0 and status["volumes"]["degraded"] > 0
        return is_serving and status["fleet"]["up_server_count"] == 4 and status

    status = wait_until(has_failed_over, "the volumes have failed over")
    for name in ("controller-2", "controller-3"):
        page = render_page(f"http://{processes[name]['dashboard_address']}/", scratch_directory)
        assert "Degraded, all volumes are serving" in page
        assert "zone-1: 0 of 2 up" in page and "zone-2: 2 of 2 up" in page
        assert len(re.findall(r'title="server-\d+: down', page)) == 2
        assert status["reasons"][0]["reason"] in page
        assert "://" not in page


def test_dashboard_without_a_leader_says_that_it_is_outdated(cluster, scratch_directory):
    address = cluster.get_processes()["controller-1"]["dashboard_address"]
    cluster.kill("etcd-2", "etcd-3")
    page = render_page(f"http://{address}/", scratch_directory, virtual_milliseconds=8000)
    assert "Outdated: this controller hears no leader" in page
