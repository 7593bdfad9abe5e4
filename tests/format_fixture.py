"""Records a cluster's durable state in an archive that every later version must open.

    /usr/bin/python3 tests/format_fixture.py tests/fixtures/VERSION.tar.xz

Run it once for each release that changes a format, and never replace an existing archive. An
archive has the stores, the controllers' position files, a control backup and `volumes.json`, which
describes the expected content. It has no keys, paths or etcd data.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import GIB, KIB, MIB, Cluster

SERVER_COUNT = 3
# Each write is (offset, length, seed), and seed 0 zeroes the range. The first write of a volume
# exceeds the log length that starts a checkpoint, and the last ones are still in the log.
VOLUMES = {
    "small": {
        "size_bytes": 8 * MIB,
        "max_operations_per_second": 5000,
        "writes": [(0, 6 * MIB, 1), (MIB, MIB, 0), (3 * MIB + 512, 5 * KIB, 2),
                   (4 * MIB, 8 * KIB, 0)],
    },
    "sparse": {
        "size_bytes": 500 * GIB,
        "max_operations_per_second": 0,
        "writes": [(300 * GIB, 4 * MIB, 3), (0, 4 * KIB, 4), (500 * GIB - 512, 512, 5)],
    },
    # The snapshot `before` holds the first snapshot_write_count writes.
    "snapshotted": {
        "size_bytes": 8 * MIB,
        "max_operations_per_second": 0,
        "writes": [(0, 2 * MIB, 6), (MIB, 3 * MIB, 7), (0, 64 * KIB, 0)],
        "snapshot_write_count": 1,
    },
    "empty": {"size_bytes": MIB, "max_operations_per_second": 0, "writes": []},
}


def generate_data(offset, length, seed):
    """Returns compressible data in which every sector differs. Archives depend on its output."""
    if seed == 0:
        return bytes(length)
    return b"".join(b"%03d:%012d" % (seed, sector) * 32
                    for sector in range(offset // 512, (offset + length) // 512))


def write_volumes(cluster):
    cluster.create_volume("deleted")
    cluster.write_volume("deleted", generate_data(0, 64 * KIB, 9))
    cluster.run("volume", "delete", "deleted")
    for name, volume in VOLUMES.items():
        cluster.create_volume(name, volume["size_bytes"],
                              "--iops", volume["max_operations_per_second"])
        with cluster.connect(name) as handle:
            for index, (offset, length, seed) in enumerate(volume["writes"]):
                if index == volume.get("snapshot_write_count"):
                    cluster.run("snapshot", "create", f"{name}@before")
                if seed == 0:
                    handle.zero(length, offset)
                else:
                    handle.pwrite(generate_data(offset, length, seed), offset)


def create_archive(archive, directory):
    cluster = Cluster(directory)
    try:
        cluster.up("--servers", SERVER_COUNT)
        write_volumes(cluster)
        cluster.wait_until_healthy()
        cluster.run("control", "backup", directory / "control.backup")
    finally:
        cluster.down()
    write_archive(archive, directory, VOLUMES)


def write_archive(archive, directory, volumes, *additional_patterns):
    (directory / "volumes.json").write_text(json.dumps(volumes))
    members = [path.relative_to(directory)
               for pattern in ("data/server-*/*", "data/controller-*/*", "control.backup",
                               "volumes.json", *additional_patterns)
               for path in sorted(directory.glob(pattern))]
    subprocess.run(["tar", "--create", "--xz", "--sparse", "--owner=0", "--group=0", "--mtime=@0",
                    "--numeric-owner", "--file", archive, "--directory", directory, *members],
                   check=True)


if __name__ == "__main__":
    if len(sys.argv) != 2 or Path(sys.argv[1]).exists():
        sys.exit("expected one argument: the path of an archive that does not exist yet")
    with tempfile.TemporaryDirectory(prefix="buddy-fixture-") as temporary_directory:
        create_archive(Path(sys.argv[1]).resolve(), Path(temporary_directory))
