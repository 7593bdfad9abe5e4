"""socket_group_access lets the gateway's group connect."""

import os
import stat
import subprocess
from pathlib import Path

import pytest

from gateways import Gateway
from harness import wait_until
from vhost_user import attach_socket


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
@pytest.mark.parametrize("is_enabled", [False, True])
def test_group_reaches_a_socket_whose_directory_the_gateway_has_created(
        create_cluster, scratch_directory, is_enabled):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    scratch_directory.chmod(0o711)
    socket_path = scratch_directory / "run/nbd.sock"
    gateway = Gateway(cluster, listen=[f"unix:{socket_path}"], socket_group_access=is_enabled)
    gateway.address = str(socket_path)
    with gateway:
        result = subprocess.run(
            ["qemu-io", "-f", "raw", "-c", "read 0 4k", gateway.get_uri("disk")],
            user=65534, group=65534, extra_groups=[os.getgid()], timeout=60)
    assert (result.returncode == 0) == is_enabled


def get_mode(path):
    return stat.S_IMODE(os.stat(path).st_mode)


def create_gateway_in(cluster, directory):
    """The directory exists beforehand and is listable, as one that systemd creates by default."""
    directory.mkdir()
    directory.chmod(0o755)
    gateway = Gateway(cluster, listen=[f"unix:{directory}/nbd.sock"], socket_group_access=True)
    gateway.address = str(directory / "nbd.sock")
    return gateway


@pytest.mark.shared_cluster
def test_group_cannot_list_the_vhost_user_sockets(cluster, disk, scratch_directory):
    with create_gateway_in(cluster, scratch_directory / "run") as gateway:
        assert get_mode(Path(attach_socket(cluster, gateway.name)).parent) == 0o711


@pytest.mark.shared_cluster
def test_listable_directory_with_other_files_gets_no_vhost_user_socket(cluster, disk,
                                                                       scratch_directory):
    directory = scratch_directory / "run"
    gateway = create_gateway_in(cluster, directory)
    (directory / "unrelated").touch()
    with gateway:
        assert "other users can list" in cluster.run_failing(
            "volume", "attach", "disk", "--name", "vm", "--gateway", gateway.name,
            "--transport", "vhost-user")
    assert get_mode(directory) == 0o755 and not list(directory.glob("vhost-*"))


@pytest.mark.shared_cluster
def test_group_gets_no_existing_socket_in_a_listable_directory(cluster, disk, scratch_directory):
    gateway = create_gateway_in(cluster, scratch_directory / "run")
    (scratch_directory / "run/unrelated").touch()
    gateway.change_settings(socket_group_access=False)
    with gateway:
        path = attach_socket(cluster, gateway.name)
        gateway.change_settings(socket_group_access=True)
        for restart in (gateway.replace, gateway.restart):
            restart()
            assert attach_socket(cluster, gateway.name) == path and get_mode(path) == 0o600


@pytest.mark.shared_cluster
def test_reload_applies_the_setting_to_inherited_sockets(cluster, disk, scratch_directory):
    with create_gateway_in(cluster, scratch_directory / "run") as gateway:
        paths = [gateway.address, attach_socket(cluster, gateway.name)]
        for is_enabled, expected in ((False, 0o600), (True, 0o660)):
            gateway.change_settings(socket_group_access=is_enabled)
            gateway.replace()
            wait_until(lambda: list(map(get_mode, paths)) == [expected] * 2,
                       f"the sockets have the mode {expected:o}", 10)
