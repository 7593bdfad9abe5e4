"""Proxies in front of gateways on Unix sockets. Each has the addressing methods of a Gateway."""

import contextlib
import copy
import os
import signal
import sys
import threading
from pathlib import Path

import threaded_proxy
from harness import wait_until
from nbd_tools import start_tool


def list_children(proxy):
    pid = proxy.process.pid
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


@contextlib.contextmanager
def start_proxy_program(target, make_command):
    """`make_command` takes the proxy's address."""
    proxy = copy.copy(target)
    proxy.address += "p"
    with start_tool(*make_command(proxy.address), start_new_session=True) as proxy.process:
        try:
            wait_until(proxy.is_listening, "the proxy listens")
            wait_until(lambda: not list_children(proxy), "the probe's child has exited")
            yield proxy
        finally:
            os.killpg(proxy.process.pid, signal.SIGKILL)


def start_proxy(target, should_execute_relay=False):
    """Forks for each connection, and may then execute another program, as inetd does."""
    upstream = f"UNIX-CONNECT:{target.address}"
    if should_execute_relay:
        upstream = f"EXEC:socat STDIO {target.address},nofork"
    return start_proxy_program(
        target, lambda address: ["socat", f"UNIX-LISTEN:{address},fork,unlink-early", upstream])


def start_single_process_proxy(*targets):
    """Forwards each connection to the first target that is running."""
    return start_proxy_program(targets[0], lambda address: [
        sys.executable, threaded_proxy.__file__, address, *(each.address for each in targets)])


@contextlib.contextmanager
def start_threaded_proxy(gateway):
    """Runs in this process. `upstreams` are its sockets to the gateway."""
    proxy = copy.copy(gateway)
    proxy.address += "t"
    with threaded_proxy.create_proxy_server(proxy.address, [gateway.address]) as server:
        proxy.upstreams = server.upstreams
        threading.Thread(target=server.serve_forever).start()
        try:
            yield proxy
        finally:
            server.shutdown()
