"""`virsh migrate` between two libvirt daemons, with one definition that has the bare name."""

import os

import pytest

from libvirt_hosts import LibvirtHost
from nbd_tools import try_write

pytestmark = pytest.mark.skipif("BUDDY_GUEST_TEST" not in os.environ or os.geteuid() != 0,
                                reason="needs libvirt and root; set BUDDY_GUEST_TEST")
DOMAIN = """
<domain type='qemu'>
  <name>guest</name>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices>
    <disk type='network' device='disk'>
      <driver name='qemu' type='raw' cache='none'/>
      <source protocol='nbd' name='disk'><host transport='unix' socket='{socket}'/></source>
      <target dev='vda' bus='virtio'/>
    </disk>
  </devices>
</domain>
"""


@pytest.mark.usefixtures("disk")
def test_domain_migrates_back_and_forth_with_a_permit_only(cluster, scratch_directory, exit_stack):
    mount_point = scratch_directory / "host"
    mount_point.mkdir()
    source, target = (LibvirtHost(cluster, name, mount_point, exit_stack)
                      for name in ("host-a", "host-b"))
    domain_path = scratch_directory / "guest.xml"
    domain_path.write_text(DOMAIN.format(socket=mount_point / "nbd.sock"))
    assert source.try_virsh("create", domain_path)
    for _ in range(4):
        cluster.run("volume", "allow-handover", "disk")
        assert source.try_migrate(target)
        source, target = target, source
        cluster.wait_for_roles("disk", "writer")
        assert not try_write(cluster.get_uri("disk"), 0xaa)
    assert not source.try_migrate(target)
    assert source.try_virsh("qemu-monitor-command", "guest", "--hmp",
                            'qemu-io -d virtio-disk0/virtio-backend "write -P 0x11 0 4k"')
    assert cluster.read_byte("disk") == 0x11

    assert source.try_virsh("save", "guest", scratch_directory / "saved")
    cluster.wait_for_roles("disk")
    assert target.try_virsh("restore", scratch_directory / "saved")
