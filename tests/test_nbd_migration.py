"""Live migration, with a token for each start and with the bare name."""

import contextlib
import itertools
import signal
import time

import pytest

from harness import wait_until
from nbd_tools import get_refusal, run_tool, start_qemu, try_write
from proxies import start_proxy, start_single_process_proxy
from virtual_machines import INCOMING, StartError

shared_cluster = pytest.mark.shared_cluster


class BareNameProcedure:
    def __init__(self, cluster, start_vm):
        self.cluster, self.start_vm = cluster, start_vm

    def start_source(self, gateway):
        return self.start_vm(gateway, reconnect_seconds=5)

    def start_destination(self, gateway):
        self.cluster.run("volume", "allow-handover", "disk")
        return self.start_vm(gateway, *INCOMING, reconnect_seconds=5)

    def finish_migration(self):
        pass

    def abandon_migration(self):
        for entry in self.cluster.get_attachments("disk"):
            if entry["role"] == "successor":  # That of a killed destination ends by itself.
                self.cluster.run("volume", "detach", "disk", entry["name"], "--if-successor",
                                 check=False)


class TokenProcedure:
    """The VMs are behind relays, so only their tokens identify them."""

    def __init__(self, cluster, start_vm, stack):
        self.cluster, self.start_vm, self.stack = cluster, start_vm, stack
        self.numbers = itertools.count()
        self.source_name = self.destination_name = None

    def start_with_token(self, gateway, options, arguments):
        name = f"vm{next(self.numbers)}"
        proxy = self.stack.enter_context(start_proxy(gateway, suffix=name))
        return name, self.start_vm(proxy, *arguments, reconnect_seconds=5,
                                   export_name=gateway.attach_volume(*options, name=name))

    def start_source(self, gateway):
        options = ["--replace", self.source_name] if self.source_name else []
        self.source_name, machine = self.start_with_token(gateway, options, [])
        return machine

    def start_destination(self, gateway):
        self.destination_name, machine = self.start_with_token(
            gateway, ["--migrate-from", self.source_name], INCOMING)
        return machine

    def finish_migration(self):
        self.cluster.run("volume", "detach", "disk", self.source_name)
        self.source_name = self.destination_name

    def abandon_migration(self):
        self.cluster.run("volume", "detach", "disk", self.destination_name, "--if-successor")


@pytest.fixture(params=["bare_name", "token"])
def procedure(request, cluster, gateway, other_gateway, start_vm, exit_stack):
    if request.param == "token":
        return TokenProcedure(cluster, start_vm, exit_stack)
    return BareNameProcedure(cluster, start_vm)


@shared_cluster
def test_vm_migrates_back_and_forth_and_its_idle_disk_stays_protected(
        cluster, gateway, other_gateway, start_vm, procedure):
    machine = procedure.start_source(gateway)
    # Nothing is written in the first four migrations. The last stays on its gateway.
    for index, target in enumerate([other_gateway, gateway] * 3 + [gateway]):
        destination = procedure.start_destination(target)
        assert not try_write(target.get_uri("disk"), 0xaa)
        for arguments in ((), INCOMING):
            with pytest.raises(StartError):
                start_vm(target, *arguments)
        assert index < 4 or machine.write(0x10 + index)
        machine.migrate_to(destination)
        assert index < 5 or destination.write(0x20 + index)
        machine.stop(signal.SIGTERM if index % 2 else signal.SIGKILL)
        procedure.finish_migration()
        target.restart()
        cluster.wait_for_roles("disk", "writer")
        for server in (gateway, other_gateway):
            run_tool("qemu-img", "info", server.get_uri("disk"))
            assert not try_write(server.get_uri("disk"), 0xaa)
        machine = destination
    assert machine.write(0x33)


@shared_cluster
@pytest.mark.parametrize("has_source_written", [False, True])
def test_source_writes_until_its_destination_does_and_never_afterwards(
        cluster, gateway, other_gateway, procedure, has_source_written):
    source = procedure.start_source(gateway)
    assert not has_source_written or source.write(0x11)
    destination = procedure.start_destination(other_gateway)
    for server in (gateway, other_gateway):
        server.restart()
        for _ in range(2):
            run_tool("qemu-img", "info", server.get_uri("disk"))
    assert not has_source_written or source.write(0x12)
    source.migrate_to(destination)
    source.resume()
    assert destination.write(0x22)
    destination.kill()
    gateway.restart()
    assert not source.write(0xaa)
    assert cluster.read_byte("disk") == 0x22


@shared_cluster
def test_abandoned_destination_harms_neither_the_source_nor_the_next_attempt(
        cluster, gateway, other_gateway, start_vm, procedure):
    source = procedure.start_source(gateway)
    assert source.write(0x11)
    procedure.start_destination(other_gateway).kill()
    procedure.abandon_migration()
    assert source.write(0x12)
    with pytest.raises(StartError):
        start_vm(other_gateway, *INCOMING)

    abandoned = procedure.start_destination(other_gateway)
    source.migrate_to(abandoned)
    source.resume()
    procedure.abandon_migration()
    gateway.restart()
    assert not abandoned.write(0xaa)
    assert source.write(0x13)
    source.kill()
    source = procedure.start_source(gateway)
    assert source.write(0x14)

    destination = procedure.start_destination(other_gateway)
    assert not abandoned.write(0xaa)
    source.migrate_to(destination)
    assert destination.write(0x22)


