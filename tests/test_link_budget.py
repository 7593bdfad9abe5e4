"""The re-copy budget, as the counters of an imperfect link show it."""

import os
import re
import time

import pytest

from harness import KIB, MIB, wait_until
from namespaces import in_private_namespaces
from partitions import start_partitionable_cluster
from promises.private_network import run_nft, run_tool

BUDGET = 256 * KIB
ETHERNET_HEADER_BYTES = 14


def read_sent_bytes():
    listing = run_tool("nft", "list", "counter", "ip", "fill", "sent")
    packet_count, byte_count = map(int, re.search(r"packets (\d+) bytes (\d+)", listing).groups())
    return byte_count + ETHERNET_HEADER_BYTES * packet_count


@pytest.mark.parametrize("fault", ["loss", "small_mtu"])
@in_private_namespaces
def test_recopy_stays_within_the_budget(create_cluster, fault):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.disable_latency_feedback()
    cluster.run("settings", "set", f"server_bytes_per_second={BUDGET}", "server_wait_seconds=1")
    volume = cluster.create_volume("disk")
    cluster.write_volume("disk", os.urandom(16 * MIB))
    ports = {address.rpartition(":")[2] for server in cluster.get_servers().values()
             for address in server["fill_addresses"]}
    action = {"loss": "ip length > 1000 numgen inc mod 7 == 0 drop",
              "small_mtu": "tcp flags & syn == syn tcp option maxseg size set 200"}[fault]
    match = f"tcp dport {{ {', '.join(ports)} }}"
    run_nft(f"""table ip fill {{
        counter sent {{ }}
        chain forward {{
            type filter hook forward priority 0
            {match} counter name sent
            {match} {action}
            {match.replace("dport", "sport")} {action}
        }}
    }}
    """)
    cluster.kill(volume["buddy"])
    wait_until(lambda: read_sent_bytes() > BUDGET, "the full copy has started")
    start_time, initial_bytes = time.monotonic(), read_sent_bytes()
    time.sleep(10)
    bytes_per_second = (read_sent_bytes() - initial_bytes) / (time.monotonic() - start_time)
    assert bytes_per_second <= BUDGET
