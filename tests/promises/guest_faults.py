"""The faults of run.py that concern guests: QEMU clients that reconnect and resend.

Each runs one guest per transport, each on its own volume.
"""

import contextlib
import signal
import time

from faults import OUTAGE_SECONDS, kill_processes, register_fault
from private_gateway import TRANSPORTS, PrivateGateway
from recorders import pause_recorders, stop_recorders, wait_for_results
from testbed import GUEST_HOSTS, TOKEN_TRANSPORTS

# QEMU reconnects at once and after 1 s, and then fails its requests.
FENCED_RECONNECT_SECONDS = 2
# Also outlasts the restart of a gateway.
SOURCE_RECONNECT_SECONDS = 5
PROGRESS_REQUEST_COUNT = 20
# One guest is then an identified process, one has a token, and one is unidentified.
ONE_TOKEN_TRANSPORT = ("loopback",)


@contextlib.contextmanager
def run_guests(testbed, gateway, volumes, *arguments, host=GUEST_HOSTS[0], kind="write",
               token_transports=TOKEN_TRANSPORTS):
    """Yields the recorders once requests of `kind` have succeeded."""
    guests = testbed.start_guests(gateway, volumes, *arguments, host=host,
                                  token_transports=token_transports)
    try:
        wait_for_results(guests, PROGRESS_REQUEST_COUNT, kind=kind)
        yield guests
    finally:
        stop_recorders(guests)


def run_successors(testbed, gateway, volumes):
    """Other guests write and leave, so that no writer keeps their predecessors out."""
    with run_guests(testbed, gateway, volumes, host=GUEST_HOSTS[1]):
        pass


@contextlib.contextmanager
def expect_fencing(testbed, guests):
    """The guests lose their volumes in the body, and must then get errors."""
    with contextlib.ExitStack() as stack:
        for guest in guests:
            stack.enter_context(testbed.log_fault("the guest loses its volume", testbed.get_names(),
                                                  record=guest.path.name, errors=[]))
        stack.callback(stop_recorders, guests)
        yield
        wait_for_results(guests, 1, error="EIO")


@contextlib.contextmanager
def run_guests_until_fenced(testbed):
    """Yields a new gateway, new volumes and their guests."""
    volumes = testbed.add_guest_volumes()
    with (PrivateGateway(testbed) as gateway,
          run_guests(testbed, gateway, volumes, "--reconnect-delay", FENCED_RECONNECT_SECONDS,
                     token_transports=ONE_TOKEN_TRANSPORT) as guests,
          expect_fencing(testbed, guests)):
        yield gateway, volumes, guests


def detach_gateway(testbed, gateway, volumes):
    for volume in volumes:
        testbed.cluster.run("volume", "detach", volume, "--gateway", gateway.name)


def recreate_volumes(testbed, volumes):
    """Returns the new volumes, and the old ones that were deleted without --force."""
    unforced = []
    for volume in volumes:
        testbed.snapshots.read_volume(volume)
        next_cell = (testbed.cluster.get_volume(volume)["cell"] + 1) % testbed.cell_count
        with testbed.operations.record("delete", volume):
            if testbed.cluster.run("volume", "delete", volume, check=False).returncode == 0:
                unforced.append(volume)
            else:
                testbed.cluster.run("volume", "delete", volume, "--force")
        testbed.added_volumes.remove(volume)
        testbed.cluster.create_volume(volume, "1M", "--cell", next_cell)
        testbed.added_volumes.append(f"{volume}#2")
    return testbed.added_volumes[-len(volumes):], unforced


def hand_over_guests(testbed, is_same_gateway):
    """A first migration is abandoned. The second outlasts a failover and a gateway's crash."""
    def run_destinations():
        return run_guests(testbed, destination_gateway, volumes, "--standby", host=GUEST_HOSTS[1],
                          kind="read", token_transports=TRANSPORTS)

    volumes = testbed.add_guest_volumes()
    with contextlib.ExitStack() as stack:
        gateway = destination_gateway = stack.enter_context(PrivateGateway(testbed))
        if not is_same_gateway:
            destination_gateway = stack.enter_context(PrivateGateway(testbed))
        sources = stack.enter_context(run_guests(testbed, gateway, volumes, "--reconnect-delay",
                                                 SOURCE_RECONNECT_SECONDS))
        with run_destinations():
            wait_for_results(sources, PROGRESS_REQUEST_COUNT, kind="write")
        destinations = stack.enter_context(run_destinations())
        stack.enter_context(kill_processes(testbed, testbed.choose_volume(volumes)["primary"]))
        with testbed.log_fault("the gateway is down", volumes, errors=["closed"]):
            destination_gateway.restart(signal.SIGKILL)
        wait_for_results(sources + destinations, PROGRESS_REQUEST_COUNT, kind="read")
        with expect_fencing(testbed, sources):
            for destination in destinations:
                destination.send_signal(signal.SIGUSR1)
            wait_for_results(destinations, PROGRESS_REQUEST_COUNT, kind="write")
            stop_recorders(destinations)


