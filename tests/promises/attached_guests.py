"""Clients that have one attachment for their whole life, on each front end."""

import contextlib
import itertools

from guest_faults import PROGRESS_REQUEST_COUNT
from orchestrator import attach_volume, fence_gateway, run_in_parallel
from private_gateway import PrivateGateway
from recorders import stop_recorders, wait_for_results
from testbed import GATEWAY_HOSTS, GUEST_HOSTS

FRONT_ENDS = ("nbd", "qemu", "remote-qemu", "vhost-user", "library")
# Longer than the stall bound, so that only a request that breaks it is recorded as unfinished.
GRACE_SECONDS = 6
GUEST_NUMBERS = itertools.count(1)


class Guest:
    """`options` are those of attach_volume. The library uses the key and the host of `gateway`."""

    def __init__(self, testbed, volume, gateway, front_end, *arguments, name=None, **options):
        self.testbed, self.volume = testbed, volume
        self.gateway, self.front_end = gateway, front_end
        self.name = name or f"vm{next(GUEST_NUMBERS)}"
        self.endpoint = attach_volume(testbed, volume, self.name, gateway.name,
                                      "vhost-user" if front_end == "vhost-user" else "nbd",
                                      **options)
        self.arguments = arguments
        self.recorder = None

    def start(self):
        self.recorder = start_client(self.testbed, self.volume, self.gateway, self.front_end,
                                     self.endpoint, *self.arguments)
        return self

    def start_again(self, cause):
        """Starts another client with the former attachment, which must never get access."""
        recorder = start_client(self.testbed, self.volume, self.gateway, self.front_end,
                                self.endpoint, "--competing", "--workers", 1)
        with self.testbed.operations.record("deny", self.volume, record=recorder.path.name,
                                            cause=cause):
            return recorder


def start_client(testbed, volume, gateway, front_end, endpoint, *arguments):
    options = {"nbd": ["--nbd", gateway.uris["unix"]],
               "qemu": ["--nbd", gateway.uris["unix"], "--qemu"],
               "remote-qemu": ["--nbd", gateway.uris["remote"], "--qemu"],
               "vhost-user": ["--vhost-user"],
               "library": ["--config", gateway.config, "--binding", testbed.binding_directory]}
    return testbed.start_recorder(
        options[front_end], [volume], "--endpoint", endpoint, "--duration", 600,
        "--grace", GRACE_SECONDS, *arguments,
        host=GUEST_HOSTS[0] if front_end == "remote-qemu" else gateway.host)


def get_recorders(guests):
    return [guest.recorder for guest in guests]


def wait_for_progress(guests, kind="write"):
    wait_for_results(get_recorders(guests), PROGRESS_REQUEST_COUNT, kind=kind)


def choose_front_ends(testbed):
    return testbed.random.sample(FRONT_ENDS, len(FRONT_ENDS))


def start_guests(testbed, volumes, gateway, *arguments, **options):
    """Starts one guest on each front end, and returns them once they write."""
    guests = run_in_parallel(lambda pair: Guest(testbed, pair[0], gateway, pair[1], *arguments,
                                                **options).start(),
                             list(zip(volumes, choose_front_ends(testbed), strict=True)))
    wait_for_progress(guests)
    return guests


@contextlib.contextmanager
def run_gateways(testbed, gateway_count):
    """Yields gateways whose keys have no self-attach. Stops and detaches the body's guests."""
    first_index = len(testbed.recorders)
    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(PrivateGateway(testbed, may_self_attach=False, host=host))
                    for host in GATEWAY_HOSTS[:gateway_count]]
        for gateway in gateways:
            stack.callback(fence_gateway, testbed, gateway.name)
        stack.callback(lambda: stop_recorders(testbed.recorders[first_index:]))
        yield gateways


@contextlib.contextmanager
def run_hosts(testbed, gateway_count=2, cell=None):
    """Yields a new volume for each front end, and the result of run_gateways."""
    with run_gateways(testbed, gateway_count) as gateways:
        yield testbed.add_guest_volumes(len(FRONT_ENDS), cell), gateways


def exempt_guests(testbed, guests, description, errors=()):
    """Suspends the stall bound for only these guests."""
    stack = contextlib.ExitStack()
    for guest in guests:
        stack.enter_context(testbed.log_fault(description, [guest.volume], errors=list(errors),
                                              record=guest.recorder.path.name))
    return stack


@contextlib.contextmanager
def record_denials(testbed, guests, cause, **fields):
    """The body ends the rights of `guests`."""
    with contextlib.ExitStack() as stack:
        for guest in guests:
            stack.enter_context(testbed.operations.record(
                "deny", guest.volume, record=guest.recorder.path.name, cause=cause, **fields))
        yield
