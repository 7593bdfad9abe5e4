"""Private libvirt daemons that stand for separate hosts. They need root."""

import subprocess
import uuid

from gateways import Gateway
from harness import wait_until
from nbd_tools import start_tool


class LibvirtHost:
    """A gateway, and a daemon with its own host name that sees the gateway in `mount_point`."""

    def __init__(self, cluster, name, mount_point, stack):
        self.home = home = mount_point.with_name(name)
        (home / "libvirt").mkdir(parents=True)
        (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        (home / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (home / "hosts").write_text(f"127.0.0.1 {name} localhost\n")
        (home / "nbd.sock").symlink_to(stack.enter_context(Gateway(cluster, name=name)).address)
        variables = [f"XDG_{kind}={home}" for kind in ("CONFIG_HOME", "CACHE_HOME", "RUNTIME_DIR")]
        # As root, it would be the system's daemon.
        stack.enter_context(start_tool(
            "unshare", "--uts", "--mount", "sh", "-ec",
            f"hostname {name}; mount --bind {home}/hosts /etc/hosts; "
            f'mount --bind {home} {mount_point}; exec "$@"', "sh",
            "unshare", "--map-user=1", "--map-group=1", "env", *variables, "/usr/sbin/libvirtd"))
        wait_until((home / "libvirt/libvirt-sock").exists, "libvirtd listens")
        self.uri = f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock"
        self.migration_uri = f"unix://{home}/migration.sock"
        stack.callback(self.try_virsh, "destroy", "guest")

    def try_virsh(self, *arguments):
        return subprocess.run(["virsh", "--connect", self.uri, *arguments],
                              timeout=120).returncode == 0

    def try_migrate(self, target, *options):
        return self.try_virsh("migrate", "--live", "guest", target.uri, "--migrateuri",
                              target.migration_uri, *options)
