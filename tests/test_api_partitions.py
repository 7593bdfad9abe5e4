"""The API's daemon while it reaches no controller."""

import time

import pytest

from api_client import Api
from harness import GATEWAY_NAME, MIB
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster


@in_private_namespaces
def test_daemon_without_a_leader_executes_no_fence_whose_caller_has_timed_out(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    api = Api(cluster)
    api.create_volume("disk", MIB)
    connection = api.connect()
    api.send("GET", "/status", connection=connection)
    connection.sock.settimeout(1)
    with network.drop_packets(get_hosts(cluster, "api"), get_hosts(cluster, "controller")):
        with pytest.raises(TimeoutError):
            api.send("POST", f"/gateways/{GATEWAY_NAME}/fence", None, connection)
        connection.close()
        cluster.run("volume", "fence", "--gateway", GATEWAY_NAME)
        cluster.attach_volume("disk")
    time.sleep(8)  # The daemon reconnects.
    assert [attachment["name"] for attachment in cluster.get_attachments("disk")] == ["test"]
