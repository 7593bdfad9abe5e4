"""Commands work for simultaneous snapshots, and while a cell is being added."""

import contextlib

import pytest

from background_commands import start_command
from harness import SECTOR
from known_bugs import check_known_bug, known_bug


@known_bug("snapshots of one instant share the sequence by which they are found",
           is_intermittent=True)
@pytest.mark.shared_cluster
def test_clones_of_simultaneous_snapshots_have_their_own_parents(cluster):
    for name in (f"disk{index}" for index in range(6)):
        cluster.create_volume(name, "1M")
        cluster.write_volume(name, SECTOR)
        with contextlib.ExitStack() as stack:
            commands = [stack.enter_context(start_command(cluster, "snapshot", "create",
                                                          f"{name}@job{job}")) for job in range(8)]
            for command in commands:
                command.wait()
        for snapshot in cluster.run_json("snapshot", "list", name):
            path = f"{name}@{snapshot['name']}"
            clone = cluster.run_json("volume", "clone", path, f"{name}-{snapshot['name']}")
            with check_known_bug():
                assert clone["source_snapshot_id"] == snapshot["id"]


@known_bug("a root that has started with one cell locates no name")
def test_volume_is_created_before_the_root_restarts_with_a_second_cell(create_cluster):
    """That is between the steps 2 and 4 of "Add a cell" in docs/cells.md."""
    cluster = create_cluster("--servers", 3)
    cluster.up("--cells", 2, "--servers", 6, "--no-start")
    result = cluster.run("volume", "create", "disk", "--size", "1M", check=False)
    with check_known_bug():
        assert result.returncode == 0, result.stderr
