"""A server that keeps failing gets its volumes back later each time."""

import time

from harness import SECTOR, wait_until
from known_bugs import check_known_bug, known_bug


@known_bug("a standby counts lost disks, and so believes that it is partitioned",
           is_intermittent=True)
def test_new_leader_keeps_the_hold_down_after_disk_replacements(create_cluster):
    cluster = create_cluster("--servers", 3, "--set", "settings.hold_down_seconds=2")
    for _ in range(2):
        cluster.destroy("server-3")
        wait_until(lambda: cluster.get_servers()["server-3"]["state"] == "down", "server-3 is down")
        cluster.start("server-3")
        wait_until(lambda: cluster.get_servers()["server-3"]["state"] == "up", "server-3 is up")
    volume = cluster.create_volume("disk")
    server = min(volume["primary"], volume["buddy"])
    handle = cluster.open_export("disk")

    def is_member():
        return server in map(cluster.get_volume("disk").get, ("primary", "buddy"))

    for loss_count in (1, 2, 3):
        cluster.wait_until_healthy()
        cluster.kill(server)
        handle.pwrite(SECTOR, 0)
        time.sleep(2)  # The standbys notice the absence.
        if loss_count == 3:
            cluster.kill(cluster.get_status()["control"]["leader"])
            time.sleep(3)
        cluster.start(server)
        start_time = time.monotonic()
        wait_until(is_member, f"{server} is a member again")
    with check_known_bug():
        assert time.monotonic() - start_time > 6  # Twice the second hold-down is 8 s.
