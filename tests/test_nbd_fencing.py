"""Through every fault, a guest keeps its volume until it is detached, and never writes afterwards.

Each test runs one QEMU for every path to a gateway, with and without a token, on a volume each.
"""

import os
import select
import sys
import time

import pytest

import outbound_relay
from gateways import HIDEPID_PREFIX, PID_NAMESPACE_PREFIX, Gateway
from harness import GATEWAY_NAME, wait_until
from nbd_tools import REFUSAL_SECONDS, start_qemu, try_write
from proxies import start_proxy, start_single_process_proxy

shared_cluster = pytest.mark.shared_cluster
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting /proc needs root")
# Neither listens nor forks, and loads libnbd, as a client does.
CLIENT_LIKE_RELAY = f"env LD_PRELOAD=libnbd.so.0 {sys.executable} {outbound_relay.__file__}"


class Host:
    """A gateway, and its guests by the name of their volume."""

    def __init__(self, cluster, stack, reconnect_seconds):
        self.cluster, self.stack, self.reconnect_seconds = cluster, stack, reconnect_seconds
        self.gateway = Gateway(cluster, name="host-a")
        tcp_server = self.gateway.add_tcp_address()
        stack.enter_context(self.gateway)
        self.servers = {
            "direct": self.gateway, "tcp": tcp_server,
            "forking": stack.enter_context(start_proxy(self.gateway, suffix="f")),
            "threaded": stack.enter_context(start_single_process_proxy(self.gateway, suffix="t")),
            "client-like": stack.enter_context(start_proxy(self.gateway, CLIENT_LIKE_RELAY, "c"))}
        self.guests = {}
        for path, server in self.servers.items():
            for name in (path, f"{path}-token"):
                cluster.create_volume(name, "1M")
                export_name = name if name == path else self.gateway.attach_volume(volume_name=name)
                self.guests[name] = stack.enter_context(
                    start_qemu(server, reconnect_seconds, export_name))

    def list_successes(self, command):
        """Returns the volumes whose guests have run the command of 4 KiB successfully.

        QEMU repeats a reconnect without end if it gets a read-only export instead of a refusal.
        """
        def has_succeeded(guest):
            return (select.select([guest.process.stdout], [], [],
                                  max(0, deadline - time.monotonic()))[0]
                    and "4096/4096" in guest.read_output())

        deadline = time.monotonic() + self.reconnect_seconds + 4
        for guest in self.guests.values():
            guest.send(command)
        return {name for name, guest in self.guests.items() if has_succeeded(guest)}

    def list_writers(self, byte):
        return self.list_successes(f"write -P {byte} 0 4k")

    def check_content(self, byte):
        assert {name for name in self.guests if self.cluster.read_byte(name) != byte} == set()

    def check_other_writers_are_refused(self):
        for name in self.guests:
            assert not try_write(self.cluster.get_uri(name), 0xaa), name
            assert "--replace" in self.cluster.run_failing(
                "volume", "attach", name, "--name", "other", "--gateway", GATEWAY_NAME)


def stop_and_start(host):
    host.gateway.stop()
    host.gateway.start()


def kill_and_start(host):
    host.gateway.restart()


def lose_state(host):
    host.gateway.kill()
    host.gateway.delete_state()
    host.gateway.start()


def close_connections(host):
    for name in host.guests:
        host.cluster.run("volume", "resize", name, "--size", "+1M", "--reconnect")


def fail_over(host):
    host.gateway.kill()
    for primary in {host.cluster.get_volume(name)["primary"] for name in host.guests}:
        host.cluster.kill(primary)
        host.cluster.start(primary)
        host.cluster.wait_until_healthy()
    host.gateway.start()


def restart_cluster(host):
    host.gateway.kill()
    host.cluster.kill(*host.cluster.get_processes())
    host.cluster.up()
    host.cluster.wait_until_healthy()
    host.gateway.start()


def enter_pid_namespace(host):
    host.gateway.restart(PID_NAMESPACE_PREFIX)


def hide_processes(host):
    host.gateway.restart(HIDEPID_PREFIX)


def reboot(host):
    host.gateway.kill()
    host.gateway.start_in_new_boot()


def replace_gateway(host):
    """A gateway with another name and no state takes over the addresses."""
    host.gateway.kill()
    host.gateway.delete_state()
    host.gateway.change_settings(name="host-b")
    host.gateway.start()


def replace_gateway_with_relay(host):
    host.gateway.kill()
    other_gateway = host.stack.enter_context(Gateway(host.cluster, name="host-b"))
    os.rename(host.stack.enter_context(start_proxy(other_gateway)).address, host.gateway.address)


@pytest.mark.parametrize("inject_fault", [
    *(pytest.param(fault, marks=shared_cluster)
      for fault in (stop_and_start, kill_and_start, lose_state, close_connections)),
    fail_over, restart_cluster])
def test_idle_guest_keeps_its_volume(cluster, exit_stack, inject_fault):
    host = Host(cluster, exit_stack, reconnect_seconds=30)
    names = set(host.guests)
    assert host.list_writers(0x11) == names
    inject_fault(host)
    host.check_other_writers_are_refused()
    assert not try_write(host.gateway.get_uri("direct"), 0xaa)
    assert host.list_successes("read 0 4k") == names
    inject_fault(host)
    host.check_other_writers_are_refused()
    assert host.list_writers(0x12) == names
    host.check_content(0x12)

    # An unidentified guest has now written after a reconnect, so it survives no further one.
    host.guests = {name: guest for name, guest in host.guests.items()
                   if name == "direct" or name.endswith("-token")}
    inject_fault(host)
    assert host.list_writers(0x13) == set(host.guests)


