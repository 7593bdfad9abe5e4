"""The public client library, installed and used from outside the checkout."""

import random
import subprocess

import pytest

from harness import BUDDY, MIB, REPOSITORY
from nbd_tools import run_tool


def test_installed_library_builds_and_runs_programs(cluster, scratch_directory):
    prefix = scratch_directory / "prefix"
    programs = scratch_directory / "programs"
    run_tool("cmake", "--install", BUDDY.parent, "--prefix", prefix)
    run_tool("cmake", "-S", prefix / "share/doc/buddy/examples", "-B", programs,
             f"-DCMAKE_PREFIX_PATH={prefix}")
    run_tool("cmake", "--build", programs)
    cluster.create_volume("disk")

    data = random.Random(1).randbytes(20 * MIB + 3)
    (scratch_directory / "input").write_bytes(data)
    run_tool(programs / "copy_file", cluster.config, "disk", scratch_directory / "input")
    assert run_tool(programs / "write_and_read", cluster.config, "disk", "hello") == "hello\n"
    assert cluster.read_volume("disk", 21 * MIB) == (b"hello" + data[5:]).ljust(21 * MIB, b"\0")

    failure = subprocess.run([programs / "write_and_read", cluster.config, "absent", "hello"],
                             capture_output=True, text=True, timeout=60)
    assert (failure.returncode, failure.stderr) == (1, "volume 'absent' does not exist\n")


@pytest.mark.parametrize("cell_count", [1, 2])
def test_threads_callbacks_and_errors(create_cluster, scratch_directory, cell_count):
    cluster = create_cluster("--cells", cell_count, "--servers", 6)
    program = scratch_directory / "client_library_check"
    run_tool("c++", "-std=c++20", "-pthread", f"-I{REPOSITORY / 'include'}", "-o", program,
             REPOSITORY / "tests/client_library_check.cpp", f"-L{BUDDY.parent}", "-lbuddy",
             f"-Wl,-rpath,{BUDDY.parent}", "-lgtest")
    cluster.create_volume("disk", "64M", "--cell", cell_count - 1)
    run_tool(program, cluster.config)
