"""socket_group_access lets the gateway's group connect."""

import os
import subprocess

import pytest

from gateways import Gateway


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
