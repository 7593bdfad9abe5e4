"""The measures of full, aged and large stores. With two servers, both hold every volume."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

from harness import (GIB, MIB, Cluster, Figures, build_fio_command, parse_fio_output,
                     print_figures, run_command, run_fio, start_cluster)

BLOCK_BYTES = 4096
SERVERS = ("server-1", "server-2")
SERVER = SERVERS[0]
LARGE_VOLUME_BYTES = 465 * GIB
RANDOM_WRITES = ("--pattern", "random", "--write-fraction", 1)


class StoreMeter:
    """Reports both servers' device traffic since the construction."""

    COUNTERS = {"blocks_read": ("read_bytes", BLOCK_BYTES),
                "blocks_written": ("written_bytes", BLOCK_BYTES),
                "blocks_moved": ("cleaner_moved_bytes", BLOCK_BYTES), "flushes": ("flushes", 1)}

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.start_counts = self.read_counters()

    def read_counters(self) -> Figures:
        return {key: sum(self.cluster.read_metric(server, f"buddy_store_{name}_total")
                         for server in SERVERS) / unit
                for key, (name, unit) in self.COUNTERS.items()}

    def get_counts_per_request(self, request_count: float) -> Figures:
        """A write counts as two requests, one for each copy."""
        return {key: (count - self.start_counts[key]) / request_count
                for key, count in self.read_counters().items()}


class StoreBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.seconds: int = options.sustained_seconds

    def start_cluster(self, *options: object) -> AbstractContextManager[Cluster]:
        return start_cluster(self.options.buddy, self.options.directory, "--servers", 2,
                             "--set", "settings.scrub_bytes_per_second=0", *options)

    def create_volumes(self, cluster: Cluster, count: int, size_bytes: int) -> tuple[object, ...]:
        """Returns the options that select them in `buddy bench`."""
        cluster.run("volume", "create", "v", "--count", count, "--size", size_bytes)
        return "--prefix", "v", "--count", count

    def run_writes(self, cluster: Cluster, seconds: float, *options: object) -> Figures:
        """Random 4 KiB writes. The store's figures exclude their start and their verification."""
        def count_writes() -> float:
            return sum(cluster.read_metric(name, "buddy_server_written_bytes_total")
                       for name in SERVERS) / BLOCK_BYTES

        with ThreadPoolExecutor() as executor:
            bench = executor.submit(cluster.query, "bench", "--duration", seconds, "--force",
                                    *RANDOM_WRITES, *options)
            time.sleep(seconds / 2)
            meter, start_count = StoreMeter(cluster), count_writes()
            file_bytes = 0.0
            end_time = time.monotonic() + seconds / 2
            while time.monotonic() < end_time:
                file_bytes = max(file_bytes, cluster.read_metric(SERVER, "buddy_store_file_bytes"))
                time.sleep(0.1)
            figures = meter.get_counts_per_request(2 * max(count_writes() - start_count, 1))
            writes = bench.result()["writes"]
        return {"iops": writes["per_second"], "p99_ms": writes["p99_ms"],
                "max_ms": writes["max_ms"], **figures, "file_mib": file_bytes / MIB}

    def run_sparse_fio(self, cluster: Cluster, volume_count: int, pattern: str, depth: int,
                       stride_bytes: int, *options: object) -> Figures:
        """One job per volume, each on one block per stride."""
        command = build_fio_command("", pattern, "4k", depth)
        # Without its name, the first job's options apply to all.
        command = [word for word in command if not word.startswith(("--name=", "--uri="))]
        jobs = [word for index in range(volume_count)
                for word in (f"--name=v{index}", f"--uri={cluster.get_uri(f'v{index}')}")]
        size_bytes = LARGE_VOLUME_BYTES // stride_bytes * stride_bytes
        output = run_command(*command, "--group_reporting", f"--blockalign={stride_bytes}",
                             f"--size={size_bytes}", *options, *jobs)
        return parse_fio_output(output, pattern)

    def create_sparse_volumes(self, cluster: Cluster, count: int, stride_bytes: int) -> None:
        self.create_volumes(cluster, count, LARGE_VOLUME_BYTES)
        self.run_sparse_fio(cluster, count, f"write:{stride_bytes - BLOCK_BYTES}", 2, stride_bytes,
                            f"--io_size={LARGE_VOLUME_BYTES // stride_bytes * BLOCK_BYTES}")

    def measure_aging(self) -> None:
        """saturating random writes on stores that are 70% and 89% full; the cache is 4 MiB"""
        capacity_bytes = 4 * self.options.size_gib * GIB
        for percent in (70, 89):
            with self.start_cluster("--capacity", capacity_bytes, "--cache", "4M") as cluster:
                usable_bytes = cluster.query("server-admin", "list")[0]["capacity_bytes"]
                volume_mib = usable_bytes * percent // 100 // 8 // MIB
                volumes = self.create_volumes(cluster, 8, volume_mib * MIB)
                cluster.run_bench(0, *volumes, "--prefill", "--verify", "none")
                print_figures(f"aged_{percent}", self.run_writes(
                    cluster, self.seconds, *volumes, "--prefilled", "--queue-depth", 16))

    def measure_sparse(self) -> None:
        """random I/O on 320,000 blocks that are spread over 41 TB of volumes, around a restart"""
        stride_bytes = 120 * MIB
        with self.start_cluster("--capacity", "46T") as cluster:
            self.create_sparse_volumes(cluster, 82, stride_bytes)

            def run_jobs(name: str, pattern: str, depth: int, seconds: int, *options: str) -> None:
                meter = StoreMeter(cluster)
                figures = self.run_sparse_fio(cluster, 82, pattern, depth, stride_bytes,
                                              "--time_based", f"--runtime={seconds}", *options)
                request_count = figures["count"] * (2 if "write" in pattern else 1)
                print_figures(name, figures | meter.get_counts_per_request(request_count),
                              "iops", "p99_ms", "blocks_read", "blocks_written")

            run_jobs("sparse_write", "randwrite", 2, self.seconds)
            run_jobs("sparse_write_4000", "randwrite", 1, self.seconds // 2, "--rate_iops=49",
                     "--rate_process=poisson")
            cluster.control("stop", "--timeout", 0, *SERVERS)
            cluster.control("start", *SERVERS)
            run_jobs("sparse_read", "randread", 2, int(self.options.seconds))

    def measure_trims(self) -> None:
        """a light volume beside scattered trims of 26 volumes of 500 GB"""
        stride_bytes = 52 * MIB
        with self.start_cluster("--capacity", "16T") as cluster, ThreadPoolExecutor() as executor:
            self.create_sparse_volumes(cluster, 26, stride_bytes)
            cluster.create_volume("light", "64M")
            trims = executor.submit(self.run_sparse_fio, cluster, 26, "randtrim", 2, stride_bytes,
                                    "--verify=0", "--time_based", f"--runtime={self.seconds // 2}")
            light = self.run_writes(cluster, self.seconds // 2, "--volume", "light", "--rate", 200,
                                    "--completion-timeout", "5m")
            print_figures("beside_trims", light | {"trims_s": trims.result()["iops"]},
                          "p99_ms", "max_ms", "trims_s")

    def measure_lone(self) -> None:
        """400 writes/s on 150 volumes, thin and then full; and the file's size beside its data"""
        volume_bytes = self.options.size_gib * GIB // 128
        with self.start_cluster() as cluster:
            volumes = self.create_volumes(cluster, 150, volume_bytes)

            def run_load(name: str, live_bytes: int, *load: object) -> None:
                figures = self.run_writes(cluster, self.seconds, *volumes, *load)
                figures["file_ratio"] = figures["file_mib"] * MIB / live_bytes
                print_figures(name, figures)

            run_load("lone_growing", 400 * self.seconds * BLOCK_BYTES, "--rate", 400)
            cluster.run_bench(0, *volumes, "--prefill", "--verify", "none")
            for name, *load in (("lone_prefilled", "--rate", 400),
                                ("small_saturated", "--queue-depth", 1),
                                ("lone_aged", "--rate", 400)):
                run_load(str(name), 150 * volume_bytes, "--prefilled", "--verify", "none", *load)
            cluster.run_bench(0, *volumes, "--prefilled", "--verify", "all")

    def measure_fragments(self) -> None:
        """1 MiB reads of a new volume, at once after random writes, and after an idle period"""
        with self.start_cluster() as cluster:
            uri = cluster.create_volume("main", self.options.size_gib * GIB)
            run_fio(uri, "write", "1M", 8)
            figures = {"new_mib_s": run_fio(uri, "read", "1M", 8)["mib_s"]}
            run_fio(uri, "randwrite", "4k", 128, f"--io_size={2 * self.options.size_gib}G")
            figures["at_once_mib_s"] = run_fio(uri, "read", "1M", 8)["mib_s"]
            time.sleep(self.seconds / 2)
            figures["idle_mib_s"] = run_fio(uri, "read", "1M", 8)["mib_s"]
            print_figures("fragments", figures)

    def measure_tail(self) -> None:
        """30,000 requests/s on 300 thin volumes and six servers, after zipf writes over NBD"""
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 6) as cluster:
            run_fio(cluster.create_volume("main", self.options.size_gib * GIB), "randwrite", "4k",
                    128, "--random_distribution=zipf:0.99", "--time_based", "--runtime=12")
            print_figures("tail", cluster.run_bench(
                12, "--count", 300, "--size", "50G", "--rate", 30000, "--threads", 4, "--seed", 41),
                "p50_ms", "p99_ms")
