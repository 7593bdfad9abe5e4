"""The volume driver for Nova's libvirt driver, which turns a connection into a <disk>."""

import copy
import hashlib
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit

import nova.conf  # type: ignore[import]
from lxml import etree  # type: ignore[import]
from nova.virt.libvirt import config, driver  # type: ignore[import]
from nova.virt.libvirt.volume import volume  # type: ignore[import]

from buddy_openstack.client import Json

VHOST_USER = "vhostuser"


def make_nbd_source(uri: str) -> Any:
    parts = urlsplit(uri)
    source = etree.Element("source", protocol="nbd", name=unquote(parts.path[1:]))
    if parts.scheme == "nbd+unix":
        etree.SubElement(source, "host", transport="unix",
                         socket=parse_qs(parts.query)["socket"][0])
    else:
        etree.SubElement(source, "host", name=parts.hostname, port=str(parts.port))
    return source


def make_vhost_user_source(path: str) -> Any:
    source = etree.Element("source", type="unix", path=path)
    etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
    return source


def add_source_elements(disk_class: Any) -> None:
    """Makes Nova's disks keep the <source> elements that it can neither write nor read.

    It detaches a disk with the XML that it has parsed and formatted again.
    """
    parse_dom, format_dom = disk_class.parse_dom, disk_class.format_dom

    def parse_disk(disk: Any, element: Any) -> None:
        parse_dom(disk, element)
        if disk.source_type == VHOST_USER or disk.source_protocol == "nbd":
            disk.source_element, disk.source_protocol = element.find("source"), None

    def format_disk(disk: Any) -> Any:
        element = format_dom(disk)
        if disk.source_element is not None:
            element.find("target").addprevious(copy.deepcopy(disk.source_element))
        return element

    disk_class.source_element = None
    disk_class.parse_dom, disk_class.format_dom = parse_disk, format_disk


class BuddyVolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def connect_volume(self, connection_info: Json, instance: Any) -> None:
        """For vhost-user, links to the socket from a path that is the same on every host.

        A live migration rewrites only the disks that have a <serial>, which libvirt refuses here.
        """
        data = connection_info["data"]
        if data["transport"] == "nbd":
            return
        name = hashlib.sha256(f"{instance.uuid} {data['volume_id']}".encode()).hexdigest()[:32]
        link = Path(nova.conf.CONF.state_path, "buddy", name)
        link.parent.mkdir(exist_ok=True)
        link.parent.chmod(0o711)  # The links are as secret as the sockets.
        link.unlink(missing_ok=True)
        link.symlink_to(data["secret"])
        data["socket_link"] = str(link)

    def disconnect_volume(self, connection_info: Json, instance: Any, force: bool = False) -> None:
        data = connection_info["data"]
        link = Path(data.get("socket_link", ""))
        if link.is_symlink() and str(link.readlink()) == data["secret"]:
            link.unlink()

    def get_config(self, connection_info: Json, disk_info: Json) -> Any:
        disk = super().get_config(connection_info, disk_info)
        data = connection_info["data"]
        if data["transport"] == "nbd":
            disk.source_type = "network"
            disk.source_element = make_nbd_source(data["secret"])
            return disk
        # libvirt refuses every other property of such a disk. The gateway enforces read-only.
        plain = config.LibvirtConfigGuestDisk()
        for name in ("source_device", "driver_name", "driver_format", "target_dev", "target_bus"):
            setattr(plain, name, getattr(disk, name))
        plain.source_type = VHOST_USER
        plain.source_element = make_vhost_user_source(data["socket_link"])
        return plain


def register_driver() -> None:
    """Nova has no plug-in interface for volume drivers."""
    driver.VOLUME_DRIVERS["buddy"] = f"{__name__}.{BuddyVolumeDriver.__name__}"
    add_source_elements(config.LibvirtConfigGuestDisk)
