"""The drill's network: one namespace per host, each joined to this one, the router, by a veth pair.

A host's address is 10.ZONE.RACK.INDEX. Every packet between two hosts is forwarded by the router,
which drops, shapes and counts it. The router has no link to anything else.
"""

import itertools
import re
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .commands import run_program
from .scenario import LinksTable
from .topology import Process, get_server_link, get_shared_links

NAMESPACE_DIRECTORY = Path("/run/netns")
ROUTER_ADDRESS = "10.255.255.254"
# All interfaces share it through permanent neighbour entries, which are exempt from the kernel's
# limit on the size of the neighbour table.
MAC_ADDRESS = "02:00:00:00:00:01"
LINK_OPTIONS = f"address {MAC_ADDRESS} mtu 9000 numtxqueues 1 numrxqueues 1"
# IPv4, and TCP with timestamps.
HEADER_BYTES = 52
COUNTER_PATTERN = re.compile(r"([\d.]+)(?: \. ([\d.]+))? counter packets (\d+) bytes (\d+)")


def get_launcher(host: str) -> list[str]:
    """Returns the command prefix that runs a program on `host`."""
    return ["nsenter", f"--net={NAMESPACE_DIRECTORY / host}"]


def run_batch(program: list[str], commands: Iterable[str]) -> None:
    run_program([*program, "-batch", "-"], "\n".join(commands) + "\n")


def get_interface(host: str) -> str:
    return "h" + host


def get_prefix(host: str, octet_count: int) -> str:
    return ".".join(host.split(".")[:octet_count] + ["0"] * (4 - octet_count))


def format_link_commands(interface: str, neighbour: str) -> list[str]:
    return [
        f"link set dev {interface} addrgenmode none",
        f"link set dev {interface} up",
        f"neighbour add {neighbour} lladdr {MAC_ADDRESS} dev {interface} nud permanent",
    ]


def format_shaping_command(interface: str, rate: str, queue_delay: str) -> str:
    return f"qdisc add dev {interface} root tbf rate {rate} burst 256k latency {queue_delay}"


def create_router() -> None:
    run_program(["mount", "-t", "tmpfs", "drill", NAMESPACE_DIRECTORY.parent])
    settings = {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}
    for name, value in settings.items():
        Path("/proc/sys/net/ipv4", name).write_text(str(value))
    run_batch(["ip"], ["link set dev lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"])


def create_hosts(hosts: list[str]) -> None:
    commands = []
    for host in hosts:
        interface = get_interface(host)
        commands += [
            f"netns add {host}",
            f"link add name {interface} {LINK_OPTIONS} type veth"
            f" peer name eth0 {LINK_OPTIONS} netns {host}",
            *format_link_commands(interface, host),
            f"route add {host}/32 dev {interface} src {ROUTER_ADDRESS}",
        ]
    # One run of ip keeps a descriptor open for each namespace that it names.
    for first in range(0, len(commands), 600):
        run_batch(["ip"], commands[first:first + 600])

    def configure_host(host: str) -> None:
        run_batch(
            [*get_launcher(host), "ip"],
            [
                "link set dev lo up",
                f"address add {host}/32 dev eth0",
                *format_link_commands("eth0", ROUTER_ADDRESS),
                f"route add default via {ROUTER_ADDRESS} dev eth0 onlink",
            ],
        )

    with ThreadPoolExecutor(max_workers=8) as pool:
        list(pool.map(configure_host, hosts))


def shape_links(links: LinksTable, server_hosts: list[str]) -> None:
    if links.server:
        for host in server_hosts:
            command = format_shaping_command("eth0", links.server, links.queue_delay)
            run_batch([*get_launcher(host), "tc"], [command])
        run_batch(
            ["tc"],
            [
                format_shaping_command(get_interface(host), links.server, links.queue_delay)
                for host in server_hosts
            ],
        )
    if links.zone:
        for index, prefix in enumerate(sorted({get_prefix(host, 2) for host in server_hosts})):
            shape_zone_link(index + 1, f"{prefix}/16", links)


def shape_zone_link(number: int, subnet: str, links: LinksTable) -> None:
    """Routes what enters the zone through a shaped veth pair whose ends are both in the router."""
    ingress, egress = f"zone{number}-in", f"zone{number}-out"
    next_hop = f"10.255.255.{number}"
    run_batch(
        ["ip"],
        [
            f"link add name {ingress} {LINK_OPTIONS} type veth peer name {egress} {LINK_OPTIONS}",
            *format_link_commands(ingress, next_hop),
            *format_link_commands(egress, next_hop),
            f"route add default via {next_hop} dev {ingress} onlink table {number}",
            f"rule add priority 1 iif {egress} lookup main",
            f"rule add priority 1 iif lo to {subnet} lookup main",
            f"rule add priority 1 from {subnet} to {subnet} lookup main",
            f"rule add priority 2 to {subnet} lookup {number}",
        ],
    )
    run_batch(["tc"], [format_shaping_command(ingress, links.zone, links.queue_delay)])


class Partition:
    """Silently drops the packets between `hosts` and all other hosts, until it is healed."""

    _numbers = itertools.count(1)

    def __init__(self, hosts: set[str], direction: str) -> None:
        self._table = f"table ip partition{next(self._numbers)}"
        inbound_rule = "ip saddr != @hosts ip daddr @hosts drop"
        outbound_rule = "ip saddr @hosts ip daddr != @hosts drop"
        ruleset = f"""{self._table} {{
            set hosts {{ type ipv4_addr; elements = {{ {", ".join(hosts)} }} }}
            chain forward {{
                type filter hook forward priority 0
                {inbound_rule if direction != "outbound" else ""}
                {outbound_rule if direction != "inbound" else ""}
            }}
        }}
        """
        run_program(["nft", "-f", "-"], ruleset)

    def heal(self) -> None:
        run_program(["nft", f"delete {self._table}"])


class FillCounters:
    """Counts the TCP payload that the router delivers to fill ports, retransmissions included."""

    def __init__(self, servers: list[Process], fill_ports: set[int]) -> None:
        self._servers = {server.host: server for server in servers}
        self._rack_members = {get_prefix(server.host, 3): server for server in servers}
        set_options = "flags dynamic; size 1000000; counter"
        ruleset = f"""table ip fill {{
            set outbound {{ type ipv4_addr; {set_options}; }}
            set inbound {{ type ipv4_addr; {set_options}; }}
            set racks {{ type ipv4_addr . ipv4_addr; {set_options}; }}
            chain forward {{
                type filter hook forward priority 10
                tcp dport != {{ {", ".join(map(str, fill_ports))} }} accept
                meta l4proto != tcp accept
                oifname != "h*" accept
                update @outbound {{ ip saddr }}
                update @inbound {{ ip daddr }}
                update @racks {{ ip saddr & 255.255.255.0 . ip daddr & 255.255.255.0 }}
            }}
        }}
        """
        run_program(["nft", "-f", "-"], ruleset)

    def read_totals(self) -> Counter[str]:
        """Returns the cumulative bytes of each link."""
        totals: Counter[str] = Counter()
        for section in run_program(["nft", "list table ip fill"]).split("\tset ")[1:]:
            for first, second, packet_count, byte_count in COUNTER_PATTERN.findall(section):
                if second:
                    links = get_shared_links(self._rack_members[first], self._rack_members[second])
                else:
                    direction = "in" if section.startswith("inbound") else "out"
                    links = [get_server_link(self._servers[first], direction)]
                for link in links:
                    totals[link] += int(byte_count) - HEADER_BYTES * int(packet_count)
        return totals
