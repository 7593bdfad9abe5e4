"""`virsh migrate` between two libvirt daemons, with one definition that has the bare name."""

import os
import subprocess
import uuid

import pytest

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_tool, try_write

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


class LibvirtHost:
    """A gateway, and a daemon with its own host name that sees the gateway in `mount_point`."""

    def __init__(self, cluster, name, mount_point, stack):
        home = mount_point.with_name(name)
        (home / "libvirt").mkdir(parents=True)
        (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        (home / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (home / "nbd.sock").symlink_to(stack.enter_context(Gateway(cluster, name=name)).address)
        variables = [f"XDG_{kind}={home}" for kind in ("CONFIG_HOME", "CACHE_HOME", "RUNTIME_DIR")]
        # As root, it would be the system's daemon.
        stack.enter_context(start_tool(
            "unshare", "--uts", "--mount", "sh", "-ec",
            f'hostname {name}; mount --bind {home} {mount_point}; exec "$@"', "sh",
            "unshare", "--map-user=1", "--map-group=1", "env", *variables, "/usr/sbin/libvirtd"))
        wait_until((home / "libvirt/libvirt-sock").exists, "libvirtd listens")
        self.uri = f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock"
        self.migration_uri = f"unix://{home}/migration.sock"
        stack.callback(self.try_virsh, "destroy", "guest")

    def try_virsh(self, *arguments):
        return subprocess.run(["virsh", "--connect", self.uri, *arguments],
                              timeout=120).returncode == 0

    def try_migrate(self, target):
        return self.try_virsh("migrate", "--live", "guest", target.uri, "--migrateuri",
                              target.migration_uri)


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
