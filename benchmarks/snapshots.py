"""Times snapshots, clones, rollback and backup, with verified reads; see docs/performance.md."""

import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (Cluster, build_fio_command, create_parser, print_figures, run_command, run_fio,
                     run_main, start_cluster, wait_until)

SNAPSHOT_COUNT = 32
CLONE_COUNT = 100
DATA_SIZE = "--size=1G"


def time_buddy(cluster: Cluster, *arguments: object) -> float:
    """Returns milliseconds."""
    start_time = time.monotonic()
    cluster.run(*arguments)
    return 1000 * (time.monotonic() - start_time)


def run_timed_fio(uri: str, pattern: str, depth: int, seconds: float,
                  *options: str) -> dict[str, float]:
    return run_fio(uri, pattern, "4k", depth, DATA_SIZE, "--time_based", f"--runtime={seconds}",
                   *options)


def measure_longest_write_ms(uris: list[str], seconds: float) -> float:
    """The volumes share 4,000 writes per second."""
    program, _, *arguments = build_fio_command(uris[0], "randwrite", "4k", 4)
    jobs = [word for uri in uris for word in ("--name=benchmark", f"--uri={uri}")]
    output = run_command(program, *arguments, DATA_SIZE, "--time_based", f"--runtime={seconds}",
                         f"--rate_iops={4000 // len(uris)}", "--group_reporting", *jobs)
    return float(json.loads(output[output.index("{"):])["jobs"][0]["write"]["lat_ns"]["max"]) / 1e6


def create_filled_volume(cluster: Cluster, name: str, size: str) -> str:
    uri = cluster.create_volume(name, size)
    run_fio(uri, "write", "1m", 8, DATA_SIZE)
    return uri


def measure_creation(cluster: Cluster, names: list[str]) -> dict[str, float]:
    """Takes ten snapshots of all `names` together, under load."""
    uris = [cluster.get_uri(name) for name in names]
    figures = {"longest_write_without_ms": measure_longest_write_ms(uris, 4)}
    with ThreadPoolExecutor() as executor:
        load = executor.submit(measure_longest_write_ms, uris, 4)
        times = []
        for index in range(10):
            time.sleep(0.3)
            times.append(time_buddy(cluster, "snapshot", "create",
                                    *(f"{name}@{index}" for name in names)))
        return figures | {"create_ms": statistics.median(times), "longest_write_ms": load.result()}


def measure_group(cluster: Cluster, volume_count: int) -> None:
    prefix = f"group-{volume_count}-"
    cluster.run("volume", "create", prefix, "--count", volume_count, "--size", "1G")
    names = [f"{prefix}{index}" for index in range(volume_count)]
    print_figures(f"group_{volume_count}", measure_creation(cluster, names))


def measure_operations(cluster: Cluster, size: str) -> None:
    name = f"operations-{size}"
    uri = create_filled_volume(cluster, name, size)
    figures = measure_creation(cluster, [name])

    cluster.run("snapshot", "create", f"{name}@earlier")
    run_fio(uri, "randwrite", "4k", 32, DATA_SIZE, "--number_ios=16384")
    cluster.run("snapshot", "create", f"{name}@later")
    later_uri = cluster.get_uri(f"{name}@later")
    start_time = time.monotonic()
    run_command("nbdinfo", "--map=qemu:dirty-bitmap:earlier", "--totals", later_uri)
    figures["changes_ms"] = 1000 * (time.monotonic() - start_time)
    figures["snapshot_read_mib_s"] = run_fio(later_uri, "read", "1m", 8, DATA_SIZE)["mib_s"]
    figures["rollback_ms"] = time_buddy(cluster, "volume", "rollback", f"{name}@earlier")
    start_time = time.monotonic()
    cluster.run("volume", "clone", f"{name}@later", f"{name}-clone")
    run_command("qemu-io", "-f", "raw", "-c", "read 0 4k", "-c", "write 2M 512",
                cluster.get_uri(f"{name}-clone"))
    figures["clone_to_first_write_ms"] = 1000 * (time.monotonic() - start_time)
    cluster.run("volume", "delete", f"{name}-clone")
    figures["delete_ms"] = time_buddy(cluster, "snapshot", "delete", f"{name}@later")
    print_figures(f"operations_{size}", figures)


