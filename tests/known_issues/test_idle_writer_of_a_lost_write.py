"""A writer's evidence of a lost write, after later entries have taken that write's sequence."""

from harness import BUDDY, GATEWAY_NAME
from known_bugs import check_known_bug, known_bug
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import NEW_BLOCK, OLD_BLOCK, erase_batch_and_intent_record
from timed_export import TimedExport
from upgrades import restart_cluster


def lose_last_write(cluster):
    """Returns the export of the writer, whose NEW_BLOCK both disks have lost."""
    cluster.create_volume("disk")
    servers, controllers = (list(cluster.get_processes(role)) for role in ("server", "controller"))
    export = TimedExport(cluster, "disk")
    assert export.write_data(0, OLD_BLOCK) == "ok"
    # A heartbeat with the last write's position would get the stores quarantined.
    cluster.kill(*controllers)
    assert export.write_data(0, NEW_BLOCK) == "ok"
    cluster.kill(*servers)
    for server in servers:
        erase_batch_and_intent_record(get_store(cluster, server), NEW_BLOCK)
    cluster.start(*controllers, *servers)
    cluster.wait_until_healthy()
    return export


@known_bug("a primary knows only the end of the log with which its own epoch began")
def test_idle_writer_of_a_lost_write_is_fenced_after_a_further_failover(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    export = lose_last_write(cluster)
    cluster.attach_volume("disk", "--read-only", name="backup")
    server = next(iter(cluster.get_processes("server")))
    cluster.kill(server)
    cluster.start(server)
    data = export.read_data(0, BLOCK_BYTES)
    with check_known_bug():
        assert data != OLD_BLOCK


@known_bug("a reload does not pass the position of the last acknowledged write to the new process",
           is_intermittent=True)
def test_idle_writer_of_a_lost_write_is_fenced_after_a_reload(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    export = lose_last_write(cluster)
    result = restart_cluster(cluster, BUDDY, GATEWAY_NAME)
    assert result.returncode == 0, result.stderr
    data = export.read_data(0, BLOCK_BYTES)
    with check_known_bug():
        assert data != OLD_BLOCK
