"""Times `volume fence` in a cluster with many volumes; see docs/performance.md."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import (BenchmarkError, Cluster, create_parser, print_figures, run_main,
                     start_cluster)

GATEWAY_NAME = "gateway-1"


def attach_volume(cluster: Cluster, name: str) -> None:
    cluster.run("volume", "attach", name, "--name", "vm", "--gateway", GATEWAY_NAME)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--volumes", type=int, default=150_000)
    parser.add_argument("--attached", type=int, default=500)
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--servers", 18, "--cells", 2) as cluster:
        cluster.run("volume", "create", "disk", "--count", options.volumes, "--size", "1M")
        cluster.wait_until_healthy()
        for offset in range(3):
            names = [f"disk{index * options.volumes // options.attached + offset}"
                     for index in range(options.attached)]
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(partial(attach_volume, cluster), names))
            start_time = time.monotonic()
            report = cluster.query("volume", "fence", "--gateway", GATEWAY_NAME)
            seconds = time.monotonic() - start_time
            if report["fenced_volumes"] != sorted(names):
                raise BenchmarkError(f"{len(report['fenced_volumes'])} volumes were fenced")
            print_figures("fence", {"seconds": seconds})


if __name__ == "__main__":
    run_main(main)
