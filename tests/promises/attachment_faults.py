"""The faults of run.py that end attachments, while servers and leaders fail in the background.

Each runs one guest per front end. In every round, the guests lose their volumes while their host
is in another state, and guests on other front ends take over.
"""

import concurrent.futures
import contextlib
import shutil
import signal
import time

from attached_guests import (
    Guest,
    choose_front_ends,
    exempt_guests,
    get_recorders,
    record_denials,
    run_hosts,
    start_guests,
    wait_for_progress,
)
from background_faults import fail_nodes_in_background
from faults import (
    LONG_OUTAGE_SECONDS,
    kill_every_process,
    kill_processes,
    register_combined_fault,
)
from guest_faults import FENCED_RECONNECT_SECONDS
from harness import wait_until
from orchestrator import (
    detach_volume,
    fence_gateway,
    get_attachment_id,
    repeat_command,
    run_in_parallel,
    send_request,
)
from private_network import ROUTER_ADDRESS, run_tool
from recorders import PROGRESS_TIMEOUT_SECONDS, pause_recorders, stop_recorders, wait_for_results
from testbed import GATEWAY_HOSTS

GUEST_ARGUMENTS = ("--reconnect-delay", FENCED_RECONNECT_SECONDS)


def keep_host_running(_guests):
    return contextlib.nullcontext()


def pause_gateway(guests):
    return guests[0].gateway.pause()


@contextlib.contextmanager
def kill_gateway(guests):
    guests[0].gateway.stop(signal.SIGKILL)
    yield
    guests[0].gateway.start()


@contextlib.contextmanager
def replace_gateway(guests):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        result = executor.submit(guests[0].gateway.replace)
        yield
    result.result()


@contextlib.contextmanager
def pause_host(guests):
    """The library would miss its own timeout, so it keeps running."""
    with (pause_recorders([guest.recorder for guest in guests if guest.front_end != "library"]),
          pause_gateway(guests)):
        yield


def isolate_host(guests, *servers):
    """The host keeps reaching `servers`, which are cut off with it."""
    testbed = guests[0].testbed
    inside = testbed.get_hosts(servers) | {guests[0].gateway.host}
    outside = testbed.get_hosts(testbed.processes) - inside | set(GATEWAY_HOSTS) - inside
    return testbed.network.drop_packets(inside, outside | {ROUTER_ADDRESS})


def isolate_host_with_primary(guests):
    volume = guests[0].testbed.choose_volume([guest.volume for guest in guests])
    return isolate_host(guests, volume["primary"])


HOST_STATES = (keep_host_running, pause_gateway, kill_gateway, replace_gateway, pause_host,
               isolate_host)


@contextlib.contextmanager
def lose_volumes(testbed, guests, host_state=keep_host_running):
    """Yields a function for record_denials. Afterwards, the guests must get errors, and stop."""
    def record_denial(guest, cause):
        return record_denials(testbed, [guest], cause)

    is_gateway_down = host_state is kill_gateway
    is_isolated = host_state in (isolate_host, isolate_host_with_primary)
    with exempt_guests(testbed, guests, f"the guest loses its volume ({host_state.__name__})",
                       ["closed"] * is_gateway_down + ["timeout"] * is_isolated):
        with host_state(guests):
            yield record_denial
        recorders = get_recorders(guests)
        counts = [recorder.count_failures() for recorder in recorders]
        for recorder, count in zip(recorders, counts):
            wait_until(lambda: recorder.count_failures() > count + 3,
                       f"{recorder.path.name} gets errors", PROGRESS_TIMEOUT_SECONDS)
        stop_recorders(recorders)


def read_volumes(testbed, volumes):
    testbed.run_scans("read-all", (testbed.nbd_options, volumes))


