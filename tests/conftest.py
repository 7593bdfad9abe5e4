"""Fixtures of the end-to-end tests. No two workers share a cluster, so `pytest -n` is safe."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness", "shared_cluster")

from gateways import Gateway  # noqa: E402
from harness import MIB, Cluster  # noqa: E402
from shared_cluster import SharedCluster  # noqa: E402
from virtual_machines import create_vm_starter  # noqa: E402


def pytest_configure(config):
    config.addinivalue_line(
        "markers", "shared_cluster: injects no fault, so `cluster` is the worker's shared cluster")
    config.addinivalue_line(
        "markers", "quick: runs in `scripts/test quick`, as do the tests with `shared_cluster`")


def pytest_collection_modifyitems(items):
    """Starts the longest tests first, so that all workers finish at about the same time.

    The shared clusters start last, and so never run idle during other tests.
    """
    items.sort(key=lambda item: (item.path.name != "test_promises.py",
                                 item.get_closest_marker("shared_cluster") is not None))


@pytest.fixture
def scratch_directory():
    """Unlike tmp_path, it is short enough for Unix sockets and is deleted after the test."""
    with tempfile.TemporaryDirectory(prefix="buddy-test-") as directory:
        yield Path(directory)


@pytest.fixture
def disk(cluster):
    return cluster.create_volume("disk")


@pytest.fixture
def gateway(cluster, disk):
    with Gateway(cluster, name="host-a") as started:
        yield started


@pytest.fixture
def other_gateway(cluster, disk):
    with Gateway(cluster, name="host-b") as started:
        yield started


@pytest.fixture
def start_vm(cluster, scratch_directory):
    with create_vm_starter(cluster, scratch_directory) as start:
        yield start


@pytest.fixture
def exit_stack():
    """Ends its contexts before the fixtures that precede it in the test's parameters."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def btrfs_file_system(scratch_directory):
    """Yields (image, directory). The mount is thawed and ends with the test or this process."""
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("mounting an image needs loop devices")
    image = scratch_directory / "image"
    image.touch()
    os.truncate(image, 256 * MIB)
    subprocess.run(["mkfs.btrfs", "--quiet", "--mixed", image], check=True, capture_output=True)
    script = f"mount -o loop {image} /mnt && echo && cat && fsfreeze --unfreeze /mnt 2>/dev/null"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], start_new_session=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("this kernel cannot mount btrfs")
        yield image, Path(f"/proc/{holder.pid}/root/mnt")


@pytest.fixture
def create_cluster(scratch_directory):
    """Returns a function that starts a cluster with the given `cluster up` arguments."""
    clusters = []

    def create(*arguments, directory=None, **run_options):
        cluster = Cluster(directory or scratch_directory / f"cluster{len(clusters)}", **run_options)
        clusters.append(cluster)
        cluster.up(*arguments)
        return cluster

    yield create
    for cluster in clusters:
        cluster.run("cluster", "down", "--dir", cluster.directory, check=False)
        cluster.print_logs()  # pytest shows the output only if the test failed.


@pytest.fixture(scope="session")
def worker_cluster():
    shared_cluster = SharedCluster()
    yield shared_cluster
    shared_cluster.stop()


@pytest.fixture
def cluster(request, create_cluster, worker_cluster):
    """A running cluster with two servers in each zone, and no volume."""
    if request.node.get_closest_marker("shared_cluster"):
        with worker_cluster.acquire() as cluster:
            yield cluster
    else:
        yield create_cluster("--servers", 6)
