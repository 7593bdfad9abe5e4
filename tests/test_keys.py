"""buddy key, and what each key file permits."""

import concurrent.futures
import hmac
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.parse

import nbd
import pytest

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from gateways import Gateway
from harness import MIB, connect_uri, get_error, run_buddy, wait_until


def write_config(cluster, key_path):
    """Returns a configuration file for the cluster that uses `key_path`."""
    path = key_path.with_suffix(".toml")
    path.write_text(re.sub("key_file = .*", f'key_file = "{key_path}"', cluster.config.read_text()))
    return path


def create_key(cluster, directory, name, role, *options):
    path = directory / f"{name}.key"
    cluster.run("key", "create", name, "--role", role, "--output", path, *options)
    return write_config(cluster, path)


def run_denied(config, *arguments):
    return get_error(run_buddy(*arguments, config=config, check=False))


def get_states(cluster):
    return {key["name"]: key["state"] for key in cluster.run_json("key", "list")}


def read_logs(cluster, role):
    return "".join(path.read_text() for path in cluster.directory.glob(f"logs/{role}-*.log"))


def test_roles_limit_commands_and_changes_are_logged(cluster, scratch_directory):
    orchestrator = create_key(cluster, scratch_directory, "nova", "orchestrator")
    monitor = create_key(cluster, scratch_directory, "monitor", "read-only")
    server = cluster.directory / "config/server/server-1.toml"
    for index in range(25):  # More than the log's rate limit.
        run_buddy("volume", "create", f"disk-{index}", "--size", "1M", config=orchestrator)
    run_buddy("snapshot", "create", "disk-0@first", config=orchestrator)
    run_buddy("volume", "delete", "disk-1", config=orchestrator)
    for config in (orchestrator, monitor, server):
        run_buddy("volume", "show", "disk-0", config=config)
        run_buddy("settings", "show", config=config)
        for command in (["budget", "set", "--server", "0"], ["key", "revoke", "gateway-1"],
                        ["key", "rotate"], ["server-admin", "drain", "server-2"],
                        ["control", "backup", scratch_directory / "backup"]):
            assert "needs the role administrator" in run_denied(config, *command)
    for config in (monitor, server):
        assert "orchestrator" in run_denied(config, "volume", "resize", "disk-0", "--size", "2M")
    wait_until(lambda: read_logs(cluster, "controller").count("admin_change key=nova ") == 27,
               "every change is logged")


