"""The measures of measures.py that time features and a full store through all three interfaces."""

import argparse
import itertools

from harness import GIB, MIB, Cluster, Figures, print_figures, run_fio, start_cluster
from interface_measures import INTERFACES, attach_volumes, get_time_limit
from store_measures import StoreMeter

ROUND_COUNT = 9


def run_load(cluster: Cluster, interface: str, names: list[str], seconds: float,
             *options: object) -> Figures:
    with attach_volumes(cluster, interface, names) as volumes:
        return cluster.run_bench(seconds, *volumes, "--prefilled", *options)


def create_prefilled_volumes(cluster: Cluster, prefix: str, count: int,
                             size_bytes: int) -> list[str]:
    cluster.run("volume", "create", prefix, "--count", count, "--size", size_bytes // MIB * MIB)
    cluster.run_bench(0, "--prefix", prefix, "--count", count, "--prefill", "--verify", "none")
    return [f"{prefix}{index}" for index in range(count)]


class FeatureBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.size_bytes: int = options.size_gib * GIB

    def measure_features(self) -> None:
        """4 KiB requests/s at depth 32: plain, unaligned, with snapshots, on 32 volumes and more"""
        seconds = self.options.seconds
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            def run_interfaces(name: str, names: list[str], *options: object) -> None:
                print_figures(name, {
                    interface: run_load(cluster, interface, names, seconds,
                                        "--queue-depth", 32 // len(names), *options)["iops"]
                    for interface in INTERFACES})

            large = create_prefilled_volumes(cluster, "large", 1, self.size_bytes // 2)
            small = create_prefilled_volumes(cluster, "small", 32, self.size_bytes // 64)
            run_interfaces("plain", large)
            run_interfaces("unaligned", large, "--unaligned-fraction", 1)
            run_interfaces("many_volumes", small)
            for index in range(16):
                cluster.run("snapshot", "create", f"{large[0]}@s{index}")
                cluster.run_bench(0.1, "--volume", large[0], "--prefilled", "--queue-depth", 32)
            run_interfaces("snapshots", large)

            # `buddy bench` sends no trims, and does not accept a parent's data in a clone.
            run_fio(cluster.create_volume("image", self.size_bytes // 2), "write", "1M", 16)
            cluster.run("snapshot", "create", "image@base")
            cluster.run("volume", "clone", "image@base", "clone")
            for name, volume in (("fio_plain", "image"), ("fio_clone", "clone")):
                print_figures(name, {
                    pattern: run_fio(cluster.get_uri(volume), pattern, "4k", 32,
                                     *get_time_limit(seconds), *options)["iops"]
                    for pattern, *options in (("randread",), ("randwrite",),
                                              ("randtrim", "--verify=0"))})

    def measure_endurance(self) -> None:
        """random writes and reads of mixed sizes on 89% full stores, for --sustained-seconds"""
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 2,
                           "--capacity", 4 * self.size_bytes) as cluster:
            usable_bytes = cluster.query("server-admin", "list")[0]["capacity_bytes"]
            names = create_prefilled_volumes(cluster, "v", 8, usable_bytes * 89 // 100 // 8)
            seconds = self.options.sustained_seconds / ROUND_COUNT
            for index, interface in zip(range(ROUND_COUNT), itertools.cycle(INTERFACES)):
                meter = StoreMeter(cluster)
                figures = run_load(cluster, interface, names, seconds, "--queue-depth", 4,
                                   "--pattern", "random", "--profile", "mixed")
                costs = meter.get_counts_per_request(figures["iops"] * seconds)
                print_figures(f"round_{index + 1}_{interface}", figures | costs,
                              "mib_s", "p99_ms", "max_ms", "blocks_moved")
