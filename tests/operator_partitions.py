"""Helpers for the tests of commands during lasting partial partitions."""

import contextlib
import subprocess

from harness import BUDDY, KIB, wait_until
from partitions import get_hosts
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport

OLD_BLOCK = b"1" * 4 * KIB
NEW_BLOCK = b"2" * 4 * KIB


def get_host_set(cluster, *names):
    processes = cluster.get_processes()
    return {processes[name]["host"] for name in names}


def open_written_export(cluster, name):
    export = TimedExport(cluster, name, STALL_BOUND_SECONDS)
    assert export.write_data(0, OLD_BLOCK) == "ok"
    return export


def create_open_volume(cluster):
    """Returns the export of the new volume "disk", its primary and its buddy."""
    volume = cluster.create_volume("disk", "4M")
    return open_written_export(cluster, "disk"), volume["primary"], volume["buddy"]


def cut_from_controllers(cluster, network, *names):
    return network.drop_packets(get_host_set(cluster, *names), get_hosts(cluster, "controller"))


def wait_for_server_state(cluster, name, state):
    wait_until(lambda: cluster.get_servers()[name]["state"] == state, f"{name} is {state}")


def stop_if_accepted(cluster, *names):
    if cluster.run("server-admin", "ok-to-stop", *names, check=False).returncode == 0:
        cluster.stop(*names)


def try_command(cluster, *arguments, timeout_seconds=10):
    """Returns whether the command succeeds within `timeout_seconds`."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return subprocess.run([BUDDY, *map(str, arguments), "--config", cluster.config],
                              timeout=timeout_seconds).returncode == 0
    return False
