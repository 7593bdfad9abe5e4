"""What a guest can rely on through NBD and through vhost-user-blk alike."""

import contextlib
import random
import time

import pytest

from gateways import Gateway
from guest_disks import NbdDisk, VhostUserDisk, wait_for_used_bytes
from harness import KIB, MIB

BLOCK = 4 * KIB
SECTOR = 512
shared_cluster = pytest.mark.shared_cluster


@pytest.fixture(params=[NbdDisk, VhostUserDisk], ids=["nbd", "vhost_user"])
def open_disk(request, exit_stack):
    """Attaches `disk` at a gateway, with the options of `volume attach`."""
    return lambda *arguments, **options: exit_stack.enter_context(
        request.param(*arguments, **options))


def make_block(byte):
    return bytes([byte]) * BLOCK


def start_random_requests(disk, model, generator, count):
    """Updates `model`, and returns each request with its expected outcome."""
    expected = {}
    for _ in range(count):
        length = generator.choice([1, 3, 8, 8, 64, 300]) * SECTOR
        offset = generator.randrange((len(model) - length) // SECTOR + 1) * SECTOR
        operation = generator.choice(["read", "read", "write", "write", "discard", "zero", "flush"])
        if operation == "read":
            expected[disk.start_read(offset, length)] = bytes(model[offset:offset + length])
        elif operation == "flush":
            expected[disk.start_flush()] = b""
        else:
            data = generator.randbytes(length) if operation == "write" else bytes(length)
            model[offset:offset + length] = data
            expected[disk.start_write(offset, data) if operation == "write"
                     else disk.start_discard(offset, length) if operation == "discard"
                     else disk.start_zeroing(offset, length, generator.random() < 0.5)] = b""
    return expected


@shared_cluster
def test_overlapping_requests_take_effect_in_their_order(cluster, gateway, open_disk):
    disk, model, generator = open_disk(gateway), bytearray(MIB), random.Random(1)
    for _ in range(10):
        for request, outcome in start_random_requests(disk, model, generator, 100).items():
            assert disk.finish(request) == outcome
    assert cluster.read_volume("disk", len(model)) == model


@shared_cluster
def test_zeroing_stores_or_frees_blocks_as_the_guest_asks(cluster, gateway, open_disk):
    disk = open_disk(gateway)
    assert disk.finish(disk.start_zeroing(0, 8 * MIB, may_unmap=False)) == b""
    assert disk.finish(disk.start_zeroing(0, MIB, may_unmap=True)) == b""
    assert disk.finish(disk.start_discard(MIB, 2 * MIB)) == b""
    wait_for_used_bytes(cluster, 5 * MIB)


@shared_cluster
def test_requests_beyond_the_end_fail_and_change_nothing(gateway, open_disk):
    disk = open_disk(gateway)
    last_block = disk.get_size() - BLOCK
    assert last_block == 64 * MIB - BLOCK
    assert disk.write(last_block, make_block(1))
    assert not disk.write(last_block + SECTOR, make_block(2))
    assert disk.finish(disk.start_discard(last_block, 2 * BLOCK)) is None
    assert disk.read(last_block + SECTOR, BLOCK) is None
    assert disk.read(last_block, BLOCK) == make_block(1)


@shared_cluster
def test_read_only_attachment_follows_the_writer_and_changes_nothing(gateway, open_disk):
    writer, reader = open_disk(gateway), open_disk(gateway, "--read-only", name="reader")
    assert (writer.is_read_only(), reader.is_read_only()) == (False, True)
    assert writer.write(0, make_block(1))
    assert not reader.write(0, make_block(2))
    assert reader.finish(reader.start_discard(0, BLOCK)) is None
    assert reader.read(0, BLOCK) == make_block(1)


@shared_cluster
def test_limit_bounds_a_deep_queue(cluster, gateway, open_disk):
    cluster.run("volume", "limit", "disk", "--iops", 100)
    disk = open_disk(gateway)
    start_time = time.monotonic()
    requests = [disk.start_write(2 * index * BLOCK, make_block(index)) for index in range(150)]
    assert all(disk.finish(request) == b"" for request in requests)
    assert time.monotonic() - start_time > 1


@shared_cluster
def test_long_zeroing_of_a_limited_volume_delays_no_reader(cluster, gateway, open_disk):
    cluster.run("volume", "limit", "disk", "--bandwidth", "256K")
    writer = open_disk(gateway)
    zeroing = writer.start_zeroing(0, 60 * MIB, may_unmap=False)  # This takes four minutes.
    assert not writer.wait_for(zeroing, 0.3)
    assert open_disk(gateway, "--read-only", name="reader").read(0, BLOCK) == bytes(BLOCK)
    cluster.run("volume", "limit", "disk", "--bandwidth", "0")
    assert writer.finish(zeroing) == b""


@shared_cluster
@pytest.mark.parametrize("is_gateway_paused", [False, True])
def test_stale_guest_never_writes_after_a_replacement(cluster, gateway, other_gateway, open_disk,
                                                      is_gateway_paused):
    stale = open_disk(gateway)
    assert stale.write(0, make_block(1))
    with gateway.pause() if is_gateway_paused else contextlib.nullcontext():
        current = open_disk(other_gateway, "--replace", "vm")
        assert current.write(0, make_block(2))
        late_write = stale.start_write(0, make_block(3))
    assert stale.finish(late_write) is None
    assert stale.read(0, BLOCK) is None
    cluster.run("volume", "detach", "disk", "vm")
    assert not current.write(0, make_block(4))
    assert not stale.write(0, make_block(5))
    assert cluster.read_byte("disk") == 2


@shared_cluster
def test_source_writes_until_its_destination_does(cluster, gateway, other_gateway, open_disk):
    source = open_disk(gateway)
    destination = open_disk(other_gateway, "--migrate-from", "vm", name="next")
    assert source.write(0, make_block(1))
    assert destination.read(0, BLOCK) == make_block(1)
    assert source.write(0, make_block(2))
    assert destination.write(0, make_block(3))
    assert not source.write(0, make_block(4))
    assert cluster.read_byte("disk") == 3


@shared_cluster
@pytest.mark.parametrize("stop_method", ["kill", "stop", "replace"])
def test_no_request_is_lost_in_gateway_restarts(cluster, gateway, open_disk, stop_method):
    disk = open_disk(gateway)
    for byte in range(1, 6):
        # The reads of holes finish before the writes that precede them.
        writes, reads = zip(*((disk.start_write(2 * index * BLOCK, make_block(byte)),
                               disk.start_read(32 * MIB, BLOCK)) for index in range(60)))
        assert disk.finish(reads[0]) == bytes(BLOCK)
        getattr(gateway, stop_method)()
        if stop_method != "replace":
            gateway.start()
        assert all(disk.finish(request) == b"" for request in writes)
        assert all(disk.finish(request) == bytes(BLOCK) for request in reads[1:])
        assert disk.read(0, 120 * BLOCK) == (make_block(byte) + bytes(BLOCK)) * 60


def test_guest_sees_no_error_in_an_outage_or_without_the_control_plane(cluster, disk, exit_stack,
                                                                       open_disk):
    cluster.wait_until_healthy()
    members = [cluster.get_volume("disk")[role] for role in ("primary", "buddy")]
    gateway = exit_stack.enter_context(Gateway(cluster, io_timeout="1s"))
    guest = open_disk(gateway)
    assert guest.write(0, make_block(1))
    cluster.pause(*members)
    delayed_write = guest.start_write(0, make_block(2))
    assert not guest.wait_for(delayed_write, 2)
    cluster.resume(members[1])
    assert guest.finish(delayed_write) == b""
    assert guest.write(0, make_block(3))
    cluster.resume(members[0])
    cluster.wait_until_healthy()
    assert guest.read(0, BLOCK) == make_block(3)

    cluster.kill(*cluster.get_processes("controller"), *cluster.get_processes("etcd"))
    gateway.restart()
    assert guest.write(BLOCK, make_block(4))
    assert guest.read(0, 2 * BLOCK) == make_block(3) + make_block(4)