def measure_speed(cluster: Cluster) -> None:
    """Both volumes get the same writes, so only the snapshots differ."""
    uris = {name: create_filled_volume(cluster, name, "2G") for name in ("plain", "kept")}
    for index in range(SNAPSHOT_COUNT):
        for uri in uris.values():
            run_fio(uri, "randwrite", "4k", 64, DATA_SIZE, "--number_ios=8192")
        cluster.run("snapshot", "create", f"kept@{index}")
    for pattern, depth in (("randread", 1), ("randread", 128), ("randwrite", 1),
                           ("randwrite", 128)):
        rates: dict[str, list[float]] = {name: [] for name in uris}
        for _ in range(3):
            for name, uri in uris.items():
                rates[name].append(run_timed_fio(uri, pattern, depth, 1.5)["iops"])
        plain, kept = (statistics.median(values) for values in rates.values())
        print_figures(f"{pattern}_depth_{depth}", {"iops": plain, "ratio": kept / plain})


def measure_boot_storm(cluster: Cluster) -> None:
    """Each clone reads 16 MiB in random 32 KiB requests, beside a volume on the image's primary."""
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    cluster.run("volume", "create", "neighbor", "--count", 50, "--size", "1G")
    create_filled_volume(cluster, "image", "100G")
    cluster.run("snapshot", "create", "image@base")
    primary = cluster.get_members("image")[0]
    neighbor = next(cluster.get_uri(volume["name"]) for volume in cluster.query("volume", "list")
                    if volume["name"] != "image"
                    and primary in (volume["primary"], volume["buddy"]))
    run_fio(neighbor, "write", "1m", 8, DATA_SIZE)
    cluster.run("budget", "set", "--server", 0)
    names = [f"clone{index}" for index in range(CLONE_COUNT)]
    with ThreadPoolExecutor(CLONE_COUNT) as executor:
        times = list(executor.map(
            lambda name: time_buddy(cluster, "volume", "clone", "image@base", name), names))
        figures = {"slowest_clone_ms": max(times),
                   "quiet_p99_ms": run_timed_fio(neighbor, "randwrite", 1, 3)["p99_ms"]}
        command = build_fio_command(cluster.get_uri(names[0]), "randread", "32k", 4)
        command[1:1] = ["--name=global"]
        command.remove("--name=benchmark")
        jobs = [option for name in names
                for option in (f"--name={name}", f"--uri={cluster.get_uri(name)}")]
        start_time = time.monotonic()
        storm = executor.submit(run_command, *command, DATA_SIZE, "--io_size=16m", *jobs)
        latencies = []
        while not storm.done():
            latencies.append(run_timed_fio(neighbor, "randwrite", 1, 1)["p99_ms"])
        storm.result()
        figures |= {"storm_seconds": time.monotonic() - start_time, "storm_p99_ms": max(latencies)}
    for name in names[1:]:
        cluster.run("volume", "delete", name)
    uri = cluster.get_uri(names[0])
    figures["dependent_read_p50_ms"] = run_timed_fio(uri, "randread", 1, 2)["p50_ms"]
    start_time = time.monotonic()
    cluster.run("budget", "set", "--server", "100MiB/s")
    wait_until(lambda: not cluster.query("volume", "show", names[0])["parent"], "independent clone")
    figures["copy_seconds"] = time.monotonic() - start_time
    figures["independent_read_p50_ms"] = run_timed_fio(uri, "randread", 1, 2)["p50_ms"]
    print_figures("boot_storm", figures)


def main() -> None:
    parser = create_parser(__doc__)
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--servers", 3) as cluster:
        for size in ("1G", "500G"):
            measure_operations(cluster, size)
    with start_cluster(options.buddy, options.directory, "--servers", 3) as cluster:
        measure_speed(cluster)
    with start_cluster(options.buddy, options.directory, "--servers", 6, "--cells", 2) as cluster:
        for volume_count in (2, 16):
            measure_group(cluster, volume_count)
    with start_cluster(options.buddy, options.directory, "--servers", 9) as cluster:
        measure_boot_storm(cluster)


if __name__ == "__main__":
    run_main(main)
