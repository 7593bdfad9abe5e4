"""The documented procedures for keys end a leak, and lock out no host."""

import re
import shutil
import signal
import time

import pytest

from background_commands import start_command, wait_for_exit
from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from deployments import Deployment
from harness import GATEWAY_NAME, SECTOR, wait_until
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport


@pytest.fixture
def deployment(scratch_directory):
    with Deployment(scratch_directory) as started:
        started.up()
        yield started


def read_key_field(path, name):
    """Returns the field's values, of which a file has two during a rotation."""
    return set(re.findall(f"^{name} (.*)$", path.read_text(), re.MULTILINE))


def get_installed_gateway_key(deployment):
    return deployment.list_installed_configs()[GATEWAY_NAME].with_suffix(".key")


def rotate_key(deployment):
    """Copies the hosts' files, and repeats the command until it succeeds."""
    def try_rotation():
        result = deployment.run("key", "rotate", "--timeout", "1s", check=False)
        deployment.copy_files()
        return result.returncode == 0
    wait_until(try_rotation, "the rotation succeeds")


def wait_for_new_secrets(deployment):
    wait_until(lambda: all(len(read_key_field(path, "cluster-key-id")) == 2
                           for role in ("controller", "server", "gateway")
                           for path in deployment.directory.glob(f"hosts/*/{role}/*.key")),
               "the rotation has written the hosts' files")


def test_rotation_after_a_leak_retires_the_secret_of_an_unfinished_rotation(deployment):
    key_path = deployment.directory / "credentials/former.key"
    deployment.run("key", "create", "former", "--role", "administrator", "--output", key_path)
    result = deployment.run("key", "rotate", "--timeout", "1s", check=False)
    assert "rotation is unfinished" in result.stderr
    leaked_secrets = read_key_field(key_path, "cluster-key")
    assert len(leaked_secrets) == 2

    deployment.run("key", "revoke", "former")
    rotate_key(deployment)
    secrets = read_key_field(deployment.directory / "credentials/cluster.key", "cluster-key")
    assert not secrets & leaked_secrets


@pytest.mark.parametrize("procedure", ["rotate", "init"])
def test_replaced_gateway_key_outlasts_the_next_copy_of_the_hosts_files(deployment, procedure):
    key_path = deployment.root / "new.key"
    deployment.run("key", "revoke", GATEWAY_NAME)
    deployment.run("key", "create", GATEWAY_NAME, "--role", "gateway", "--output", key_path)
    shutil.copy(key_path, get_installed_gateway_key(deployment))
    if procedure == "rotate":
        deployment.run("key", "rotate", "--timeout", "1s", check=False)
    else:
        deployment.generate_files()
    deployment.copy_files()
    assert (read_key_field(get_installed_gateway_key(deployment), "serial")
            == read_key_field(key_path, "serial"))


def test_waiting_rotation_keeps_a_key_that_was_replaced_meanwhile(deployment):
    key_path = deployment.directory / f"credentials/gateway/{GATEWAY_NAME}.key"
    with start_command(deployment, "key", "rotate", "--timeout", "1m") as rotation:
        wait_for_new_secrets(deployment)
        deployment.run("key", "revoke", GATEWAY_NAME)
        key_path.unlink()
        deployment.run("key", "create", GATEWAY_NAME, "--role", "gateway", "--output", key_path)
        expected_serial = read_key_field(key_path, "serial")
        deployment.generate_files()
        deployment.copy_files()
        assert rotation.wait(120) == 0, rotation.stdout.read()
    assert read_key_field(key_path, "serial") == expected_serial


def test_rotation_names_a_gateway_that_pauses(deployment):
    with start_command(deployment, "key", "rotate", "--timeout", "12s") as rotation:
        wait_for_new_secrets(deployment)
        deployment.daemons[GATEWAY_NAME].send_signal(signal.SIGSTOP)
        deployment.copy_files(excluded_host=deployment.topology["gateway"][0]["host"])
        assert wait_for_exit(rotation, 120) is not None
        result = "".join(line for line in rotation.stdout if not line.startswith("waiting"))
    assert GATEWAY_NAME in result, result


def test_restore_of_another_clusters_backup_revokes_no_key(create_cluster, scratch_directory):
    other_backup, backup = scratch_directory / "other.backup", scratch_directory / "own.backup"
    other_cluster = create_cluster("--servers", 2)
    other_cluster.run("key", "revoke", GATEWAY_NAME)
    other_cluster.run("control", "backup", other_backup)
    other_cluster.down()
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    export.handle.pwrite(SECTOR, 0)
    cluster.run("control", "backup", backup)

    destroy_control_plane(cluster)
    restore_control_plane(cluster, other_backup)
    time.sleep(3)  # The servers connect, and are refused.
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    confirm_restore(cluster)
    outcome = export.write_data(0, SECTOR)
    states = {key["name"]: key["state"] for key in cluster.run_json("key", "list")}
    assert (states[GATEWAY_NAME], outcome) == ("active", "ok")


def test_forced_rotation_disconnects_no_host_that_has_got_its_files(deployment):
    deployment.run("key", "create", "former", "--role", "administrator", "--output",
                   deployment.root / "former.key")
    deployment.run("key", "rotate", "--timeout", "1s", check=False)
    deployment.run("key", "revoke", "former")
    deployment.copy_files(excluded_host=deployment.topology["gateway"][0]["host"])
    # The operator works on the control host, whose controller reads the output directory.
    host = deployment.topology["controller"][0]["host"]
    for path in (deployment.root / "etc" / host).glob("controller/*.key"):
        path.unlink()
        path.symlink_to(deployment.directory / "hosts" / host / "controller" / path.name)

    result = deployment.run("key", "rotate", "--timeout", "4s", "--force", check=False)
    disconnected = [line for line in result.stderr.splitlines() if "disconnects" in line]
    assert not any(name in line for line in disconnected for name in deployment.get_servers())