def test_migration_survives_a_failover(cluster, gateway, other_gateway, procedure):
    source = procedure.start_source(gateway)
    assert source.write(0x11)
    destination = procedure.start_destination(other_gateway)
    cluster.kill(cluster.get_volume("disk")["primary"])
    assert source.write(0x12)
    source.migrate_to(destination)
    assert destination.write(0x22)


@shared_cluster
def test_detach_if_successor_spares_a_destination_that_has_written(cluster, gateway, other_gateway):
    source_export = gateway.attach_volume()
    export_name = other_gateway.attach_volume("--migrate-from", "vm", name="new")
    with start_qemu(other_gateway, export_name=export_name) as destination:
        assert destination.write(0x22)
        assert "writer" in cluster.run_failing("volume", "detach", "disk", "new", "--if-successor")
        assert destination.write(0x23)
    get_refusal(gateway.get_uri(source_export))
    cluster.run("volume", "fence", "--gateway", other_gateway.name)
    assert "writer" in cluster.run_failing("volume", "detach", "disk", "new", "--if-successor")


@shared_cluster
def test_successor_survives_a_move_of_its_source(cluster, gateway, other_gateway):
    with (start_single_process_proxy(gateway, other_gateway) as proxy,
          start_qemu(proxy, 5, gateway.attach_volume("--preempt")) as source):
        assert source.write(0x11)
        export_name = other_gateway.attach_volume("--migrate-from", "vm", name="new")
        with start_qemu(other_gateway, export_name=export_name) as destination:
            gateway.kill()
            assert source.write(0x12)
            assert destination.write(0x22)
            assert not source.write(0xaa)


@shared_cluster
def test_vm_migrates_from_the_bare_name_to_a_token(cluster, gateway, other_gateway, start_vm):
    source = start_vm(gateway)
    assert source.write(0x11)
    (attachment,) = cluster.get_attachments("disk")
    destination = start_vm(other_gateway, *INCOMING, export_name=other_gateway.attach_volume(
        "--migrate-from", attachment["name"]))
    source.migrate_to(destination)
    source.stop()
    cluster.wait_for_roles("disk", "writer")
    assert destination.write(0x22)


@shared_cluster
def test_permit_admits_one_incoming_process(cluster, gateway, other_gateway, start_vm):
    def is_handover_allowed():
        return cluster.inspect_volume("disk")["is_handover_allowed"]

    cluster.run_failing("volume", "allow-handover", "disk")
    assert "absent" in cluster.run_failing("volume", "allow-handover", "absent")
    source = start_vm(gateway)
    assert source.write(0x11)
    with pytest.raises(StartError, match="buddy volume allow-handover disk"):
        start_vm(other_gateway, *INCOMING)

    assert "positive" in cluster.run_failing("volume", "allow-handover", "disk", "--timeout", "0")
    for options in (["--revoke"], ["--timeout", "1s"]):
        cluster.run("volume", "allow-handover", "disk")
        cluster.run("volume", "allow-handover", "disk", *options)
        wait_until(lambda: not is_handover_allowed(), "the permit has ended")
        with pytest.raises(StartError):
            start_vm(other_gateway, *INCOMING)

    cluster.run("volume", "allow-handover", "disk")
    assert not try_write(other_gateway.get_uri("disk"), 0xaa)
    with start_proxy(other_gateway) as proxy:
        for server, arguments in [(other_gateway, ()), (proxy, INCOMING)]:
            with contextlib.suppress(StartError):
                start_vm(server, *arguments)
    assert is_handover_allowed() and cluster.get_roles("disk") == ["writer"]

    destination = start_vm(other_gateway, *INCOMING, reconnect_seconds=30)
    assert not is_handover_allowed()
    other_gateway.restart()
    source.migrate_to(destination)
    assert destination.write(0x22)


@shared_cluster
def test_revoked_destination_writes_only_after_its_source_has_ended(cluster, gateway,
                                                                    other_gateway, start_vm):
    source = start_vm(gateway, reconnect_seconds=30)
    assert source.write(0x11)
    cluster.run("volume", "allow-handover", "disk")
    destination = start_vm(other_gateway, *INCOMING, reconnect_seconds=30)
    source.migrate_to(destination)
    source.resume()
    cluster.run("volume", "allow-handover", "disk", "--revoke")
    for byte in (0x12, 0x13):
        assert not destination.write(0xaa)
        assert source.write(byte)
        for server in (gateway, other_gateway):
            server.restart()
    source.kill()
    cluster.wait_for_roles("disk", "writer")
    assert destination.write(0x22)


@shared_cluster
def test_unidentified_guest_gets_no_permit(cluster, gateway):
    with start_proxy(gateway) as proxy, start_qemu(proxy) as guest:
        assert guest.write(0x11)
        assert "--migrate-from" in cluster.run_failing("volume", "allow-handover", "disk")
        assert guest.write(0x12)


def test_handover_permit_expires_although_the_volume_fails_over(cluster, disk, gateway, start_vm):
    timeout_seconds = 6
    with start_qemu(gateway, 120) as writer:
        assert writer.write(1)
        cluster.run("volume", "allow-handover", "disk", "--timeout", timeout_seconds)
        time.sleep(timeout_seconds - 1)
        cluster.kill(disk["primary"])
        time.sleep(3)
        assert writer.write(2)
        with pytest.raises(StartError, match="allow-handover"):
            start_vm(gateway, *INCOMING)
