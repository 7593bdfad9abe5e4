"""Proxies in front of gateways on Unix sockets. Each has the addressing methods of a Gateway."""

import contextlib
import copy
import os
import signal
import sys
from pathlib import Path

import threaded_proxy
from gateways import list_children
from harness import wait_until
from nbd_tools import start_tool


@contextlib.contextmanager
def start_proxy_program(target, make_command, suffix="p"):
    """`make_command` takes the proxy's address, which is the target's with `suffix`."""
    proxy = copy.copy(target)
    proxy.address += suffix
    Path(proxy.address).unlink(missing_ok=True)
    with start_tool(*make_command(proxy.address), start_new_session=True) as proxy.process:
        try:
            wait_until(proxy.is_listening, "the proxy listens")
            wait_until(lambda: not list_children(proxy), "the probe's child has exited")
            yield proxy
        finally:
            os.killpg(proxy.process.pid, signal.SIGKILL)


def start_proxy(target, relay_command=None, suffix="p"):
    """Forks for each connection, and may then execute `relay_command`, as inetd does."""
    upstream = f"UNIX-CONNECT:{target.address}"
    if relay_command:
        upstream = f"EXEC:{relay_command} {target.address},pipes"
    return start_proxy_program(
        target, lambda address: ["socat", f"UNIX-LISTEN:{address},fork", upstream], suffix)


def start_single_process_proxy(*targets, suffix="p"):
    """Forwards each connection to the first target that is running."""
    return start_proxy_program(targets[0], lambda address: [
        sys.executable, threaded_proxy.__file__, address, *(each.address for each in targets)],
        suffix)
