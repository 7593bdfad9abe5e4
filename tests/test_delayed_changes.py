"""An administrative change acts only on the state that its command has checked."""

import concurrent.futures
import contextlib
import re
import select
import socket
import socketserver
import threading
import time

import pytest

from harness import BUDDY, KIB, MIB, connect_uri, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_tool
from partitions import get_hosts, start_partitionable_cluster

BLOCK_BYTES = 4 * KIB
STALL_BOUND_SECONDS = 5
# The tag and length of AdminRequest.ticket, and the tag of its first field.
TICKET_PATTERN = re.compile(rb"\xf2\x01.\x08", re.DOTALL)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


def is_change(data, connection_index):
    return TICKET_PATTERN.search(data)


def is_route_lookup(data, connection_index):
    """A command looks up the primary through its second connection to the leader."""
    return connection_index > 0


@contextlib.contextmanager
def start_delayed_command(cluster, *arguments, is_delayed=is_change):
    """Runs a command through proxies, and yields once they hold a request about volume `disk`.

    The result is a function that delivers the request and returns the command's exit status.
    """
    is_held, is_released = threading.Event(), threading.Event()
    connection_indexes = {}  # Of the connections that have named the volume.

    def forward_bytes(downstream, _, server):
        with contextlib.suppress(OSError), socket.create_connection(server.target) as upstream:
            peers = {upstream: downstream, downstream: upstream}
            while data := (source := select.select(peers, [], [])[0][0]).recv(MIB):
                if source is downstream and b"disk" in data and is_delayed(
                        data, connection_indexes.setdefault(source, len(connection_indexes))):
                    is_held.set()
                    is_released.wait()
                peers[source].sendall(data)

    def finish_command():
        is_released.set()
        return process.wait(timeout=60)

    with contextlib.ExitStack() as stack:
        def start_proxy(match):
            server = stack.enter_context(
                socketserver.ThreadingTCPServer(("127.0.0.1", 0), forward_bytes))
            server.daemon_threads = True
            server.target = (match[1], int(match[2]))
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
            return f'"127.0.0.1:{server.server_address[1]}"'

        config = cluster.directory / "proxied.toml"
        config.write_text(re.sub(r'"([0-9.]+):([0-9]+)"', start_proxy, cluster.config.read_text()))
        stack.callback(is_released.set)
        process = stack.enter_context(start_tool(BUDDY, "--config", config, *arguments))
        assert is_held.wait(30)
        yield finish_command


def write_block(cluster, letter):
    # Unlike `volume attach`, a handshake outlasts a reservation.
    with connect_uri(cluster.get_uri("disk")) as handle:
        handle.pwrite(letter * BLOCK_BYTES, 0)


def read_letter(cluster):
    return cluster.read_volume("disk", BLOCK_BYTES)[:1]


def create_snapshot(cluster):
    """`disk@first` has the letter a, and `disk` has b."""
    cluster.create_volume("disk")
    write_block(cluster, b"a")
    cluster.run("snapshot", "create", "disk@first")
    write_block(cluster, b"b")


def test_delayed_deletion_spares_a_volume_that_a_client_has_written(cluster):
    cluster.create_volume("disk")
    with start_delayed_command(cluster, "volume", "delete", "disk") as finish_command:
        with connect_uri(cluster.get_uri("disk")) as handle:
            handle.pwrite(b"c" * BLOCK_BYTES, 0)
            assert finish_command() != 0
    assert read_letter(cluster) == b"c"


@pytest.mark.parametrize("has_later_rollback", [False, True])
def test_delayed_rollback_reverts_no_later_write(cluster, has_later_rollback):
    create_snapshot(cluster)
    with start_delayed_command(cluster, "volume", "rollback", "disk@first") as finish_command:
        if has_later_rollback:
            cluster.run("volume", "rollback", "disk@first")
        write_block(cluster, b"c")
        assert finish_command() != 0
    assert read_letter(cluster) == b"c"


def test_delayed_deletion_does_not_reserve_a_later_volume(cluster):
    cluster.create_volume("disk")
    arguments = ("volume", "delete", "disk", "--force")
    with start_delayed_command(cluster, *arguments, is_delayed=is_route_lookup) as finish_command:
        cluster.run(*arguments)
        cluster.create_volume("disk")
        handle = cluster.open_export("disk")
        assert finish_command() != 0
    start_time = time.monotonic()
    handle.pwrite(b"c" * BLOCK_BYTES, 0)
    assert time.monotonic() - start_time < STALL_BOUND_SECONDS


def test_concurrent_relative_resizes_add_up(cluster):
    cluster.create_volume("disk", "64M")
    arguments = ("volume", "resize", "disk", "--size", "+1M")
    with start_delayed_command(cluster, *arguments) as finish_command:
        cluster.run(*arguments)
        assert finish_command() == 0
    assert cluster.get_volume("disk")["size_bytes"] == 66 * MIB


def test_rollback_advises_force_which_then_succeeds(cluster):
    create_snapshot(cluster)
    cluster.open_export("disk").pwrite(b"c" * BLOCK_BYTES, 0)
    error = cluster.run_failing("volume", "rollback", "disk@first")
    assert "is attached" in error and "--force" in error
    cluster.run("volume", "rollback", "disk@first", "--force")
    assert read_letter(cluster) == b"a"


def test_snapshot_is_not_taken_after_its_command_has_failed(cluster):
    cluster.create_volume("disk")
    servers = list(cluster.get_processes("server"))
    cluster.stop(*servers)
    cluster.run_failing("snapshot", "create", "disk@late")
    assert "late" not in cluster.run("snapshot", "list", "disk").stdout


@in_private_namespaces
def test_guest_waits_for_a_rollback_that_the_primary_has_not_received(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    create_snapshot(cluster)
    primary = cluster.get_processes()[cluster.get_volume("disk")["primary"]]["host"]

    def replace_letter():
        with connect_uri(cluster.get_uri("disk")) as handle:
            letter = handle.pread(BLOCK_BYTES, 0)[:1]
            handle.pwrite(b"c" * BLOCK_BYTES, 0)
            return letter

    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        with network.drop_packets({primary}, get_hosts(cluster, "controller")):
            command = executor.submit(cluster.run, "volume", "rollback", "disk@first")
            wait_until(
                lambda: command.done() or cluster.get_volume("disk").get("rollback_snapshot"),
                "the controller has accepted the rollback")
            guest = executor.submit(replace_letter)
            # A guest that is wrongly admitted finishes in this time.
            concurrent.futures.wait([guest], timeout=2)
        assert guest.result() == b"a"
        command.result()
    assert read_letter(cluster) == b"c"
