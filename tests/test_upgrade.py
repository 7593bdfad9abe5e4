"""Rolling restarts and upgrades."""

import functools
import json
import os
import runpy
import subprocess

import pytest

from format_fixture import SERVER_COUNT
from gateways import Gateway
from harness import BUDDY, GATEWAY_NAME, NEXT_BUDDY, REPOSITORY, Cluster, run_buddy, wait_until
from nbd_tools import start_qemu
from proxies import start_proxy
from upgrades import (FAST_RETURN, PREVIOUS_BUDDY, count_log_lines, list_stores, read_store_formats,
                      restart_cluster, rotate_keys_during_kills, upgrade_during_kills)
from verified_load import start_client_programs, start_vhost_user_load
from vhost_user import READ, STATUS_OK, WRITE, FrontEnd, attach_socket

FAKE_SSH = """#!/bin/sh
# Stands for `ssh -n HOST systemctl VERB buddy-ROLE@NAME...`.
command="$3 $4 ${{5%@*}}"
shift 4
names=$(echo "$@" | sed 's/buddy-[a-z]*@//g')
case $command in
"systemctl reload-or-restart buddy-gateway") buddy cluster restart --dir {directory} $names;;
"systemctl restart "*)
  buddy cluster stop --dir {directory} $names && buddy cluster start --dir {directory} $names;;
*) exit 1
esac
"""


@pytest.fixture
def create_previous_cluster(create_cluster):
    assert PREVIOUS_BUDDY.exists(), f"run scripts/build-previous-release to get {PREVIOUS_BUDDY}"
    return functools.partial(create_cluster, executable=PREVIOUS_BUDDY)


def check_old_release_is_refused(upgraded, old_executable):
    assert "cannot be taken back" in restart_cluster(upgraded, old_executable).stderr
    upgraded.stop("server-1")
    content = list_stores(upgraded)[0].read_bytes()
    assert "start the later release" in Cluster(
        upgraded.directory, executable=old_executable).run_failing(
            "cluster", "start", "--dir", upgraded.directory, "server-1")
    assert list_stores(upgraded)[0].read_bytes() == content
    upgraded.start("server-1")
    upgraded.wait_until_healthy()


def test_previous_release_is_upgraded_under_load(create_previous_cluster):
    cluster = create_previous_cluster("--servers", 6, *FAST_RETURN)
    upgraded = Cluster(cluster.directory)
    assert (cluster.get_status()["cluster_version"], read_store_formats(cluster)) == (7, {5})
    cluster.create_volume("vhost")
    with (start_vhost_user_load(attach_socket(cluster, GATEWAY_NAME, volume_name="vhost")),
          start_client_programs(upgraded) as check_clients):
        upgrade_during_kills(cluster, check_clients, PREVIOUS_BUDDY, BUDDY)
        check_old_release_is_refused(upgraded, PREVIOUS_BUDDY)
    assert upgraded.get_status()["recopy"]["full_copy_bytes"] == 0


def test_each_release_continues_from_the_state_of_a_killed_gateway(create_previous_cluster,
                                                                   exit_stack):
    cluster = create_previous_cluster("--servers", 3)
    gateway = exit_stack.enter_context(Gateway(cluster, executable=PREVIOUS_BUDDY))
    for name in ("disk", "unidentified"):
        cluster.create_volume(name)
    guest = exit_stack.enter_context(FrontEnd(attach_socket(cluster, gateway.name)))
    proxy = exit_stack.enter_context(start_proxy(gateway))
    qemu = exit_stack.enter_context(start_qemu(proxy, 60, "unidentified"))
    assert qemu.write(0x11)
    controllers = list(cluster.get_processes("controller"))
    for byte, gateway.executable in enumerate((BUDDY, PREVIOUS_BUDDY, BUDDY), start=1):
        sector = bytes([byte]) * 512
        assert guest.wait_for_result(guest.submit(WRITE, 0, sector))[0] == STATUS_OK
        # The vhost-user guest then needs the stored route.
        cluster.stop(*controllers)
        gateway.kill()
        pending_read = guest.submit(READ, output_bytes=len(sector))
        gateway.start()
        assert guest.wait_for_result(pending_read) == (STATUS_OK, sector)
        cluster.start(*controllers)
        assert qemu.read() == 0x11
    assert qemu.write(0x12)


