"""A cell without its control plane affects no guest of another cell."""

import json
import time

import pytest

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import SECTOR, wait_until
from verified_load import VerifiedLoad

STALL_BOUND_SECONDS = 5


@pytest.fixture
def cluster(create_cluster):
    """Two cells with one server in each zone, and the volumes disk0 and disk1 in them."""
    cluster = create_cluster("--cells", 2, "--servers", 6)
    for cell in (0, 1):
        cluster.create_volume(f"disk{cell}", "64M", "--cell", cell)
    return cluster


@pytest.mark.parametrize("silent_cell, action", [(0, "pause"), (0, "kill"), (1, "pause")])
def test_silent_cell_delays_no_other_cell(cluster, silent_cell, action):
    other_cell = 1 - silent_cell
    silent_name, other_name = f"disk{silent_cell}", f"disk{other_cell}"
    cluster.create_volume("spare", "64M", "--cell", other_cell)
    control_names = cluster.get_control_names(silent_cell)
    wait_until(lambda: all(cell["load"]["volume_count"] for cell in cluster.run_json(
        "cell", "list")), "the cells have reported their volumes")
    with VerifiedLoad(cluster, [silent_name]), VerifiedLoad(cluster, [other_name]) as load:
        getattr(cluster, action)(*control_names)
        primary = cluster.get_volume(other_name)["primary"]
        cluster.kill(primary)
        load.wait_for_progress()
        assert load.longest_stall_seconds < STALL_BOUND_SECONDS
        assert cluster.get_volume(other_name)["primary"] != primary
        cluster.start(primary)

        # New opens, by endpoint and by name, and changes of existing volumes.
        cluster.write_volume("spare", SECTOR)
        assert cluster.read_volume("spare", len(SECTOR)) == SECTOR
        cluster.run("snapshot", "create", "spare@first")

        start_time = time.monotonic()
        status = cluster.get_status()
        assert time.monotonic() - start_time < 10
        assert [cell["is_known"] for cell in status["cells"]] == [
            cell == other_cell for cell in (0, 1)]
        assert (status["verdict"], status["findings"][0]["code"]) == ("critical", "cell_unknown")
        listing = cluster.run("volume", "list", "--json", check=False)
        assert listing.returncode == 1 and f"incomplete: cell {silent_cell}: " in listing.stderr
        assert [volume["name"] for volume in json.loads(listing.stdout)] == [other_name, "spare"]
        if silent_cell == 1:
            assert status["unknown_volume_count"] == 1
            cluster.run("volume", "create", "new", "--count", 4, "--size", "1M")
            assert "cell 1: " in cluster.run_failing("server-admin", "ok-to-stop", "--zone=zone-1")
        getattr(cluster, "resume" if action == "pause" else "start")(*control_names)


def test_one_cell_is_restored_from_the_backup_of_all(cluster, scratch_directory):
    directory = scratch_directory / "backup"
    files = cluster.run_json("control", "backup", directory)["files"]
    assert [entry["file"] for entry in files] == [
        str(directory / f"cell-{cell}.backup") for cell in (0, 1)]
    cluster.create_volume("later", "64M", "--cell", 1)
    with VerifiedLoad(cluster, ["disk0", "disk1", "later"]):
        destroy_control_plane(cluster, cell=1)
        assert "pass --cell" in cluster.run_failing("control", "restore", files[1]["file"])
        restore_control_plane(cluster, files[1]["file"], cell=1)
        assert cluster.create_volume("during", "1M", "--cell", 0)["cell"] == 0
        confirm_restore(cluster, "--cell", 1)
    cluster.wait_until_healthy()
    assert cluster.get_volume("later")["cell"] == 1
    assert cluster.run("volume", "create", "later", "--size", "1M", "--cell", 0,
                       check=False).returncode == 1
