"""A member whose clock stops is replaced."""

import subprocess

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


def test_writes_continue_when_the_clock_of_the_buddy_stops(create_cluster, scratch_directory,
                                                           monkeypatch):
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
    buddy = cluster.create_volume("disk")["buddy"]
    export = TimedExport(cluster, "disk", timeout_seconds=15)
    assert export.fill_range(0, MIB, b"a")[0] == "ok"
    (scratch_directory / buddy).touch()
    outcome, _ = export.fill_range(0, 64 * MIB, b"b", step_bytes=64 * KIB)
    (scratch_directory / buddy).unlink()
    assert outcome == "ok"
