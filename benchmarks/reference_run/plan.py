"""What every host of a run agrees on in advance, so that they need only their clocks."""

import json
import shutil
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from buddy_drill.commands import Document, DrillError, run_program

ZONES = ("z0", "z1", "z2")
# The control hosts move both leaders here before the event.
CUT_ZONE = ZONES[0]
# The default may lie among a host's ephemeral ports.
FIRST_CELL_PORT = 8000
GATEWAY_SOCKET_NAME = "nbd.sock"
# In a host's output. The report can omit the host's own records, but never the cluster's.
HOST_DIRECTORY = "host"
CLUSTER_DIRECTORY = "cluster"


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def select_zone(hosts: list[str], zone: str) -> list[str]:
    """Returns the zone's third of the hosts."""
    index, count = ZONES.index(zone), len(hosts) // len(ZONES)
    return hosts[index * count:(index + 1) * count]


@dataclass(frozen=True)
class Hosts:
    controllers: list[str]
    servers: list[str]
    clients: list[str]

    def list_zone(self, zone: str) -> list[str]:
        return select_zone(self.controllers, zone) + select_zone(self.servers, zone)

    def map_control_hosts(self, cell: int) -> dict[str, str]:
        """Returns the cell's control hosts by zone. A zone's hosts take the cells in turn."""
        index = cell % (len(self.controllers) // len(ZONES))
        return {zone: select_zone(self.controllers, zone)[index] for zone in ZONES}

    def list_all(self) -> list[str]:
        return self.controllers + self.servers + self.clients

    def get_rack(self, host: str) -> str:
        return f"r{self.servers.index(host)}"


@dataclass(frozen=True)
class Plan:
    """Times are in seconds. The event lasts from fault_time to heal_time after load_start_time.

    The event "outage" is a cut that outlasts heal_time, until the end of the load.
    """

    event: str
    load_start_time: float
    fault_time: float
    heal_time: float
    duration: float
    volume_count: int
    rate: float
    load_arguments: list[str]
    tenant_volume_count: int
    tenant_arguments: list[str]
    gateway_host_count: int
    settings: list[str]
    volume_size: str
    working_set: str

    def get_cut_period(self) -> tuple[float, float] | None:
        end_times = {"cut": self.heal_time, "outage": self.duration}
        return (self.fault_time, end_times[self.event]) if self.event in end_times else None

    def list_gateway_hosts(self, hosts: Hosts) -> list[str]:
        return hosts.clients[len(hosts.clients) - self.gateway_host_count:]

    def get_elapsed_seconds(self) -> float:
        return time.time() - self.load_start_time

    def sleep_until(self, seconds: float) -> None:
        sleep_until(self.load_start_time + seconds)


@dataclass(frozen=True)
class Deployment:
    directory: Path
    hosts: Hosts
    # Each host uses the subdirectory of its name.
    data_directory: Path
    # The output of `buddy init --json`.
    processes: list[Document]

    def list_processes(self, role: str) -> list[Document]:
        return [process for process in self.processes if process["role"] == role]

    def map_control_processes(self, role: str, cell: int) -> dict[str, Document]:
        """Returns them by zone. A release without cells names none."""
        processes = self.list_processes(role)
        return {item["zone"]: item for item in processes if item.get("cell", 0) == cell}

    def count_cells(self) -> int:
        return len(self.list_processes("controller")) // len(ZONES)

    def map_server_hosts(self) -> dict[str, str]:
        return {server["name"]: server["host"] for server in self.list_processes("server")}


def format_topology(
    hosts: Hosts, servers_per_host: int, cell_count: int, data_directory: Path
) -> str:
    lines = [
        *([f"cell_count = {cell_count}"] if cell_count > 1 else []),
        f"[defaults]\ndata_directory = {json.dumps(str(data_directory / '{host}/{name}'))}",
        '[defaults.server]\ncapacity = "12T"\nallow_overcommit = true',
    ]
    for zone in ZONES:
        for host in select_zone(hosts.controllers, zone):
            lines.append(f'[[controller]]\nhost = {json.dumps(host)}\nzone = "{zone}"')
            if cell_count > 1:
                cells = [
                    cell
                    for cell in range(cell_count)
                    if hosts.map_control_hosts(cell)[zone] == host
                ]
                lines.append(f"cells = {cells}\ncell_port = {FIRST_CELL_PORT}")
        lines += [
            f'[[server]]\nhost = {json.dumps(host)}\nzone = "{zone}"\n'
            f'rack = "{hosts.get_rack(host)}"\ncount = {servers_per_host}'
            for host in select_zone(hosts.servers, zone)
        ]
    for host in hosts.clients:
        address = f"unix:{data_directory / host / GATEWAY_SOCKET_NAME}"
        lines.append(f"[[gateway]]\nhost = {json.dumps(host)}\nlisten = [{json.dumps(address)}]")
    return "\n".join(lines) + "\n"


def write_deployment(
    directory: Path,
    bundle: Path,
    hosts: Hosts,
    servers_per_host: int,
    cell_count: int,
    data_directory: Path,
) -> None:
    for option, names in (("--controllers", hosts.controllers), ("--servers", hosts.servers)):
        if len(names) % len(ZONES) != 0:
            raise DrillError(f"{option} names {len(names)} hosts, expected a multiple of 3")
    if not 1 <= cell_count <= (rack_count := len(hosts.servers) // len(ZONES)):
        raise DrillError(f"--cells is {cell_count}, expected 1 to a zone's {rack_count} hosts")
    if (count := len(hosts.controllers)) > len(ZONES) * cell_count:
        raise DrillError(f"--controllers names {count} hosts, expected at most 3 for each cell")
    if len(set(hosts.list_all())) < len(hosts.list_all()):
        raise DrillError("a host is named twice, expected one role per host")
    if not data_directory.is_absolute():
        raise DrillError(f"--data-directory is {data_directory}, expected an absolute path")
    shutil.copytree(bundle, directory / "bundle")
    topology_path = directory / "topology.toml"
    topology = format_topology(hosts, servers_per_host, cell_count, data_directory)
    buddy = bundle.resolve() / "buddy"
    if "0.1.0" in run_program([buddy, "--version"]).split():
        topology = topology.replace("\nallow_overcommit = true", "")  # It always overcommits.
    topology_path.write_text(topology)
    output = run_program([buddy, "init", topology_path, f"--output={directory}/cluster", "--json"])
    description = {
        "hosts": asdict(hosts),
        "data_directory": str(data_directory),
        "processes": json.loads(output),
    }
    (directory / "deployment.json").write_text(json.dumps(description))


def read_deployment(directory: Path) -> Deployment:
    description = json.loads((directory / "deployment.json").read_text())
    return Deployment(
        directory.resolve(),
        Hosts(**description["hosts"]),
        Path(description["data_directory"]),
        description["processes"],
    )
