"""QEMU discards the dirty log of a vhost-user disk whose gateway stops during a live migration."""

import copy
import struct
import time

import pytest

from harness import GIB, KIB, MIB, wait_until
from known_bugs import check_known_bug, known_bug
from scripted_guest import ScriptedGuest
from vhost_user import STATUS_IO_ERROR, STATUS_OK, WRITE, attach_socket

pytestmark = pytest.mark.shared_cluster
DATA = b"\x5a" * (64 * KIB)
BUFFER, OTHER_BUFFER, MEMORY_BYTES = 2 * MIB, 3 * MIB, 64 * MIB
CONFIGURATION_INTERRUPT = 2


class Migration:
    def __init__(self, cluster, gateways, directory, stack, prepare_source=lambda _: None):
        cluster.write_volume("disk", DATA)
        cluster.wait_for_roles("disk")
        self.uri = f"unix:{directory}/migration"
        self.source = ScriptedGuest(stack, directory / "source",
                                    attach_socket(cluster, gateways[0].name))
        self.source.start_driver()
        self.source.read_disk(0, OTHER_BUFFER, 512)
        # Pages of zeros would migrate at once.
        self.source.run_command(f"memset {BUFFER:#x} {MEMORY_BYTES - BUFFER} 0x11")
        prepare_source(self.source)
        self.destination = ScriptedGuest(
            stack, directory / "destination",
            attach_socket(cluster, gateways[1].name, "--migrate-from", "vm", name="vm-b"),
            "-incoming", self.uri)

    def limit_bandwidth(self, bytes_per_second):
        self.source.monitor.execute("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})

    def wait_for_buffer(self):
        def get_sent_bytes():
            return self.source.monitor.execute("query-migrate").get("ram", {}).get("transferred", 0)

        wait_until(lambda: get_sent_bytes() > MIB, "QEMU has sent the buffer")

    def start(self):
        self.limit_bandwidth(MIB)
        self.source.monitor.execute("migrate", uri=self.uri)
        self.wait_for_buffer()

    def finish(self):
        """Returns the status of the destination's first request."""
        self.limit_bandwidth(GIB)
        wait_until(lambda: self.destination.monitor.execute("query-status")["running"],
                   "the destination runs")
        self.destination.request_count = self.source.request_count
        self.destination.submit_read(0, OTHER_BUFFER, 512)
        return self.destination.wait_for_status(60)


@pytest.fixture
def migration(cluster, gateway, other_gateway, scratch_directory, exit_stack):
    return Migration(cluster, [gateway, other_gateway], scratch_directory, exit_stack)


def test_read_data_survives_a_restart_of_the_source_gateway(migration, gateway):
    migration.start()
    migration.source.read_disk(0, BUFFER, len(DATA))
    gateway.restart()
    migration.source.read_disk(0, OTHER_BUFFER, 512)
    assert migration.finish() == STATUS_OK
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)


def test_destination_refuses_if_the_source_gateway_stays_down(cluster, migration, gateway):
    migration.start()
    migration.source.read_disk(0, BUFFER, len(DATA))
    gateway.kill()
    assert migration.finish() == STATUS_IO_ERROR
    cluster.run("volume", "detach", "disk", "vm-b", "--if-successor")


def test_guest_leaves_a_gateway_that_was_down_before_the_migration(migration, gateway):
    migration.source.read_disk(0, BUFFER, len(DATA))
    gateway.kill()
    migration.start()
    assert migration.finish() == STATUS_OK
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)


def get_second_disk_arguments(path):
    return ["-chardev", f"socket,id=second,path={path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=second,num-queues=1,addr=5"]


def create_second_driver(guest):
    driver = copy.copy(guest)
    driver.IO_BASE += 0x100
    for name in ("DESCRIPTOR_TABLE", "AVAILABLE_RING", "USED_RING", "HEADER"):
        setattr(driver, name, getattr(guest, name) + 64 * KIB)
    driver.request_count = 0
    return driver


def start_second_driver(driver):
    for register, value in ((0x10, driver.IO_BASE), (0x04, 5)):
        driver.run_command(f"outl 0xcf8 {0x80000000 | 5 << 11 | register:#x}")
        driver.run_command(f"outl 0xcfc {value:#x}")
    driver.run_command(f"outb {driver.IO_BASE + 18:#x} 3")
    driver.run_command(f"outl {driver.IO_BASE + 4:#x} {1 << 29:#x}")
    driver.run_command(f"outl {driver.IO_BASE + 8:#x} {driver.DESCRIPTOR_TABLE >> 12:#x}")
    driver.run_command(f"outb {driver.IO_BASE + 18:#x} 7")


def write_disk(driver, address, size_bytes):
    """Returns the request's status."""
    driver.write_memory(driver.HEADER, struct.pack("<I4xQB", WRITE, 0, 0xff))
    driver.write_memory(driver.DESCRIPTOR_TABLE, struct.pack(
        "<" + "QIHH" * 3, driver.HEADER, 16, 1, 1, address, size_bytes, 1, 2,
        driver.HEADER + 16, 1, 2, 0))
    driver.request_count += 1
    driver.run_command(f"writew {driver.AVAILABLE_RING + 2:#x} {driver.request_count}")
    driver.run_command(f"outw {driver.IO_BASE + 16:#x} 0")
    return driver.wait_for_status()


