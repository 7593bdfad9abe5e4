"""A cell that has lost its control log, or that has been removed."""

import time

from control_plane import bootstrap_etcd, destroy_control_plane, restore_control_plane
from harness import SECTOR, wait_until
from known_bugs import check_known_bug, expensive, known_bug
from queued_writer import STALL_BOUND_SECONDS
from test_cells_faults import remove_second_cell
from timed_export import TimedExport


@expensive
@known_bug("the root accepts an unknown cell's log as soon as one server has joined it",
           is_intermittent=True)
def test_empty_disk_does_not_make_the_root_accept_an_empty_log(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    cluster.run("control", "backup", scratch_directory / "root.backup")
    cluster.up("--cells", 2, "--servers", 6)
    volume = cluster.create_volume("disk", "1M", "--cell", 1)
    (spare,) = (name for name, process in cluster.get_processes("server").items()
                if process["cell"] == 1 and name not in (volume["primary"], volume["buddy"]))
    cluster.destroy(spare)
    for cell in (0, 1):
        destroy_control_plane(cluster, cell=cell)
    restore_control_plane(cluster, scratch_directory / "root.backup", cell=0)
    wait_until(lambda: cluster.run("control", "confirm", "--cell", 0, check=False).returncode == 0,
               "the restore is confirmed")
    bootstrap_etcd(cluster, cell=1)
    cluster.start(*(name for name in cluster.get_control_names(1) if "controller" in name))
    cluster.start(spare)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        cells = cluster.run_json("cell", "list")
        with check_known_bug():
            assert not any(cell["is_reporting"] for cell in cells[1:])
        time.sleep(0.1)


@expensive
@known_bug("a gateway keeps waiting for the servers of a removed cell")
def test_guest_of_a_removed_cell_gets_an_error(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    cluster.create_volume("disk", "1M", "--cell", 1)
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    assert export.write_data(0, SECTOR) == "ok"
    remove_second_cell(cluster)
    outcome = export.write_data(0, SECTOR)
    assert outcome != "ok"
    with check_known_bug():
        assert outcome != "timeout"
