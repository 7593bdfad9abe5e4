"""Takes snapshots while faults run, and has them read."""

import concurrent.futures
import contextlib
import itertools
import json
import time

from harness import wait_until
from private_network import run_tool
from sector_values import SECTOR_BYTES

SNAPSHOTS_PER_FAULT = 3
MAX_SNAPSHOT_DELAY_SECONDS = 1.5
# Per volume. Others are deleted, so that the stores merge them during the next faults.
KEPT_SNAPSHOT_COUNT = 2


class SnapshotSet:
    def __init__(self, testbed):
        self.testbed = testbed
        self.numbers = itertools.count(1)
        self.names = []  # The existing snapshots, oldest first.
        self.attempts = []  # The futures of take_in_background.

    def find_snapshot(self, name):
        volume, _, short_name = name.partition("@")
        return next((entry for entry in self.testbed.cluster.run_json("snapshot", "list", volume)
                     if entry["name"] == short_name), None)

    def attempt_snapshot(self, volume):
        """Returns the name, the start, and the end unless the command has failed."""
        name, start = f"{volume}@{next(self.numbers)}", time.monotonic()
        result = self.testbed.cluster.run("snapshot", "create", name, check=False)
        return name, start, None if result.returncode else time.monotonic()

    def record_attempt(self, name, start, end, **fields):
        """A failed command may still have created its snapshot."""
        if end is None:
            wait_until(lambda: not (self.find_snapshot(name) or {}).get("is_pending"),
                       f"{name} is not pending")
            if not self.find_snapshot(name):
                return
        self.testbed.operations.append(kind="snapshot", volume=name.partition("@")[0], start=start,
                                       end=end or time.monotonic(), snapshot=name, **fields)
        self.names.append(name)

    def attempt_group(self, volumes):
        """Like attempt_snapshot, but returns a list of names."""
        number, start = next(self.numbers), time.monotonic()
        names = [f"{volume}@{number}" for volume in volumes]
        result = self.testbed.cluster.run("snapshot", "create", *names, check=False)
        return names, start, None if result.returncode else time.monotonic()

    def record_group(self, names, start, end):
        """Returns the names that exist."""
        for name in names:
            self.record_attempt(name, start, end, group=names)
        existing = [name for name in names if name in self.names]
        assert existing in ([], names), f"of the group {names}, only {existing} exist"
        return existing

    def wait_for_background(self):
        concurrent.futures.wait(self.attempts)

    def take_snapshot(self, volume):
        name, start, end = self.attempt_snapshot(volume)
        assert end, f"snapshot create {name} has failed"
        self.record_attempt(name, start, end)
        return name

    @contextlib.contextmanager
    def take_in_background(self, volumes):
        """Takes snapshots at random times of the body, which must end with a healthy cluster."""
        def attempt_after(delay_seconds, volume):
            time.sleep(delay_seconds)
            return self.attempt_snapshot(volume)

        generator = self.testbed.random
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            self.attempts = [executor.submit(attempt_after,
                                             generator.uniform(0, MAX_SNAPSHOT_DELAY_SECONDS),
                                             generator.choice(volumes))
                             for _ in range(SNAPSHOTS_PER_FAULT)]
            yield
        for attempt in self.attempts:
            self.record_attempt(*attempt.result())
        self.read_snapshots([name for name in self.names if name.partition("@")[0] in volumes])
        for volume in volumes:
            names = [name for name in self.names if name.partition("@")[0] == volume]
            for earlier, later in itertools.pairwise(names):
                self.record_changes(earlier, later)
            for name in generator.sample(names, max(len(names) - KEPT_SNAPSHOT_COUNT, 0)):
                self.delete_snapshot(name)

    def delete_snapshot(self, name):
        self.testbed.cluster.run("snapshot", "delete", name)
        self.names.remove(name)

    def read_snapshots(self, names):
        if names:
            self.testbed.run_scans("read-all", (self.testbed.nbd_options, names))

    def read_volume(self, volume):
        """Reads the whole volume without attaching it."""
        name = self.take_snapshot(volume)
        self.read_snapshots([name])
        self.delete_snapshot(name)

    def record_changes(self, earlier, later):
        volume, _, short_name = earlier.partition("@")
        extents = json.loads(run_tool("nbdinfo", f"--map=qemu:dirty-bitmap:{short_name}", "--json",
                                      self.testbed.cluster.get_uri(later)))
        ranges = [[extent["offset"] // SECTOR_BYTES, extent["length"] // SECTOR_BYTES]
                  for extent in extents if extent["type"] == 1]
        now = time.monotonic()
        self.testbed.operations.append(kind="changes", volume=volume, start=now, end=now,
                                       snapshot=later, earlier=earlier, ranges=ranges)
