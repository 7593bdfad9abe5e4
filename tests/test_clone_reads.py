"""Clones read their template from both of its members."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import MIB
from test_monitoring import fetch_text

DATA = os.urandom(2 * MIB)
CLONE_NAMES = [f"clone{index}" for index in range(4)]


def count_reads(cluster, server):
    page = fetch_text(cluster.get_processes()[server]["metrics_address"], "/metrics")
    return sum(float(line.split()[-1]) for line in page.splitlines()
               if line.startswith("buddy_server_reads_total"))


def verify_clones(cluster):
    def verify_clone(name):
        with cluster.connect(name) as handle:
            # The gateway sends the parts of one large read concurrently.
            assert handle.pread(len(DATA), 0) == DATA

    with ThreadPoolExecutor() as executor:
        list(executor.map(verify_clone, CLONE_NAMES))


def test_clones_read_from_the_buddy_of_their_template_while_it_is_complete(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    template = cluster.create_volume("template", "2M")
    cluster.write_volume("template", DATA)
    cluster.run("snapshot", "create", "template@base")
    cluster.write_volume("template", os.urandom(MIB))
    # The clones stay dependent, and on other servers than the template.
    cluster.run("budget", "set", "--server", 0)
    cluster.up("--servers", 5)
    for name in (template["primary"], template["buddy"]):
        cluster.run("server-admin", "maintenance", name)
    for name in CLONE_NAMES:
        cluster.run("volume", "clone", "template@base", name)
    verify_clones(cluster)
    assert count_reads(cluster, template["primary"]) > 0
    assert count_reads(cluster, template["buddy"]) > 0

    # An empty buddy replaces it.
    cluster.kill(template["buddy"])
    cluster.write_volume("template", os.urandom(MIB))
    verify_clones(cluster)
