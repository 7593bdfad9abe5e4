"""A failed write does not take effect after a later read of its range has succeeded.

The sleeps give the writer's kernel time to retransmit. A later retransmission hides the bug.
"""

import time
from subprocess import PIPE

import nbd
import pytest
from harness import SECTOR, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_tool, try_connect
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import NAMESPACE_DIRECTORY
from test_client_library_calls import LibraryClient, shell_program  # noqa: F401

IO_TIMEOUT_SECONDS = 1


@pytest.mark.parametrize("is_reader_another_client", [False, True])
@in_private_namespaces
def test_failed_write_never_follows_a_later_read(create_cluster, shell_program,  # noqa: F811
                                                 is_reader_another_client):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    controllers = cluster.get_processes("controller")
    del controllers[cluster.get_status()["control"]["leader"]]
    writer_host = max({entry["host"] for entry in controllers.values()}
                      - get_hosts(cluster, "gateway"))
    with start_tool("nsenter", f"--net={NAMESPACE_DIRECTORY}/{writer_host}", shell_program,
                    cluster.config, IO_TIMEOUT_SECONDS, stdin=PIPE, stdout=PIPE) as process:
        writer = LibraryClient(process)
        writer.attach_volume("disk")
        with cluster.connect("disk+ro") as reader:
            with network.drop_packets({writer_host}, get_hosts(cluster, "server")):
                assert writer.call_method("write", "disk") == "kTimeout"
                first_data = reader.pread(len(SECTOR), 0)
            if not is_reader_another_client:
                wait_until(lambda: writer.call_method("read", "disk") == "ok", "the writer reads")
                first_data = reader.pread(len(SECTOR), 0)
            time.sleep(8)
            second_data = reader.pread(len(SECTOR), 0)
    assert second_data == first_data


@pytest.mark.parametrize("has_failed_write", [False, True])
@in_private_namespaces
def test_failed_write_of_a_killed_writer_spares_its_successor(
        create_cluster, shell_program, has_failed_write):  # noqa: F811
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    controllers = cluster.get_processes("controller")
    del controllers[cluster.get_status()["control"]["leader"]]
    writer_host = max({entry["host"] for entry in controllers.values()}
                      - get_hosts(cluster, "gateway"))
    with start_tool("nsenter", f"--net={NAMESPACE_DIRECTORY}/{writer_host}", shell_program,
                    cluster.config, IO_TIMEOUT_SECONDS, stdin=PIPE, stdout=PIPE) as process:
        writer = LibraryClient(process)
        writer.attach_volume("disk")
        with network.drop_packets({writer_host}, get_hosts(cluster, "server")):
            if has_failed_write:
                assert writer.call_method("write", "disk") == "kTimeout"
            process.kill()
            guest = wait_until(lambda: try_connect(cluster.get_uri("disk")), "a guest may write",
                               20)
            assert guest.pread(len(SECTOR), 0) == SECTOR
    time.sleep(10)
    is_unchanged = guest.pread(len(SECTOR), 0) == SECTOR
    error_name = None
    try:
        guest.pwrite(SECTOR, 4096)
    except nbd.Error as error:
        error_name = error.errno
    assert (is_unchanged, error_name) == (True, None)
