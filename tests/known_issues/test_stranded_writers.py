"""A guest that was disconnected while its volume moved."""

import time

from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu
from queued_writer import STALL_BOUND_SECONDS


@known_bug("only an open volume's route is updated in the cache", is_intermittent=True)
def test_idle_guest_of_a_moved_volume_reconnects_without_the_control_plane(cluster, disk, gateway):
    members = [disk["primary"], disk["buddy"]]
    targets = [name for name in cluster.get_processes("server") if name not in members]
    with start_qemu(gateway, STALL_BOUND_SECONDS, gateway.attach_volume()) as guest:
        assert guest.write(1)
        gateway.restart()
        for member in members:
            zone = cluster.get_processes()[member]["zone"]
            (target,) = (name for name in targets if cluster.get_processes()[name]["zone"] == zone)
            cluster.run("volume", "move", "disk", "--from", member, "--to", target)
        cluster.wait_until_healthy()
        time.sleep(2)  # The gateway could learn the route.
        cluster.kill(*cluster.get_processes("controller"))
        byte = guest.read()
    with check_known_bug():
        assert byte == 1
