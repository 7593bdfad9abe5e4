"""Relates the reads of snapshots to the histories of their volumes.

A snapshot counts as one read of its whole volume, and a clone or a rollback as one write of the
snapshot's content. That read begins no earlier than the newest write that it contains, so the
linearizability check also requires every write that was acknowledged before that one began.
For the snapshots of a group, that is the newest write that any of them contains.
"""

import itertools

from sector_values import SECTOR_BYTES


def list_sector_values(read):
    values = (value for value, count in read["runs"] for _ in range(count))
    return enumerate(values, read["sector"])


def merge_reads(history, name, violations):
    """Returns the value of each sector of the snapshot, or None if one was never read."""
    values = {}
    for read in history.requests.get(name, []):
        changed = [sector for sector, value in (list_sector_values(read) if "runs" in read else [])
                   if values.setdefault(sector, value) != value]
        if changed:
            violations.append(f"{name}: sector {changed[0]} has changed at {read['source']}")
    size_bytes = max((attach.get("size", 0) for attach in history.attaches[name]), default=0)
    if not values or len(values) != size_bytes // SECTOR_BYTES:
        violations.append(f"{name} was not read completely")
        return None
    return [values[sector] for sector in range(len(values))]


def convert_to_request(operation, kind, values):
    runs = [[value, len(list(run))] for value, run in itertools.groupby(values)]
    return operation | {"kind": kind, "sector": 0, "count": len(values), "runs": runs,
                        "session": None, "is_operation": True}


def convert_to_read(history, operation, contents):
    values = contents[operation["snapshot"]]
    starts = []
    for name in operation.get("group", [operation["snapshot"]]):
        contained = set(contents[name] or []) - {0}
        starts += [request["start"] for request in history.requests[name.partition("@")[0]]
                   if request.get("value") in contained]
    start = min(max([operation["start"], *starts]), operation["end"])
    return convert_to_request(operation, "read", values) | {"start": start}


def find_unlisted_change(operation, earlier_values, values):
    """Returns a sector that differs, and is in none of the operation's changed ranges."""
    listed = {sector for first, count in operation["ranges"]
              for sector in range(first, first + count)}
    return next((sector for sector, (old, new) in enumerate(zip(earlier_values, values))
                 if old != new and sector not in listed), None)


def apply_snapshots(history):
    """Replaces the snapshots' reads in `history` with requests to their volumes.

    Returns a summary, and the violations that concern only the snapshots.
    """
    violations = []
    contents = {operation["snapshot"]: merge_reads(history, operation["snapshot"], violations)
                for operation in history.list_operations("snapshot")}
    read_count = sum(len(history.requests.get(name, [])) for name in contents)
    for operation in history.operations:
        if not (values := contents.get(operation.get("snapshot"))):
            continue
        requests = history.requests.setdefault(operation["volume"], [])
        if operation["kind"] == "snapshot":
            requests.append(convert_to_read(history, operation, contents))
        elif operation["kind"] in ("clone", "rollback"):
            requests.append(convert_to_request(operation, "write", values))
        elif (sector := find_unlisted_change(operation, contents[operation["earlier"]] or [],
                                             values)) is not None:
            violations.append(f"{operation['snapshot']}: the changes since {operation['earlier']} "
                              f"lack sector {sector}")
    for name in contents:
        history.requests.pop(name, None)
    counts = {kind: len(history.list_operations(kind))
              for kind in ("snapshot", "changes", "clone", "rollback")}
    counts["group"] = len({tuple(operation["group"]) for operation in history.operations
                           if "group" in operation})
    return f"{read_count} reads after {counts}", violations
