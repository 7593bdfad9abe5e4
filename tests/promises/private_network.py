"""One network namespace per host, routed through the caller's own private namespace."""

import contextlib
import subprocess

ROUTER_ADDRESS = "10.255.255.254"
NAMESPACE_DIRECTORY = "/run/netns"


def run_tool(*command, script=None):
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True,
                          check=True).stdout


def run_nft(script):
    run_tool("nft", "-f", "-", script=script)


class PrivateNetwork:
    """The caller must be in network and mount namespaces of its own.

    The links have no segmentation offload, so every 1,500-byte packet carries its own headers.
    """

    def __init__(self, hosts):
        self.devices = {host: f"host{index}" for index, host in enumerate(sorted(hosts))}
        run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
        run_tool("ip", "link", "set", "lo", "up")
        run_tool("ip", "address", "add", ROUTER_ADDRESS, "dev", "lo")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        for host, device in self.devices.items():
            run_tool("ip", "-batch", "-", script=f"""netns add {host}
                link add {device} up type veth peer name uplink netns {host}
                route add {host} dev {device}\n""")
            run_tool("ip", "-netns", host, "-batch", "-", script=f"""link set lo up
                address add {host} dev uplink
                link set uplink up gso_max_segs 1
                route add default via {ROUTER_ADDRESS} dev uplink onlink\n""")

    @contextlib.contextmanager
    def drop_packets(self, sources, destinations, is_one_way=False):
        sources, destinations = (f"{{ {', '.join(hosts)} }}" for hosts in (sources, destinations))
        rules = f"ip saddr {sources} ip daddr {destinations} drop;"
        if not is_one_way:
            rules += f"ip saddr {destinations} ip daddr {sources} drop;"
        run_nft("table ip partition { chain rules { type filter hook prerouting priority 0;"
                f"{rules} }}; }}")
        yield
        run_nft("delete table ip partition")

    @contextlib.contextmanager
    def limit_rate(self, host, rate):
        ends = [([], self.devices[host]), (["-netns", host], "uplink")]
        for options, device in ends:
            run_tool("tc", *options, "qdisc", "add", "dev", device, "root", "tbf", "rate", rate,
                     "burst", "128kb", "latency", "50ms")
        yield
        for options, device in ends:
            run_tool("tc", *options, "qdisc", "del", "dev", device, "root")
