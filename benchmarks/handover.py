"""Times handovers between two gateways, and the volume commands; see docs/nbd.md."""

import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd  # type: ignore[import]

from harness import (BenchmarkError, Cluster, create_parser, print_figures, run_in_background,
                     run_main, start_cluster, wait_until)

BLOCK_BYTES = 4096
# The writes that the source has in flight when the destination first writes.
SOURCE_QUEUE_DEPTH = 64

Durations = dict[str, list[float]]


@contextmanager
def record_duration(durations: Durations, name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    durations[name].append((time.monotonic() - start_time) * 1000)


def open_export(socket: Path, export_name: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///{export_name}?socket={socket}")
    return handle


def hand_over(cluster: Cluster, source: nbd.NBD, socket: Path, index: int,
              durations: Durations) -> nbd.NBD:
    """Returns the destination. The tag makes it a new client, although the process is the same."""
    data = index.to_bytes(BLOCK_BYTES, "little")
    with record_duration(durations, "allow_handover"):
        cluster.run("volume", "allow-handover", "disk")
    with record_duration(durations, "open"):
        destination = open_export(socket, f"disk+{index}")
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


def measure_volume(cluster: Cluster, sockets: list[Path], size: int, count: int) -> Durations:
    durations: Durations = defaultdict(list)
    for _ in range(count // 10):
        with record_duration(durations, "create"):
            cluster.create_volume("disk", size)
        with record_duration(durations, "resize"):
            cluster.run("volume", "resize", "disk", "--size", size + BLOCK_BYTES, "--reconnect")
        with record_duration(durations, "delete"):
            cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk", size)
    holder = open_export(sockets[0], f"disk+{size}")
    for index in range(1, count + 1):
        holder = hand_over(cluster, holder, sockets[index % 2], size + index, durations)
    holder.shutdown()
    cluster.run("volume", "delete", "disk")
    return durations


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--count", type=int, default=200, help="handovers per size (default: 200)")
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--servers", 3) as cluster:
        sockets = [cluster.directory / name for name in ("nbd.sock", "second.sock")]
        config = cluster.directory / "second-gateway.toml"
        config.write_text(f"{(cluster.directory / 'cluster.toml').read_text()}\n[gateway]\n"
                          "listen = ['unix:second.sock']\nlog_level = 'error'\n")
        with run_in_background(options.buddy, "gateway", "--config", config):
            wait_until(sockets[1].exists, "second gateway")
            for label, size in (("64m", 64 << 20), ("500g", 500 * 10**9)):
                durations = measure_volume(cluster, sockets, size, options.count)
                for name, times in durations.items():
                    print_figures(f"{name}_{label}",
                                  {"p50_ms": statistics.median(times), "max_ms": max(times)})


if __name__ == "__main__":
    run_main(main)
