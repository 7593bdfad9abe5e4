"""What every host of a run agrees on in advance, so that they need only their clocks."""

import json
import shutil
from dataclasses import asdict, dataclass
from pathlib import Path

from buddy_drill.commands import DrillError, run_program

ZONES = ("z0", "z1", "z2")
# The first controller creates the cluster, and so leads it.
CUT_ZONE = ZONES[0]


@dataclass(frozen=True)
class Hosts:
    controllers: list[str]
    servers: list[str]
    clients: list[str]

    def list_zone(self, zone: str) -> list[str]:
        """Returns the zone's controller host, and then its server hosts."""
        index, count = ZONES.index(zone), len(self.servers) // len(ZONES)
        return [self.controllers[index], *self.servers[index * count:(index + 1) * count]]

    def list_all(self) -> list[str]:
        return self.controllers + self.servers + self.clients


@dataclass(frozen=True)
class Plan:
    """Times are in seconds. The event lasts from fault_time to heal_time after load_start_time."""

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
    volume_size: str = "50G"
    working_set: str = "64M"


def format_topology(hosts: Hosts, servers_per_host: int, data_directory: Path) -> str:
    lines = [
        f"[defaults]\ndata_directory = {json.dumps(str(data_directory / '{name}'))}",
        '[defaults.server]\ncapacity = "12T"\nallow_overcommit = true',
    ]
    for zone in ZONES:
        controller, *servers = hosts.list_zone(zone)
        lines.append(f'[[controller]]\nhost = {json.dumps(controller)}\nzone = "{zone}"')
        lines += [
            f'[[server]]\nhost = {json.dumps(host)}\nzone = "{zone}"\n'
            f'rack = "r{hosts.servers.index(host)}"\ncount = {servers_per_host}'
            for host in servers
        ]
    return "\n".join(lines) + "\n"


def write_deployment(
    directory: Path, bundle: Path, hosts: Hosts, servers_per_host: int, data_directory: Path
) -> None:
    if len(hosts.servers) % len(ZONES) != 0:
        raise DrillError(f"--servers names {len(hosts.servers)} hosts, expected a multiple of 3")
    if len(set(hosts.list_all())) < len(hosts.list_all()):
        raise DrillError("a host is named twice, expected one role per host")
    shutil.copytree(bundle, directory / "bundle")
    topology_path = directory / "topology.toml"
    topology = format_topology(hosts, servers_per_host, data_directory)
    buddy = bundle.resolve() / "buddy"
    if "0.1.0" in run_program([buddy, "--version"]).split():
        topology = topology.replace("\nallow_overcommit = true", "")  # It always overcommits.
    topology_path.write_text(topology)
    run_program([buddy, "init", topology_path, "--output", directory / "cluster"])
    description = {"hosts": asdict(hosts), "data_directory": str(data_directory)}
    (directory / "deployment.json").write_text(json.dumps(description))


def read_deployment(directory: Path) -> tuple[Hosts, Path]:
    """Returns the hosts and their data directory."""
    description = json.loads((directory / "deployment.json").read_text())
    return Hosts(**description["hosts"]), Path(description["data_directory"])
