"""Checks that a client gets nothing while it has no right to its volume.

A "deny" operation is a command that ends the right of one record's client, such as a detach or
the revocation of a key. It applies from its end, plus any `grace_seconds` that the documents
allow. It lasts until the start of a "permit" operation for that record, or for ever.
"""

import collections
import math

Denial = collections.namedtuple("Denial", "operation start end")


def list_denials(history):
    for operation in history.list_operations("deny"):
        end = min((permit["start"] for permit in history.list_operations("permit")
                   if permit["record"] == operation["record"]
                   and permit["start"] > operation["start"]), default=math.inf)
        yield Denial(operation, operation["end"] + operation.get("grace_seconds", 0), end)


def find_final_denials(history):
    """Returns, by record, the first denial that no permit ends."""
    return {denial.operation["record"]: denial
            for denial in sorted(list_denials(history), key=lambda denial: -denial.start)
            if denial.end == math.inf}


def check_access(history):
    """Returns a summary and the violations. A denial that met no attempt proves nothing."""
    violations = []
    causes = collections.Counter()
    attempt_count = 0
    for operation, start, end in list_denials(history):
        causes[operation["cause"]] += 1
        attempts = [entry for entry in history.list_entries(operation["volume"])
                    if entry["header"]["record"] == operation["record"]
                    and entry["end"] > start and entry["start"] < end]
        attempt_count += len(attempts)
        successes = [entry for entry in attempts
                     if "error" not in entry and start < entry["start"] and entry["end"] < end]
        if successes:
            violations.append(f"{operation['volume']}: the {successes[-1]['kind']} at "
                              f"{successes[-1]['source']} began "
                              f"{successes[-1]['start'] - operation['end']:.2f} s after the "
                              f"{operation['cause']}, and succeeded")
        if not attempts:
            violations.append(f"{operation['record']} has no request after its "
                              f"{operation['cause']}")
    return f"{attempt_count} attempts after {dict(causes)}", violations
