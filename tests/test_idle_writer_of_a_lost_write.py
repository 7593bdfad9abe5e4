"""A writer's evidence of a lost write, after later entries have taken that write's sequence."""

import nbd
import pytest

import vhost_user
from gateways import Gateway
from harness import BUDDY, GATEWAY_NAME, wait_until
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import NEW_BLOCK, OLD_BLOCK, erase_batch_and_intent_record, has_finding
from timed_export import TimedExport
from upgrades import restart_cluster
from vhost_user import FrontEnd, attach_socket


def lose_last_write(cluster, write_block):
    """Both disks lose NEW_BLOCK. `write_block` returns whether its write has succeeded."""
    servers, controllers = (list(cluster.get_processes(role)) for role in ("server", "controller"))
    assert write_block(OLD_BLOCK)
    # A heartbeat with the last write's position would get the stores quarantined.
    cluster.kill(*controllers)
    assert write_block(NEW_BLOCK)
    cluster.kill(*servers)
    for server in servers:
        erase_batch_and_intent_record(get_store(cluster, server), NEW_BLOCK)
    cluster.start(*controllers, *servers)
    cluster.wait_until_healthy()


def wait_for_report(cluster):
    wait_until(lambda: has_finding(cluster, "writes_possibly_lost"), "status reports the loss")


def reload_gateway(cluster):
    result = restart_cluster(cluster, BUDDY, GATEWAY_NAME)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("entry_kind", ["attach", "snapshot", "shared_write"])
def test_idle_writer_of_a_lost_write_is_fenced_after_a_further_failover(create_cluster, entry_kind):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    # A shared NBD writer's notice of delivery could follow the write into the log. On the same
    # gateway, the other writer's requests would carry the evidence.
    with (FrontEnd(attach_socket(cluster, GATEWAY_NAME, "--shared", name="idle")) as guest,
          Gateway(cluster) as gateway):
        other = nbd.NBD()
        other.connect_uri(gateway.get_uri(gateway.attach_volume("--shared")))
        lose_last_write(cluster, lambda data: guest.wait_for_result(
            guest.submit(vhost_user.WRITE, data=data))[0] == vhost_user.STATUS_OK)
        if entry_kind == "attach":
            cluster.attach_volume("disk", "--read-only", name="backup")
        elif entry_kind == "snapshot":
            cluster.run("snapshot", "create", "disk@first")
        else:
            other.pwrite(OLD_BLOCK, BLOCK_BYTES)
        server = next(iter(cluster.get_processes("server")))
        cluster.kill(server)
        cluster.start(server)
        status, _ = guest.wait_for_result(guest.submit(vhost_user.READ, output_bytes=BLOCK_BYTES))
        assert status == vhost_user.STATUS_IO_ERROR
    wait_for_report(cluster)


def test_idle_writer_of_a_lost_write_is_fenced_after_a_reload(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    export = TimedExport(cluster, "disk")
    lose_last_write(cluster, lambda data: export.write_data(0, data) == "ok")
    reload_gateway(cluster)
    assert export.read_data(0, BLOCK_BYTES) not in (OLD_BLOCK, "timeout")
    wait_for_report(cluster)


def test_disconnected_writer_of_a_lost_write_is_fenced_after_a_reload(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    export_name = cluster.attach_volume("disk")
    exports = [TimedExport(cluster, export_name)]
    lose_last_write(cluster, lambda data: exports[0].write_data(0, data) == "ok")
    exports.clear()
    reload_gateway(cluster)
    with pytest.raises(nbd.Error):
        cluster.open_export(export_name).pread(BLOCK_BYTES, 0)
    wait_for_report(cluster)
