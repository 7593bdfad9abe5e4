"""Running record.py processes."""

import collections
import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

from harness import is_stopped, wait_until
from private_network import get_host_prefix

PROGRESS_TIMEOUT_SECONDS = 15


class Recorder(subprocess.Popen):
    """Runs on `host`, or on the router, in a process group with its QEMU processes."""

    def __init__(self, path, arguments, host=None):
        self.path = path
        self.lock = threading.Lock()
        self.counts = collections.Counter()  # By kind and error.
        self.counted_bytes = 0
        command = [*get_host_prefix(host), sys.executable, Path(__file__).with_name("record.py"),
                   "--output", path, *arguments]
        with open(path.with_name("recorders.log"), "a") as log:
            super().__init__(list(map(str, command)), stdin=subprocess.DEVNULL, stderr=log,
                             process_group=0)

    def update_counts(self):
        """Reads only the new lines, because a standing recorder's file grows to many megabytes."""
        with self.lock, contextlib.suppress(FileNotFoundError), self.path.open("rb") as file:
            file.seek(self.counted_bytes)
            for line in file:
                if not line.endswith(b"\n"):
                    break
                entry = json.loads(line)
                self.counts[entry["kind"], entry.get("error")] += 1
                self.counted_bytes += len(line)
        return list(self.counts.items())

    def count_results(self, kind=None, error=None):
        """Counts the entries of `kind` that have ended with `error`, or successfully."""
        return sum(count for key, count in self.update_counts() if key == (kind or key[0], error))

    def count_failures(self):
        return sum(count for (_, error), count in self.update_counts() if error)


def wait_for_results(recorders, count, **fields):
    """Waits until each recorder has `count` further entries that match count_results(**fields)."""
    for recorder, start in [(recorder, recorder.count_results(**fields)) for recorder in recorders]:
        wait_until(lambda: recorder.count_results(**fields) >= start + count,
                   f"{recorder.path.name} has {count} more entries with {fields}",
                   PROGRESS_TIMEOUT_SECONDS)


def stop_recorders(recorders):
    for recorder in recorders:
        recorder.terminate()
    for recorder in recorders:
        recorder.wait()


@contextlib.contextmanager
def pause_recorders(recorders):
    for recorder in recorders:
        os.killpg(recorder.pid, signal.SIGSTOP)
    try:
        # One thread takes the signal, and the others record replies until it has been scheduled.
        wait_until(lambda: all(is_stopped(recorder.pid) for recorder in recorders),
                   "the recorders have stopped")
        yield
    finally:
        for recorder in recorders:
            os.killpg(recorder.pid, signal.SIGCONT)
