"""The advice of error messages and the manual's examples work as written."""

import json
import re
import shlex
import sys

import pytest

from api_client import Api
from deployments import Deployment
from gateways import Gateway
from harness import GIB, REPOSITORY, wait_until
from nbd_tools import get_refusal, run_tool, start_qemu_io, start_tool
from qemu_monitor import QemuMonitor
from test_vhost_user import create_gateway_without_self_attach


def wait_for_second_gateway(cluster):
    wait_until(lambda: "Gateways: 2 of 2 up" in " ".join(cluster.run("status").stdout.split()),
               "the second gateway has registered")


def test_unknown_gateway_key_is_refused_without_offering_removed_keys(scratch_directory):
    deployment = Deployment(scratch_directory)
    deployment.topology["gateway"][0]["misspelled"] = True
    error = deployment.generate_files(check=False).stderr
    assert "unknown key" in error and "force_attach" not in error, error


@pytest.mark.shared_cluster
def test_invalid_attachment_name_is_refused_with_the_rule_that_applies(cluster, disk):
    assert "1 to 64" in cluster.run_failing("volume", "attach", "disk", "--name", "vm 2")


def test_api_attach_without_a_gateway_names_the_missing_field(create_cluster):
    cluster = create_cluster("--servers", 2)
    api = Api(cluster)
    volume = api.create_volume("disk")
    with Gateway(cluster):
        wait_for_second_gateway(cluster)
        response = api.send("PUT", "/volumes/disk/attachments/vm1", {"volume_id": volume["id"]})
    assert response.code == "invalid_argument", response
    assert "field gateway" in json.dumps(response.body), response.body


def test_second_qemu_is_advised_a_reader_that_needs_no_self_attach(create_cluster,
                                                                   scratch_directory):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with create_gateway_without_self_attach(cluster, scratch_directory) as gateway:
        wait_for_second_gateway(cluster)
        export_name = gateway.attach_volume()
        with start_qemu_io(gateway.get_qemu_options(export_name)) as writer:
            assert writer.write(0x11)
            gateway.restart()  # The idle QEMU does not reconnect.
            refusal = get_refusal(gateway.get_uri(export_name))
            assert "--read-only" in refusal and "+ro" not in refusal, refusal
            uri = gateway.get_uri(gateway.attach_volume("--read-only", name="reader"))
            run_tool("qemu-io", "-r", "-f", "raw", "-c", "read -P 0x11 0 4k", uri)


def test_attach_in_the_manuals_restore_example_works_with_two_gateways(create_cluster):
    manual = (REPOSITORY / "docs/snapshots.md").read_text()
    (arguments,) = re.findall(r"\$\(buddy (volume attach restored [^)]*)\)", manual)
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("restored")
    with Gateway(cluster):
        wait_for_second_gateway(cluster)
        cluster.run(*shlex.split(re.sub(r"--gateway \S+", "--gateway second", arguments)))


@pytest.mark.shared_cluster
def test_monitor_command_in_the_manuals_resize_example_grows_the_disk(cluster, gateway,
                                                                      scratch_directory):
    manual = (REPOSITORY / "docs/nbd.md").read_text()
    (command,) = map(json.loads, re.findall(r'\{"execute": "block_resize".*\}', manual))
    options = gateway.get_qemu_options(gateway.attach_volume())
    monitor_path = scratch_directory / "qmp"
    with start_tool("qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-qmp",
                    f"unix:{monitor_path},server=on,wait=off", "-blockdev",
                    f"{options},node-name=disk", "-device", "virtio-blk-pci,drive=disk"):
        monitor = QemuMonitor(monitor_path)
        cluster.run("volume", "resize", "disk", "--size", "20G", "--reconnect")
        monitor.execute("human-monitor-command", **{"command-line": 'qemu-io disk "read 0 512"'})
        monitor.execute(command["execute"], **command["arguments"])
        (device,) = monitor.execute("query-block")
    assert device["inserted"]["image"]["virtual-size"] == 20 * GIB


def test_installed_manual_has_no_dead_links(scratch_directory):
    """packaging/CMakeLists.txt must install the target of each link."""
    run_tool("cmake", "--install", REPOSITORY / "build/release", "--component", "manual",
             "--prefix", scratch_directory)
    directory = scratch_directory / "share/doc/buddy"
    run_tool(sys.executable, REPOSITORY / "scripts/check_links.py", directory / "README.md",
             directory / "CHANGELOG.md", *directory.glob("docs/*.md"))
