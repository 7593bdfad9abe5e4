"""Single calls of the client library, around refusals and timeouts."""

import contextlib
import select
import subprocess
import time

import pytest

from harness import BUDDY, MIB, REPOSITORY, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import run_tool, start_tool


class LibraryClient:
    """A process with one Client."""

    def __init__(self, process):
        self.process = process

    def call_method(self, command, name):
        print(command, name, file=self.process.stdin, flush=True)
        result = self.process.stdout.readline()
        assert result, "the client has exited"
        return result.strip()

    def attach_volume(self, name):
        """Repeats the attach after a timeout."""
        wait_until(lambda: self.call_method("attach_volume", name) == "ok", f"{name} is attached")


@pytest.fixture(scope="module")
def shell_program(tmp_path_factory):
    program = tmp_path_factory.mktemp("library") / "client_library_shell"
    run_tool("c++", "-std=c++20", f"-I{REPOSITORY / 'include'}", "-o", program,
             REPOSITORY / "tests/client_library_shell.cpp", f"-L{BUDDY.parent}", "-lbuddy",
             f"-Wl,-rpath,{BUDDY.parent}")
    return program


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    return cluster


@pytest.fixture
def start_client(cluster, shell_program):
    with contextlib.ExitStack() as stack:
        def start(io_timeout_seconds=30):
            return LibraryClient(stack.enter_context(start_tool(
                shell_program, cluster.config, io_timeout_seconds, stdin=subprocess.PIPE,
                stdout=subprocess.PIPE)))

        yield start


@pytest.mark.parametrize("has_refused_write", [False, True])
def test_detached_standby_frees_the_volume(cluster, start_client, has_refused_write):
    holder, standby = start_client(), start_client()
    # These keep the standby's connections to the servers open.
    for index in range(4):
        cluster.create_volume(f"other{index}", "1M")
        standby.attach_volume(f"other{index}")
    holder.attach_volume("disk")
    cluster.run("volume", "allow-handover", "disk")
    standby.attach_volume("disk")
    cluster.run("volume", "allow-handover", "disk", "--revoke")
    if has_refused_write:
        assert standby.call_method("write", "disk") == "kAttachedElsewhere"
    for client in (standby, holder):
        assert client.call_method("detach", "disk") == "ok"
        assert client.call_method("destroy", "disk") == "ok"

    result = start_client().call_method("attach_volume", "disk")
    assert result == "ok"


def test_standby_detaches_behind_a_refused_write(cluster, start_client):
    holder, standby = start_client(), start_client()
    holder.attach_volume("disk")
    cluster.run("volume", "allow-handover", "disk")
    standby.attach_volume("disk")
    cluster.run("volume", "allow-handover", "disk", "--revoke")
    result = standby.call_method("write_async_and_detach", "disk")
    assert result == "ok"


def test_detach_can_be_repeated_after_a_timeout(cluster, start_client):
    client = start_client(io_timeout_seconds=2)
    client.attach_volume("disk")
    servers = cluster.get_processes("server")
    cluster.kill(*servers)
    assert client.call_method("detach", "disk") == "kTimeout"
    cluster.start(*servers)
    cluster.wait_until_healthy()

    result = wait_until(lambda: {client.call_method("detach", "disk")} - {"kTimeout"},
                        "the detach has a result")
    assert result == {"ok"}
    assert start_client().call_method("attach_volume", "disk") == "ok"


def test_concurrent_detaches_both_succeed(start_client):
    client = start_client()
    client.attach_volume("disk")
    # The client's thread is blocked until both calls have begun.
    assert client.call_method("start_slow_callback", "disk") == "ok"
    assert client.call_method("detach_concurrently", "disk") == "ok"
    assert start_client().call_method("attach_volume", "disk") == "ok"


def test_size_lookup_of_a_snapshot_is_correct_or_fails(cluster, start_client):
    cluster.run("snapshot", "create", "disk@first")
    result = start_client().call_method("look_up_size_bytes", "disk@first")
    assert result in (str(MIB), "kNotFound", "kInvalidArgument")


def test_detached_snapshot_refuses_reads(cluster, start_client):
    cluster.run("snapshot", "create", "disk@first")
    client = start_client()
    assert client.call_method("open_snapshot", "disk@first") == "ok"
    assert client.call_method("detach", "disk@first") == "ok"
    result = client.call_method("read", "disk@first")
    assert result == "kFailedPrecondition"


def test_create_snapshot_observes_io_timeout(cluster, start_client):
    client = start_client(io_timeout_seconds=2)
    cluster.kill(*cluster.get_processes("server"))
    start_time = time.monotonic()
    assert client.call_method("create_snapshot", "disk@first") == "kTimeout"
    assert time.monotonic() - start_time < 15
    wait_until(lambda: not cluster.run_json("snapshot", "list", "disk"), "it is cancelled")


def test_lookup_observes_io_timeout_behind_a_slow_callback(cluster, start_client):
    client = start_client(io_timeout_seconds=5)
    client.attach_volume("disk")
    cluster.kill(*cluster.get_processes("controller"))
    assert client.call_method("start_slow_callback", "disk") == "ok"
    start_time = time.monotonic()
    assert client.call_method("look_up_size_bytes", "disk") == "kTimeout"
    assert time.monotonic() - start_time < 7


@known_bug("the destructor waits for the requests that callbacks start, and those fail at once")
def test_destructor_returns_although_a_callback_resubmits_after_every_error(start_client):
    client = start_client(io_timeout_seconds=2)
    client.attach_volume("disk")
    wait_until(lambda: client.call_method("detach", "disk") == "ok", "the volume is detached")
    assert client.call_method("write_until_success", "disk") == "ok"
    print("destroy disk", file=client.process.stdin, flush=True)
    has_output = bool(select.select([client.process.stdout], [], [], 10)[0])
    assert client.process.poll() is None
    with check_known_bug():
        assert has_output


def test_static_volume_reconnects_and_finishes_its_write_during_exit(cluster, start_client):
    client = start_client()
    client.attach_volume("disk")
    servers = cluster.get_processes("server")
    cluster.kill(*servers)
    assert client.call_method("write_async", "disk") == "ok"
    client.process.stdin.close()
    cluster.start(*servers)
    assert client.process.wait(120) == 0
    assert cluster.read_volume("disk", 512) == b"w" * 512


@pytest.mark.parametrize(("command", "expected"), [
    ("block_in_crossed_callbacks", "kFailedPrecondition"), ("destroy_in_crossed_callbacks", "ok")])
def test_callbacks_of_two_clients_do_not_deadlock(cluster, start_client, command, expected):
    cluster.create_volume("other", "1M")
    process = start_client().process
    print(command, cluster.config, file=process.stdin, flush=True)
    assert select.select([process.stdout], [], [], 40)[0], "the callbacks have deadlocked"
    assert process.stdout.readline().strip() == expected


def test_empty_callback_is_refused(start_client):
    client = start_client()
    client.attach_volume("disk")
    assert client.call_method("write_with_empty_callback", "disk") == "kInvalidArgument"
    assert client.call_method("destroy", "disk") == "ok"


def test_detach_is_repeated_while_the_cluster_is_silent(cluster, start_client):
    client = start_client(io_timeout_seconds=5)
    client.attach_volume("disk")
    names = [*cluster.get_processes("server"), *cluster.get_processes("controller")]
    cluster.pause(*names)
    results = [client.call_method("detach", "disk") for _ in range(2)]
    cluster.resume(*names)
    assert results == ["kTimeout", "kTimeout"]
