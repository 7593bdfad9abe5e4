"""A gateway without self-attach learns of a detach only through its cached route."""

from guest_disks import VhostUserDisk
from harness import SECTOR
from known_bugs import check_known_bug, known_bug
from test_vhost_user import create_gateway_without_self_attach


@known_bug("the leader denies the lookup, which the socket does not take for the attachment's end")
def test_detached_guest_gets_an_error_without_a_cached_route(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with (create_gateway_without_self_attach(cluster, scratch_directory) as gateway,
          VhostUserDisk(gateway) as guest):
        assert guest.write(0, SECTOR)
        gateway.kill()
        cluster.run("volume", "detach", "disk", "vm")
        for path in gateway.state_directory.glob("*.routes"):
            path.write_bytes(b"\xff" * path.stat().st_size)
        gateway.start()
        request = guest.start_write(0, SECTOR)
        with check_known_bug():
            assert guest.wait_for(request, 5)
        assert guest.finish(request) is None
