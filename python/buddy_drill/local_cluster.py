"""A cluster made by `buddy cluster up`, with each host in its own network namespace."""

import contextlib
import os
import re
import shutil
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from . import network
from .commands import AdminClient, Document, DrillError
from .scenario import ClusterTable
from .topology import Process

OUTSIDE_CLIENT = Process("client", "client", zone="", host="10.0.0.10")
EXIT_TIMEOUT_SECONDS = 30
CONTROL_NICENESS = -10
OUTLIER_PATTERN = re.compile(r" outlier_state_changed server=(\S+)")


def is_running(pid: int) -> bool:
    return Path(f"/proc/{pid}").exists()


def list_threads(pid: int) -> list[int]:
    return [int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()]


def pin_process(pid: int, cores: list[int]) -> None:
    for thread in list_threads(pid):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


class LocalCluster:
    def __init__(self, directory: Path, table: ClusterTable) -> None:
        """Writes the configuration and creates the network, but starts no process."""
        self.directory = directory
        self._should_prioritize_control = table.prioritize_control
        self._pids: dict[str, int] = {}
        self._server_limits: list[Callable[[str, int], None]] = []
        # Administrators, like the clients, are outside every zone.
        self.admin = AdminClient(network.get_launcher(OUTSIDE_CLIENT.host))
        os.environ["BUDDY_CONFIG"] = str(directory / "cluster.toml")
        network.create_router()
        self._run_cluster_command(
            "up",
            "--no-start",
            f"--servers={table.servers}",
            *([f"--cells={table.cells}"] if table.cells != 1 else []),
            f"--network-namespaces={network.NAMESPACE_DIRECTORY}",
            *table.arguments,
        )
        entries = self._list_processes()
        self._data_directories = {entry["name"]: entry["data_directory"] for entry in entries}
        self.fill_ports = {port for entry in entries for port in entry.get("fill_ports") or []}
        self.processes = [
            Process(entry["name"], entry["role"], entry["zone"], entry["rack"] or "", entry["host"],
                    entry.get("cell") or 0)
            for entry in entries
        ]
        self.servers = [process for process in self.processes if process.role == "server"]
        self.zone_clients = [
            Process(f"client-{index + 1}", "client", zone, host=f"10.{index + 1}.0.10")
            for index, zone in enumerate(sorted({server.zone for server in self.servers}))
        ]
        clients = [OUTSIDE_CLIENT, *self.zone_clients]
        network.create_hosts(sorted({process.host for process in self.processes + clients}))

    def start_all(self) -> None:
        self._run_cluster_command("up")
        self._update_pids(self.processes)

    def start_processes(self, processes: list[Process]) -> None:
        # The niceness belongs to this thread, and the servers must not inherit a raised one.
        if self._should_prioritize_control:
            os.setpriority(os.PRIO_PROCESS, 0, 0)
        self._run_cluster_command("start", *(process.name for process in processes))
        self._update_pids(processes)

    def limit_servers(self, apply_limit: Callable[[str, int], None]) -> None:
        """Calls apply_limit with each server's name and process id, also after a restart."""
        self._server_limits.append(apply_limit)
        for server in self.servers:
            apply_limit(server.name, self._pids[server.name])

    def limit_server_cores(self, core_count: int) -> None:
        """Confines the servers to core_count cores, and the drill's later processes to the rest."""
        cores = sorted(os.sched_getaffinity(0))
        if core_count >= len(cores):
            raise DrillError(f"cluster.server_cores is {core_count}, expected under {len(cores)}")
        for pid in (os.getpid(), *self._pids.values()):
            pin_process(pid, cores[:-core_count])
        self.limit_servers(lambda _, pid: pin_process(pid, cores[-core_count:]))

    def send_signal(self, processes: list[Process], signal_number: int) -> None:
        for process in processes:
            if process.name in self._pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self._pids[process.name], signal_number)

    def wait_for_exit(self, processes: list[Process]) -> None:
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        for process in processes:
            pid = self._pids.pop(process.name, None)
            while pid is not None and is_running(pid):
                if time.monotonic() > deadline:
                    raise DrillError(f"{process.name} did not exit in {EXIT_TIMEOUT_SECONDS} s")
                time.sleep(0.02)

    def wipe_data(self, processes: list[Process]) -> None:
        for process in processes:
            shutil.rmtree(self._data_directories[process.name])

    def find_crashed_names(self) -> list[str]:
        """Returns the processes that have exited although the drill did not stop them."""
        return sorted(name for name, pid in self._pids.items() if not is_running(pid))

    def list_suspicion_times(self) -> list[float]:
        """Returns the Unix times at which a server logged that a peer was unreachable."""
        return sorted(
            datetime.fromisoformat(line.split()[0]).timestamp()
            for path in (self.directory / "logs").iterdir()
            for line in path.read_text(errors="replace").splitlines()
            if " peer_unreachable " in line
        )

    def list_outlier_names(self) -> set[str]:
        """Returns the servers that a leader has found much slower than their peers."""
        return {
            name
            for path in (self.directory / "logs").iterdir()
            for name in OUTLIER_PATTERN.findall(path.read_text(errors="replace"))
        }

    def apply_control_priority(self, pid: int) -> None:
        """Stands in for the dedicated cores of a control-plane or client machine."""
        if self._should_prioritize_control:
            for thread in list_threads(pid):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PROCESS, thread, CONTROL_NICENESS)
            # Where the scheduler groups by session, only the group's niceness counts.
            with contextlib.suppress(FileNotFoundError):
                Path(f"/proc/{pid}/autogroup").write_text(str(CONTROL_NICENESS))

    def find_leaders(self) -> list[Process]:
        """Returns the leader of each cell that has one."""
        status = self.admin.query_json("status")
        names = {cell["leader"] for cell in (status["control"], *status.get("cells", []))}
        return [process for process in self.processes if process.name in names]

    def _run_cluster_command(self, command: str, *arguments: str) -> None:
        AdminClient().run_command("cluster", command, "--dir", self.directory, *arguments)

    def _list_processes(self) -> list[Document]:
        return list(AdminClient().query_json("cluster", "ps", "--dir", self.directory))

    def _update_pids(self, started: list[Process]) -> None:
        pids = {entry["name"]: entry["pid"] for entry in self._list_processes()}
        for process in started:
            if pids[process.name] is None:
                raise DrillError(f"{process.name} exited after its start; see its log")
            self._pids[process.name] = pids[process.name]
            if process.role == "server":
                for apply_limit in self._server_limits:
                    apply_limit(process.name, pids[process.name])
            else:
                self.apply_control_priority(pids[process.name])
