"""`volume move`, a resize that needs one, and overcommit. The simulator covers their faults."""

import signal
import subprocess

import pytest

from harness import BUDDY, MIB, is_stopped, wait_until
from nbd_tools import start_tool

DATA = bytes(range(256)) * 4096


def get_members(volume):
    return {volume["primary"], volume["buddy"]}


@pytest.mark.shared_cluster
def test_move_replaces_one_copy(cluster):
    volume = cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", DATA)
    target = min(set(cluster.get_servers()) - get_members(volume))
    assert "not on" in cluster.run_failing("volume", "move", "disk", "--from", target)
    assert "--from" in cluster.run_failing("volume", "move", "disk", "--to", target)
    moved = cluster.run_json("volume", "move", "disk", "--from", volume["primary"], "--to", target)
    assert get_members(moved) == {volume["buddy"], target}
    assert moved["state"] == "healthy"
    assert cluster.read_volume("disk", len(DATA)) == DATA


def test_resize_moves_both_copies_and_overcommit_admits_more(create_cluster):
    # Each server can reserve 75 MiB.
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    cluster.create_volume("other", "60M")
    old_members = get_members(cluster.create_volume("disk", "4M"))
    cluster.write_volume("disk", DATA)
    assert "no other active server" in cluster.run_failing("volume", "resize", "disk", "--size=60M")
    cluster.up("--servers", 4)
    resized = cluster.run_json("volume", "resize", "disk", "--size=+56M")
    assert resized["size_bytes"] == 60 * MIB
    assert not get_members(resized) & old_members
    assert cluster.read_volume("disk", len(DATA)) == DATA

    assert "no space" in cluster.run_failing("volume", "create", "thin", "--size=60M")
    cluster.run("settings", "set", "overcommit_percent=200")
    assert "no space" in cluster.run_failing("volume", "create", "thin", "--size=80M")
    cluster.create_volume("thin", "60M")


def test_waiting_resize_does_not_grow_a_later_volume(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "128M")
    cluster.create_volume("other", "60M")
    cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", DATA)
    cluster.run("settings", "set", "server_bytes_per_second=4096")
    cluster.up("--servers", 4)
    with start_tool(BUDDY, "--config", cluster.config, "volume", "resize", "disk", "--size=60M",
                    stderr=subprocess.PIPE) as resize:
        assert "moving disk" in resize.stderr.readline()
        resize.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(resize.pid), "the command has stopped")
        cluster.run("volume", "delete", "disk")
        cluster.create_volume("disk", "4M")
        resize.send_signal(signal.SIGCONT)
        assert resize.wait(timeout=60) == 1
    assert cluster.get_volume("disk")["size_bytes"] == 4 * MIB