@pytest.mark.parametrize("is_gateway_killed", [False, True])
def test_destination_refuses_every_disk_of_a_guest_with_outdated_memory(
        cluster, gateway, other_gateway, scratch_directory, exit_stack, is_gateway_killed):
    cluster.create_volume("copy")
    cluster.write_volume("disk", DATA)
    cluster.wait_for_roles("disk")
    uri = f"unix:{scratch_directory}/migration"
    source = ScriptedGuest(
        exit_stack, scratch_directory / "source", attach_socket(cluster, gateway.name),
        *get_second_disk_arguments(attach_socket(cluster, gateway.name, volume_name="copy")))
    source.start_driver()
    start_second_driver(create_second_driver(source))
    source.run_command(f"memset {BUFFER:#x} {MEMORY_BYTES - BUFFER} 0x11")
    paths = [attach_socket(cluster, other_gateway.name, "--migrate-from", "vm", name="vm-b",
                           volume_name=name) for name in ("disk", "copy")]
    destination = ScriptedGuest(exit_stack, scratch_directory / "destination", paths[0],
                                *get_second_disk_arguments(paths[1]), "-incoming", uri)

    source.monitor.execute("migrate-set-parameters", **{"max-bandwidth": MIB})
    source.monitor.execute("migrate", uri=uri)
    wait_until(lambda: source.monitor.execute("query-migrate").get("ram", {})
               .get("transferred", 0) > MIB, "QEMU has sent the buffer")
    source.read_disk(0, BUFFER, len(DATA))
    if is_gateway_killed:
        gateway.kill()
    source.monitor.execute("migrate-set-parameters", **{"max-bandwidth": GIB})
    wait_until(lambda: destination.monitor.execute("query-status")["running"],
               "the destination runs")

    second_driver = create_second_driver(destination)
    expected = (STATUS_IO_ERROR, {0}) if is_gateway_killed else (STATUS_OK, set(DATA))
    for _ in range(2):
        status = write_disk(second_driver, BUFFER, len(DATA))
        assert (status, set(cluster.read_volume("copy", len(DATA)))) == expected
        other_gateway.restart()


@pytest.mark.parametrize("bytes_per_second", [16 * MIB, pytest.param(GIB, marks=known_bug(
    "the migration ends before the gateway sees its log consumed", is_intermittent=True))])
def test_paused_guest_migrates_after_its_gateway_has_returned(cluster, migration, gateway,
                                                              bytes_per_second):
    def get_generations():
        return [entry["generation"] for entry in cluster.get_attachments("disk")]

    source, destination = migration.source, migration.destination
    migration.start()
    source.read_disk(0, BUFFER, len(DATA))
    gateway.kill()
    time.sleep(0.5)  # QEMU must handle the disconnect while the guest runs.
    source.monitor.execute("stop")
    generations = get_generations()
    gateway.start()
    wait_until(lambda: get_generations() != generations, "QEMU has started the queue again")
    migration.limit_bandwidth(bytes_per_second)
    wait_until(lambda: destination.monitor.execute("query-status")["status"] == "paused",
               "the guest has arrived")
    destination.monitor.execute("cont")
    status = migration.finish()
    assert set(destination.read_memory(BUFFER, len(DATA))) == set(DATA)
    with check_known_bug():
        assert status == STATUS_OK


@known_bug("the guest's memory does not tell a repeated migration from a continued one")
def test_guest_leaves_a_dead_gateway_after_a_cancelled_migration(migration, gateway):
    monitor = migration.source.monitor
    migration.limit_bandwidth(MIB)
    monitor.execute("migrate", uri="exec:cat > /dev/null")
    migration.wait_for_buffer()
    migration.source.read_disk(0, BUFFER, len(DATA))
    gateway.kill()
    monitor.execute("migrate_cancel")
    wait_until(lambda: monitor.execute("query-migrate")["status"] == "cancelled", "it is cancelled")
    migration.start()
    status = migration.finish()
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)
    with check_known_bug():
        assert status == STATUS_OK


@known_bug("QEMU 7.2 ignores the announcement of a size that it has read", is_intermittent=True)
def test_guest_learns_of_a_resize_during_its_migration(cluster, gateway, other_gateway,
                                                       scratch_directory, exit_stack):
    def resize_paused_guest(source):
        source.monitor.execute("stop")
        cluster.run("volume", "resize", "disk", "--size", "128M")

    migration = Migration(cluster, [gateway, other_gateway], scratch_directory, exit_stack,
                          resize_paused_guest)
    destination = migration.destination
    migration.source.monitor.execute("migrate", uri=migration.uri)
    wait_until(lambda: destination.monitor.execute("query-status")["status"] == "paused",
               "the guest has arrived")
    destination.monitor.execute("cont")
    time.sleep(2)
    interrupt_status = int(destination.run_command(f"inb {destination.IO_BASE + 19:#x}"), 16)
    with check_known_bug():
        assert interrupt_status & CONFIGURATION_INTERRUPT
