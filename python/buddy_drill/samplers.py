"""Records the cluster's status and the fill-port counters, as one JSON object per line."""

import json
import math
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from .commands import AdminClient, Document, DrillError

STATUS_TIMEOUT_SECONDS = 10


def record_samples(
    path: Path,
    read_sample: Callable[[], Document],
    interval_seconds: float,
    stop_event: threading.Event,
) -> None:
    """Samples at multiples of the interval in Unix time, so that several machines agree."""
    with path.open("w", buffering=1) as file:
        while not stop_event.wait(interval_seconds - time.time() % interval_seconds):
            start_time = math.floor(time.time() * 1000) / 1000
            sample = read_sample()
            times = {"start_time": start_time, "end_time": math.ceil(time.time() * 1000) / 1000}
            file.write(json.dumps(times | sample, separators=(",", ":")) + "\n")


def read_status(admin: AdminClient) -> Document:
    """Returns the figures that the report needs, or {"error": message}."""
    try:
        status = admin.query_json("status", timeout_seconds=STATUS_TIMEOUT_SECONDS)
    except DrillError as error:
        return {"error": str(error)}
    # The sums would lack that cell's share.
    if unknown_cells := [cell["cell"] for cell in status.get("cells", []) if not cell["is_known"]]:
        return {"error": f"no answer from the cells {unknown_cells}"}
    sample: Document = {"unknown": status["unknown_volume_count"]}  # Included in "degraded".
    for section, keys in {
        "volumes": ("healthy", "degraded", "unavailable"),
        "recopy": ("replay_bytes", "full_copy_bytes"),
        "fleet": ("capacity_bytes", "used_bytes", "free_bytes"),
        "control": ("leader", "term", "partner_request_count", "commit_count", "append_count"),
        "budget": ("server_bytes_per_second", "rack_bytes_per_second", "zone_bytes_per_second"),
    }.items():
        sample |= {key: status[section][key] for key in keys}
    for key in ("replacement_count", "renewal_count"):
        sample[key] = sum(counts[key] for counts in status["control"]["causes"])
    return sample


def read_unhealthy_volumes(admin: AdminClient) -> Document:
    """Returns {"unhealthy": names}, or {"error": message}."""
    try:
        volumes = admin.query_json("volume", "list", timeout_seconds=STATUS_TIMEOUT_SECONDS)
    except DrillError as error:
        return {"error": str(error)}
    return {"unhealthy": [volume["name"] for volume in volumes if volume["state"] != "healthy"]}


def is_healthy(sample: Document) -> bool:
    return "error" not in sample and sample["degraded"] + sample["unavailable"] == 0


class LinkSampler:
    """Turns cumulative link counters into the increments since the previous sample."""

    def __init__(self, read_totals: Callable[[], Counter[str]]) -> None:
        self._read_totals = read_totals
        self._totals = read_totals()

    def read_increments(self) -> Document:
        previous_totals, self._totals = self._totals, self._read_totals()
        return {"bytes": self._totals - previous_totals}
