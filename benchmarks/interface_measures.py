"""The measures of measures.py that run one list of jobs through each interface of one volume."""

import argparse
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import (GIB, Cluster, CostMeter, Figures, print_figures, run_fio, run_fio_group,
                     run_in_background, start_ceph, start_cluster, wait_until)

# With two copies on three servers, each server stores 400 writes per second.
PACED_RATE = 600
# Lets the checkpoint that a prefill has started finish.
SETTLE_SECONDS = 3
# The sizes of `buddy bench --profile mixed`, with their percentages.
MIXED_SIZES = "4k/48:8k/15:16k/12:32k/9:64k/8:128k/4:256k/3:512k/1"
INTERFACES = ("nbd", "vhost-user", "library")
LATENCY = ("p50_ms", "p99_ms")


@dataclass(frozen=True)
class Job:
    name: str
    write_percent: int
    block_size: str | None  # None selects MIXED_SIZES.
    depth: int
    keys: tuple[str, ...]
    is_skewed: bool = False
    rate: int = 0
    is_sustained: bool = False

    def is_sequential(self) -> bool:
        return self.block_size == "1M"


PREFILL = Job("prefill", 100, "1M", 16, ("mib_s",))
PACED = Job("paced", 100, "4k", 1, LATENCY, rate=PACED_RATE)
# The random writes fragment the volume, and the long reads after them start its defragmentation.
JOBS = (
    Job("write_1m", 100, "1M", 16, ("mib_s",)),
    Job("read_1m", 0, "1M", 16, ("mib_s",)),
    Job("read_qd1", 0, "4k", 1, LATENCY),
    Job("read_qd32", 0, "4k", 32, ("iops",)),
    Job("read_qd128", 0, "4k", 128, ("iops",)),
    PACED,
    Job("write_qd1", 100, "4k", 1, LATENCY),
    Job("write_zipf", 100, "4k", 128, ("iops", "p99_ms"), is_skewed=True),
    Job("write_qd128", 100, "4k", 128, ("iops", "p99_ms"), is_sustained=True),
    Job("read_1m_fragmented", 0, "1M", 16, ("mib_s",)),
    Job("mixed_qd1", 75, None, 1, ("iops",)),
    Job("mixed_qd32", 75, None, 32, ("mib_s",)))


def get_time_limit(seconds: float) -> tuple[str, ...]:
    return "--time_based", f"--runtime={int(seconds * 1000)}ms"


@contextmanager
def attach_volumes(cluster: Cluster, interface: str, names: list[str]) -> Iterator[list[object]]:
    """Yields the options with which `buddy bench` uses the volumes through `interface`."""
    options: list[object] = [word for name in names for word in ("--volume", name)]
    if interface == "library":
        yield options
        return
    endpoints = cluster.directory / "endpoints"
    with endpoints.open("w") as file:
        for name in names:
            attachment = cluster.query("volume", "attach", name, "--name", "guest",
                                       "--transport", interface)
            print(attachment.get("export") or f"{name}={attachment['socket']}", file=file)
    address = f"unix:{cluster.directory}/nbd.sock" if interface == "nbd" else interface
    yield [*options, "--force", "--gateway", address, "--endpoints", endpoints]
    for name in names:
        cluster.run("volume", "detach", name, "guest")


def run_nbd_job(uri: str, job: Job, seconds: float) -> Figures:
    pattern = ("" if job.is_sequential() else "rand") + {0: "read", 100: "write"}.get(
        job.write_percent, "rw")
    options = [f"--rwmixwrite={job.write_percent}", f"--rate_iops={job.rate}"]
    if job.block_size is None:
        options += [f"--bssplit={MIXED_SIZES}", "--blockalign=4k"]
    if job.is_skewed:
        options.append("--random_distribution=zipf:0.99")
    # With verification, fio ends a sequential read after one pass all the same.
    if job is not PREFILL:
        options += get_time_limit(seconds)
    return run_fio(uri, pattern, job.block_size or "4k", job.depth, *options)


def run_bench_job(cluster: Cluster, job: Job, seconds: float, *options: object) -> Figures:
    pattern = "sequential" if job.is_sequential() else "realistic" if job.is_skewed else "random"
    return cluster.run_bench(
        seconds, "--prefilled", "--pattern", pattern, *options,
        "--write-fraction", job.write_percent / 100, "--unaligned-fraction", 0,
        *(("--block-size", job.block_size.upper()) if job.block_size else ("--profile", "mixed")),
        *(("--rate", job.rate) if job.rate else ("--queue-depth", job.depth)))


class InterfaceBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.size_bytes: int = options.size_gib * GIB
        self.jobs = [job for job in JOBS if job.name in (options.jobs or [job.name])]

    def get_seconds(self, job: Job) -> float:
        return float(self.options.sustained_seconds if job.is_sustained else self.options.seconds)

    def run_nbd_jobs(self, uri: str, cluster: Cluster | None = None) -> None:
        """With a `cluster`, each job's figures include its cost."""
        for job in (PREFILL, *self.jobs):
            if cluster is not None and job is PACED:
                time.sleep(SETTLE_SECONDS)
                meter = CostMeter(cluster)
                time.sleep(self.options.seconds)
                server_us = meter.get_costs(self.options.seconds)["server_us"]
                print_figures("idle", {"core_percent": server_us / 1e4})
            job_meter = None if cluster is None else CostMeter(cluster)
            figures = run_nbd_job(uri, job, self.get_seconds(job))
            costs = {} if job_meter is None else job_meter.get_costs(figures["count"])
            print_figures(job.name, figures | costs, *job.keys, *costs)
        # fio verifies no read of a job that also writes.
        run_fio(uri, "read", "1M", 16)

    def measure_nbd(self) -> None:
        """fio over NBD: 1 MiB, 4 KiB, paced and mixed requests with their costs; idle servers"""
        if self.options.peer_uri:
            return self.run_nbd_jobs(self.options.peer_uri)
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            self.run_nbd_jobs(cluster.create_volume("main", self.size_bytes), cluster)
            print_figures("peak", {"server_mib": cluster.read_peak_memory_mib("server")})

    def measure_native(self) -> None:
        """the jobs of `nbd` through the client library, and unaligned requests"""
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            cluster.create_volume("main", self.size_bytes)
            cluster.run_bench(0, "--volume", "main", "--prefill", "--verify", "none")
            for job in self.jobs:
                figures = run_bench_job(cluster, job, self.get_seconds(job), "--volume", "main")
                print_figures(f"native_{job.name}", figures, *job.keys)
            print_figures("native_unaligned_qd1", cluster.run_bench(
                self.options.seconds, "--volume", "main", "--prefilled",
                "--unaligned-fraction", 1, "--queue-depth", 1), *LATENCY)

    def run_guest_jobs(self, transport: str) -> None:
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            cluster.create_volume("main", self.size_bytes)
            cluster.run_bench(0, "--volume", "main", "--prefill", "--verify", "none")
            with attach_volumes(cluster, transport, ["main"]) as volumes:
                for job in self.jobs:
                    if job is PACED:
                        time.sleep(SETTLE_SECONDS)
                    seconds = self.get_seconds(job)
                    meter = CostMeter(cluster)
                    # A final verification would count as the job's cost.
                    figures = run_bench_job(cluster, job, seconds, *volumes, "--verify", "none")
                    costs = meter.get_costs(figures["iops"] * seconds)
                    print_figures(f"guest_{job.name}", figures | costs, *job.keys, *costs)
            cluster.run_bench(0, "--volume", "main", "--prefilled", "--force", "--verify", "all")

    def measure_vhost_user(self) -> None:
        """the jobs of `nbd` through vhost-user-blk, with `buddy bench` as the guest"""
        self.run_guest_jobs("vhost-user")

    def measure_bench_nbd(self) -> None:
        """the same as `vhost_user` through NBD, for a comparison with one load generator"""
        self.run_guest_jobs("nbd")

    def measure_fio(self) -> None:
        """fio's own limits: the jobs of `nbd` against nbdkit, with one copy in memory"""
        with tempfile.TemporaryDirectory() as directory:
            socket = Path(directory) / "nbd.sock"
            with run_in_background("nbdkit", "--foreground", "--unix", socket, "memory",
                                   self.size_bytes, "allocator=malloc"):
                wait_until(socket.exists, "socket of nbdkit")
                self.run_nbd_jobs(f"nbd+unix:///?socket={socket}")

    def measure_ceph(self) -> None:
        """the jobs of `nbd` against a local Ceph cluster; installs Ceph, and needs root"""
        with start_ceph(self.options.directory, self.size_bytes) as uri:
            self.run_nbd_jobs(uri)

    def measure_guests(self) -> None:
        """600 writes/s at random times from 30 guests, with 150 copies on each server"""
        guest_count = 30
        with start_cluster(self.options.buddy, self.options.directory, "--servers", 3) as cluster:
            cluster.run("volume", "create", "guest", "--count", 225, "--size", "16M")
            uris = [cluster.get_uri(f"guest{index}") for index in range(guest_count)]
            run_fio_group(uris, "write", "1M", 1)
            time.sleep(SETTLE_SECONDS)
            meter = CostMeter(cluster)
            figures = run_fio_group(
                uris, "randwrite", "4k", 1, *get_time_limit(self.options.seconds),
                f"--rate_iops={PACED_RATE // guest_count}", "--rate_process=poisson")
            costs = meter.get_costs(figures["count"])
            print_figures("guests", figures | costs, "iops", *LATENCY, *costs)
            run_fio_group(uris, "read", "1M", 1)
