"""The counters of the drill's router."""

import subprocess
import sys

from harness import REPOSITORY
from namespaces import in_private_namespaces

sys.path.insert(0, str(REPOSITORY / "python"))

from buddy_drill import network  # noqa: E402
from buddy_drill.topology import Process  # noqa: E402

SOURCE = Process("source", "server", "z1", "r1", "10.1.1.1")
TARGET = Process("target", "server", "z2", "r1", "10.2.1.1")
FILL_PORT = 8100


@in_private_namespaces
def test_router_counts_headers_and_replies():
    network.create_router()
    network.create_hosts([SOURCE.host, TARGET.host])
    counters = network.FillCounters([SOURCE, TARGET], {FILL_PORT})
    # Nothing listens, so a SYN of 74 bytes gets a reset of 54 bytes.
    program = f"import socket; socket.socket().connect_ex({(TARGET.host, FILL_PORT)})"
    subprocess.run([*network.get_launcher(SOURCE.host), sys.executable, "-c", program], check=True)
    totals = counters.read_totals()
    assert totals["server/source/out"] == totals["zone/z2/in"] >= 74
    assert totals["server/source/in"] == totals["zone/z2/out"] >= 54
