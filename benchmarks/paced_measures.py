"""The measures of measures.py for the cost of lone 4 KiB writes."""

import argparse
import time

from harness import (GIB, Cluster, CpuMeter, Figures, print_figures, run_fio, run_fio_group,
                     start_cluster)

# With two copies on three servers, each server stores 400 writes per second.
WRITE_RATE = 600
# Lets the checkpoint that a prefill has started finish.
SETTLE_SECONDS = 3


def start_meter(cluster: Cluster) -> CpuMeter:
    return CpuMeter(server=cluster.get_pids("server"), gateway=cluster.get_pids("gateway"))


def print_cost(name: str, meter: CpuMeter, writes: Figures) -> None:
    """`cpu_us` is the CPU time per write in the servers and the gateway."""
    figures = {f"{role}_us": seconds * 1e6 / writes["count"]
               for role, seconds in meter.read_used_seconds().items()}
    figures["cpu_us"] = figures["server_us"] + figures["gateway_us"]
    print_figures(name, figures | writes, "iops", *figures, "p50_ms", "p99_ms")


class PacedBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.seconds: float = options.seconds
        self.time_limit = ("--time_based", f"--runtime={int(self.seconds * 1000)}ms")

    def measure_paced(self) -> None:
        """CPU of three idle servers; then CPU per write and latency at 600 writes/s over NBD"""
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            uri = cluster.create_volume("main", self.options.size_gib * GIB)
            run_fio(uri, "write", "1M", 16)
            time.sleep(SETTLE_SECONDS)
            meter = start_meter(cluster)
            time.sleep(self.seconds)
            print_figures("idle", {
                "core_percent": 100 * meter.read_used_seconds()["server"] / self.seconds})
            meter = start_meter(cluster)
            print_cost("paced", meter, run_fio(uri, "randwrite", "4k", 1, *self.time_limit,
                                               f"--rate_iops={WRITE_RATE}"))
            run_fio(uri, "read", "1M", 16)

    def measure_guests(self) -> None:
        """the same rate at random times from 30 guests, with 150 copies on each server"""
        guest_count = 30
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            cluster.run("volume", "create", "guest", "--count", 225, "--size", "16M")
            uris = [cluster.get_uri(f"guest{index}") for index in range(guest_count)]
            run_fio_group(uris, "write", "1M", 1)
            time.sleep(SETTLE_SECONDS)
            meter = start_meter(cluster)
            print_cost("guests", meter, run_fio_group(
                uris, "randwrite", "4k", 1, *self.time_limit,
                f"--rate_iops={WRITE_RATE // guest_count}", "--rate_process=poisson"))
            run_fio_group(uris, "read", "1M", 1)
