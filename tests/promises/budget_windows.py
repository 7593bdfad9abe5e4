"""The exact peak of each link's fill traffic in a sliding window, relative to its budget.

A capture has the `packets` and `dropped_count` of FillCapture, `servers` (each host's name at each
level) and `budgets`: for each `budget set`, its `start`, its `end` and the `rates` by level.
"""

import collections
import math

LEVELS = ("server", "rack", "zone")
WINDOW_SECONDS = 10
LOWERING_SECONDS = 3


def split_into_links(capture):
    """Returns the sorted (time, bytes) of each (level, name, direction)."""
    links = collections.defaultdict(list)
    for time, length, direction, *hosts in sorted(capture["packets"]):
        source, target = (capture["servers"][host] for host in hosts)
        for level in LEVELS:
            if source[level] != target[level]:
                name = (source if direction == "out" else target)[level]
                links[level, name, direction].append((time, length))
    return links


def find_peak_window(packets):
    """Returns the bytes and the start of the window with the most bytes."""
    peak = (0, 0)
    first_index = total_bytes = 0
    for time, length in packets:
        total_bytes += length
        while packets[first_index][0] <= time - WINDOW_SECONDS:
            total_bytes -= packets[first_index][1]
            first_index += 1
        peak = max(peak, (total_bytes, packets[first_index][0]))
    return peak


def list_peaks(links, budgets):
    """Yields (share of the budget, description) for each link and each rate that it has had.

    A rate applies to every packet but those that a higher one covers, which is from the start of
    its command until LOWERING_SECONDS after the next command.
    """
    ends = [budget["end"] + LOWERING_SECONDS for budget in budgets[1:]] + [math.inf]
    for (level, name, direction), packets in links.items():
        for rate in {budget["rates"][level] for budget in budgets}:
            higher_intervals = [(budget["start"], end) for budget, end in zip(budgets, ends)
                                if budget["rates"][level] > rate]
            peak_bytes, start = find_peak_window(
                [packet for packet in packets
                 if not any(start <= packet[0] < end for start, end in higher_intervals)])
            if peak_bytes:
                share = peak_bytes / (rate * WINDOW_SECONDS) if rate else math.inf
                yield share, (f"{name} {direction} used {share:.2%} of {rate} bytes/s "
                              f"({peak_bytes} bytes) in the 10 s from {start:.2f}")


def list_idle_lowerings(links, budgets):
    """Yields the start of each lowering to rates that the traffic before it already satisfied."""
    for previous, budget in zip(budgets, budgets[1:]):
        start, rates = budget["start"], budget["rates"]
        if any(rates[level] < previous["rates"][level] for level in LEVELS) and not any(
                sum(length for time, length in packets if start - 1 <= time < start) > rates[level]
                for (level, _, _), packets in links.items()):
            yield start
