"""Counts one machine's fill traffic from the kernel's TCP statistics, without nftables.

A server's own link is counted where it runs, and the shared links at the fill's source, so the
samples of all machines add up.
What a socket carries between the last sample and its closing is missed.
"""

import re
import socket
import tomllib
from collections import Counter
from pathlib import Path

from .commands import AdminClient, DrillError, run_program
from .topology import ETHERNET_HEADER_BYTES, Process, get_server_link, get_shared_links

SOCKET_PATTERN = re.compile(r"^\S+ +\d+ +\d+ +(\S+) +(\S+) .*?pid=(\d+).*$", re.MULTILINE)
# A server with a host name listens on all addresses, so its IPv4 connections are on IPv6 sockets.
MAPPED_ADDRESS_PATTERN = re.compile(r"\[::ffff:([\d.]+)\]")
# Ethernet, IPv4, and TCP with timestamps.
SEGMENT_HEADER_BYTES = ETHERNET_HEADER_BYTES + 52
# The counters of payload bytes and of segments. Those of "out" include retransmissions.
COUNTER_NAMES = {"in": ("bytes_received", "segs_in"), "out": ("bytes_sent", "segs_out")}


def load_fill_addresses(admin: AdminClient) -> dict[str, Process]:
    """Maps each "IP:port" of a fill listener to its server."""
    servers = {}
    for entry in admin.query_json("server-admin", "list"):
        for address in entry["fill_addresses"]:
            host, _, port = address.rpartition(":")
            server = Process(entry["name"], "server", entry["zone"], entry["rack"])
            servers[f"{socket.gethostbyname(host)}:{port}"] = server
    return servers


def find_server_name(pid: int) -> str:
    """Reads the name from the configuration file on the command line of process `pid`."""
    directory = Path("/proc", str(pid))
    command_line = (directory / "cmdline").read_text()
    match = re.search(r"--config[=\0]([^\0]+)", command_line)
    if match is None:
        raise DrillError(f"process {pid} sends to a fill port, but has no --config argument")
    return str(tomllib.loads((directory / "cwd" / match[1]).read_text())["server"]["name"])


def parse_counter(line: str, name: str) -> int:
    """ss omits a counter that is zero."""
    match = re.search(rf" {name}:(\d+)", line)
    return int(match[1]) if match else 0


class SocketCounters:
    def __init__(self, servers_by_fill_address: dict[str, Process]) -> None:
        self._targets = servers_by_fill_address
        self._servers = {server.name: server for server in self._targets.values()}
        self._sources: dict[int, Process] = {}
        self._socket_bytes: dict[tuple[str, str, str], int] = {}
        self._totals: Counter[str] = Counter()

    def read_totals(self) -> Counter[str]:
        """Returns the cumulative bytes of each link."""
        listing = run_program(["ss", "-H", "--oneline", "--tcp", "--info", "-n", "-p"])
        listing = MAPPED_ADDRESS_PATTERN.sub(r"\1", listing)
        previous_bytes, self._socket_bytes = self._socket_bytes, {}
        for match in SOCKET_PATTERN.finditer(listing):
            local, peer = match[1], match[2]
            if local in self._targets:
                server = self._targets[local]
                shared_links = {}
            elif peer in self._targets and (source := self._find_source(int(match[3]))):
                server, target = source, self._targets[peer]
                shared_links = {
                    "out": get_shared_links(source, target),
                    "in": get_shared_links(target, source),
                }
            else:
                continue
            for direction, names in COUNTER_NAMES.items():
                payload_bytes, segment_count = (parse_counter(match[0], name) for name in names)
                key = (local, peer, direction)
                self._socket_bytes[key] = payload_bytes + SEGMENT_HEADER_BYTES * segment_count
                increase = max(self._socket_bytes[key] - previous_bytes.get(key, 0), 0)
                for link in (get_server_link(server, direction), *shared_links.get(direction, [])):
                    self._totals[link] += increase
        return self._totals.copy()

    def _find_source(self, pid: int) -> Process | None:
        """Returns None if the process has exited since its socket was listed."""
        if pid not in self._sources:
            try:
                self._sources[pid] = self._servers[find_server_name(pid)]
            except (FileNotFoundError, ProcessLookupError):
                return None
        return self._sources[pid]
