#!/usr/bin/python3
"""Measures the HTTPS API's lists of many volumes, and failovers during a flood of requests."""

import http.client
import itertools
import json
import multiprocessing
import os
import signal
import ssl
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from multiprocessing.synchronize import Event
from typing import Any
from urllib.parse import urlsplit

from harness import BenchmarkError, Cluster, create_parser, print_figures, run_main, start_cluster

REPEAT_COUNT = 50
FAILOVER_COUNT = 5
FLOOD_CONNECTION_COUNT = 8
MAX_FLOOD_SECONDS = 120
# The leader's costliest requests, which examine every volume, and two that the daemon refuses.
FLOOD_REQUESTS = [("GET", "/v1/volumes?label=absent=1", b""), ("GET", "/v1/status", b""),
                  ("GET", "/v1/volumes?state=unavailable", b""),
                  ("GET", "/v1/volumes?limit=1000", b""), ("PUT", "/v1/volumes/x", b"{" * 60000),
                  ("GET", "/v1/volumes?limit=x", b"")]


class ApiConnection:
    def __init__(self, cluster: Cluster) -> None:
        access = json.loads((cluster.directory / "api.json").read_text())
        self.headers = {"Authorization": f"Bearer {access['token']}"}
        self.connection = http.client.HTTPSConnection(
            urlsplit(access["url"]).netloc,
            context=ssl.create_default_context(cafile=access["ca_file"]))

    def close(self) -> None:
        self.connection.close()

    def send(self, method: str, target: str, body: bytes = b"") -> tuple[int, bytes]:
        self.connection.request(method, target, body, self.headers)
        response = self.connection.getresponse()
        return response.status, response.read()

    def fetch_page(self, query: str, durations: list[float]) -> Any:
        start_time = time.monotonic()
        status, content = self.send("GET", f"/v1/volumes?{query}")
        durations.append(time.monotonic() - start_time)
        if status != 200:
            raise BenchmarkError(f"{query}: {content!r}")
        return json.loads(content)


def print_durations(name: str, durations: list[float]) -> None:
    print_figures(name, {"count": len(durations), "p50_ms": 1000 * statistics.median(durations),
                         "max_ms": 1000 * max(durations)})


def measure_lists(cluster: Cluster, volume_count: int) -> None:
    with closing(ApiConnection(cluster)) as api:
        durations: list[float] = []
        names, cursor = [], ""
        while cursor is not None:
            page = api.fetch_page(f"limit=1000&cursor={cursor}", durations)
            names += [volume["name"] for volume in page["volumes"]]
            cursor = page["next_cursor"]
        if len(set(names)) != volume_count or names != sorted(names):
            raise BenchmarkError(f"the pages have {len(names)} volumes, expected {volume_count}")
        print_durations("pages_of_1000", durations)
        for name, query, count in [("page_of_100", "cursor=v5", 100),
                                   ("label_of_the_last_volume", "label=vm=last", 1)]:
            durations = []
            for _ in range(REPEAT_COUNT):
                if len(api.fetch_page(query, durations)["volumes"]) != count:
                    raise BenchmarkError(f"{query}: expected {count} volumes")
            print_durations(name, durations)


def send_flood(cluster: Cluster, index: int, has_ended: Event, results: Any) -> None:
    statuses: Counter[int] = Counter()
    deadline = time.monotonic() + MAX_FLOOD_SECONDS
    request = next(itertools.islice(itertools.cycle(FLOOD_REQUESTS), index, None))
    with closing(ApiConnection(cluster)) as api:
        while not has_ended.is_set() and time.monotonic() < deadline:
            statuses[api.send(*request)[0]] += 1
    results.put(statuses)


@contextmanager
def flood_api(cluster: Cluster, connection_count: int) -> Iterator[None]:
    has_ended = multiprocessing.Event()
    results: Any = multiprocessing.SimpleQueue()
    senders = [multiprocessing.Process(target=send_flood, args=(cluster, index, has_ended, results))
               for index in range(connection_count)]
    for sender in senders:
        sender.start()
    try:
        yield
    finally:
        has_ended.set()
        for sender in senders:
            sender.join()
    if senders:
        print("flood_statuses", dict(sum((results.get() for _ in senders), Counter())))


def measure_failover(cluster: Cluster, connection_count: int) -> float:
    """Kills a primary, and returns the longest request of its volume in seconds."""
    primary = cluster.get_members("z")[0]
    processes = json.loads(cluster.control("ps", "--json"))
    pid = next(entry["pid"] for entry in processes if entry["name"] == primary)
    with flood_api(cluster, connection_count), multiprocessing.Pool(1) as pool:
        load = pool.apply_async(cluster.run_bench, (4, "--volume", "z", "--rate", 200))
        time.sleep(2)
        os.kill(pid, signal.SIGKILL)
        stall_seconds = load.get()["max_ms"] / 1000
    cluster.control("start", primary)
    cluster.wait_until_healthy()
    return stall_seconds


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--volumes", type=int, default=150_000)
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--servers", type=int, default=24)
    parser.add_argument("--failovers", type=int, default=FAILOVER_COUNT)
    options = parser.parse_args()
    with start_cluster(options.buddy, options.directory, "--cells", options.cells, "--servers",
                       options.servers, "--set", "settings.hold_down_seconds=1",
                       "--set", "settings.max_hold_down_seconds=1") as cluster:
        cluster.run("volume", "create", "v", "--count", options.volumes - 1, "--size", "1M",
                    "--label", "project=" + "0" * 32)
        cluster.run("volume", "create", "z", "--size", "16M", "--label", "vm=last")
        cluster.wait_until_healthy()
        measure_lists(cluster, options.volumes)
        for _ in range(options.failovers):
            print_figures("failover_stall_seconds", {
                "quiet": measure_failover(cluster, 0),
                "flooded": measure_failover(cluster, FLOOD_CONNECTION_COUNT)})


if __name__ == "__main__":
    run_main(main)
