"""The Cinder driver under Cinder's own services. A proxy sends each of its requests twice."""

import contextlib
import threading
import uuid

import nbd
import pytest

from gateways import Gateway
from harness import GIB, MIB, SECTOR, connect_uri, wait_until
from nbd_tools import run_tool, try_connect


@contextlib.contextmanager
def kill_leaders(cluster):
    """Kills and restarts one cell's leader after another, and the API with every third."""
    has_ended = threading.Event()
    killed_names = []

    def run_faults():
        while not has_ended.wait(1):
            cell = str(len(killed_names) % 2)
            leader = cluster.run_json("status", "--cell", cell)["control"]["leader"]
            names = [leader] + ["api-1"] * (len(killed_names) % 3 == 2)
            cluster.kill(*names)
            cluster.start(*names)
            killed_names.append(leader)

    thread = threading.Thread(target=run_faults)
    thread.start()
    try:
        yield
        assert thread.is_alive() and len(killed_names) >= 3
    finally:
        has_ended.set()
        thread.join()
        print(len(killed_names), "leaders were killed")


def read_export(uri, offset):
    with connect_uri(uri) as handle:
        return handle.pread(len(SECTOR), offset)


@pytest.mark.parametrize("inject_faults", [contextlib.nullcontext, kill_leaders])
def test_life_of_a_vm_with_two_disks(openstack, openstack_cluster, scratch_directory, exit_stack,
                                     inject_faults):
    cluster, instance = openstack_cluster, str(uuid.uuid4())
    for host in ("host-a", "host-b"):
        exit_stack.enter_context(Gateway(cluster, name=host))
    image_path = scratch_directory / "image.qcow2"
    run_tool("qemu-img", "create", "-f", "qcow2", image_path, "8M")
    run_tool("qemu-io", "-c", "write -P 7 1M 1M", image_path)
    image = openstack.create_image(image_path)

    def read_volume(volume, offset):
        attachment = openstack.attach_volume(volume, str(uuid.uuid4()), "host-a", mode="ro")
        with connect_uri(attachment["connection_info"]["secret"]) as handle:
            assert handle.is_read_only()
            data = handle.pread(len(SECTOR), offset)
        openstack.detach_volume(attachment)
        return data

    def get_description(volume):
        return cluster.get_volume(f"volume-{volume}")

    with inject_faults(cluster):
        disks = [openstack.create("volume", size=1, volume_type="nbd", imageRef=image),
                 openstack.create("volume", size=1, volume_type="limited")]
        assert read_volume(disks[0], MIB) == b"\7" * len(SECTOR)
        assert get_description(disks[1])["limits"]["max_operations_per_second"] == 5000
        snapshots, copies = [], []
        for disk in disks:
            source = openstack.attach_volume(disk, instance, "host-a")
            handle = nbd.NBD()
            handle.connect_uri(source["connection_info"]["secret"])
            handle.pwrite(SECTOR, 0)
            snapshots.append(openstack.create("snapshot", volume_id=disk, force=True))

            cancelled = openstack.attach_volume(disk, instance, "host-b", is_migration=True)
            openstack.detach_volume(cancelled)
            destination = openstack.attach_volume(disk, instance, "host-b", is_migration=True)
            handle.pwrite(SECTOR, 512)
            assert not try_connect(cancelled["connection_info"]["secret"])
            assert read_export(destination["connection_info"]["secret"], 512) == SECTOR
            openstack.detach_volume(source)
            with pytest.raises(nbd.Error):
                handle.pwrite(SECTOR, 0)
            assert cluster.get_roles(f"volume-{disk}") == ["writer"]

            copies += [openstack.create("volume", size=2, snapshot_id=snapshots[-1]),
                       openstack.create("volume", size=1, source_volid=disk)]
            assert [read_volume(copy, offset) == SECTOR for copy in copies[-2:]
                    for offset in (0, 512)] == [True, False, True, True]
            openstack.detach_volume(destination)
            openstack.call("POST", f"/volumes/{disk}/action", {"os-extend": {"new_size": 3}})
            openstack.wait_for_status("volume", disk, "available")
            assert get_description(disk)["size_bytes"] == 3 * GIB

        openstack.call("POST", f"/volumes/{copies[-1]}/action", {"os-retype": {"new_type": "nbd"}})
        openstack.wait_for_status("volume", copies[-1], "available")
        assert get_description(copies[-1])["limits"]["max_operations_per_second"] == 0
        action = "os-volume_upload_image"
        uploaded = openstack.call("POST", f"/volumes/{copies[1]}/action", {action: {
            "image_name": "copy", "disk_format": "qcow2"}})[action]["image_id"]
        openstack.wait_for_status("volume", copies[1], "available")
        image_path.write_bytes(openstack.send("glance", "GET", f"/v2/images/{uploaded}/file", None))
        run_tool("qemu-io", "-c", "read -P 7 1M 1M", image_path)

        for volume in copies[2:]:
            openstack.delete("volume", volume)
        openstack.delete("snapshot", snapshots[1])
        openstack.delete("volume", disks[1])

    # The other disk goes before its clones. They copy it only once a leader has outlasted the
    # budget leases of its predecessor.
    wait_until(lambda: len(get_description(disks[0])["snapshots"]) == 1,
               "the clone's temporary snapshot is deleted")
    openstack.delete("snapshot", snapshots[0])
    openstack.delete("volume", disks[0])
    for volume in copies[:2]:
        assert read_volume(volume, 0) == SECTOR
        openstack.delete("volume", volume)
    assert cluster.run_json("volume", "list") == []
