"""Estimates the disk space that a run needs on each server host."""

import argparse
import math
import re
from statistics import NormalDist

from buddy_drill.commands import DrillError

from .plan import Plan

# These follow the traffic of docs/bench.md.
RATE_SIGMA = 2
MIXED_REQUEST_BYTES = 28_000
# Cleaning keeps a store's file near this multiple of its data.
FILE_GROWTH_FACTOR = 1.5
# Even an empty store allocates 78 MiB, mostly as the reserve for its partners' tails.
STORE_OVERHEAD_BYTES = 96 * 2**20


def parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d+)([KMGT]?)", text.upper())
    if match is None:
        raise DrillError(f"a size is {text!r}, expected an integer with K, M, G or T, such as 64M")
    return int(match[1]) << 10 * " KMGT".index(match[2] or " ")


def compute_write_rate(plan: Plan) -> float:
    """Returns the bytes per second of all volumes. A closed loop has no limit."""
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--profile", default="small")
    parser.add_argument("--block-size", default="4K")
    parser.add_argument("--write-fraction", type=float, default=0.75)
    parser.add_argument("--queue-depth", type=int, default=0)
    load, _ = parser.parse_known_args(plan.load_arguments)
    if load.queue_depth > 0:
        return math.inf
    request_bytes = MIXED_REQUEST_BYTES if load.profile == "mixed" else parse_size(load.block_size)
    return float(plan.rate * load.write_fraction * request_bytes)


def estimate_host_bytes(plan: Plan, server_host_count: int, server_count: int) -> float:
    """Assumes that no block is written twice until a volume has filled its working set."""
    volume_bytes = parse_size(plan.volume_size)
    working_set_bytes = min(parse_size(plan.working_set) or volume_bytes, volume_bytes)
    quantiles = ((index + 0.5) / plan.volume_count for index in range(plan.volume_count))
    weights = [math.exp(NormalDist(0, RATE_SIGMA).inv_cdf(quantile)) for quantile in quantiles]
    rate_per_weight = compute_write_rate(plan) / sum(weights)

    def count_distinct_bytes(seconds: float) -> float:
        return sum(min(weight * rate_per_weight * seconds, working_set_bytes) for weight in weights)

    data_bytes = 2 * (
        count_distinct_bytes(plan.duration) + plan.tenant_volume_count * working_set_bytes
    )
    if cut_period := plan.get_cut_period():
        # Two thirds of the hosts have the temporary buddies of two thirds of the volumes.
        data_bytes += count_distinct_bytes(cut_period[1] - cut_period[0])
    total_bytes = FILE_GROWTH_FACTOR * data_bytes + server_count * STORE_OVERHEAD_BYTES
    return total_bytes / server_host_count


def check_free_space(needed_bytes: float, free_bytes: int) -> None:
    if needed_bytes > free_bytes:
        raise DrillError(
            f"the run needs about {needed_bytes / 1e9:.1f} GB on each server host, but this one has"
            f" {free_bytes / 1e9:.1f} GB free; lower --working-set, and check it with `estimate`"
        )
