"""One network namespace per host, routed through the caller's own private namespace."""

import collections
import contextlib
import itertools
import json
import subprocess
import threading
import time

ROUTER_ADDRESS = "10.255.255.254"
NAMESPACE_DIRECTORY = "/run/netns"
# IPv4 and TCP with timestamps. The budget applies to the payload.
PACKET_HEADER_BYTES = 52
SAMPLE_SECONDS = 0.5


def run_tool(*command, script=None):
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True,
                          check=True).stdout


def run_nft(script):
    run_tool("nft", "-f", "-", script=script)


class PrivateNetwork:
    """The caller must be in network and mount namespaces of its own."""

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
                link set uplink up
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


class LinkSampler:
    """Samples the router's counters of the traffic to and from the servers' fill ports."""

    def __init__(self, servers, budgets):
        """`servers` are entries of `cluster ps`. `budgets` maps their fields to bytes/s."""
        self.samples = []
        self.budgets = {}
        self.links_by_counter = collections.defaultdict(list)
        rules = ""
        for source, target in itertools.permutations(servers, 2):
            counter = f"{source['name']}/{target['name']}"
            for field, server in (("dport", target), ("sport", source)):
                rules += (f"ip saddr {source['host']} ip daddr {target['host']} tcp {field} "
                          f"{server['fill_ports'][0]} counter comment \"{counter}\";")
            for level, budget in budgets.items():
                if source[level] != target[level]:
                    for link in (f"{source[level]} out", f"{target[level]} in"):
                        self.links_by_counter[counter].append(link)
                        self.budgets[link] = budget
        run_nft("table ip fills { chain rules { type filter hook forward priority 0;"
                f"{rules} }}; }}")
        threading.Thread(target=self.sample_forever, daemon=True).start()

    def sample_forever(self):
        while True:
            start = time.time()
            entries = json.loads(run_tool("nft", "-j", "list", "table", "ip", "fills"))["nftables"]
            sample = {"start": start, "end": time.time(), "budgets": self.budgets,
                      "bytes": collections.Counter()}
            for rule in (entry["rule"] for entry in entries if "rule" in entry):
                counter = rule["expr"][-1]["counter"]
                payload_bytes = counter["bytes"] - counter["packets"] * PACKET_HEADER_BYTES
                for link in self.links_by_counter[rule["comment"]]:
                    sample["bytes"][link] += payload_bytes
            self.samples.append(sample)
            time.sleep(SAMPLE_SECONDS)
