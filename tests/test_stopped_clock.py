"""A member whose clock stops is replaced."""

import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import KIB, MIB
from timed_export import TimedExport

# Stops CLOCK_BOOTTIME while the file $CLOCK_STOP_PATH exists.
PRELOAD_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __thread struct timespec last_time;
  if (clock != CLOCK_BOOTTIME) return syscall(SYS_clock_gettime, clock, time);
  if (last_time.tv_sec == 0 || access(getenv("CLOCK_STOP_PATH"), F_OK) != 0)
    syscall(SYS_clock_gettime, clock, &last_time);
  *time = last_time;
  return 0;
}
"""


@pytest.fixture(name="clock_cluster")
def create_clock_cluster(create_cluster, scratch_directory, monkeypatch):
    """A server's clock stops while `scratch_directory` has a file with its name."""
    library = scratch_directory / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=PRELOAD_SOURCE,
                   text=True, check=True)
    cluster = create_cluster("--servers", 3, "--capacity", "1G")
    for server in cluster.get_processes("server"):
        cluster.kill(server)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("CLOCK_STOP_PATH", str(scratch_directory / server))
            cluster.start(server)
    cluster.up()
    return cluster


def test_writes_continue_when_the_clock_of_the_buddy_stops(clock_cluster, scratch_directory):
    buddy = clock_cluster.create_volume("disk")["buddy"]
    export = TimedExport(clock_cluster, "disk", timeout_seconds=15)
    assert export.fill_range(0, MIB, b"a")[0] == "ok"
    (scratch_directory / buddy).touch()
    outcome, _ = export.fill_range(0, 64 * MIB, b"b", step_bytes=64 * KIB)
    (scratch_directory / buddy).unlink()
    assert outcome == "ok"


def test_buddy_is_replaced_although_it_answers_for_another_volume(clock_cluster, scratch_directory):
    # Three servers form six ordered pairs, so two of the volumes share one.
    clock_cluster.run("volume", "create", "disk", "--count", 7, "--size", "64M")
    volume, other = next(
        (first, second)
        for first, second in itertools.combinations(clock_cluster.run_json("volume", "list"), 2)
        if (first["primary"], first["buddy"]) == (second["primary"], second["buddy"]))
    export = TimedExport(clock_cluster, volume["name"], timeout_seconds=15)
    assert export.fill_range(0, MIB, b"a")[0] == "ok"
    (scratch_directory / volume["buddy"]).touch()
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(export.fill_range, 0, 64 * MIB, b"b", step_bytes=64 * KIB)
        # Each attachment logs entries without data, which the buddy still stores.
        while not wait([writes], timeout=0.3).done:
            with clock_cluster.connect(other["name"]):
                pass
    (scratch_directory / volume["buddy"]).unlink()
    assert writes.result()[0] == "ok"
