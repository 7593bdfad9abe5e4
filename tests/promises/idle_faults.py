"""The faults of run.py that concern connected holders without requests."""

import contextlib
import signal
import time

from faults import (
    LONG_OUTAGE_SECONDS,
    OUTAGE_SECONDS,
    disable_rebalancing,
    kill_processes,
    pause_processes,
    register_fault,
)
from guest_faults import ONE_TOKEN_TRANSPORT, PROGRESS_REQUEST_COUNT, run_guests
from private_gateway import PrivateGateway
from private_network import ROUTER_ADDRESS
from recorders import stop_recorders, wait_for_results
from testbed import GUEST_HOSTS

# Longer than the interval at which a client pings an idle path.
IDLE_SECONDS = 21
HOLDER_ARGUMENTS = ("--duration", 600)


@contextlib.contextmanager
def run_holders(testbed):
    """Yields a gateway without other clients, new volumes and their holders.

    The last holder is a native client, and the others are guests.
    """
    with disable_rebalancing(testbed), PrivateGateway(testbed) as gateway:
        volumes = [*testbed.add_guest_volumes(), testbed.add_volume()]
        with run_guests(testbed, gateway, volumes[:-1], *HOLDER_ARGUMENTS,
                        token_transports=ONE_TOKEN_TRANSPORT) as guests:
            client = testbed.start_recorder(testbed.native_options, volumes[-1:], *HOLDER_ARGUMENTS)
            try:
                wait_for_results([client], PROGRESS_REQUEST_COUNT, kind="write")
                yield gateway, volumes, [*guests, client]
            finally:
                stop_recorders([client])
        # The first guest's attachment ends only when the gateway has reported its exit.
        testbed.cluster.wait_for_roles(volumes[0])


def toggle_load(holders):
    for holder in holders:
        holder.send_signal(signal.SIGUSR2)


@contextlib.contextmanager
def fail_while_idle(testbed, holders, failure):
    """Runs the body after IDLE_SECONDS, during `failure`. The holders must then write during it."""
    toggle_load(holders)
    time.sleep(OUTAGE_SECONDS)
    write_counts = [holder.count_results("write") for holder in holders]
    time.sleep(IDLE_SECONDS)
    assert write_counts == [holder.count_results("write") for holder in holders]
    with failure:
        yield
        toggle_load(holders)
        wait_for_results(holders, PROGRESS_REQUEST_COUNT, kind="write")
    testbed.wait_until_healthy()


def partition_from_holders(testbed, server):
    return testbed.network.drop_packets([ROUTER_ADDRESS], testbed.get_hosts([server]))


def fail_primaries_of_idle_holders(testbed, fail_server):
    """Fails the primary of a guest, and later that of the native client."""
    with run_holders(testbed) as (_, volumes, holders):
        for candidates in (volumes[:-1], volumes[-1:]):
            failure = fail_server(testbed, testbed.choose_volume(candidates)["primary"])
            with fail_while_idle(testbed, holders, failure):
                time.sleep(testbed.random.choice([0, OUTAGE_SECONDS]))


def run_competitors(testbed, gateways, volumes):
    """Returns the records of those that attached. The native one runs on a host of its own."""
    arguments = ["--competing", "--duration", LONG_OUTAGE_SECONDS]
    competitors = [
        testbed.start_recorder(testbed.native_options, volumes, *arguments, host=GUEST_HOSTS[1]),
        *(testbed.start_recorder(["--nbd", gateway.uris["unix"], "--qemu"], volumes, *arguments)
          for gateway in gateways)]
    for competitor in competitors:
        assert competitor.wait() == 0, f"the recorder of {competitor.path.name} has failed"
    return [competitor.path.name for competitor in competitors
            if competitor.count_results("attach")]


@register_fault
def kill_primaries_of_idle_holders(testbed):
    fail_primaries_of_idle_holders(testbed, kill_processes)


@register_fault
def pause_primaries_of_idle_holders(testbed):
    fail_primaries_of_idle_holders(testbed, pause_processes)


@register_fault
def partition_idle_holders_from_primaries(testbed):
    fail_primaries_of_idle_holders(testbed, partition_from_holders)


@register_fault
def compete_with_idle_holders(testbed):
    """The holders keep their volumes, also if one's primary is paused or cut off from it."""
    with (run_holders(testbed) as (gateway, volumes, holders),
          PrivateGateway(testbed) as other_gateway):
        for fail_server in (pause_processes, partition_from_holders):
            failure = fail_server(testbed, testbed.choose_volume(volumes)["primary"])
            with fail_while_idle(testbed, holders, failure):
                records = run_competitors(testbed, [gateway, other_gateway], volumes)
                assert not records, f"{records} attached during {fail_server.__name__}"