def test_upgrade_and_rotation_under_load_close_no_connection(create_cluster):
    cluster = create_cluster("--servers", 6, *FAST_RETURN)
    upgraded = Cluster(cluster.directory, executable=NEXT_BUDDY)
    with start_client_programs(upgraded) as check_clients:
        upgrade_during_kills(cluster, check_clients)
        rotate_keys_during_kills(upgraded, check_clients)
        check_old_release_is_refused(upgraded, BUDDY)
    assert upgraded.get_status()["recopy"]["full_copy_bytes"] == 0


def test_released_store_is_unchanged_until_its_server_is_admitted(create_cluster):
    cluster = create_cluster("--servers", SERVER_COUNT, "--no-start")
    subprocess.run(["tar", "--extract", "--directory", cluster.directory, "--wildcards", "--file",
                    REPOSITORY / "tests/fixtures/store-version-4.tar.xz", "data/server-*"],
                   check=True)
    contents = [path.read_bytes() for path in list_stores(cluster)]
    servers = list(cluster.get_processes("server"))
    # At first no controller answers, as in a cluster of the previous release. Then another
    # cluster's leader refuses the servers.
    cluster.start(*servers)
    cluster.start(*cluster.get_processes("etcd"), *cluster.get_processes("controller"))
    refusal_count = 2 * len(servers)
    wait_until(lambda: count_log_lines(cluster, "server", "registration_refused") > refusal_count,
               "the servers have been refused repeatedly")
    cluster.stop(*servers)
    assert [path.read_bytes() for path in list_stores(cluster)] == contents
    assert read_store_formats(cluster) == {4}


def test_script_restarts_every_process_when_it_is_ok_to_stop(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3, *FAST_RETURN)
    volume = cluster.create_volume("disk")
    members = [volume["primary"], volume["buddy"]]
    assert "disk (both members would stop)" in cluster.run_failing(
        "server-admin", "ok-to-stop", *members)
    assert "1 of 3 etcd" in cluster.run_failing("server-admin", "ok-to-stop", "etcd-1", "etcd-2")
    assert "zone 'z' has no server" in cluster.run_failing(
        "server-admin", "ok-to-stop", "--zone", "z")
    result = cluster.run("server-admin", "ok-to-stop", "--zone", "zone-2", "--wait", 30, "--json")
    assert json.loads(result.stdout)["names"] == ["server-2"]

    (cluster.directory / "hosts").mkdir()
    (cluster.directory / "hosts/host").symlink_to("../config")
    ssh = scratch_directory / "ssh"
    ssh.write_text(FAKE_SSH.format(directory=cluster.directory))
    ssh.chmod(0o700)
    before = cluster.get_processes()
    with cluster.connect("disk") as handle:
        handle.pwrite(data := os.urandom(4096), 0)
        subprocess.run([REPOSITORY / "packaging/buddy-rolling-restart", cluster.directory],
                       env={"PATH": f"{scratch_directory}:{BUDDY.parent}:{os.environ['PATH']}"},
                       check=True, timeout=300)
        assert handle.pread(len(data), 0) == data
    for name, process in cluster.get_processes().items():
        assert process["pid"] not in (None, before[name]["pid"])
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0


def test_script_restarts_a_zone_at_a_time_and_the_root_first(scratch_directory):
    topology, output = scratch_directory / "topology.toml", scratch_directory / "cluster"
    topology.write_text('cell_count = 2\n[[controller]]\nhost = "control"\nzone = "a"\n' + "".join(
        f'[[server]]\nhost = "store-{index}"\nzone = "{zone}"\nrack = "rack-{index}"\n'
        for index, zone in enumerate("abcabc")))
    run_buddy("init", topology, "--output", output)
    list_groups = runpy.run_path(REPOSITORY / "packaging/buddy-rolling-restart")["list_groups"]
    assert [group[0].host for group in list_groups(output, "server", "rack")] == [
        f"store-{index}" for index in (0, 3, 1, 4, 2, 5)]
    assert [group[0].name for group in list_groups(output, "controller", "rack")] == [
        "controller-1", "controller-1-cell-1"]


def test_commands_continue_after_a_stop_that_was_ok(create_cluster):
    cluster = create_cluster("--servers", 5)
    names = ["controller-1", "server-1", "server-3", "server-4"]
    cluster.run("status", "--wait", 60)
    assert "over half of the disks" in cluster.run_failing("server-admin", "ok-to-stop", *names)
    cluster.run("server-admin", "ok-to-stop", "--wait", 30, *names[:-1])
    cluster.stop(*names[:-1])
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "the leader answers commands")
    assert "over half of the disks" in cluster.run_failing("server-admin", "ok-to-stop", names[-1])
