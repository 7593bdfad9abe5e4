"""`volume fence` between the upgrade of the controllers and that of the servers."""

from gateways import Gateway
from harness import GATEWAY_NAME, Cluster, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import try_write
from upgrades import PREVIOUS_BUDDY


@known_bug("a server of 0.4.0 reports only the gateway at which an attachment is",
           is_intermittent=True)
def test_fence_beside_previous_servers_excludes_a_preemptible_token(create_cluster):
    previous = create_cluster("--servers", 3, executable=PREVIOUS_BUDDY)
    previous.create_volume("disk")
    with Gateway(previous, executable=PREVIOUS_BUDDY) as gateway:
        export_name = gateway.attach_volume("--preempt")
        assert try_write(gateway.get_uri(export_name), 0x11)
        assert try_write(previous.get_uri(export_name), 0x22)
        cluster = Cluster(previous.directory)
        controllers = cluster.get_processes("controller")
        cluster.stop(*controllers)
        cluster.start(*controllers)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.run_json("volume", "list", "--gateway", GATEWAY_NAME),
                   "the primary has reported the attachment")
        result = cluster.run("volume", "fence", "--gateway", gateway.name, check=False)
        has_written = try_write(gateway.get_uri(export_name), 0x33)
    with check_known_bug():
        assert result.returncode != 0 or not has_written
