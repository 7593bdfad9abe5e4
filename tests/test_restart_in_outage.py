"""Restarts while a zone is down: a disk serves or votes only with a proof that it is current."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness import wait_until
from test_monitoring import fetch_text

DATA = os.urandom(65536)


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--servers", 6, "--set", "settings.is_rebalance_enabled=false")
    cluster.create_volume("disk")
    cluster.write_volume("disk", DATA)
    return cluster


def get_etcd_directory(cluster):
    return Path(cluster.get_processes()["etcd-2"]["data_directory"])


def wait_for_etcd_log(cluster, text):
    path = Path(cluster.get_processes()["etcd-2"]["log_file"])
    wait_until(lambda: text in path.read_text(), f"etcd-2 logs: {text}")


def wait_until_controller_is_current(cluster, name):
    """A standby reads the log every 50 ms, and can prove only what it has read."""
    expected_index = cluster.get_status()["control"]["log_index"]
    groups = json.loads((cluster.directory / "prometheus_targets.json").read_text())
    address, = (group["targets"][0] for group in groups if name in group["labels"].values())

    def fetch_log_index():
        page = fetch_text(address, "/metrics")
        return int(re.search(r"^buddy_controller_log_index (\d+)$", page, re.MULTILINE)[1])

    wait_until(lambda: fetch_log_index() >= expected_index, f"{name} has read the log")


def reboot_control_host(cluster):
    cluster.kill("controller-2", "etcd-2")
    (get_etcd_directory(cluster) / "etcd/member/fingerprint").unlink()
    cluster.start("etcd-2", "controller-2")


def test_control_host_reboots_while_another_is_down(cluster):
    cluster.kill("controller-1", "etcd-1", cluster.get_volume("disk")["primary"])
    cluster.write_volume("disk", DATA[::-1])
    wait_until_controller_is_current(cluster, "controller-3")
    reboot_control_host(cluster)
    wait_for_etcd_log(cluster, "prove the disk current")
    cluster.create_volume("second")
    assert cluster.read_volume("disk", len(DATA)) == DATA[::-1]


def test_control_host_waits_for_a_member_that_may_know_a_later_record(cluster):
    primary = cluster.get_volume("disk")["primary"]
    cluster.kill("controller-1", "etcd-1", "controller-2", "etcd-2")
    cluster.kill(primary)
    reboot_control_host(cluster)
    wait_for_etcd_log(cluster, f"the absent {primary} may have reconfigured volume disk")
    assert cluster.run("volume", "create", "second", "--size", "1M", check=False).returncode != 0


def test_old_etcd_disk_does_not_vote(cluster):
    directory = get_etcd_directory(cluster)
    cluster.kill("controller-1", "etcd-1")
    cluster.send_signal(signal.SIGSTOP, "etcd-2")
    saved = shutil.copytree(directory, directory.with_name("saved"))
    cluster.send_signal(signal.SIGCONT, "etcd-2")
    cluster.create_volume("second")
    cluster.kill("etcd-2")
    shutil.rmtree(directory)
    saved.rename(directory)
    cluster.start("etcd-2")
    wait_for_etcd_log(cluster, "its log ends before the entry")
    cluster.start("etcd-1")
    wait_until(lambda: cluster.run("volume", "show", "second", check=False).returncode == 0,
               "the control plane returns with every record")