def test_key_commands_refuse_bad_arguments(cluster, scratch_directory):
    create_key(cluster, scratch_directory, "first", "read-only")
    output = scratch_directory / "second.key"
    for arguments, expected_text in [
        (["first", "--role", "gateway", "--output", output], "key 'first' exists"),
        (["a b", "--role", "gateway", "--output", output], "invalid key name 'a b'"),
        (["second", "--role", "root", "--output", output], "'root'"),
        (["second", "--role", "server", "--self-attach", "--output", output], "role gateway"),
        (["second", "--role", "server", "--output", scratch_directory / "first.key"], "exists"),
    ]:
        assert expected_text in cluster.run_failing("key", "create", *arguments)
    assert not output.exists() and "second" not in get_states(cluster)
    assert "no key 'frist'" in cluster.run_failing("key", "revoke", "frist")
    assert "cannot revoke itself" in cluster.run_failing("key", "revoke", "cluster")

    key_path = scratch_directory / "first.key"
    text = key_path.read_bytes()
    key_path.write_bytes(b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n").rstrip())
    run_buddy("status", config=key_path.with_suffix(".toml"))
    for content in (text[:len(text) // 2], text.replace(b"read-only", b"orchestrator")):
        key_path.write_bytes(content)
        assert f"{key_path} is truncated or has been edited" in run_denied(
            key_path.with_suffix(".toml"), "status")


def test_revoked_gateway_loses_its_open_volume_until_it_has_a_new_key(cluster):
    cluster.create_volume("disk")
    with subprocess.Popen(["qemu-io", "-f", "raw", cluster.get_uri("disk")], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
        print("write -P 1 0 4k", file=guest.stdin, flush=True)
        assert "wrote" in guest.stdout.readline()
        guest.stdout.readline()
        cluster.run("key", "revoke", "gateway-1")
        wait_until(lambda: "connection_closed key=gateway-1" in read_logs(cluster, "server"),
                   "the primary closes the connection", 5)
        print("write -P 2 0 4k", file=guest.stdin, flush=True)
        wait_until(lambda: "has been revoked" in read_logs(cluster, "gateway"), "it learns why")
        other = cluster.run_json("bench", "--duration", "1s", "--rate", 100)
        assert other["writes"]["count"] > 0 and get_states(cluster)["gateway-1"] == "revoked"

        key_path = cluster.directory / "config/gateway/gateway-1.key"
        key_path.unlink()
        cluster.run("key", "create", "gateway-1", "--role", "gateway", "--self-attach", "--output",
                    key_path)
        output = guest.communicate("read -P 2 0 4k\n", timeout=60)[0]
    assert "wrote" in output and "read 4096" in output and "failed" not in output


def test_revocation_survives_the_restore_of_an_earlier_backup(cluster, scratch_directory):
    monitor = create_key(cluster, scratch_directory, "monitor", "read-only")
    cluster.run("control", "backup", scratch_directory / "backup")
    cluster.run("key", "revoke", "monitor")
    assert "has been revoked" in run_denied(monitor, "status")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, scratch_directory / "backup")
    wait_until(lambda: get_states(cluster)["monitor"] == "revoked", "servers return the revocation")
    assert "has been revoked" in run_denied(monitor, "status")


def test_rotation_renews_or_names_a_key_that_the_backup_lacks(cluster, scratch_directory):
    cluster.run("control", "backup", scratch_directory / "backup")
    monitor = create_key(cluster, scratch_directory, "monitor", "read-only")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, scratch_directory / "backup")
    confirm_restore(cluster)
    run_buddy("status", config=monitor)
    assert "monitor" in cluster.run("key", "rotate").stdout
    run_buddy("status", config=monitor)


@pytest.fixture
def version_1_cluster(create_cluster):
    """Has the two key files of releases before 0.4.0."""
    cluster = create_cluster("--no-start", "--servers", 4)
    cluster_key = os.urandom(32)
    client_key = hmac.digest(cluster_key, b"buddy-client-key-v1", "sha256")
    for name, key in (("cluster", cluster_key), ("client", client_key)):
        (cluster.directory / f"config/{name}.key").write_text(f"buddy-{name}-key-v1 {key.hex()}\n")
    cluster.up()
    return cluster


def test_rotation_under_load_retires_every_old_file(version_1_cluster, scratch_directory):
    cluster = version_1_cluster
    monitor = create_key(cluster, scratch_directory, "monitor", "read-only")
    old_configs = [write_config(cluster, shutil.copy(path, path.with_stem(f"old-{path.stem}")))
                   for path in (cluster.directory / "config/cluster.key",
                                cluster.directory / "config/client.key",
                                scratch_directory / "monitor.key")]
    cluster.create_volume("disk")
    bench_arguments = ("bench", "--volume", "disk", "--prefill", "--duration", 0)
    run_buddy(*bench_arguments, config=old_configs[1])

    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(cluster.run_json, "bench", "--duration", "6s", "--rate", 500)
        wait_until(lambda: len(cluster.run_json("volume", "list")) > 1, "the load has started")
        assert cluster.run_json("key", "rotate")["generation"] == 1
        cluster.kill(cluster.get_status()["control"]["leader"])
        assert cluster.run_json("key", "rotate")["generation"] == 2
        assert load.result()["verified_bytes"] > 0

    for config in old_configs:
        assert "rotation" in run_denied(config, *bench_arguments)
    run_buddy("status", config=monitor)
    cluster.down()
    cluster.up()
    data = os.urandom(MIB)
    cluster.write_volume("disk", data)
    assert cluster.read_volume("disk", MIB) == data


def test_rotation_waits_for_a_host_without_its_new_file(cluster, scratch_directory):
    """The administrator's directory is a copy, so no process sees what the command writes."""
    directory = scratch_directory / "credentials"
    shutil.copytree(cluster.directory / "config", directory,
                    ignore=shutil.ignore_patterns("gateway"))
    administrator = write_config(cluster, directory / "cluster.key")

    def rotate_key():
        return run_buddy("key", "rotate", "--timeout", "2s", config=administrator, check=False)

    assert "rotation is unfinished" in rotate_key().stderr
    cluster.run("status")
    for role in ("controller", "server"):
        shutil.copytree(directory / role, cluster.directory / "config" / role, dirs_exist_ok=True)
    assert "because gateway-1 may not have" in rotate_key().stderr
    shutil.copy(directory / "keys/gateway-1.key", cluster.directory / "config/gateway")
    assert rotate_key().returncode == 0
    assert "which a rotation has retired" in cluster.run_failing("status")
    run_buddy("volume", "create", "disk", "--size", "1M", config=administrator)
    assert cluster.read_volume("disk", 512) == bytes(512)


def test_gateway_key_opens_only_the_volumes_attached_there(cluster, scratch_directory, capfd):
    data = os.urandom(4096)
    for name in ("own", "foreign"):
        cluster.create_volume(name)
        cluster.write_volume(name, data)
        cluster.run("snapshot", "create", f"{name}@first")
        cluster.wait_for_roles(name)
    config = create_key(cluster, scratch_directory, "second", "gateway")
    orchestrator = create_key(cluster, scratch_directory, "nova", "orchestrator")
    gateway = Gateway(cluster)
    gateway.tables["cluster"]["key_file"] = str(config.with_suffix(".key"))
    gateway.change_settings()

    def read_export(export):
        with connect_uri(gateway.get_uri(urllib.parse.quote(export))) as handle:
            return handle.pread(len(data), 0)

    with gateway:
        own = json.loads(run_buddy("volume", "attach", "own", "--name", "vm", "--gateway", "second",
                                   "--json", config=orchestrator).stdout)["export"]
        foreign = cluster.attach_volume("foreign")
        assert read_export(own) == data and read_export("own@first") == data
        for export in ("own", "own+ro", "foreign", foreign, "foreign@first", "absent@first"):
            with pytest.raises(nbd.Error, match="policy"):
                read_export(export)
        listing = subprocess.run(["nbdinfo", "--list", "--no-content", gateway.get_uri("")],
                                 capture_output=True, text=True)
        assert "foreign" not in listing.stdout + listing.stderr

        # The library has no check of its own, so these are the leader's and the primary's refusals.
        for name, expected_text in (("foreign", "not attached at gateway second"),
                                    ("own", "need a gateway's key with --self-attach")):
            assert expected_text in run_denied(config, "bench", "--volume", name, "--force")

        with connect_uri(gateway.get_uri(urllib.parse.quote(own))) as handle:
            handle.pwrite(data, 4096)
            cluster.kill(cluster.get_volume("own")["primary"])
            assert handle.pread(len(data), 4096) == data
            cluster.run("volume", "detach", "own", "vm")
        with pytest.raises(nbd.Error):
            read_export("own@first")
    # The release that followed the detach was denied, which is final.
    gateway_log = capfd.readouterr().err
    assert "export_opened" in gateway_log and "attachment_change_repeated" not in gateway_log
    assert "admin_change key=nova " in read_logs(cluster, "server")


def test_gateway_key_opens_a_volume_within_the_stall_bound_of_a_zone_outage(cluster,
                                                                            scratch_directory):
    config = create_key(cluster, scratch_directory, "second", "gateway")
    gateway = Gateway(cluster)
    gateway.tables["cluster"]["key_file"] = str(config.with_suffix(".key"))
    gateway.change_settings()
    cluster.create_volume("disk", "1M", "--count", 300)
    processes = cluster.get_processes()
    zone = processes[cluster.get_status()["control"]["leader"]]["zone"]
    volume = next(volume for volume in cluster.run_json("volume", "list")
                  if processes[volume["primary"]]["zone"] == zone)
    with gateway:
        export_name = gateway.attach_volume(volume_name=volume["name"])
        names = [name for name, process in processes.items() if process["zone"] == zone]
        cluster.send_signal(signal.SIGSTOP, *names)
        start_time = time.monotonic()
        with connect_uri(gateway.get_uri(export_name)):
            open_seconds = time.monotonic() - start_time
        cluster.resume(*names)
    assert open_seconds < 5
