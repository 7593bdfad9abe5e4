"""The clones of a much-used snapshot spread over the cells."""

import random
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MIB, wait_until

SIZE_BYTES = 24 * MIB + 512


@pytest.fixture
def content():
    """With a hole, and a partial last block."""
    data = random.Random(1).randbytes(SIZE_BYTES)
    return data[:4 * MIB] + bytes(12 * MIB) + data[16 * MIB:]


@pytest.fixture
def cluster(create_cluster, content):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    cluster.create_volume("template", SIZE_BYTES, "--cell", 0)
    cluster.write_volume("template", content[:4 * MIB])
    cluster.write_volume("template", content[16 * MIB:], offset=16 * MIB)
    cluster.run("snapshot", "create", "template@base")
    cluster.write_volume("template", b"\xff" * MIB, offset=4 * MIB)
    return cluster


def list_imports(cluster):
    return [volume for volume in cluster.run_json("volume", "list")
            if volume["name"].startswith("imported-")]


def test_import_can_neither_be_opened_nor_cloned(cluster):
    cluster.run("volume", "clone", "template@base", "clone", "--cell", 1)
    (path,) = (f"{volume['name']}@content" for volume in list_imports(cluster))
    assert subprocess.run(["qemu-io", "-r", "-f", "raw", "-c", "read 0 512",
                           cluster.get_uri(path)]).returncode != 0
    assert "internal copy" in cluster.run("volume", "clone", path, "revived", check=False).stderr


def test_clones_spread_once_there_are_many(cluster, content):
    cells = {}

    def add_clone():
        name = f"clone{len(cells)}"
        cells[name] = cluster.run_json("volume", "clone", "template@base", name)["cell"]
        return Counter(cells.values())[1] >= 3

    for _ in range(15):
        add_clone()
    assert set(cells.values()) == {0} and list_imports(cluster) == []
    wait_until(add_clone, "cell 1 gets clones")
    (imported,) = list_imports(cluster)
    assert "cannot be changed" in cluster.run_failing("volume", "resize", imported["name"],
                                                      "--size", "1G")
    assert cluster.run_json("volume", "show", imported["name"])["cell"] == 1

    cluster.run("budget", "set", "--server", "0")
    cluster.run("volume", "clone", "template@base", "last", "--cell", 1)
    endpoint = cluster.attach_volume("last")
    assert cluster.read_volume(endpoint, 512) == content[:512]
    cluster.kill(*(name for name, entry in cluster.get_processes().items()
                   if entry["cell"] == 0 and entry["role"] != "gateway"))
    assert cluster.read_volume(endpoint, SIZE_BYTES) == content


def test_import_continues_after_its_primary_is_killed(cluster, content):
    cluster.run("budget", "set", "--server", "3MiB/s")
    with ThreadPoolExecutor() as executor:
        clone = executor.submit(cluster.run_json, "volume", "clone", "template@base", "clone",
                                "--cell", 1)
        (imported,) = wait_until(
            lambda: [volume for volume in list_imports(cluster) if volume["used_bytes"]],
            "the import has data")
        assert not clone.done()
        cluster.kill(imported["primary"])
        cluster.start(imported["primary"])
        cluster.run("budget", "set", "--server", "100MiB/s")
        assert clone.result()["cell"] == 1
    assert cluster.read_volume("clone", SIZE_BYTES) == content
