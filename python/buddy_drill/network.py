"""The drill's network: one namespace per host, each joined to this one, the router, by a veth pair.

A host's address is 10.ZONE.RACK.INDEX. Every packet between two hosts is forwarded by the router,
which drops, shapes and counts it. The router has no link to anything else.
"""

import itertools
import json
import re
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .commands import run_program
from .jitter import start_jitter_device
from .scenario import LinksTable
from .topology import ETHERNET_HEADER_BYTES, Process, get_server_link, get_shared_links

NAMESPACE_DIRECTORY = Path("/run/netns")
ROUTER_ADDRESS = "10.255.255.254"
# All interfaces share it through permanent neighbour entries, which are exempt from the kernel's
# limit on the size of the neighbour table.
MAC_ADDRESS = "02:00:00:00:00:01"
LINK_OPTIONS = f"address {MAC_ADDRESS} mtu 9000 numtxqueues 1 numrxqueues 1"
# Of the routing rules that select a shared link.
ZONE_PRIORITY = 10
RACK_PRIORITY = 20
FIRST_ROUTING_TABLE = 1000
# PacketLimit charges each packet this in addition to its size.
PACKET_OVERHEAD_BYTES = 10_000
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
    # Otherwise it would look up a socket and a route back to the source for each forwarded packet.
    settings |= {"ip_early_demux": 0, "conf/all/accept_local": 1}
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
    # The first rule makes every route lookup slower.
    if not (links.jitter_ms or links.zone or links.rack):
        return
    run_batch(
        ["ip"],
        ["rule add priority 1 iif lo lookup main", f"rule add priority {RACK_PRIORITY} nop"],
    )
    if links.jitter_ms:
        add_jitter(links.jitter_ms / 1000)
    numbers = itertools.count(1)
    for rate, octet_count, priority in (
        (links.zone, 2, ZONE_PRIORITY),
        (links.rack, 3, RACK_PRIORITY),
    ):
        prefixes = {get_prefix(host, octet_count) for host in server_hosts}
        for prefix in sorted(prefixes) if rate else ():
            interface = add_shared_link(next(numbers), f"{prefix}/{8 * octet_count}", priority)
            run_batch(["tc"], [format_shaping_command(interface, rate, links.queue_delay)])


def add_jitter(mean_seconds: float) -> None:
    """Delays every packet between two hosts, before it enters a shared link."""
    start_jitter_device("jitter", mean_seconds)
    run_batch(
        ["ip"],
        [
            "link set dev jitter mtu 9000 txqueuelen 10000 addrgenmode none",
            "link set dev jitter up",
            f"route add default dev jitter table {FIRST_ROUTING_TABLE}",
            f"rule add priority {ZONE_PRIORITY - 1} nop",
            f"rule add priority 1 iif jitter goto {ZONE_PRIORITY - 1}",
            f"rule add priority 2 lookup {FIRST_ROUTING_TABLE}",
        ],
    )


def add_shared_link(number: int, subnet: str, priority: int) -> str:
    """Routes what enters `subnet` through a veth pair whose ends are both in the router.

    Returns the interface to shape. A packet crosses its zone's link before its rack's.
    """
    ingress, egress = f"link{number}-in", f"link{number}-out"
    next_hop = f"10.254.{number // 250}.{number % 250 + 1}"
    table = FIRST_ROUTING_TABLE + number
    next_step = f"goto {RACK_PRIORITY}" if priority == ZONE_PRIORITY else "lookup main"
    run_batch(
        ["ip"],
        [
            f"link add name {ingress} {LINK_OPTIONS} type veth peer name {egress} {LINK_OPTIONS}",
            *format_link_commands(ingress, next_hop),
            *format_link_commands(egress, next_hop),
            f"route add default via {next_hop} dev {ingress} onlink table {table}",
            f"rule add priority 1 iif {egress} {next_step}",
            f"rule add priority {priority} from {subnet} to {subnet} {next_step}",
            f"rule add priority {priority + 1} to {subnet} lookup {table}",
        ],
    )
    return ingress


def count_dropped_packets() -> int:
    """Returns how many packets have overflowed the queues of the router's shaped links."""
    queues = json.loads(run_program(["tc", "-statistics", "-json", "qdisc", "show"]))
    return sum(queue["drops"] for queue in queues if queue["kind"] == "tbf")


def count_unmarked_fill_packets() -> int:
    """Returns the packets with fill data that FillCounters has seen without a low-priority DSCP."""
    listing = json.loads(run_program(["nft", "--json", "list counter ip fill unmarked"]))
    return int(listing["nftables"][-1]["counter"]["packets"])


class PacketLimit:
    """Imitates hosts that lack the processor time for their packets, and queue them for seconds."""

    def __init__(self, hosts: set[str], packets_per_second: int) -> None:
        self._hosts = hosts
        self._replace_queues(
            f"stab mtu 65536 overhead {PACKET_OVERHEAD_BYTES} tbf burst 256k latency 30s"
            f" rate {8 * PACKET_OVERHEAD_BYTES * packets_per_second}bit",
        )

    def remove(self) -> None:
        """Raises the rate, because deleting the queues would drop their packets."""
        self._replace_queues("tbf burst 100m limit 2000m rate 100gbit")

    def _replace_queues(self, options: str) -> None:
        for host in self._hosts:
            run_batch([*get_launcher(host), "tc"], [f"qdisc replace dev eth0 root {options}"])
            run_batch(["tc"], [f"qdisc replace dev {get_interface(host)} root {options}"])


class Partition:
    """Silently drops `percent` of the packets between `hosts` and all others, until it heals."""

    _numbers = itertools.count(1)

    def __init__(self, hosts: set[str], direction: str, percent: int = 100) -> None:
        self._table = f"table ip partition{next(self._numbers)}"
        verdict = "drop" if percent == 100 else f"numgen random mod 100 < {percent} drop"
        inbound_rule = f"ip saddr != @hosts ip daddr @hosts {verdict}"
        outbound_rule = f"ip saddr @hosts ip daddr != @hosts {verdict}"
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
    """Counts the packets that the router delivers to and from fill ports, with their headers."""

    def __init__(self, servers: list[Process], fill_ports: set[int]) -> None:
        self._servers = {server.host: server for server in servers}
        self._rack_members = {get_prefix(server.host, 3): server for server in servers}
        ports = ", ".join(map(str, fill_ports))
        set_options = "flags dynamic; size 1000000; counter"
        ruleset = f"""table ip fill {{
            set outbound {{ type ipv4_addr; {set_options}; }}
            set inbound {{ type ipv4_addr; {set_options}; }}
            set racks {{ type ipv4_addr . ipv4_addr; {set_options}; }}
            counter unmarked {{ }}
            chain forward {{
                type filter hook forward priority 10
                oifname != "h*" accept
                tcp dport {{ {ports} }} ip length > 1024 ip dscp != 1 counter name unmarked
                tcp dport {{ {ports} }} goto count_packet
                tcp sport {{ {ports} }} goto count_packet
            }}
            chain count_packet {{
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
                    totals[link] += int(byte_count) + ETHERNET_HEADER_BYTES * int(packet_count)
        return totals
