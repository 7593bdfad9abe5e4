"""An exact linearizability check of each sector as a register that starts at zero.

A failed write is optional. If it takes effect, it precedes every successful request to the sector
that started after the failure, as the client library documents, and its "deadline" if it has one.
"""

import collections
import math

from sector_values import ZERO_VALUE

Access = collections.namedtuple("Access", "start end is_write value has_failed source deadline "
                                "is_operation", defaults=[math.inf, False])


def split_into_sectors(requests):
    """Returns the accesses of each sector, by ascending start."""
    sectors = collections.defaultdict(list)
    for request in sorted(requests, key=lambda request: request["start"]):
        is_write = request["kind"] != "read"
        has_failed = "error" in request
        if has_failed and not is_write:
            continue
        sector = request["sector"]
        for value, count in request.get("runs") or [(request["value"], request["count"])]:
            end = math.inf if request.get("error") == "unfinished" else request["end"]
            access = Access(request["start"], end, is_write, value, has_failed, request["source"],
                            request.get("deadline", math.inf), "is_operation" in request)
            for index in range(sector, sector + count):
                sectors[index].append(access)
            sector += count
    return sectors


def resolve_failed_writes(accesses):
    """Extends each failed write to its deadline, and omits those whose value nobody read."""
    read_values = {access.value for access in accesses if not access.is_write}
    for access in accesses:
        if not access.has_failed:
            yield access
        elif access.value in read_values:
            next_start = min((other.start for other in accesses
                              if not (other.has_failed or other.is_operation)
                              and other.start > access.end),
                             default=math.inf)
            yield access._replace(end=min(math.nextafter(next_start, 0), access.deadline))


def complete_access(states, pending, index):
    """Returns the states in which access `index` of `pending` has taken effect, or may be skipped.

    A state is the register's value and the indices of the pending accesses that have taken effect.
    """
    results = set()
    visited = set(states)
    stack = list(states)
    while stack:
        value, applied = stack.pop()
        applied = applied.union(other for other, access in pending.items()
                                if not access.is_write and access.value == value)
        if index in applied or pending[index].has_failed:
            results.add((value, applied - {index}))
        if index in applied:
            continue
        for other, access in pending.items():
            if access.is_write and other not in applied:
                if (state := (access.value, applied | {other})) not in visited:
                    visited.add(state)
                    stack.append(state)
    return results


def find_violation(accesses):
    """Describes the first read that no order explains, or returns None."""
    accesses = list(resolve_failed_writes(accesses))
    events = sorted(event for index, access in enumerate(accesses)
                    for event in ((access.start, False, index), (access.end, True, index)))
    states = {(ZERO_VALUE, frozenset())}
    pending = {}
    for _, is_end, index in events:
        access = accesses[index]
        if not is_end:
            pending[index] = access
            continue
        if not (next_states := complete_access(states, pending, index)):
            origin = next((other.source for other in accesses
                           if other.is_write and other.value == access.value), "no recorded write")
            return (f"the read at {access.source} returned {access.value} (from {origin}), "
                    f"expected one of {sorted({value for value, _ in states})}")
        states = next_states
        del pending[index]
    return None


def check_volume(requests):
    """Returns (sector, description) for each distinct history that is not linearizable."""
    violations = []
    previous_accesses = None
    for sector, accesses in sorted(split_into_sectors(requests).items()):
        if accesses != previous_accesses and (violation := find_violation(accesses)):
            violations.append((sector, violation))
        previous_accesses = accesses
    return violations
