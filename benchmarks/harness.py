"""Runs a local cluster, fio and `buddy bench` for the measures of measures.py."""

import argparse
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

MIB = 1 << 20
GIB = 1 << 30
COMMAND_TIMEOUT_SECONDS = 900
KTHREADD_PID = 2
DEFAULT_EXECUTABLE = Path(os.environ.get("BUDDY_EXECUTABLE")
                          or Path(__file__).resolve().parents[1] / "build/release/buddy")
EXECUTABLE_HELP = "the executable (default: $BUDDY_EXECUTABLE, or the release build)"

Figures = dict[str, float]


class BenchmarkError(Exception):
    """A command failed, which includes a failed data verification."""


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--buddy", type=Path, default=DEFAULT_EXECUTABLE, help=EXECUTABLE_HELP)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="a directory on the disk to measure (default: /var/tmp)")
    return parser


def run_main(main: Callable[[], None]) -> None:
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")


def print_figures(name: str, figures: Figures, *keys: str) -> None:
    texts = [f"{key}={figures[key]:.{0 if figures[key] >= 100 else 3}f}" for key in keys or figures]
    print(name, *texts, flush=True)


def run_command(*arguments: object) -> str:
    words = [str(argument) for argument in arguments]
    result = subprocess.run(words, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    if result.returncode != 0:
        output = (result.stderr or result.stdout).strip()[-200:]
        raise BenchmarkError(f"{Path(words[0]).name} exited with {result.returncode}: {output}")
    return result.stdout


def time_command(*arguments: object) -> float:
    start_time = time.monotonic()
    run_command(*arguments)
    return time.monotonic() - start_time


@contextmanager
def run_in_background(*arguments: object) -> Iterator[None]:
    with subprocess.Popen([str(word) for word in arguments], stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"no {description} after {COMMAND_TIMEOUT_SECONDS} s")
        time.sleep(0.02)


def build_fio_command(uri: str, pattern: str, block_size: str, depth: int) -> list[str]:
    """Writes a header with the offset and a CRC into each 4 KiB; every read verifies them."""
    return [
        "fio", "--name=benchmark", "--ioengine=nbd", f"--uri={uri}", f"--rw={pattern}",
        f"--bs={block_size}", f"--iodepth={depth}", "--randrepeat=0", "--norandommap",
        "--verify=crc32c", "--verify_interval=4k", "--verify_pattern=0x5aa5c33c",
        "--verify_fatal=1", "--verify_state_save=0", f"--do_verify={int('read' in pattern)}",
        "--lat_percentiles=1", "--output-format=json", "--thread"]


def run_fio(uri: str, pattern: str, block_size: str, depth: int, *options: str) -> Figures:
    output = run_command(*build_fio_command(uri, pattern, block_size, depth), *options)
    return parse_fio_output(output, pattern)


def run_fio_group(uris: list[str], pattern: str, block_size: str, depth: int,
                  *options: str) -> Figures:
    """Runs the job on all `uris` at once, and returns the figures of all their requests."""
    program, _, *arguments = build_fio_command(uris[0], pattern, block_size, depth)
    jobs = [word for uri in uris for word in ("--name=benchmark", f"--uri={uri}")]
    return parse_fio_output(
        run_command(program, *arguments, *options, "--group_reporting", *jobs), pattern)


def run_disk_fio(path: Path, pattern: str, block_size: str, depth: int, *options: str) -> Figures:
    """Direct I/O with durable writes. The buffers are in huge pages, like a server's."""
    output = run_command(
        "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1", "fio", "--name=disk", f"--filename={path}",
        "--ioengine=io_uring", "--direct=1", "--sync=dsync", f"--rw={pattern}",
        f"--bs={block_size}", f"--iodepth={depth}", "--group_reporting", "--lat_percentiles=1",
        "--output-format=json", *options)
    return parse_fio_output(output, pattern)


def parse_fio_output(output: str, pattern: str) -> Figures:
    """The latencies of a job that reads and writes are those of its writes."""
    job = json.loads(output[output.index("{"):])["jobs"][0]
    results = [job[name] for name in ("write", "read", "trim") if job[name]["total_ios"]]
    if not results:
        raise BenchmarkError(f"fio finished no request with rw={pattern}")
    percentiles = results[0]["lat_ns"]["percentile"]
    return {"iops": sum(result["iops"] for result in results),
            "mib_s": sum(result["bw_bytes"] for result in results) / MIB,
            "p50_ms": percentiles["50.000000"] / 1e6, "p99_ms": percentiles["99.000000"] / 1e6,
            "count": sum(result["total_ios"] for result in results)}


def read_process_cpu_seconds(pid: int) -> float:
    # The identifier that clock_getcpuclockid returns. /proc/PID/stat has only steps of 10 ms.
    return time.clock_gettime(~pid << 3 | 2)


def read_process_counter(pid: int, file_name: str, key: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{key}:"))


def read_kernel_thread_cpu_seconds() -> dict[int, float]:
    """Returns the time of each kernel thread of the machine, by its PID."""
    seconds = {}
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            if read_process_counter(int(directory.name), "status", "PPid") == KTHREADD_PID:
                seconds[int(directory.name)] = read_process_cpu_seconds(int(directory.name))
        except OSError:
            continue
    return seconds


class CpuMeter:
    """Measures CPU time from its creation on, for groups of processes and for `kernel` threads."""

    def __init__(self, **pid_groups: list[int]) -> None:
        self.pid_groups = pid_groups
        self.start_seconds = self.read_seconds()

    def read_seconds(self) -> dict[str, dict[int, float]]:
        return {"kernel": read_kernel_thread_cpu_seconds()} | {
            name: {pid: read_process_cpu_seconds(pid) for pid in pids}
            for name, pids in self.pid_groups.items()}

    def read_used_seconds(self) -> Figures:
        return {name: sum(end - self.start_seconds[name].get(pid, 0) for pid, end in group.items())
                for name, group in self.read_seconds().items()}


class Cluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory

    def run(self, *arguments: object) -> str:
        return run_command(self.executable, "--config", self.directory / "cluster.toml", *arguments)

    def query(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def control(self, command: str, *arguments: object) -> str:
        return run_command(self.executable, "cluster", command, "--dir", self.directory, *arguments)

    def get_pids(self, role: str) -> list[int]:
        processes = json.loads(self.control("ps", "--json"))
        return [entry["pid"] for entry in processes if entry["role"] == role and entry["pid"]]

    def read_peak_memory_mib(self, role: str) -> float:
        peak_kib = max(read_process_counter(pid, "status", "VmHWM") for pid in self.get_pids(role))
        return peak_kib / 1024

    def read_metric(self, process_name: str, metric_name: str) -> float:
        groups = json.loads((self.directory / "prometheus_targets.json").read_text())
        address = next(group["targets"][0] for group in groups
                       if group["labels"]["instance"] == process_name)
        with closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric_name))

    def get_uri(self, volume: str) -> str:
        return f"nbd+unix:///{volume}?socket={self.directory}/nbd.sock"

    def get_members(self, volume: str) -> tuple[str, str]:
        description = self.query("volume", "show", volume)
        return description["primary"], description["buddy"]

    def create_volume(self, name: str, size: object) -> str:
        self.run("volume", "create", name, "--size", size)
        return self.get_uri(name)

    def create_colocated_volume(self, prefix: str, neighbor: str) -> str:
        """Returns the name of a new volume with the members of `neighbor`, and 1/32 of its size."""
        members = self.get_members(neighbor)
        description = self.query("volume", "show", neighbor)
        zone = description["copies"][0]["zone"]
        for index in range(50):
            name = f"{prefix}{index}"
            self.run("volume", "create", name, "--size", description["size_bytes"] // 32,
                     "--zone", zone)
            if self.get_members(name) == members:
                return name
        raise BenchmarkError(f"none of 50 new volumes was placed on {members}")

    def run_bench(self, seconds: float, *options: object) -> Figures:
        """The latencies are those of the writes, or of the reads if there is no write."""
        result = self.query("bench", "--duration", seconds, *options)
        requests = result["writes" if result["writes"]["per_second"] else "reads"]
        return {"iops": result["writes"]["per_second"] + result["reads"]["per_second"],
                "mib_s": result["bytes_per_second"] / MIB,
                "p50_ms": requests["p50_ms"], "p99_ms": requests["p99_ms"],
                "max_ms": requests["max_ms"]}

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            states = self.query("status")["volumes"]
            return bool(states["degraded"] + states["unavailable"] == 0)

        wait_until(is_healthy, "healthy state of all volumes")


class CostMeter:
    """Measures what a cluster's servers and gateway use from its creation on."""

    def __init__(self, cluster: Cluster) -> None:
        self.server_pids = cluster.get_pids("server")
        self.start_bytes = self.read_written_bytes()
        self.cpu_meter = CpuMeter(server=self.server_pids, gateway=cluster.get_pids("gateway"))

    def read_written_bytes(self) -> int:
        return sum(read_process_counter(pid, "io", "write_bytes") for pid in self.server_pids)

    def get_costs(self, request_count: float) -> Figures:
        """Per request. `cpu_us` is the sum for the servers and the gateway."""
        costs = {f"{role}_us": seconds * 1e6 / request_count
                 for role, seconds in self.cpu_meter.read_used_seconds().items()}
        written_bytes = self.read_written_bytes() - self.start_bytes
        return {"cpu_us": costs["server_us"] + costs["gateway_us"], **costs,
                "written_kib": written_bytes / 1024 / request_count}


@contextmanager
def start_cluster(executable: Path, parent_directory: Path, *options: object) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="buddy-benchmark-", dir=parent_directory))
    cluster = Cluster(executable, directory)
    try:
        cluster.control("up", *options)
        yield cluster
    finally:
        cluster.control("down")
        shutil.rmtree(directory)


@contextmanager
def start_ceph(parent_directory: Path, size_bytes: int) -> Iterator[str]:
    """Yields the NBD URI of an empty image on three OSDs."""
    script = Path(__file__).with_name("ceph_rbd.sh")
    size_mib = size_bytes // MIB
    run_command(script, "install")
    with tempfile.TemporaryDirectory(prefix="ceph-benchmark-", dir=parent_directory) as directory:
        output = run_command("env", f"IMAGE_SIZE_MIB={size_mib}", f"OSD_SIZE_MIB={size_mib + 4096}",
                             script, "start", directory)
        try:
            yield dict(line.split("=") for line in output.splitlines())["nbd_uri"]
        finally:
            run_command(script, "stop", directory)