@shared_cluster
@pytest.mark.parametrize("inject_fault", [
    enter_pid_namespace, pytest.param(hide_processes, marks=needs_root), reboot])
def test_token_continues_although_its_process_is_not_recognized(cluster, exit_stack, inject_fault):
    host = Host(cluster, exit_stack, reconnect_seconds=30)
    host.guests = {name: guest for name, guest in host.guests.items() if name.endswith("-token")}
    for byte in (0x11, 0x12, 0x13):
        assert host.list_writers(byte) == set(host.guests)
        inject_fault(host)
        host.check_other_writers_are_refused()
    host.check_content(0x13)


@pytest.mark.parametrize("inject_fault, has_written", [
    *(pytest.param(fault, True, marks=shared_cluster) for fault in (
        kill_and_start, lose_state, enter_pid_namespace, replace_gateway,
        replace_gateway_with_relay)),
    pytest.param(hide_processes, True, marks=[shared_cluster, needs_root]),
    pytest.param(kill_and_start, False, marks=shared_cluster),
    pytest.param(lose_state, False, marks=shared_cluster),
    (fail_over, True), (restart_cluster, True)])
def test_detached_guest_never_writes(cluster, exit_stack, inject_fault, has_written):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    assert not has_written or host.list_writers(0x11) == set(host.guests)
    host.gateway.kill()
    for name in host.guests:
        cluster.run("volume", "detach", name, "--gateway", host.gateway.name)
        # This writer leaves again, so that only the record of the guest can refuse it.
        cluster.write_volume(name, b"\x22" * 4096)
    inject_fault(host)
    assert host.list_writers(0xaa) == set()
    host.check_content(0x22)


@shared_cluster
def test_guest_that_has_not_written_loses_to_a_first_write(cluster, exit_stack):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    host.guests = {name: guest for name, guest in host.guests.items() if "token" not in name}
    host.gateway.kill()
    for name in host.guests:
        assert try_write(cluster.get_uri(name), 0x22)
    host.gateway.start()
    assert host.list_writers(0xaa) == set()
    assert host.guests["direct"].read() == 0x22
    host.check_content(0x22)


@shared_cluster
def test_write_that_a_paused_gateway_holds_never_reverts_a_later_one(cluster, exit_stack):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    assert host.list_writers(0x10) == set(host.guests)
    with host.gateway.pause():
        for name, guest in host.guests.items():
            guest.send("write -P 0x11 0 4k")
            cluster.run("volume", "detach", name, "--gateway", host.gateway.name)
            cluster.write_volume(name, b"\x22" * 4096)
    assert [name for name, guest in host.guests.items()
            if "write failed" not in guest.read_output()] == []
    host.check_content(0x22)


@shared_cluster
def test_second_guest_on_the_same_path_never_writes(cluster, exit_stack):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    assert host.list_writers(0x11) == set(host.guests)
    for name, server in host.servers.items():
        assert not try_write(server.get_uri(name), 0xaa), name
        assert not try_write(server.get_uri(f"{name}-token"), 0xaa), name
    assert host.list_writers(0x12) == set(host.guests)


@shared_cluster
def test_guest_of_a_deleted_volume_never_reaches_its_successor(cluster, exit_stack):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    assert host.list_writers(0x11) == set(host.guests)
    for name in host.guests:
        assert "--force" in cluster.run_failing("volume", "delete", name)
    assert host.list_writers(0x12) == set(host.guests)
    for name in host.guests:
        cluster.run("volume", "delete", name, "--force")
        cluster.create_volume(name, "1M")
        cluster.write_volume(name, b"\x22" * 4096)
    assert host.list_successes("read 0 4k") == set()
    host.gateway.restart()
    assert host.list_writers(0xaa) == set()
    host.check_content(0x22)


@shared_cluster
@pytest.mark.parametrize("has_written", [False, True])
def test_guest_never_continues_after_a_forced_rollback(cluster, exit_stack, has_written):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    for name in host.guests:
        cluster.run("snapshot", "create", f"{name}@empty")
    assert not has_written or host.list_writers(0x11) == set(host.guests)
    host.gateway.stop()
    for name in host.guests:
        assert "--force" in cluster.run_failing("volume", "rollback", f"{name}@empty")
        cluster.run("volume", "rollback", f"{name}@empty", "--force")
    host.gateway.start()
    assert host.list_successes("read 0 4k") == set()
    lose_state(host)
    assert host.list_writers(0xaa) == set()
    host.check_content(0)


def test_guest_never_reaches_another_cluster(cluster, create_cluster, exit_stack):
    host = Host(cluster, exit_stack, REFUSAL_SECONDS)
    assert host.list_writers(0x11) == set(host.guests)
    host.gateway.stop()
    # The same steps give the same volume identifiers.
    host.cluster = create_cluster("--servers", 2)
    for name in host.guests:
        host.cluster.create_volume(name, "1M")
        host.cluster.write_volume(name, b"\x22" * 4096)
    host.gateway.join_cluster(host.cluster)
    host.gateway.start()
    assert host.list_successes("read 0 4k") == set()
    assert host.list_writers(0xaa) == set()
    host.check_content(0x22)
    host.guests["direct"].kill()
    wait_until(lambda: try_write(host.gateway.get_uri("direct"), 0x33), "a new process writes")