def run_rounds(testbed, take_over):
    """`take_over(testbed, guests, other_gateway, host_state)` returns the next guests."""
    with run_hosts(testbed) as (volumes, gateways), fail_nodes_in_background(testbed, volumes):
        guests = start_guests(testbed, volumes, gateways[0], *GUEST_ARGUMENTS)
        for host_state in testbed.random.sample(HOST_STATES, len(HOST_STATES)):
            gateways.reverse()
            guests = take_over(testbed, guests, gateways[0], host_state)


def detach_and_attach(testbed, guests, gateway, host_state):
    """The next attachments reuse the names, and outlast late requests for the former ones."""
    def detach_guest(guest):
        identifier = get_attachment_id(testbed, guest.volume, guest.name)
        with record_denial(guest, "detach"):
            detach_volume(testbed, guest.volume, guest.name)
        return identifier

    volumes = [guest.volume for guest in guests]
    with lose_volumes(testbed, guests, host_state) as record_denial:
        identifiers = run_in_parallel(detach_guest, guests)
        read_volumes(testbed, volumes)
    read_volumes(testbed, volumes)
    successors = start_guests(testbed, volumes, gateway, *GUEST_ARGUMENTS, name="vm")
    for guest, identifier in zip(guests, identifiers):
        send_request(testbed, "DELETE", f"/volumes/{guest.volume}/attachments/vm", id=identifier)
    wait_for_progress(successors)
    return successors


def fence_and_attach(testbed, guests, gateway, host_state):
    volumes = [guest.volume for guest in guests]
    with lose_volumes(testbed, guests, host_state) as record_denial:
        with contextlib.ExitStack() as stack:
            for guest in guests:
                stack.enter_context(record_denial(guest, "fence"))
            fence_gateway(testbed, guests[0].gateway.name)
        read_volumes(testbed, volumes)
    read_volumes(testbed, volumes)
    return start_guests(testbed, volumes, gateway, *GUEST_ARGUMENTS)


def replace_attachments(testbed, guests, gateway, host_state):
    def replace_guest(pair):
        guest, front_end = pair
        with record_denial(guest, "replacement"):
            successor = Guest(testbed, guest.volume, gateway, front_end, *GUEST_ARGUMENTS,
                              replace=guest.name)
        return successor.start()

    # The successor of this guest loads the added range too.
    volume = testbed.cluster.get_volume(testbed.random.choice(guests).volume)
    repeat_command(testbed, "volume", "resize", volume["name"], "--size",
                   volume["size_bytes"] + 129 * 512)
    with lose_volumes(testbed, guests, host_state) as record_denial:
        successors = run_in_parallel(replace_guest, list(zip(guests, choose_front_ends(testbed))))
        wait_for_progress(successors)
    wait_for_progress(successors)
    return successors


def start_destinations(testbed, sources, gateway):
    destinations = run_in_parallel(
        lambda pair: Guest(testbed, pair[0].volume, gateway, pair[1], *GUEST_ARGUMENTS, "--standby",
                           migrate_from=pair[0].name).start(),
        list(zip(sources, choose_front_ends(testbed))))
    wait_for_progress(destinations, "read")
    wait_for_progress(sources)
    return destinations


def complete_migrations(testbed, sources, gateway, host_state):
    """The destination becomes the writer by its first write, or by the source's detach."""
    def complete_migration(pair):
        source, destination = pair
        is_detached_first = testbed.random.random() < 0.5
        with record_denial(source, "migration"):
            if is_detached_first:
                detach_volume(testbed, source.volume, source.name)
            else:
                destination.recorder.send_signal(signal.SIGUSR1)
                wait_for_results([destination.recorder], 1, kind="write")
        destination.recorder.send_signal(signal.SIGUSR1)

    destinations = start_destinations(testbed, sources, gateway)
    with lose_volumes(testbed, sources, host_state) as record_denial:
        run_in_parallel(complete_migration, list(zip(sources, destinations)))
        wait_for_progress(destinations)
    wait_for_progress(destinations)
    return destinations


@register_combined_fault
def detach_guests(testbed):
    run_rounds(testbed, detach_and_attach)


