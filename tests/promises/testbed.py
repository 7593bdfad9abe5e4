"""A cluster in a private network, with recorders and a log of the injected faults."""

import contextlib
import json
import random
import threading
import time
import urllib.request
from pathlib import Path

from fill_capture import FillCapture
from harness import BUDDY, GATEWAY_NAME, MIB, NEXT_BUDDY, wait_until
from keys import KeySet
from mixed_cluster import MixedCluster
from operations import OperationLog
from private_gateway import DIRECT_CLIENTS, TRANSPORTS, PrivateGateway
from private_network import NAMESPACE_DIRECTORY, PrivateNetwork, run_tool
from recorders import Recorder
from snapshots import SnapshotSet
from vhost_user import attach_socket

SOURCE_DIRECTORY = Path(__file__).resolve().parent
VOLUME_SIZE = "8M"
VOLUME_COUNT_PER_PROTOCOL = 9
VHOST_USER_VOLUME_COUNT = 2
SINGLE_CELL_SERVER_COUNT = 9
SERVER_COUNT_PER_CELL = 6
ZONES = ("zone-1", "zone-2", "zone-3")
# No fault cuts these off from the router.
GUEST_HOSTS = ("10.254.0.1", "10.254.0.2")
GATEWAY_HOSTS = ("10.254.0.3", "10.254.0.4")
# The guests on the other transports open the bare name.
TOKEN_TRANSPORTS = ("loopback", "remote")
# Low enough that replays and full copies reach each of them.
BUDGETS = {"server": MIB, "rack": 3 * MIB // 2, "zone": 2 * MIB}


class Testbed:
    """With a `cell_count` above 1, the run is combined.

    It then also has both releases, vhost-user guests, and a key for each gateway.
    """

    def __init__(self, work_directory, output_directory, seed, cell_count):
        self.cell_count = cell_count
        self.is_combined = cell_count > 1
        self.cell = 0  # The faults of one control plane choose this cell's.
        self.work_directory = work_directory
        self.output_directory = output_directory
        self.random = random.Random(seed)
        self.faults = []
        self.budgets = []
        self.operations = OperationLog(output_directory / "operations.jsonl")
        self.recorders = []
        self.recorder_lock = threading.Lock()
        self.nbd_volumes = [f"nbd{index}" for index in range(VOLUME_COUNT_PER_PROTOCOL)]
        self.native_volumes = [f"native{index}" for index in range(VOLUME_COUNT_PER_PROTOCOL)]
        self.guest_volumes = [f"guest{index}" for index in range(len(TRANSPORTS))]
        self.vhost_user_volumes = [f"vhost{index}"
                                   for index in range(VHOST_USER_VOLUME_COUNT * self.is_combined)]
        self.volumes = (self.nbd_volumes + self.native_volumes + self.guest_volumes
                        + self.vhost_user_volumes)
        self.snapshot_volumes = [self.nbd_volumes[0], self.native_volumes[0], self.guest_volumes[0],
                                 *self.vhost_user_volumes[:1]]
        self.snapshots = SnapshotSet(self)
        self.guests = []  # The recorders of guest_volumes.
        self.added_volumes = []  # Those that faults create and load themselves.
        self.cluster = MixedCluster(work_directory / "cluster",
                                    [BUDDY, *[NEXT_BUDDY] * self.is_combined], seed)
        self.keys = KeySet(self.cluster)
        self.binding_directory = work_directory / "binding"
        run_tool(SOURCE_DIRECTORY / "build_native_binding", self.binding_directory)
        self.nbd_options = ["--nbd", self.cluster.get_uri(""),
                            *self.get_token_options(GATEWAY_NAME)]
        self.native_options = ["--config", self.cluster.config, "--binding", self.binding_directory]
        self.start_cluster()

    def start_cluster(self):
        server_count = (SERVER_COUNT_PER_CELL * self.cell_count if self.is_combined
                        else SINGLE_CELL_SERVER_COUNT)
        # The hold-down would double to minutes over this many faults.
        self.cluster.up("--no-start", "--servers", server_count, "--servers-per-rack", 2,
                        "--cells", self.cell_count,
                        "--network-namespaces", NAMESPACE_DIRECTORY,
                        "--set", "settings.max_hold_down_seconds=5",
                        "--set", f"gateway.direct_clients={json.dumps(DIRECT_CLIENTS)}")
        self.processes = self.cluster.get_processes()
        self.servers = self.cluster.get_processes("server")
        self.network = PrivateNetwork(self.get_hosts(self.processes).union(GUEST_HOSTS,
                                                                           GATEWAY_HOSTS))
        (fill_port,) = {port for server in self.servers.values() for port in server["fill_ports"]}
        self.capture = FillCapture(fill_port)
        self.cluster.up()
        self.set_budgets(BUDGETS)
        for prefix in ("nbd", "native"):
            self.cluster.create_volume(prefix, VOLUME_SIZE, "--count", VOLUME_COUNT_PER_PROTOCOL)
        self.cluster.create_volume("guest", "1M", "--count", len(self.guest_volumes))
        self.guest_gateway = PrivateGateway(self)
        self.standing_gateways = [self.guest_gateway]
        if self.is_combined:
            self.cluster.create_volume("vhost", "1M", "--count", VHOST_USER_VOLUME_COUNT)
            self.vhost_user_gateway = PrivateGateway(self, may_self_attach=False)
            self.standing_gateways.append(self.vhost_user_gateway)

    def start_gateways(self):
        for gateway in self.standing_gateways:
            gateway.start()

    def get_record_paths(self):
        return [self.operations.path, *(recorder.path for recorder in self.recorders)]

    def get_token_options(self, gateway_name):
        return ["--gateway", gateway_name, "--buddy", BUDDY, "--config", self.cluster.config]

    def set_budgets(self, rates):
        start = time.time()
        self.cluster.run("budget", "set", *(f"--{level}={rate}" for level, rate in rates.items()))
        self.budgets.append({"start": start, "end": time.time(), "rates": rates})

    def stop_capture(self):
        """Returns the input of budget_windows.py."""
        servers = {server["host"]: {"server": name, "rack": server["rack"], "zone": server["zone"]}
                   for name, server in self.servers.items()}
        return self.capture.stop_capture() | {"servers": servers, "budgets": self.budgets}

    def add_volume(self):
        """Fills a new volume without the standing load, and includes it in the final reads."""
        name = f"added{len(self.added_volumes)}"
        self.cluster.create_volume(name, "1M")
        assert self.start_recorder(self.native_options, [name], "--mode", "write-all").wait() == 0
        self.added_volumes.append(name)
        return name

    def add_guest_volumes(self, count=len(TRANSPORTS), cell=None):
        """Creates volumes, by default in all cells, and includes them in the final reads."""
        prefix = f"added{len(self.added_volumes)}-"
        self.cluster.create_volume(prefix, "1M", "--count", count,
                                   *([] if cell is None else ["--cell", cell]))
        self.added_volumes += [f"{prefix}{index}" for index in range(count)]
        return self.added_volumes[-count:]

    def get_names(self):
        return self.volumes + self.added_volumes

    def get_hosts(self, names):
        return {self.processes[name]["host"] for name in names}

    def select_processes(self, **fields):
        return [name for name, process in self.processes.items()
                if fields.items() <= process.items()]

    def get_data_directory(self, name):
        return Path(self.processes[name]["data_directory"])

    def get_volumes(self):
        """Omits imports, which no client can open."""
        return {volume["name"]: volume for volume in self.cluster.run_json("volume", "list")
                if not volume["name"].startswith("imported-")}

    def choose_volume(self, names=None):
        return self.cluster.get_volume(self.random.choice(names or self.volumes))

    def get_leader(self, cell):
        return self.cluster.run_json("status", "--cell", cell)["control"]["leader"]

    def get_leader_zone(self):
        return self.processes[self.get_leader(self.cell)]["zone"]

    def get_etcd_leader_zone(self):
        """Returns None during an election."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for member in map(self.processes.get, self.select_processes(role="etcd", cell=self.cell)):
            with opener.open(f"http://{member['metrics_address']}/metrics", timeout=30) as response:
                if b"etcd_server_is_leader 1" in response.read():
                    return member["zone"]
        return None

    def wait_until_healthy(self):
        """The cluster can be healthy before a returning server has registered."""
        self.cluster.wait_until_healthy()
        wait_until(lambda: self.cluster.get_status()["fleet"]["up_server_count"]
                   == len(self.servers), "every server is up")

    @contextlib.contextmanager
    def log_fault(self, description, exempt=(), **fields):
        """`exempt` and `fields` have the meaning that check.py describes."""
        fault = {"start": time.time(), "description": description, "exempt": list(exempt)} | fields
        try:
            yield
        finally:
            self.faults.append(fault | {"end": time.time()})

    def start_recorder(self, options, volumes, *arguments, host=None):
        """The recorder runs on `host`, or on the router."""
        with self.recorder_lock:
            path = self.output_directory / f"record-{len(self.recorders) + 1:04}.jsonl"
            self.recorders.append(Recorder(path, [*options, *arguments, *volumes], host))
            return self.recorders[-1]

    def start_guests(self, gateway, volumes, *arguments, host=GUEST_HOSTS[0],
                     token_transports=TOKEN_TRANSPORTS):
        """Starts one guest per transport and volume. The remote one runs on `host`."""
        token_options = self.get_token_options(gateway.name)
        return [self.start_recorder(["--nbd", gateway.uris[transport], "--qemu"], [volume],
                                    *arguments, *token_options * (transport in token_transports),
                                    host=host if transport == "remote" else None)
                for transport, volume in zip(TRANSPORTS, volumes, strict=True)]

    def start_load(self, *arguments):
        self.guests = self.start_guests(self.guest_gateway, self.guest_volumes, *arguments)
        snapshots = [self.snapshots.take_snapshot(volume) for volume in self.nbd_volumes[1:4]]
        self.native_recorder = self.start_recorder(self.native_options, self.native_volumes,
                                                   *arguments)
        self.vhost_user_guests = []
        for volume in self.vhost_user_volumes:
            path = attach_socket(self.cluster, self.vhost_user_gateway.name, volume_name=volume)
            self.vhost_user_guests.append(self.start_recorder(
                ["--vhost-user", "--endpoint", path], [volume], *arguments))
        return [self.start_recorder(self.nbd_options, self.nbd_volumes, *arguments),
                self.start_recorder(self.nbd_options, snapshots, "--standby", *arguments),
                self.native_recorder, *self.guests, *self.vhost_user_guests]

    def scan_volumes(self, mode):
        self.run_scans(mode,
                       (self.nbd_options,
                        self.nbd_volumes + self.guest_volumes + self.vhost_user_volumes),
                       (self.native_options, self.native_volumes + self.added_volumes))
        self.snapshots.read_snapshots(self.snapshots.names)

    def run_scans(self, mode, *scans):
        """Each scan is a recorder's options and volumes."""
        for recorder in [self.start_recorder(*scan, "--mode", mode) for scan in scans]:
            assert recorder.wait() == 0, f"record.py --mode {mode} did not finish"

    def read_both_copies(self):
        """Reads every volume from each member. The checker then compares the two reads.

        Killing a primary makes the buddy serve its own copy, which no fill has touched.
        """
        self.cluster.run("settings", "set", "is_rebalance_enabled=false", "hold_down_seconds=1",
                         "max_hold_down_seconds=1")
        self.wait_until_healthy()
        volumes = self.get_volumes()
        unread = {(name, volume[role]) for name, volume in volumes.items()
                  for role in ("primary", "buddy")}
        for servers in [[], *self.list_server_groups(volumes)]:
            if servers:
                self.cluster.kill(*servers)
            wait_until(lambda: not self.get_primaries_on(servers), f"{servers} have no primary")
            primaries = self.get_primaries_on(self.servers)
            self.scan_volumes("read-all")
            unread -= primaries & self.get_primaries_on(self.servers)
            self.cluster.up()
            self.wait_until_healthy()
        assert not unread, f"these copies never served a complete read: {sorted(unread)}"

    def list_server_groups(self, volumes):
        """Yields each zone's servers, one by one if the zone has both members of a volume."""
        for zone in ZONES:
            servers = self.select_processes(role="server", zone=zone)
            if any({volume["primary"], volume["buddy"]} <= set(servers)
                   for volume in volumes.values()):
                yield from ([server] for server in servers)
            else:
                yield servers

    def get_primaries_on(self, servers):
        return {(name, volume["primary"]) for name, volume in self.get_volumes().items()
                if volume["primary"] in servers}
