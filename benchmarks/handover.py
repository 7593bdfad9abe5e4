"""Times handovers between two gateways, and the volume commands."""

import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import nbd  # type: ignore[import]

from harness import (BenchmarkError, Cluster, create_parser, print_figures, run_in_background,
                     run_main, start_cluster, wait_until)

BLOCK_BYTES = 4096
GATEWAY_NAMES = ("gateway-1", "second")
# The writes that the source has in flight when the destination first writes.
SOURCE_QUEUE_DEPTH = 64

Durations = dict[str, list[float]]


@contextmanager
def record_duration(durations: Durations, name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    durations[name].append((time.monotonic() - start_time) * 1000)


def attach_volume(cluster: Cluster, index: int, *options: str) -> str:
    """Returns the URI. The attachments alternate between the gateways."""
    return str(cluster.query("volume", "attach", "disk", "--name", f"vm{index}", "--gateway",
                             GATEWAY_NAMES[index % 2], *options)["uri"])


def open_export(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def hand_over(cluster: Cluster, source: nbd.NBD, index: int, durations: Durations) -> nbd.NBD:
    """Returns the destination."""
    data = index.to_bytes(BLOCK_BYTES, "little")
    with record_duration(durations, "attach"):
        uri = attach_volume(cluster, index, "--migrate-from", f"vm{index - 1}")
    with record_duration(durations, "open"):
        destination = open_export(uri)
    for block in range(1, SOURCE_QUEUE_DEPTH + 1):
        source.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), block * BLOCK_BYTES)
    with record_duration(durations, "first_write"):
        destination.pwrite(data, 0)
    with record_duration(durations, "second_write"):
        destination.pwrite(data, 0)
    try:
        source.pwrite(bytes(BLOCK_BYTES), 0)
    except nbd.Error:
        if destination.pread(BLOCK_BYTES, 0) == data:
            return destination
    raise BenchmarkError(f"the source of handover {index} was not fenced")


def measure_volume(cluster: Cluster, size: int, count: int) -> Durations:
    durations: Durations = defaultdict(list)
    for _ in range(count // 10):
        with record_duration(durations, "create"):
            cluster.create_volume("disk", size)
        with record_duration(durations, "resize"):
            cluster.run("volume", "resize", "disk", "--size", size + BLOCK_BYTES, "--reconnect")
        with record_duration(durations, "delete"):
            cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk", size)
    holder = open_export(attach_volume(cluster, 0))
    for index in range(1, count + 1):
        holder = hand_over(cluster, holder, index, durations)
    holder.shutdown()
    cluster.run("volume", "delete", "disk", "--force")
    return durations


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--count", type=int, default=200, help="handovers per size (default: 200)")
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--servers", 3) as cluster:
        config = cluster.directory / "second-gateway.toml"
        config.write_text(f"{(cluster.directory / 'cluster.toml').read_text()}\n[gateway]\n"
                          "name = 'second'\nlisten = ['unix:second.sock']\nlog_level = 'error'\n")
        with run_in_background(options.buddy, "gateway", "--config", config):
            wait_until((cluster.directory / "second.sock").exists, "second gateway")
            for label, size in (("64m", 64 << 20), ("500g", 500 * 10**9)):
                durations = measure_volume(cluster, size, options.count)
                for name, times in durations.items():
                    print_figures(f"{name}_{label}",
                                  {"p50_ms": statistics.median(times), "max_ms": max(times)})


if __name__ == "__main__":
    run_main(main)
