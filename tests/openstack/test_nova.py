"""A Linux guest on the disks that Nova's libvirt driver makes of Cinder's connections."""

import json
import os
import sys
import uuid
from pathlib import Path

import pytest
from services import DRIVER_DIRECTORY

from harness import wait_until
from libvirt_hosts import LibvirtHost
from nbd_tools import run_tool

DOMAIN = """
<domain type='qemu'>
  <name>guest</name>
  <uuid>{instance}</uuid>
  <memory unit='MiB'>256</memory>
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <os><type arch='x86_64'>hvm</type>{kernel}</os>
  <features><acpi/></features>
  <on_reboot>destroy</on_reboot>
  <devices>
    {disk}
    <serial type='file'><source path='{state_path}/console.log'/></serial>
  </devices>
</domain>
"""
# Under TCG, no boot loader works on vhost-user.
KERNEL = """<kernel>{0}/vmlinuz</kernel><initrd>{0}/initrd</initrd>
<cmdline>console=ttyS0 panic=-1 quiet init_on_alloc=1</cmdline>"""


class ComputeHost(LibvirtHost):
    def __init__(self, cluster, name, mount_point, stack):
        super().__init__(cluster, name, mount_point, stack)
        self.name, self.state_path = name, mount_point

    def run_nova(self, step, instance, device, connection, domain=None):
        request = {"step": step, "instance": instance, "device": device, "connection": connection,
                   "domain": domain, "uri": self.uri, "state_path": str(self.state_path)}
        return json.loads(run_tool(
            "unshare", "--mount", "sh", "-ec", f'mount --bind {self.home} {self.state_path}; "$@"',
            "sh", sys.executable, Path(__file__).with_name("nova_step.py"),
            input=json.dumps(request), env={**os.environ, "PYTHONPATH": str(DRIVER_DIRECTORY)}))

    def get_domain(self):
        return run_tool("virsh", "--connect", self.uri, "dumpxml", "--migratable", "guest")

    def wait_for_progress(self):
        def count_rounds():
            console = (self.home / "console.log").read_text(errors="replace")
            assert "panic" not in console, console[-4000:]
            return console.count("finished round")

        start_count = count_rounds()
        wait_until(lambda: count_rounds() >= start_count + 5, "the guest verifies files", 300)


def convert_connection(attachment):
    """Returns it as Nova's Cinder client does."""
    data = attachment["connection_info"]
    return {"driver_volume_type": data["driver_volume_type"], "serial": attachment["volume_id"],
            "data": data}


@pytest.fixture(scope="module")
def guest_image(openstack_services):
    """The output directory of build_image, and the id of its disk in Glance."""
    directory = openstack_services.directory / "guest"
    directory.mkdir()
    run_tool(Path(__file__).parent.parent / "guest/build_image", directory)
    run_tool("qemu-img", "convert", "-O", "qcow2", "guest.raw", "guest.qcow2", cwd=directory)
    return directory, openstack_services.create_image(directory / "guest.qcow2")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("transport", ["nbd", "vhost-user"])
def test_guest_boots_migrates_and_loses_a_disk(openstack, openstack_cluster, guest_image,
                                               scratch_directory, exit_stack, transport):
    image_directory, image = guest_image
    instance, state_path = str(uuid.uuid4()), scratch_directory / "host"
    state_path.mkdir()
    source, target = (ComputeHost(openstack_cluster, name, state_path, exit_stack)
                      for name in ("host-a", "host-b"))
    volumes = {"vda": openstack.create("volume", size=1, volume_type=transport, imageRef=image),
               "vdb": openstack.create("volume", size=1, volume_type=transport)}

    def attach_volumes(host):
        return {device: openstack.attach_volume(volume, instance, host.name, host is target)
                for device, volume in volumes.items()}

    attachments = attach_volumes(source)
    disk = source.run_nova("connect", instance, "vda", convert_connection(attachments["vda"]))
    domain_path = scratch_directory / "guest.xml"
    domain_path.write_text(DOMAIN.format(
        instance=instance, disk=disk["xml"], state_path=state_path,
        kernel="" if transport == "nbd" else KERNEL.format(image_directory)))
    assert source.try_virsh("create", "--validate", domain_path)
    source.wait_for_progress()
    source.run_nova("attach", instance, "vdb", convert_connection(attachments["vdb"]))

    successors, steps = attach_volumes(target), {}
    domain = source.get_domain()
    for device, attachment in successors.items():
        steps[device] = target.run_nova("migrate", instance, device, convert_connection(attachment),
                                        domain)
        domain = steps[device]["xml"]
    domain_path.write_text(domain)
    # QEMU 7.2 loses some memory of a running TCG guest whose size libvirt accepts.
    assert source.try_virsh("suspend", "guest")
    assert source.try_migrate(target, "--xml", domain_path)
    assert target.try_virsh("resume", "guest")
    for attachment in attachments.values():
        openstack.detach_volume(attachment)
    target.wait_for_progress()

    target.run_nova("detach", instance, "vdb", steps["vdb"]["connection"])
    wait_until(lambda: "vdb" not in target.get_domain(), "the guest releases the disk")
    openstack.detach_volume(successors["vdb"])
    target.wait_for_progress()
    assert target.try_virsh("destroy", "guest")
    openstack.detach_volume(successors["vda"])
    for volume in volumes.values():
        openstack.delete("volume", volume)
    assert openstack_cluster.run_json("volume", "list") == []
