"""Runs one step of nova-compute with Nova's own classes. It reads and prints JSON.

It is a program because importing Nova patches the standard library.
"""

import json
import sys
import types

import buddy_openstack.nova_compute
import nova.conf
from nova import objects
from nova.virt import fake
from nova.virt.libvirt import driver, guest, migration


def main():
    request = json.load(sys.stdin)
    objects.register_all()
    buddy_openstack.nova_compute.register_driver()
    nova.conf.CONF([], project="nova", default_config_files=[])
    nova.conf.CONF.set_override("state_path", request["state_path"])
    nova.conf.CONF.set_override("connection_uri", request["uri"], group="libvirt")
    nova.conf.CONF.set_override("virt_type", "qemu", group="libvirt")
    compute = driver.LibvirtDriver(fake.FakeVirtAPI())
    instance = types.SimpleNamespace(uuid=request["instance"], flavor=None, image_meta=None)
    connection = request["connection"]
    disk = {"type": "disk", "bus": "virtio", "dev": request["device"]}

    def get_guest():
        return guest.Guest(compute._host.get_connection().lookupByUUIDString(instance.uuid))

    result = None
    if request["step"] == "detach":
        get_guest().detach_device(get_guest().get_disk(disk["dev"]), live=True)
        compute._disconnect_volume(None, connection, instance)
    else:
        compute._connect_volume(None, connection, instance)
        config = compute._get_volume_config(instance, connection, disk)
        result = config.to_xml()
    if request["step"] == "attach":
        get_guest().attach_device(config, live=True)
    if request["step"] == "migrate":
        mapping = objects.LibvirtLiveMigrateBDMInfo(serial=connection["serial"], **disk)
        mapping.connection_info = connection
        document = migration._update_volume_xml(
            migration.etree.fromstring(request["domain"]),
            objects.LibvirtLiveMigrateData(bdms=[mapping]), instance, compute._get_volume_config)
        result = migration.etree.tostring(document, encoding="unicode")
    print(json.dumps({"xml": result, "connection": connection}))


if __name__ == "__main__":
    main()
