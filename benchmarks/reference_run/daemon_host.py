"""The part of a control host or a server host."""

import socket
import threading
import time
from pathlib import Path

from buddy_drill.commands import Document, run_program
from buddy_drill.samplers import LinkSampler
from buddy_drill.socket_counters import SocketCounters
from buddy_drill.topology import Process

from .host import HostRun
from .leaders import ControlProbe, LeaderMover
from .probes import EchoServer

# The daemons run at least this much longer than the load, for its last requests.
SHUTDOWN_DELAY_SECONDS = 8
MAX_READ_BACK_SECONDS = 900
SAMPLE_SECONDS = 0.5


class DaemonHostRun(HostRun):
    def run_role(self) -> None:
        directory = self._copy_configuration(
            self._deployment.directory / "cluster/hosts" / self._host
        )
        for path in directory.glob("etcd/*.toml"):
            run_program([self._buddy, "etcd", "--authorize-bootstrap", "--config", path])
        for path in directory.glob("*/*.toml"):
            self._start_daemon(path)
        echo_server = EchoServer()
        threading.Thread(target=echo_server.serve_forever, daemon=True).start()
        if self._host in self._hosts.controllers:
            for cell in range(self._deployment.count_cells()):
                for zone, host in self._hosts.map_control_hosts(cell).items():
                    if host == self._host:
                        self._start_leader_mover(directory, cell, zone)
        else:
            self._start_link_sampler()
        self._plan.sleep_until(self._plan.duration + SHUTDOWN_DELAY_SECONDS)
        deadline = self._plan.duration + MAX_READ_BACK_SECONDS
        while echo_server.connections and self._plan.get_elapsed_seconds() < deadline:
            time.sleep(SAMPLE_SECONDS)

    def _start_leader_mover(self, directory: Path, cell: int, zone: str) -> None:
        name = self._deployment.map_control_processes("controller", cell)[zone]["name"]
        config_path = directory / f"controller/{name}.toml"
        probe = ControlProbe(self._deployment, cell, directory / "tls")

        def stop_controller() -> None:
            self._daemons[config_path].terminate()
            self._daemons[config_path].wait()

        mover = LeaderMover(probe, zone, stop_controller, lambda: self._start_daemon(config_path))

        def read_sample() -> Document:
            roles = mover.update_roles(self._plan.fault_time - self._plan.get_elapsed_seconds())
            return roles | {"etcd_term": probe.read_etcd_term(zone)}

        path = self._record_directory / f"roles-{cell}.jsonl"
        self._start_sampler(path, read_sample, SAMPLE_SECONDS)

    def _start_link_sampler(self) -> None:
        servers = {
            f"{socket.gethostbyname(server['host'])}:{port}": Process(
                server["name"], "server", server["zone"], self._hosts.get_rack(server["host"])
            )
            for server in self._deployment.list_processes("server")
            for port in server["fill_ports"]
        }
        sampler = LinkSampler(SocketCounters(servers).read_totals)
        self._start_sampler(self._record_directory / "links.jsonl", sampler.read_increments, 1)
