"""An NBD connection whose requests have a timeout."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness import KIB, SECTOR

TIMEOUT_SECONDS = 60


class TimedExport:
    """Each request's outcome is "ok", the name of an error number, or "timeout"."""

    def __init__(self, cluster, name, timeout_seconds=TIMEOUT_SECONDS):
        self.timeout_seconds = timeout_seconds
        self.handle = cluster.open_export(name)

    def wait_for_reply(self, cookie):
        deadline = time.monotonic() + self.timeout_seconds
        try:
            while not self.handle.aio_command_completed(cookie):
                if time.monotonic() > deadline:
                    return "timeout"
                self.handle.poll(100)
        except nbd.Error as error:
            return error.errno or str(error)
        return "ok"

    def write_data(self, offset, data):
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        return self.wait_for_reply(self.handle.aio_pwrite(buffer, offset))

    def fill_range(self, offset, length, byte, step_bytes=256 * KIB):
        """Stops at the first failure. Returns the last outcome and the acknowledged end offset."""
        for start in range(offset, offset + length, step_bytes):
            outcome = self.write_data(start, byte * min(step_bytes, offset + length - start))
            if outcome != "ok":
                return outcome, start
        return "ok", offset + length

    def trim_range(self, offset, length):
        return self.wait_for_reply(self.handle.aio_trim(length, offset))

    def read_data(self, offset, length):
        """Returns the data, or the outcome of a failure."""
        buffer = nbd.Buffer(length)
        outcome = self.wait_for_reply(self.handle.aio_pread(buffer, offset))
        return bytes(buffer.to_bytearray()) if outcome == "ok" else outcome


def list_stalled_writers(exports, duration_seconds=0):
    """Writes concurrently to the TimedExports in the dictionary, at least once each.

    Returns the keys of those with a write that has failed or timed out.
    """
    deadline = time.monotonic() + duration_seconds

    def has_stalled(export):
        while export.write_data(0, SECTOR) == "ok":
            if time.monotonic() >= deadline:
                return False
            time.sleep(0.05)
        return True

    with ThreadPoolExecutor(len(exports)) as executor:
        outcomes = list(executor.map(has_stalled, exports.values()))
    return [name for name, outcome in zip(exports, outcomes) if outcome]
