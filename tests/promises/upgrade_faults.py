"""The faults of run.py that change releases. No connection may close, and no stall is exempt."""

import signal
import time

from attached_guests import run_hosts, start_guests, wait_for_progress
from background_faults import fail_nodes_in_background
from faults import LONG_OUTAGE_SECONDS, OUTAGE_SECONDS, register_combined_fault
from guest_faults import PROGRESS_REQUEST_COUNT
from harness import BUDDY, NEXT_BUDDY, wait_until
from orchestrator import repeat_command
from recorders import stop_recorders, wait_for_results
from upgrades import read_store_formats

REPLACEMENT_COUNT = 8


def restart_everything(testbed, executable):
    testbed.cluster.restart(executable)
    for gateway in testbed.standing_gateways:
        gateway.replace(executable)


@register_combined_fault
def replace_gateways_during_failures(testbed):
    with run_hosts(testbed, 1) as (volumes, (gateway,)):
        guests = start_guests(testbed, volumes, gateway, "--reconnect-delay", 0)
        with fail_nodes_in_background(testbed, volumes):
            for _ in range(REPLACEMENT_COUNT):
                for replaced in (gateway, *testbed.standing_gateways):
                    replaced.replace()
                wait_for_progress(guests)


@register_combined_fault
def crash_gateway_of_vhost_user_guests(testbed):
    """The second and third crash follow a pause, so the inflight region has requests."""
    gateway = testbed.vhost_user_gateway
    with fail_nodes_in_background(testbed, testbed.vhost_user_volumes):
        for pause_seconds in (0, 0.2, OUTAGE_SECONDS, 0):
            with testbed.log_fault("the gateway is down", testbed.vhost_user_volumes, errors=[]):
                with gateway.pause():
                    time.sleep(pause_seconds)
                    gateway.process.kill()
                gateway.restart(signal.SIGKILL)
            wait_for_results(testbed.vhost_user_guests, PROGRESS_REQUEST_COUNT, kind="write")


@register_combined_fault
def take_upgrade_back(testbed):
    """Afterwards, half of the servers and controllers run the next release again."""
    restart_everything(testbed, BUDDY)
    names = [*testbed.servers, *testbed.select_processes(role="controller")]
    testbed.cluster.restart(NEXT_BUDDY, *testbed.random.sample(names, len(names) // 2))


@register_combined_fault
def finalize_upgrade(testbed):
    """Must be the last fault, because the library supports only the previous version."""
    cluster = testbed.cluster
    version = cluster.get_status()["cluster_version"]
    (store_format,) = read_store_formats(cluster)
    restart_everything(testbed, NEXT_BUDDY)
    cluster.executables = [NEXT_BUDDY]
    assert "not supported by" in cluster.run_failing("upgrade", "finalize")
    stop_recorders([testbed.native_recorder])
    testbed.native_options = testbed.nbd_options
    with fail_nodes_in_background(testbed, testbed.nbd_volumes + testbed.vhost_user_volumes):
        time.sleep(testbed.random.uniform(0, OUTAGE_SECONDS))
        # --force ignores the gateways that earlier faults have stopped.
        repeat_command(testbed, "upgrade", "finalize", "--force")
        time.sleep(LONG_OUTAGE_SECONDS)
    assert cluster.get_status()["cluster_version"] == version + 1
    wait_until(lambda: read_store_formats(cluster) == {store_format + 1}, "the conversions")
