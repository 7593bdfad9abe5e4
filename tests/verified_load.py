"""A background NBD writer that remembers what the cluster has acknowledged."""

import concurrent.futures
import contextlib
import json
import random
import subprocess
import threading
import time

import nbd

from harness import MIB, wait_until
from nbd_tools import start_qemu_io, start_tool
from vhost_user import READ, STATUS_OK, WRITE, FrontEnd

BLOCK_BYTES = 4096


class VerifiedLoad:
    """Writes random blocks to the start of each volume in turn, and checks a read after each."""

    def __init__(self, cluster, volume_names, size_bytes=4 * MIB):
        self.cluster = cluster
        self.expected = {name: bytearray(random.randbytes(size_bytes)) for name in volume_names}
        self.write_count = 0
        self.longest_stall_seconds = 0.0
        self.error = None
        # (volume name, offset, data) of a failed write, which may or may not have been applied.
        self.uncertain_block = None
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_load, daemon=True)

    def start(self):
        for name, data in self.expected.items():
            self.cluster.write_volume(name, bytes(data))
        self.thread.start()
        self.wait_for_progress()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, exception_type, *_):
        if exception_type is None:
            self.wait_for_progress()
        self.stop_event.set()
        if exception_type is None:
            self.thread.join()
            assert self.error is None
            self.verify_volumes()

    def wait_for_progress(self):
        """Waits until every volume has acknowledged another write."""
        target_count = self.write_count + len(self.expected) + 1
        wait_until(lambda: self.error or self.write_count >= target_count, "writes succeed")
        assert self.error is None

    def run_load(self):
        try:
            with contextlib.ExitStack() as stack:
                handles = {name: stack.enter_context(self.cluster.connect(name))
                           for name in self.expected}
                while not self.stop_event.wait(0.002):
                    for name, handle in handles.items():
                        self.write_and_read(name, handle)
        except (nbd.Error, AssertionError) as error:
            self.error = error

    def write_and_read(self, name, handle):
        expected = self.expected[name]
        offset, read_offset = (random.randrange(0, len(expected), BLOCK_BYTES) for _ in range(2))
        data = random.randbytes(BLOCK_BYTES)
        start_time = time.monotonic()
        self.uncertain_block = (name, offset, data)
        handle.pwrite(data, offset)
        self.uncertain_block = None
        expected[offset:offset + BLOCK_BYTES] = data
        self.longest_stall_seconds = max(self.longest_stall_seconds, time.monotonic() - start_time)
        expected_block = expected[read_offset:read_offset + BLOCK_BYTES]
        is_equal = handle.pread(BLOCK_BYTES, read_offset) == expected_block
        assert is_equal, f"{name}: wrong data at offset {read_offset}"
        self.write_count += 1

    def verify_volumes(self):
        for name, expected in self.expected.items():
            actual = self.cluster.read_volume(name, len(expected))
            if self.uncertain_block is not None and self.uncertain_block[0] == name:
                _, offset, data = self.uncertain_block
                if actual[offset:offset + BLOCK_BYTES] == data:
                    expected[offset:offset + BLOCK_BYTES] = data
            is_equal = actual == expected
            assert is_equal, f"{name} differs from the acknowledged writes"


def create_volumes(cluster, count, size="64M"):
    """Returns the names of `count` new volumes."""
    cluster.run("volume", "create", "disk", "--count", count, "--size", size)
    return [f"disk{index}" for index in range(count)]


@contextlib.contextmanager
def start_client_programs(cluster):
    """Runs a VerifiedLoad, a verifying fio and a qemu-io, none of which reconnects.

    Yields a function that checks them, and prints the longest stall since its last call.
    """
    for name in ("fio", "qemu"):
        cluster.create_volume(name)
    with VerifiedLoad(cluster, create_volumes(cluster, 6)) as load, start_tool(
            "fio", "--name=jobs", "--ioengine=nbd", f"--uri={cluster.get_uri('fio')}", "--thread",
            "--numjobs=2", "--size=2M", "--offset_increment=2M", "--rw=randwrite", "--iodepth=4",
            "--bsrange=4k-64k", "--rate_iops=100", "--verify=crc32c", "--verify_backlog=32",
            "--verify_fatal=1", "--verify_state_save=0", "--exitall_on_error", "--time_based",
            "--runtime=1h", "--group_reporting", "--output-format=json", stdout=subprocess.PIPE
    ) as fio, start_qemu_io(
            f"driver=nbd,server.type=unix,server.path={cluster.socket},export=qemu") as qemu:
        def check_clients(description):
            load.wait_for_progress()
            byte = qemu.read()
            assert byte == len(descriptions) and qemu.write(byte + 1)
            descriptions.append(description)
            assert fio.poll() is None
            print(f"{description}: longest stall {load.longest_stall_seconds:.2f} s")
            load.longest_stall_seconds = 0.0

        descriptions = []
        yield check_clients
        fio.terminate()
        output = fio.communicate()[0]
        (job,) = json.loads(output[output.index("{"):])["jobs"]
        assert job["error"] == 0 and job["read"]["total_ios"] > 0
        print(f"fio: longest write {job['write']['lat_ns']['max'] / 1e9:.2f} s")


@contextlib.contextmanager
def start_vhost_user_load(socket_path, block_count=16):
    """Writes and reads back batches of blocks, on a connection that must never close."""
    stop_event = threading.Event()

    def run_batch(guest):
        blocks = {index * BLOCK_BYTES: random.randbytes(BLOCK_BYTES)
                  for index in range(block_count)}
        for number in [guest.submit(WRITE, offset, data) for offset, data in blocks.items()]:
            assert guest.wait_for_result(number) == (STATUS_OK, b"")
        reads = [guest.submit(READ, offset, output_bytes=BLOCK_BYTES) for offset in blocks]
        assert [guest.wait_for_result(number) for number in reads] == [
            (STATUS_OK, data) for data in blocks.values()]

    def run_load(guest):
        while not stop_event.wait(0.05):
            run_batch(guest)

    with FrontEnd(socket_path) as guest, concurrent.futures.ThreadPoolExecutor() as pool:
        load = pool.submit(run_load, guest)
        try:
            yield
        finally:
            stop_event.set()
        load.result()
        run_batch(guest)
        assert guest.connection_count == 1
