"""Merges the records of record.py and operations.py."""

import bisect
import collections
import gc
import gzip
import json
import math
from pathlib import Path

from access import find_final_denials


def is_acknowledged_write(request):
    return request["kind"] != "read" and "error" not in request


def are_competing(first_header, second_header):
    return first_header["client"] != second_header["client"] and not (
        first_header.get("is_shared") and second_header.get("is_shared"))


class History:
    """The merged records, in Unix time. Records of one machine share one clock offset."""

    def __init__(self, paths):
        self.attaches = collections.defaultdict(list)
        self.requests = {}
        self.samples = []
        self.operations = []
        self.truncated_paths = []
        self.clock_offsets = {}
        gc.disable()  # Its passes over millions of entries would take longer than the parser.
        try:
            for path in paths:
                self.add_record(Path(path))
        finally:
            gc.enable()
        for volume in self.requests:
            self.postpone_standby_attaches(volume)
        self.final_denials = find_final_denials(self)

    def add_record(self, path):
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
            header, *entries = (json.loads(line) for line in file if line.endswith("\n"))
        if entries and entries[-1]["kind"] == "footer":
            entries.pop()
        else:
            self.truncated_paths.append(path)
        header["record"] = path.name.removesuffix(".gz")
        offset = self.clock_offsets.setdefault(header["clock"], header["unix_offset"])
        for volume in header["volumes"]:
            self.requests.setdefault(volume, [])
        for line_number, entry in enumerate(entries, 2):
            entry.update(start=entry["start"] + offset, end=entry["end"] + offset, header=header,
                         source=f"{path.name}:{line_number}")
            if entry["kind"] == "sample":
                self.samples.append(entry)
            elif header["mode"] == "operations":
                self.operations.append(entry)
            else:
                table = self.attaches if entry["kind"] == "attach" else self.requests
                table[entry["volume"]].append(entry)

    def postpone_standby_attaches(self, volume):
        """A standby takes the volume with its first write, and never if it has none."""
        for attach in self.attaches[volume]:
            if attach["header"].get("is_standby") and "session" in attach:
                attach["takeover_end"] = min(
                    (request["end"] for request in self.requests[volume]
                     if request["session"] == attach["session"] and is_acknowledged_write(request)),
                    default=math.inf)

    def find_fencing_writes(self, volume):
        """Returns, by session, the first write of another client that follows its attach."""
        writes = sorted(filter(is_acknowledged_write, self.requests[volume]),
                        key=lambda write: write["start"])
        starts = [write["start"] for write in writes]
        fencing_writes = {}
        for attach in self.attaches[volume]:
            later_writes = writes[bisect.bisect(starts, attach.get("takeover_end", attach["end"])):]
            if "session" in attach and (write := min(
                    (write for write in later_writes
                     if are_competing(write["header"], attach["header"])),
                    key=lambda write: write["end"], default=None)):
                fencing_writes[attach["session"]] = write
        return fencing_writes

    def list_operations(self, kind):
        return [operation for operation in self.operations if operation["kind"] == kind]

    def list_entries(self, volume):
        return sorted(self.attaches[volume] + self.requests[volume],
                      key=lambda entry: entry["start"])
