"""An NBD load that keeps a fixed number of sequential writes outstanding."""

import itertools
import time

import nbd

STALL_BOUND_SECONDS = 5


class QueuedWriter:
    def __init__(self, handle, queue_depth, request_bytes):
        self.handle, self.queue_depth = handle, queue_depth
        self.buffer = nbd.Buffer.from_bytearray(bytearray(b"w" * request_bytes))
        self.offsets = itertools.cycle(range(0, handle.get_size(), request_bytes))
        self.start_times = {}  # By cookie, the oldest first.

    def measure_longest_write(self, duration_seconds):
        """Returns seconds. Ends early once a write has exceeded the stall bound."""
        deadline, longest_seconds = time.monotonic() + duration_seconds, 0
        while time.monotonic() < deadline and longest_seconds <= STALL_BOUND_SECONDS:
            while len(self.start_times) < self.queue_depth:
                cookie = self.handle.aio_pwrite(self.buffer, next(self.offsets))
                self.start_times[cookie] = time.monotonic()
            self.handle.poll(50)
            longest_seconds = max(longest_seconds,
                                  time.monotonic() - next(iter(self.start_times.values())))
            self.start_times = {cookie: start_time
                                for cookie, start_time in self.start_times.items()
                                if not self.handle.aio_command_completed(cookie)}
        return longest_seconds
