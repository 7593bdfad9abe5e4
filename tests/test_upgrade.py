"""Rolling restarts and upgrades. buddy-next is this product with the test-only next version."""

import concurrent.futures
import json
import os
import random
import struct
import subprocess
import time

from format_fixture import SERVER_COUNT
from harness import BUDDY, REPOSITORY, Cluster, wait_until
from known_bugs import check_known_bug, known_bug
from verified_load import VerifiedLoad, create_volumes

NEXT_BUDDY = BUDDY.with_name("buddy-next")
FAST_RETURN = ("--set", "settings.hold_down_seconds=1", "--set", "settings.max_hold_down_seconds=1")
FAKE_SSH = """#!/bin/sh
# Stands for `ssh -n HOST systemctl restart buddy-ROLE@NAME...`.
[ "$3 $4" = "systemctl restart" ] || exit 1
shift 4
names=$(echo "$@" | sed 's/buddy-[a-z]*@//g')
buddy cluster stop --dir {directory} $names && buddy cluster start --dir {directory} $names
"""


def list_stores(cluster):
    return sorted(cluster.directory.glob("data/server-*/loop-0.store"))


def read_store_formats(cluster):
    """Returns the format versions in the stores' first superblocks."""
    formats = set()
    for path in list_stores(cluster):
        with path.open("rb") as store:
            formats.add(struct.unpack("<12xI", store.read(16))[0])
    return formats


def list_executables(cluster, *roles):
    return {os.readlink(f"/proc/{process['pid']}/exe") for role in roles
            for process in cluster.get_processes(role).values()}


def count_log_lines(cluster, role, text):
    return sum(path.read_text().count(text) for path in cluster.directory.glob(f"logs/{role}-*"))


def restart_cluster(cluster, executable, *arguments):
    return cluster.run("cluster", "restart", "--dir", cluster.directory,
                       "--executable", executable, *arguments, check=False)


def kill_server_and_leader(cluster):
    """They start again with the executable of `cluster`."""
    for get_name in (lambda: cluster.get_status()["control"]["leader"],
                     lambda: random.choice(list(cluster.get_processes("server")))):
        time.sleep(random.uniform(1, 6))
        name = get_name()
        cluster.kill(name)
        cluster.start(name)


def roll_out_during_kills(cluster, executable):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        kills = pool.submit(kill_server_and_leader,
                            Cluster(cluster.directory, executable=executable))
        result = restart_cluster(cluster, executable, "--skip-gateways")
        kills.result()
    if result.returncode != 0:
        # The command stops if a process that it has just started is killed.
        assert "has exited" in result.stderr
        assert restart_cluster(cluster, executable, "--skip-gateways").returncode == 0
    assert list_executables(cluster, "controller", "server") == {str(executable.resolve())}


def test_upgrade_is_taken_back_and_repeated_and_finalized_under_load(create_cluster):
    cluster = create_cluster("--servers", 6, *FAST_RETURN)
    upgraded = Cluster(cluster.directory, executable=NEXT_BUDDY)
    version = cluster.get_status()["cluster_version"]
    [store_format] = read_store_formats(cluster)
    volumes = create_volumes(cluster, 6)
    with VerifiedLoad(cluster, volumes) as load:
        for executable in (NEXT_BUDDY, BUDDY, NEXT_BUDDY):
            roll_out_during_kills(cluster, executable)
            assert cluster.get_status()["cluster_version"] == version
            assert read_store_formats(cluster) == {store_format}
            load.wait_for_progress()
        assert "not supported by gateway-1" in upgraded.run_failing("upgrade", "finalize")
    print(f"longest stall: {load.longest_stall_seconds:.2f} s")
    assert count_log_lines(cluster, "controller", "test_report_received") == 0

    upgraded.stop("gateway-1")
    upgraded.up()
    load.verify_volumes()
    assert "upgrade this command" in cluster.run_failing("upgrade", "finalize")
    with VerifiedLoad(upgraded, volumes):
        assert upgraded.run_json("upgrade", "status")["outdated_processes"] == []
        assert upgraded.run_json("upgrade", "finalize")["cluster_version"] == version + 1
        kill_server_and_leader(upgraded)
        wait_until(lambda: read_store_formats(cluster) == {store_format + 1}, "the conversions")
        assert count_log_lines(cluster, "controller", "test_report_received") >= 6

        assert "cannot be taken back" in restart_cluster(upgraded, BUDDY).stderr
        upgraded.stop("server-1")
        content = list_stores(cluster)[0].read_bytes()
        assert "start the later release" in cluster.run_failing(
            "cluster", "start", "--dir", cluster.directory, "server-1")
        assert list_stores(cluster)[0].read_bytes() == content
        upgraded.start("server-1")
        upgraded.wait_until_healthy()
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
    cluster.write_volume("disk", data := os.urandom(4096))
    subprocess.run([REPOSITORY / "packaging/buddy-rolling-restart", cluster.directory], check=True,
                   env={"PATH": f"{scratch_directory}:{BUDDY.parent}:{os.environ['PATH']}"},
                   timeout=300)
    for name, process in cluster.get_processes().items():
        assert process["pid"] not in (None, before[name]["pid"])
    assert cluster.read_volume("disk", len(data)) == data
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0


@known_bug("ok-to-stop ignores the verification of the control log")
def test_commands_continue_after_a_stop_that_was_ok(create_cluster):
    cluster = create_cluster("--servers", 5)
    names = ["controller-1", "server-1", "server-3", "server-4"]
    cluster.run("status", "--wait", 60)
    if cluster.run("server-admin", "ok-to-stop", *names, check=False).returncode == 0:
        cluster.stop(*names)
    wait_until(lambda: cluster.run("server-admin", "list", check=False).returncode == 0,
               "a controller leads")
    result = cluster.run("volume", "list", check=False)
    with check_known_bug():
        assert "unverified" not in result.stderr
