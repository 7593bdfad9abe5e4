"""Processes, the budgeted links between them, and the selectors that name fault targets."""

import random
import re
from dataclasses import dataclass

from .commands import DrillError

# A link's counters show it for each packet, so it counts against a budget.
ETHERNET_HEADER_BYTES = 14
CONTROL_ROLES = ("controller", "etcd")


@dataclass(frozen=True, order=True)
class Process:
    name: str
    role: str
    zone: str
    rack: str = ""
    host: str = ""
    cell: int = 0


def get_shared_links(source: Process, target: Process) -> list[str]:
    """Returns the rack uplinks and zone links that traffic from source to target crosses."""
    links = []
    if (source.zone, source.rack) != (target.zone, target.rack):
        links += [f"rack/{source.zone}/{source.rack}/out", f"rack/{target.zone}/{target.rack}/in"]
    if source.zone != target.zone:
        links += [f"zone/{source.zone}/out", f"zone/{target.zone}/in"]
    return links


def get_server_link(server: Process, direction: str) -> str:
    return f"server/{server.name}/{direction}"


class TargetSelector:
    """Resolves selectors. The same selector always yields the same processes."""

    def __init__(self, processes: list[Process], leader_zone: str, seed: int) -> None:
        self._processes = processes
        self._servers = [process for process in processes if process.role == "server"]
        self._seed = seed
        other_zones = sorted({server.zone for server in self._servers} - {leader_zone})
        self._aliases = {"leader-zone": leader_zone} | {
            f"follower-zone-{index + 1}": zone for index, zone in enumerate(other_zones)
        }

    def select_processes(self, selector: str) -> list[Process]:
        if match := re.fullmatch(r"random-(racks|servers):(\d+)(%?)", selector):
            return self._select_randomly(selector, match[1], int(match[2]), bool(match[3]))
        if selector == "servers":
            return self._servers
        name = self._aliases.get(selector, selector)
        if match := re.fullmatch(r"(control-)?cell-(\d+)", selector):
            roles = CONTROL_ROLES if match[1] else (*CONTROL_ROLES, "server")
            cell = int(match[2])
            if members := [it for it in self._processes if it.role in roles and it.cell == cell]:
                return members
        selected = [
            process
            for process in self._processes
            if name in (process.name, process.zone, process.rack) and process.role != "gateway"
        ]
        if not selected:
            raise DrillError(f"target {selector!r} names no process, rack, zone or selector")
        return selected

    def _select_randomly(
        self, selector: str, unit: str, amount: int, is_percentage: bool
    ) -> list[Process]:
        def get_group(server: Process) -> tuple[str, str]:
            return server.zone, server.rack if unit == "racks" else server.name

        groups = sorted({get_group(server) for server in self._servers})
        count = round(len(groups) * amount / 100) if is_percentage else amount
        if not 0 < count <= len(groups):
            raise DrillError(f"target {selector!r} selects {count} of {len(groups)} {unit}")
        selected = set(random.Random(f"{self._seed} {selector}").sample(groups, count))
        return [server for server in self._servers if get_group(server) in selected]
