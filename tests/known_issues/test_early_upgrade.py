"""A host that runs this release too early beside 0.3.0, which BUDDY_FORMER_EXECUTABLE names."""

import os
import subprocess
import time

import pytest

from harness import BUDDY
from known_bugs import check_known_bug, known_bug

FORMER_BUDDY = os.environ.get("BUDDY_FORMER_EXECUTABLE")


@pytest.mark.skipif(not FORMER_BUDDY, reason="BUDDY_FORMER_EXECUTABLE is not set")
@known_bug("the conversion needs only half of the disks that the previous leader heard last")
def test_early_controller_does_not_convert_the_log_during_an_outage(create_cluster, exit_stack):
    cluster = create_cluster("--servers", 6, executable=FORMER_BUDDY)
    controllers, servers = (list(cluster.get_processes(role)) for role in ("controller", "server"))
    leader = cluster.get_status()["control"]["leader"]
    early_controller = next(name for name in controllers if name != leader)
    controllers.remove(early_controller)
    for role, name in (("controller", early_controller), ("server", servers.pop())):
        cluster.stop(name)
        process = exit_stack.enter_context(subprocess.Popen(
            [BUDDY, role, "--config", cluster.directory / f"config/{role}/{name}.toml"]))
        exit_stack.callback(process.kill)
    time.sleep(3)
    cluster.run("volume", "create", "before", "--size", "4M")
    cluster.pause(*servers)
    time.sleep(2)
    cluster.pause(*controllers)
    time.sleep(4)
    cluster.resume(*servers, *controllers)
    exit_stack.close()
    time.sleep(2)
    with check_known_bug():
        cluster.run("volume", "list")
