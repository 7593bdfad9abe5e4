"""One network namespace per host, routed through the caller's own private namespace."""

import contextlib
import itertools
import socket
import subprocess
import threading
import time

ROUTER_ADDRESS = "10.255.255.254"
NAMESPACE_DIRECTORY = "/run/netns"
DISCARD_PORT = 9
TABLE_NUMBERS = itertools.count()


def run_tool(*command, script=None):
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True,
                          check=True).stdout


def get_host_prefix(host):
    """Returns the words that run a command on `host`, or on the router if that is None."""
    return ["nsenter", f"--net={NAMESPACE_DIRECTORY}/{host}"] if host else []


def measure_round_trip(host):
    """Returns the seconds until `host` refuses a connection."""
    start = time.monotonic()
    with contextlib.suppress(ConnectionRefusedError):
        socket.create_connection((host, DISCARD_PORT)).close()
    return time.monotonic() - start


def run_nft(script):
    run_tool("nft", "-f", "-", script=script)


@contextlib.contextmanager
def apply_rules(rules, table_name="partition"):
    table = f"table ip {table_name}"
    run_nft(f"{table} {{ chain rules {{ type filter hook prerouting priority 0;"
            f"{rules} }}; }}")
    yield
    run_nft(f"delete {table}")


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

    def drop_packets(self, sources, destinations, is_one_way=False):
        sources, destinations = (f"{{ {', '.join(hosts)} }}" for hosts in (sources, destinations))
        rules = f"ip saddr {sources} ip daddr {destinations} drop;"
        if not is_one_way:
            rules += f"ip saddr {destinations} ip daddr {sources} drop;"
        return apply_rules(rules, f"partition{next(TABLE_NUMBERS)}")

    def drop_large_packets(self, host, max_bytes):
        """Sends no ICMP error, like a switch port with a lower MTU than its hosts."""
        return apply_rules(f"ip saddr {host} ip length > {max_bytes} drop;"
                           f"ip daddr {host} ip length > {max_bytes} drop;")

    @contextlib.contextmanager
    def limit_rate(self, host, rate, max_queue_delay="50ms"):
        ends = [([], self.devices[host]), (["-netns", host], "uplink")]
        for options, device in ends:
            run_tool("tc", *options, "qdisc", "add", "dev", device, "root", "tbf", "rate", rate,
                     "burst", "128kb", "latency", max_queue_delay)
        yield
        for options, device in ends:
            run_tool("tc", *options, "qdisc", "del", "dev", device, "root")

    @contextlib.contextmanager
    def delay_packets(self, host, megabits_per_second=1):
        """Gradually delays the packets to `host` by about 1 / `megabits_per_second` seconds.

        The delay is that of one socket's send buffer of datagrams, queued on a slow link. That
        loses no packet, and needs no netem.
        """
        def send_datagrams():
            with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
                sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
                while not stop_event.wait(0.005):
                    with contextlib.suppress(BlockingIOError):
                        for _ in range(megabits_per_second):
                            sender.sendto(bytes(1400), (host, DISCARD_PORT))

        stop_event = threading.Event()
        with self.limit_rate(host, f"{megabits_per_second}mbit", max_queue_delay="10s"):
            threading.Thread(target=send_datagrams, daemon=True).start()
            yield
            stop_event.set()
