"""The faults of run.py that concern keys: revocation, rotation, and the scope of a gateway's."""

import contextlib
import shutil
import signal
import time

from attached_guests import (
    exempt_guests,
    record_denials,
    run_hosts,
    start_client,
    start_guests,
    wait_for_progress,
)
from background_faults import fail_nodes_in_background
from faults import LONG_OUTAGE_SECONDS, OUTAGE_SECONDS, disable_rebalancing, register_combined_fault
from orchestrator import detach_volume, repeat_command
from recorders import stop_recorders

# A server learns of a revocation one message after its controller.
MESSAGE_SECONDS = 0.5
# One that reaches only its peers does so within this time of losing the leader.
PEER_SECONDS = 4
# QEMU repeats a refused connection after 1, 3 and 7 s, so a longer refusal would time its backoff.
RESTARTED_GATEWAY_SECONDS = 1.5


@contextlib.contextmanager
def suspend_guests(testbed, guests, errors=("timeout",)):
    """The body takes the guests' key away and then restores it. They continue without an error."""
    with exempt_guests(testbed, guests, "the guest's host has no valid key", errors):
        yield
    wait_for_progress(guests)


def record_permits(testbed, guests):
    for guest in guests:
        with testbed.operations.record("permit", guest.volume, record=guest.recorder.path.name):
            pass


def revoke_key(testbed, guests, grace_seconds=MESSAGE_SECONDS):
    with record_denials(testbed, guests, "revocation", grace_seconds=grace_seconds):
        repeat_command(testbed, "key", "revoke", guests[0].gateway.name)


def renew_key(testbed, guests):
    record_permits(testbed, guests)
    testbed.keys.create_gateway_key(guests[0].gateway.name, may_self_attach=False)


@register_combined_fault
def revoke_keys_during_failures(testbed):
    """Also, a primary that was down during the revocation returns, and the gateway restarts."""
    with run_hosts(testbed, 1) as (volumes, (gateway,)):
        guests = start_guests(testbed, volumes, gateway)
        with suspend_guests(testbed, guests):
            with fail_nodes_in_background(testbed, volumes):
                time.sleep(testbed.random.uniform(0, OUTAGE_SECONDS))
                revoke_key(testbed, guests)
                time.sleep(LONG_OUTAGE_SECONDS)
            renew_key(testbed, guests)
        with suspend_guests(testbed, guests):
            primary = testbed.choose_volume(volumes)["primary"]
            testbed.cluster.kill(primary)
            revoke_key(testbed, guests)
            testbed.cluster.start(primary)
            time.sleep(LONG_OUTAGE_SECONDS)
            renew_key(testbed, guests)
        with suspend_guests(testbed, guests, ["timeout", "closed"]), testbed.keys.lock:
            revoke_key(testbed, guests)
            gateway.restart(signal.SIGKILL)
            time.sleep(RESTARTED_GATEWAY_SECONDS)
            renew_key(testbed, guests)


@register_combined_fault
def revoke_key_while_primary_reaches_only_peers(testbed):
    with disable_rebalancing(testbed), run_hosts(testbed, 1) as (volumes, (gateway,)):
        guests = start_guests(testbed, volumes, gateway)
        with suspend_guests(testbed, guests):
            with testbed.network.drop_packets(
                    testbed.get_hosts([testbed.choose_volume(volumes)["primary"]]),
                    testbed.get_hosts(testbed.select_processes(role="controller"))):
                revoke_key(testbed, guests, PEER_SECONDS + MESSAGE_SECONDS)
                time.sleep(PEER_SECONDS + OUTAGE_SECONDS)
            renew_key(testbed, guests)


@register_combined_fault
def rotate_key_without_a_host(testbed):
    """The host keeps a copy of its former file, until it gets the renewed one."""
    with run_hosts(testbed, 1) as (volumes, (gateway,)), testbed.keys.lock:
        testbed.keys.rotate_key()  # Finishes a rotation in the background.
        renewed_path = gateway.key_path
        gateway.stop()
        gateway.write_config(shutil.copy(renewed_path, testbed.work_directory / "former.key"))
        gateway.start()
        guests = start_guests(testbed, volumes, gateway)
        with fail_nodes_in_background(testbed, volumes):
            assert not testbed.keys.rotate_key("--timeout", "2s", check=False), (
                f"the rotation has not waited for {gateway.name}")
            wait_for_progress(guests)
            with suspend_guests(testbed, guests):
                with record_denials(testbed, guests, "rotation", grace_seconds=PEER_SECONDS):
                    repeat_command(testbed, "key", "rotate", "--timeout", "3s", "--force")
                time.sleep(PEER_SECONDS + OUTAGE_SECONDS)
                record_permits(testbed, guests)
                shutil.copy(renewed_path, gateway.key_path)
        shutil.copy(renewed_path, gateway.key_path)


@register_combined_fault
def open_volumes_of_other_gateways(testbed):
    """A key without self-attach opens nothing of a volume that has moved to another gateway."""
    def start_reader(volume, front_end, export_name):
        recorder = start_client(testbed, volume, other_gateway, front_end, export_name,
                                "--competing", "--workers", 1)
        with testbed.operations.record("deny", volume, record=recorder.path.name, cause="scope"):
            return recorder

    with run_hosts(testbed) as (volumes, (gateway, other_gateway)):
        former_guests = start_guests(testbed, volumes, other_gateway)
        snapshots = [testbed.snapshots.take_snapshot(volume) for volume in volumes]
        stop_recorders([guest.recorder for guest in former_guests])
        for guest in former_guests:
            detach_volume(testbed, guest.volume, guest.name)
        guests = start_guests(testbed, volumes, gateway)
        guest, snapshot = testbed.random.choice(
            [pair for pair in zip(guests, snapshots) if pair[0].front_end != "vhost-user"])
        with fail_nodes_in_background(testbed, [guest.volume]):
            recorders = [start_reader(guest.volume, front_end, export_name)
                         for front_end in ("nbd", "library")
                         for export_name in (guest.volume, f"{guest.volume}+ro", guest.endpoint)]
            recorders.append(start_reader(snapshot, "nbd", snapshot))
            time.sleep(3 * LONG_OUTAGE_SECONDS)
        stop_recorders(recorders)
        wait_for_progress(guests)
