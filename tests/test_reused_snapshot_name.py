"""NBD readers of a snapshot that has the name of a deleted one."""

import pytest

from gateways import Gateway
from harness import SECTOR
from known_bugs import check_known_bug, known_bug
from raw_nbd import RawClient


@known_bug("the broken session of the deleted snapshot stays in the gateway's session file")
@pytest.mark.parametrize("multi_connection, export_name", [
    ("never", "disk@monday"), ("local", "disk@monday+backup")], ids=["anonymous", "tagged"])
def test_interrupted_reader_blocks_no_later_snapshot_after_forget_clients(
        create_cluster, multi_connection, export_name):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@monday")
    with Gateway(cluster, multi_connection=multi_connection) as gateway:
        with RawClient(gateway.address) as interrupted:  # Closes without DISC.
            assert interrupted.open_export(export_name)
        cluster.run("snapshot", "delete", "disk@monday")
        cluster.write_volume("disk", SECTOR)
        cluster.run("snapshot", "create", "disk@monday")
        # Without this command, the next reader may be the interrupted one's reconnect.
        cluster.run("volume", "forget-clients", "disk")
        gateway.stop()
        gateway.start()
        with RawClient(gateway.address) as reader:
            assert reader.open_export("disk@monday+unused")
        with RawClient(gateway.address) as reader:
            is_open = reader.open_export(export_name)
    with check_known_bug():
        assert is_open