@register_fault
def interrupt_guest_gateway(testbed):
    """The guests resume without an error. The last restart discards the requests of a pause."""
    gateway = testbed.guest_gateway
    for signal_number, pause_seconds in [(signal.SIGTERM, 0), (signal.SIGKILL, 0),
                                         (None, 2 * OUTAGE_SECONDS), (signal.SIGKILL, 1)]:
        with testbed.log_fault("the gateway is down", testbed.guest_volumes, errors=["closed"]):
            with gateway.pause():
                time.sleep(pause_seconds)
                if signal_number:
                    gateway.process.send_signal(signal_number)
            if signal_number:
                gateway.restart(signal_number)
        wait_for_results(testbed.guests, PROGRESS_REQUEST_COUNT, kind="write")


@register_fault
def read_while_guests_reconnect(testbed):
    """Readers open the volumes of disconnected guests, on their gateway and on another one.

    The guests resume without an error, and the readers then see their writes.
    """
    def start_readers(gateway):
        return stack.enter_context(run_guests(
            testbed, gateway, volumes, "--standby", "--read-only", host=GUEST_HOSTS[1], kind="read",
            token_transports=()))

    volumes = testbed.add_guest_volumes()
    with (PrivateGateway(testbed) as gateway,
          PrivateGateway(testbed) as other_gateway,
          run_guests(testbed, gateway, volumes) as guests, contextlib.ExitStack() as stack):
        with (testbed.log_fault("the guests are paused", volumes, errors=[]),
              pause_recorders(guests)):
            gateway.stop(signal.SIGKILL)
            readers = start_readers(other_gateway)
            gateway.start()
            readers = readers + start_readers(gateway)
        wait_for_results(guests, PROGRESS_REQUEST_COUNT, kind="write")
        with kill_processes(testbed, testbed.choose_volume(volumes)["primary"]):
            wait_for_results(readers, PROGRESS_REQUEST_COUNT, kind="read")


@register_fault
def start_second_guests(testbed):
    """They try the guests' gateway, from each host, and another gateway.

    The standing remote guest has a token, so new volumes get one that is unidentified.
    """
    new_volumes = testbed.add_guest_volumes()
    with (PrivateGateway(testbed) as other_gateway,
          run_guests(testbed, testbed.guest_gateway, new_volumes,
                     token_transports=ONE_TOKEN_TRANSPORT)):
        paths = [(other_gateway, GUEST_HOSTS[0], ()), (other_gateway, GUEST_HOSTS[1], TRANSPORTS)]
        paths += [(testbed.guest_gateway, host, ()) for host in GUEST_HOSTS]
        competitors = [
            competitor for gateway, host, token_transports in paths
            for volumes in (testbed.guest_volumes, new_volumes)
            for competitor in testbed.start_guests(gateway, volumes, "--competing", "--duration", 1,
                                                   host=host, token_transports=token_transports)]
        for competitor in competitors:
            competitor.wait()
    started = [guest.path.name for guest in competitors if guest.count_results("attach")]
    assert not started, f"the second guests of {started} have started"


@register_fault
def replace_guests_of_paused_gateway(testbed):
    with run_guests_until_fenced(testbed) as (gateway, volumes, _), gateway.pause():
        detach_gateway(testbed, gateway, volumes)
        run_successors(testbed, testbed.guest_gateway, volumes)


@register_fault
def replace_guests_of_killed_gateway(testbed):
    with run_guests_until_fenced(testbed) as (gateway, volumes, guests), pause_recorders(guests):
        gateway.stop(signal.SIGKILL)
        detach_gateway(testbed, gateway, volumes)
        run_successors(testbed, testbed.guest_gateway, volumes)
        gateway.start()


@register_fault
def replace_guests_on_restarted_gateway(testbed):
    with run_guests_until_fenced(testbed) as (gateway, volumes, guests), pause_recorders(guests):
        gateway.restart(signal.SIGKILL)
        detach_gateway(testbed, gateway, volumes)
        run_successors(testbed, gateway, volumes)
        gateway.restart(signal.SIGKILL)


@register_fault
def recreate_volumes_of_guests(testbed):
    with run_guests_until_fenced(testbed) as (_, volumes, guests), pause_recorders(guests):
        new_volumes, unforced = recreate_volumes(testbed, volumes)
        run_successors(testbed, testbed.guest_gateway, new_volumes)
    assert not unforced, f"the attached volumes {unforced} were deleted without --force"


@register_fault
def recreate_volumes_of_killed_gateway(testbed):
    with run_guests_until_fenced(testbed) as (gateway, volumes, guests), pause_recorders(guests):
        gateway.stop(signal.SIGKILL)
        new_volumes, _ = recreate_volumes(testbed, volumes)
        gateway.start()
        run_successors(testbed, gateway, new_volumes)


@register_fault
def hand_over_guests_between_gateways(testbed):
    hand_over_guests(testbed, is_same_gateway=False)


@register_fault
def hand_over_guests_on_one_gateway(testbed):
    hand_over_guests(testbed, is_same_gateway=True)
