"""A restore keeps a resize if the members have acknowledged writes beyond the old size."""

from control_plane import destroy_control_plane, restore_control_plane
from harness import MIB, SECTOR, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster


@in_private_namespaces
def test_restore_keeps_a_resize_with_acknowledged_writes(create_cluster, scratch_directory):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    volume = cluster.create_volume("disk", "4M")
    cluster.write_volume("disk", SECTOR)
    backup = scratch_directory / "control.backup"
    cluster.run("control", "backup", backup)
    buddy_host = cluster.get_processes()[volume["buddy"]]["host"]
    with network.drop_packets({buddy_host}, get_hosts(cluster, "controller")):
        cluster.run("volume", "resize", "disk", "--size", "8M")
        cluster.write_volume("disk", SECTOR, 6 * MIB)
        destroy_control_plane(cluster)
        cluster.destroy(volume["primary"])

    restore_control_plane(cluster, backup)
    wait_until(lambda: cluster.get_servers()[volume["buddy"]]["state"] == "up", "the buddy is up")
    cluster.run("server-admin", "remove", volume["primary"], "--force")
    for command in (("control", "confirm"), ("volume", "confirm", "disk", "--force")):
        wait_until(lambda command=command: cluster.run(*command, check=False).returncode == 0,
                   f"{command} succeeds")
    assert cluster.read_volume("disk", len(SECTOR)) == SECTOR
    size_bytes = cluster.get_volume("disk")["size_bytes"]
    assert size_bytes == 8 * MIB
