"""The faults of run.py that concern clones and rollbacks."""

import signal
import time

from faults import (
    LONG_OUTAGE_SECONDS,
    OUTAGE_SECONDS,
    kill_processes,
    pause_processes,
    register_fault,
)
from guest_faults import (
    PROGRESS_REQUEST_COUNT,
    run_guests,
    run_guests_until_fenced,
    run_successors,
)
from private_gateway import TRANSPORTS
from recorders import pause_recorders, wait_for_results


def create_clones(testbed, snapshots):
    names = [snapshot.replace("@", "-clone") for snapshot in snapshots]
    for snapshot, name in zip(snapshots, names):
        with testbed.operations.record("clone", name, snapshot=snapshot):
            testbed.cluster.run("volume", "clone", snapshot, name)
        testbed.added_volumes.append(name)
    return names


@register_fault
def fail_parents_of_clones(testbed):
    """Guests run on clones of clones, while first a parent's and then their own primary fails."""
    volumes = testbed.add_guest_volumes()
    with run_guests(testbed, testbed.guest_gateway, volumes) as parent_guests:
        snapshots = [testbed.snapshots.take_snapshot(volume) for volume in volumes]
        clones = create_clones(testbed, snapshots)
        with run_guests(testbed, testbed.guest_gateway, clones):
            clone_snapshots = [testbed.snapshots.take_snapshot(clone) for clone in clones]
        with run_guests(testbed, testbed.guest_gateway,
                        clones := create_clones(testbed, clone_snapshots)) as guests:
            for candidates in (volumes, clones):
                with kill_processes(testbed, testbed.choose_volume(candidates)["primary"]):
                    time.sleep(OUTAGE_SECONDS)
                testbed.wait_until_healthy()
            wait_for_results(guests + parent_guests, PROGRESS_REQUEST_COUNT, kind="write")


@register_fault
def fail_buddy_of_template(testbed):
    """Clones also read from that buddy. An empty one replaces it, first for a pause, then for good.

    The budgets keep the clones of a standing volume dependent for longer than the fault.
    """
    template = testbed.random.choice(testbed.nbd_volumes[4:])
    clones = create_clones(testbed, [testbed.snapshots.take_snapshot(template) for _ in TRANSPORTS])
    with run_guests(testbed, testbed.guest_gateway, clones) as guests:
        with pause_processes(testbed, testbed.cluster.get_volume(template)["buddy"]):
            time.sleep(LONG_OUTAGE_SECONDS)
        testbed.wait_until_healthy()
        buddy = testbed.cluster.get_volume(template)["buddy"]
        testbed.cluster.destroy(buddy)
        testbed.cluster.start(buddy)
        time.sleep(OUTAGE_SECONDS)
        wait_for_results(guests, PROGRESS_REQUEST_COUNT, kind="read")


@register_fault
def roll_back_volumes_of_guests(testbed):
    """A guest that was disconnected during the rollback must not continue on the old content."""
    with run_guests_until_fenced(testbed) as (gateway, volumes, guests):
        snapshots = [testbed.snapshots.take_snapshot(volume) for volume in volumes]
        wait_for_results(guests, PROGRESS_REQUEST_COUNT, kind="write")
        for snapshot in snapshots:
            assert "attached" in testbed.cluster.run_failing("volume", "rollback", snapshot)
            testbed.snapshots.take_snapshot(snapshot.partition("@")[0])
        with pause_recorders(guests):
            gateway.restart(signal.SIGTERM)
            assert "attached" in testbed.cluster.run_failing("volume", "rollback", snapshots[0])
            with kill_processes(testbed, testbed.choose_volume(volumes)["primary"]):
                for volume, snapshot in zip(volumes, snapshots):
                    with testbed.operations.record("rollback", volume, snapshot=snapshot):
                        testbed.cluster.run("volume", "rollback", snapshot, "--force")
    run_successors(testbed, testbed.guest_gateway, volumes)
