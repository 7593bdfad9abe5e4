"""The faults of run.py that concern several cells."""

import collections
import contextlib
import itertools
import os
import signal
import threading
import time

from attached_guests import FRONT_ENDS, run_gateways, run_hosts, start_guests, wait_for_progress
from attachment_faults import (
    GUEST_ARGUMENTS,
    keep_host_running,
    replace_attachments,
)
from background_faults import fail_nodes_in_background
from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from faults import (
    LONG_OUTAGE_SECONDS,
    disable_rebalancing,
    kill_processes,
    pause_processes,
    register_combined_fault,
)
from orchestrator import repeat_command, run_in_parallel

GROUP_COUNT = 8
NAME_COUNT = 30
NAME_NUMBERS = itertools.count(1)


@register_combined_fault
def lose_control_plane_of_each_cell(testbed):
    """Its healthy pairs serve. The other cell fails over, and its guests are replaced."""
    for cell in range(testbed.cell_count):
        other_cell = (cell + 1) % testbed.cell_count
        fail_processes = testbed.random.choice([kill_processes, pause_processes])
        with (disable_rebalancing(testbed),
              run_hosts(testbed, 1, other_cell) as (volumes, (gateway,))):
            guests = start_guests(testbed, volumes, gateway, *GUEST_ARGUMENTS)
            primary = testbed.choose_volume(volumes)["primary"]
            with fail_processes(testbed, *testbed.cluster.get_control_names(cell)):
                with kill_processes(testbed, primary):
                    replace_attachments(testbed, guests, gateway, keep_host_running)
                    time.sleep(LONG_OUTAGE_SECONDS)
            testbed.wait_until_healthy()


@register_combined_fault
def restore_control_plane_of_one_cell(testbed):
    """The backup precedes a failover and a replacement of the guests. Neither is undone."""
    cell = testbed.cell
    backup_directory = testbed.work_directory / f"backup-{time.time()}"
    with disable_rebalancing(testbed), run_hosts(testbed, 2, cell) as (volumes, gateways):
        former_guests = start_guests(testbed, volumes, gateways[0], *GUEST_ARGUMENTS)
        testbed.snapshots.wait_for_background()
        testbed.cluster.run("control", "backup", backup_directory)
        with kill_processes(testbed, testbed.choose_volume(volumes)["primary"]):
            guests = replace_attachments(testbed, former_guests, gateways[1], keep_host_running)
        testbed.wait_until_healthy()
        with testbed.keys.lock:
            destroy_control_plane(testbed.cluster, cell)
            wait_for_progress(guests)
            restore_control_plane(testbed.cluster, backup_directory / f"cell-{cell}.backup", cell)
            confirm_restore(testbed.cluster, "--cell", cell)
        for guest in former_guests:
            guest.start_again("restore")
        time.sleep(LONG_OUTAGE_SECONDS)
        wait_for_progress(guests)


@register_combined_fault
def create_each_name_in_every_cell(testbed):
    """Of concurrent creations at most one succeeds, and its cell then has the only such volume."""
    def create_volume(cell):
        return testbed.cluster.run("volume", "create", name, "--size", "1M", "--cell", cell,
                                   check=False).returncode == 0

    results = {}
    with fail_nodes_in_background(testbed, testbed.volumes):
        for _ in range(NAME_COUNT):
            name = f"contested{next(NAME_NUMBERS)}"
            results[name] = run_in_parallel(create_volume, range(testbed.cell_count))
            time.sleep(0.4)
    cells = collections.defaultdict(list)
    for volume in testbed.cluster.run_json("volume", "list"):
        cells[volume["name"]].append(volume["cell"])
    assert any(map(any, results.values())), "no creation has succeeded"
    for name, successes in results.items():
        created_cells = [cell for cell, is_created in enumerate(successes) if is_created]
        assert len(cells[name]) <= 1 and created_cells in ([], cells[name]), (
            f"{name} was created in the cells {created_cells}, and exists in {cells[name]}")
        if cells[name]:
            testbed.cluster.run("volume", "delete", name)


@register_combined_fault
def clone_into_another_cell(testbed):
    """Guests run on clones of an import, and nodes of both cells fail from its start."""
    with run_gateways(testbed, 1) as (gateway,):
        parent = testbed.choose_volume(testbed.nbd_volumes[4:])
        snapshot = testbed.snapshots.take_snapshot(parent["name"])
        cell = (parent["cell"] + 1) % testbed.cell_count
        clones = [f"{snapshot.replace('@', '-clone')}-{index}" for index in range(len(FRONT_ENDS))]
        with fail_nodes_in_background(testbed, [parent["name"]]):
            for clone in clones:
                with testbed.operations.record("clone", clone, snapshot=snapshot):
                    repeat_command(testbed, "volume", "clone", snapshot, clone, "--cell", cell,
                                   accepted_text="already_exists")
                testbed.added_volumes.append(clone)
            guests = start_guests(testbed, clones, gateway)
            time.sleep(LONG_OUTAGE_SECONDS)
            wait_for_progress(guests)


@contextlib.contextmanager
def delay_process(testbed, name):
    """Pauses it repeatedly, each time too briefly to count as a failure."""
    def pause_repeatedly():
        while not stop_event.wait(0.003):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.05)
            os.kill(process_id, signal.SIGCONT)

    process_id = testbed.cluster.get_processes()[name]["pid"]
    stop_event = threading.Event()
    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@register_combined_fault
def snapshot_groups_across_cells(testbed):
    """A group shows one instant. A command that fails leaves all of its snapshots, or none.

    One leader is slow at first, so that its cell takes its snapshots many writes after the other.
    """
    with run_hosts(testbed, 1) as (volumes, (gateway,)):
        guests = start_guests(testbed, volumes, gateway, "--rate", 400)
        with delay_process(testbed, testbed.get_leader(testbed.cell)):
            attempts = [testbed.snapshots.attempt_group(volumes) for _ in range(GROUP_COUNT)]
        with fail_nodes_in_background(testbed, volumes):
            for _ in range(GROUP_COUNT):
                attempts.append(testbed.snapshots.attempt_group(volumes))
                time.sleep(testbed.random.random() * 2)
        wait_for_progress(guests)
    names = [name for attempt in attempts for name in testbed.snapshots.record_group(*attempt)]
    assert names, "no group has been taken"
    testbed.snapshots.read_snapshots(names)
    for name in names[len(volumes):]:
        testbed.snapshots.delete_snapshot(name)