@register_combined_fault
def fence_hosts(testbed):
    run_rounds(testbed, fence_and_attach)


@register_combined_fault
def replace_guests(testbed):
    run_rounds(testbed, replace_attachments)


@register_combined_fault
def migrate_guests(testbed):
    run_rounds(testbed, complete_migrations)


@register_combined_fault
def abandon_migrations(testbed):
    """A destination that resumes after its detach must not write. The sources get no error."""
    def abandon_migration(destination):
        with record_denial(destination, "abandoned migration"):
            detach_volume(testbed, destination.volume, destination.name, is_successor=True)
        destination.recorder.send_signal(signal.SIGUSR1)

    with run_hosts(testbed) as (volumes, gateways), fail_nodes_in_background(testbed, volumes):
        sources = start_guests(testbed, volumes, gateways[0])
        for host_state in testbed.random.sample(HOST_STATES, 3):
            destinations = start_destinations(testbed, sources, gateways[1])
            with lose_volumes(testbed, destinations, host_state) as record_denial:
                run_in_parallel(abandon_migration, destinations)
            wait_for_progress(sources)


@register_combined_fault
def take_volumes_from_host_that_is_cut_off_with_a_primary(testbed):
    with run_hosts(testbed) as (volumes, gateways):
        guests = start_guests(testbed, volumes, gateways[0], *GUEST_ARGUMENTS)
        for take_over in (fence_and_attach, replace_attachments, complete_migrations):
            gateways.reverse()
            guests = take_over(testbed, guests, gateways[0], isolate_host_with_primary)
            testbed.wait_until_healthy()


@register_combined_fault
def lose_state_after_detach(testbed):
    """A member returns with a disk from before the detach, and then every process is killed."""
    with run_hosts(testbed, 1) as (volumes, (gateway,)):
        guests = start_guests(testbed, volumes, gateway, *GUEST_ARGUMENTS)
        member = testbed.choose_volume(volumes)[testbed.random.choice(["primary", "buddy"])]
        directory, image = testbed.get_data_directory(member), testbed.work_directory / "image"
        with kill_processes(testbed, member):
            run_tool("cp", "-a", "--sparse=always", directory, image)
        time.sleep(1)
        testbed.wait_until_healthy()
        # With another attachment at the gateway, its key alone would admit the former guests.
        for volume in volumes:
            Guest(testbed, volume, gateway, "nbd", mode="read-only")
        with lose_volumes(testbed, guests) as record_denial:
            for guest in guests:
                with record_denial(guest, "detach"):
                    detach_volume(testbed, guest.volume, guest.name)
        for guest in guests:
            guest.start_again("loss of state")
        with kill_processes(testbed, member):
            shutil.rmtree(directory)
            image.rename(directory)
        time.sleep(1)
        testbed.wait_until_healthy()
        kill_every_process(testbed)
        testbed.wait_until_healthy()


@register_combined_fault
def share_volumes(testbed):
    """Two shared writers on different hosts write the same sectors. Then one is detached."""
    def start_writers(gateway):
        return start_guests(testbed, volumes, gateway, *GUEST_ARGUMENTS, "--shared", mode="shared")

    with run_hosts(testbed) as (volumes, gateways), fail_nodes_in_background(testbed, volumes):
        first_writers = start_writers(gateways[0])
        second_writers = start_writers(gateways[1])
        readers = [Guest(testbed, volume, gateways[0], front_end, "--standby", "--read-only",
                         mode="read-only").start()
                   for volume, front_end in zip(volumes, choose_front_ends(testbed))]
        time.sleep(2 * LONG_OUTAGE_SECONDS)
        with lose_volumes(testbed, first_writers) as record_denial:
            for guest in first_writers:
                with record_denial(guest, "detach"):
                    detach_volume(testbed, guest.volume, guest.name)
        wait_for_progress(second_writers)
        wait_for_progress(readers, "read")
