"""Measures the data path on local clusters of three servers. Each run verifies its data."""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from connection_measures import ConnectionBenchmark
from feature_measures import FeatureBenchmark
from harness import (DEFAULT_EXECUTABLE, EXECUTABLE_HELP, GIB, MIB, BenchmarkError, Cluster,
                     Figures, build_fio_command, print_figures, run_command, run_disk_fio, run_fio,
                     run_in_background, start_cluster, time_command, wait_until)
from interface_measures import JOBS, InterfaceBenchmark, get_time_limit
from store_measures import StoreBenchmark

RANDOM_WRITES = ("--pattern", "random", "--write-fraction", 1)
RANDOM_READS = ("--pattern", "random", "--write-fraction", 0)
SEQUENTIAL_1M = ("--pattern", "sequential", "--block-size", "1M", "--queue-depth", 16)
LIGHT_RATE = 200
NBD_REQUEST_METRIC = "buddy_gateway_requests_total"

# The arguments of run_fio after the URI.
FioJob = tuple[Any, ...]


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.seconds: float = options.seconds
        self.size_bytes: int = options.size_gib * GIB
        self.time_limit = get_time_limit(self.seconds)

    def start_cluster(self) -> AbstractContextManager[Cluster]:
        return start_cluster(self.options.buddy, self.options.directory, "--servers", 3)

    def create_prefilled_volume(self, cluster: Cluster) -> str:
        uri = cluster.create_volume("main", self.size_bytes)
        run_fio(uri, "write", "1M", 16)
        return uri

    def wait_for_log_peak(self, cluster: Cluster, server: str) -> None:
        """Records the longest log for --sustained-seconds, then waits for 95% of that length."""
        end_time = time.monotonic() + self.options.sustained_seconds
        max_bytes = 0.0

        def is_at_peak() -> bool:
            nonlocal max_bytes
            log_bytes = cluster.read_metric(server, "buddy_store_log_bytes")
            max_bytes = max(max_bytes, log_bytes)
            return time.monotonic() > end_time and log_bytes >= 0.95 * max_bytes

        wait_until(is_at_peak, "peak of the log's length")

    def measure_disk(self) -> None:
        """the disk's own limits, with fio on a file; this measure verifies no data"""
        with tempfile.TemporaryDirectory(dir=self.options.directory) as directory:
            path = Path(directory) / "file"
            size = f"--size={self.size_bytes}"
            print_figures("disk_write_1m_new", run_disk_fio(path, "write", "1M", 8, size), "mib_s")
            for name, pattern, block_size, depth, job_count, key in (
                    ("write_1m", "write", "1M", 8, 1, "mib_s"),
                    ("read_1m", "read", "1M", 8, 1, "mib_s"),
                    ("write_12k_qd1", "write", "12k", 1, 1, "p50_ms"),
                    ("write_12k_two_jobs", "randwrite", "12k", 1, 2, "p50_ms"),
                    ("read_qd1", "randread", "4k", 1, 1, "p50_ms"),
                    ("read_qd128", "randread", "4k", 128, 1, "iops")):
                figures = run_disk_fio(path, pattern, block_size, depth, size, *self.time_limit,
                                       f"--numjobs={job_count}")
                print_figures(f"disk_{name}", figures, key)

    def measure_parallel(self) -> None:
        """1 MiB sequential I/O of three native clients, whose primaries are on three servers"""
        with self.start_cluster() as cluster:
            for index in range(3):
                cluster.run("volume", "create", f"large{index}", "--size", self.size_bytes // 2,
                            "--zone", f"zone-{index + 1}")
            volumes = ("--volume", "large0", "--volume", "large1", "--volume", "large2",
                       "--threads", 3)
            cluster.run_bench(0, *volumes, "--prefill", "--verify", "none")
            for name, write_fraction in (("parallel_write_1m", 1), ("parallel_read_1m", 0)):
                print_figures(name, cluster.run_bench(
                    self.seconds, *volumes, "--prefilled", *SEQUENTIAL_1M,
                    "--write-fraction", write_fraction), "mib_s")

    def measure_fairness(self) -> None:
        """write p99 of light volumes (native and NBD) beside a saturating one on the same pair"""
        with self.start_cluster() as cluster, ThreadPoolExecutor() as executor:
            uri = self.create_prefilled_volume(cluster)
            native_volume = cluster.create_colocated_volume("native", "main")
            light_uri = cluster.get_uri(cluster.create_colocated_volume("nbd", "main"))
            for pattern, block_size, depth in (
                    ("read", "1M", 16), ("write", "1M", 16), ("randwrite", "4k", 128)):
                heavy = executor.submit(run_fio, uri, pattern, block_size, depth, *self.time_limit)
                light = executor.submit(run_fio, light_uri, "randwrite", "4k", 1, *self.time_limit,
                                        f"--rate_iops={LIGHT_RATE}")
                native = cluster.run_bench(
                    self.seconds, "--volume", native_volume, "--rate", LIGHT_RATE, *RANDOM_WRITES)
                print_figures(f"beside_{pattern}", {
                    "p99_ms": native["p99_ms"], "nbd_p99_ms": light.result()["p99_ms"],
                    "heavy_mib_s": heavy.result()["mib_s"]})

    def measure_neighbors(self) -> None:
        """p99 of light NBD volumes, alone and beside databases, bulk writers and a backup scan"""
        light_jobs: list[FioJob] = [("randwrite", "4k", 1, f"--rate_iops={LIGHT_RATE}")] * 3
        heavy_jobs: dict[str, list[FioJob]] = {
            "database": [("randwrite", "16k", 8, "--rate_iops=2000"),
                         ("randread", "16k", 8, "--rate_iops=4000")] * 2,
            "bulk": [("write", "1M", 8)] * 2,
            "backup": [("randread", "1M", 8)]}
        with self.start_cluster() as cluster, ThreadPoolExecutor(16) as executor:
            def create_jobs(name: str, jobs: list[FioJob]) -> list[tuple[str, FioJob]]:
                uris = [cluster.create_volume(f"{name}{index}", self.size_bytes // 8)
                        for index in range(len(jobs))]
                for uri in uris:
                    run_fio(uri, "write", "1M", 16)
                return list(zip(uris, jobs))

            def start_jobs(jobs: list[tuple[str, FioJob]]) -> list[Future[Figures]]:
                return [executor.submit(run_fio, uri, *job, *self.time_limit) for uri, job in jobs]

            def get_p99_ms(runs: list[Future[Figures]]) -> float:
                return max(run.result()["p99_ms"] for run in runs)

            light = create_jobs("light", light_jobs)
            heavy = {name: create_jobs(name, jobs) for name, jobs in heavy_jobs.items()}
            figures = {"alone_p99_ms": get_p99_ms(start_jobs(light))}
            heavy_runs = {name: start_jobs(jobs) for name, jobs in heavy.items()}
            figures["p99_ms"] = get_p99_ms(start_jobs(light))
            for name, runs in heavy_runs.items():
                figures[f"{name}_mib_s"] = sum(run.result()["mib_s"] for run in runs)
            print_figures("neighbors", figures)
            for uri, _ in light + heavy["database"] + heavy["bulk"]:
                run_fio(uri, "read", "1M", 16)

    def measure_gateway(self) -> None:
        """4 KiB random I/O on 24 volumes through one gateway, with 12 servers in tmpfs"""
        with start_cluster(self.options.buddy, self.options.scaling_directory,
                           "--servers", 12) as cluster, ThreadPoolExecutor(24) as executor:
            uris = [cluster.create_volume(f"small{index}", "64M") for index in range(24)]

            def run_jobs(*job: Any) -> float:
                return sum(executor.map(lambda uri: run_fio(uri, *job)["iops"], uris))

            run_jobs("write", "1M", 4)
            print_figures("gateway", {
                "writes_s": run_jobs("randwrite", "4k", 64, *self.time_limit),
                "reads_s": run_jobs("randread", "4k", 64, *self.time_limit)})

    def measure_fill(self) -> None:
        """write p99 beside a full copy at the default budget, then a full copy with no budget"""
        with self.start_cluster() as cluster:
            uri = self.create_prefilled_volume(cluster)
            light_volume = cluster.create_colocated_volume("light", "main")
            cluster.run("server-admin", "drain", cluster.get_members("main")[1], "--no-wait")
            light = cluster.run_bench(
                self.seconds, "--volume", light_volume, "--rate", LIGHT_RATE, *RANDOM_WRITES)
            print_figures("beside_fill", light, "p99_ms")
            start_bytes = cluster.query("status")["recopy"]["full_copy_bytes"]
            start_time = time.monotonic()
            cluster.run("budget", "set", "--server", "100G", "--rack", "100G", "--zone", "100G")
            cluster.wait_until_healthy()
            seconds = time.monotonic() - start_time
            print_figures("fill", {"mib_s": (self.size_bytes - start_bytes) / MIB / seconds})
            run_fio(uri, "read", "1M", 16)

    def measure_restart(self) -> None:
        """from starting three servers of 150 copies each, killed at a peak of the log, to a read"""
        with self.start_cluster() as cluster:
            cluster.run("volume", "create", "small", "--count", 224, "--size", "1G")
            uri = self.create_prefilled_volume(cluster)
            servers = ["server-1", "server-2", "server-3"]
            primary = cluster.get_members("main")[0]
            with run_in_background(*build_fio_command(uri, "randwrite", "4k", 128),
                                   "--time_based", "--runtime=1h"):
                self.wait_for_log_peak(cluster, primary)
                cluster.control("stop", "--timeout", 0, *servers)
            start_time = time.monotonic()
            cluster.control("start", *servers)
            run_fio(uri, "read", "4k", 1, "--size=4k")
            print_figures("restart", {
                "seconds": time.monotonic() - start_time,
                "log_mib": cluster.read_metric(primary, "buddy_store_log_bytes") / MIB})
            run_fio(uri, "read", "1M", 16)

    def measure_tools(self) -> None:
        """on 500 GB: qemu-img convert, block status, replay of one block, trim and zeroing"""
        with self.start_cluster() as cluster:
            uri = cluster.create_volume("main", "500GB")
            image = cluster.directory / "image"
            image.write_bytes(os.urandom(MIB) * 1024)
            figures = {"convert_1g_s": time_command(
                "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)}
            run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
            figures["map_s"] = time_command("nbdinfo", "--map", uri)
            buddy = cluster.get_members("main")[1]
            cluster.control("stop", buddy)
            run_command("qemu-io", "-f", "raw", "-c", "write -P 7 400G 4k", uri)
            start_time = time.monotonic()
            cluster.control("start", buddy)
            cluster.wait_until_healthy()
            figures["replay_s"] = time.monotonic() - start_time
            run_command("qemu-io", "-f", "raw", "-c", "read -P 7 400G 4k", uri)
            size_bytes = cluster.query("volume", "show", "main")["size_bytes"]
            ranges = [(offset, min(GIB, size_bytes - offset))
                      for offset in range(0, size_bytes, GIB)]
            qemu_io = ("qemu-io", "-f", "raw", "-d", "unmap", uri)
            arguments = [f"{start} {size}" for start, size in ranges]
            for name, command in (
                    ("trim", (*qemu_io, *(f"-cdiscard {text}" for text in arguments))),
                    ("zero", (*qemu_io, *(f"-cwrite -z -u {text}" for text in arguments))),
                    ("zero_libnbd", ("/usr/bin/python3", "-m", "nbd", "-u", uri, "-c",
                                     f"for start, size in {ranges}: h.zero(size, start)"))):
                run_command("qemu-io", "-f", "raw", "-c", "write -P 7 400G 4k", uri)
                start_count = cluster.read_metric("gateway-1", NBD_REQUEST_METRIC)
                figures[f"{name}_s"] = time_command(*command)
                figures[f"{name}_requests"] = (
                    cluster.read_metric("gateway-1", NBD_REQUEST_METRIC) - start_count)
                run_command("qemu-io", "-f", "raw", "-c", "read -P 0 400G 4k", uri)
            print_figures("tools", figures)

    def measure_memory(self) -> None:
        """peak memory with a sparse 500 GB volume and 150 copies per server, then ten times both"""
        for factor in (1, 10):
            with self.start_cluster() as cluster:
                cluster.create_volume("main", f"{500 * factor}GB")
                count = ("--count", 225 * factor)
                cluster.run("volume", "create", "small", *count, "--size", "64M")
                for volumes in (("--volume", "main"), ("--prefix", "small", *count)):
                    cluster.run_bench(self.seconds, *volumes, "--rate", 3000, *RANDOM_WRITES)
                print_figures(f"memory_{factor}x", {
                    f"{role}_mib": cluster.read_peak_memory_mib(role)
                    for role in ("server", "controller")})

    def measure_scaling(self) -> None:
        """4 KiB random I/O on 96 volumes in tmpfs, by the number of servers and of event loops"""
        for server_count, loop_count in ((3, 1), (3, 2), (3, 4), (6, 1), (12, 1)):
            with start_cluster(self.options.buddy, self.options.scaling_directory,
                               "--servers", server_count, "--loops", loop_count) as cluster:
                cluster.run("volume", "create", "small", "--count", 96, "--size", "16M")
                volumes = ("--prefix", "small", "--count", 96, "--threads", 12)
                cluster.run_bench(0, *volumes, "--prefill", "--verify", "none")
                print_figures(f"scaling_{server_count}x{loop_count}", {
                    key: cluster.run_bench(self.seconds, *volumes, "--prefilled",
                                           "--queue-depth", 16, *requests)["iops"]
                    for key, requests in (("reads_s", RANDOM_READS), ("writes_s", RANDOM_WRITES))})


MEASURES: dict[str, tuple[type, Callable[[Any], None]]] = {
    name.removeprefix("measure_"): (owner, function)
    for owner in (InterfaceBenchmark, FeatureBenchmark, Benchmark, StoreBenchmark,
                  ConnectionBenchmark)
    for name, function in vars(owner).items() if name.startswith("measure_")}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="benchmarks/run", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measures", nargs="*", metavar="MEASURE", help="\n".join(
        ["default: all but ceph",
         *(f"{name}: {code.__doc__}" for name, (_, code) in MEASURES.items())]
    ).replace("%", "%%"))
    parser.add_argument("--buddy", type=Path, default=DEFAULT_EXECUTABLE, help=EXECUTABLE_HELP)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="a directory on the disk to measure (default: /var/tmp)")
    parser.add_argument("--scaling-directory", type=Path, default=Path("/dev/shm"),
                        help="the same for `scaling` and `connections` (default: /dev/shm)")
    parser.add_argument("--seconds", type=float, default=8, help="length of a job (default: 8)")
    parser.add_argument("--sustained-seconds", type=int, default=60,
                        help="length of the writes at depth 128 (default: 60)")
    parser.add_argument("--size-gib", type=int, default=2, help="volume size (default: 2)")
    parser.add_argument("--job", action="append", dest="jobs", choices=[job.name for job in JOBS],
                        metavar="NAME", help="run only these of the jobs of `nbd`; repeatable")
    parser.add_argument("--peer-uri", help="run only `nbd`, and OVERWRITE this NBD export")
    options = parser.parse_args()
    if unknown_names := set(options.measures) - set(MEASURES):
        parser.error(f"unknown measures: {', '.join(sorted(unknown_names))}")
    return options


def main() -> int:
    options = parse_options()
    exit_status = 0
    names = options.measures or [name for name in MEASURES if name != "ceph"]
    for name in ["nbd"] if options.peer_uri else names:
        try:
            owner, run_measure = MEASURES[name]
            run_measure(owner(options))
        except BenchmarkError as error:
            print(f"{name} failed: {error}", file=sys.stderr)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
