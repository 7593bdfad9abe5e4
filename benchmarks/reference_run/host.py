"""What every host does in a run, whatever its role."""

import json
import os
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from buddy_drill.commands import Document, DrillError, run_program
from buddy_drill.samplers import record_samples

from .host_counters import read_host_counters
from .plan import CUT_ZONE, HOST_DIRECTORY, Deployment, Plan
from .probes import record_pauses

CLUSTER_PORTS = "7000-8999"
PARTITION_TABLE = "table inet buddy_reference_run"


class HostRun(ExitStack):
    """On exit it ends its processes and the partition, and deletes the data."""

    def __init__(
        self, deployment: Deployment, host: str, plan: Plan, output_directory: Path
    ) -> None:
        super().__init__()
        self._deployment = deployment
        self._hosts = deployment.hosts
        self._host = host
        self._plan = plan
        self._output_directory = output_directory.resolve()
        self._record_directory = self._output_directory / HOST_DIRECTORY
        self._data_directory = deployment.data_directory / host
        self._buddy = deployment.directory / "bundle/buddy"
        self._stop_event = threading.Event()
        self._daemons: dict[Path, subprocess.Popen[bytes]] = {}
        self._process_ids: list[int] = []
        self._thread_errors: list[Exception] = []

    def prepare_host(self, probed_core_count: int | None) -> None:
        """Fails before the start time if this host cannot do its part."""
        self._output_directory.mkdir(parents=True)
        self._record_directory.mkdir()
        description = {
            "plan": asdict(self._plan),
            "hosts": asdict(self._hosts),
            "cell_count": self._deployment.count_cells(),
            "server_count": len(self._deployment.list_processes("server")),
        }
        (self._output_directory / "run.json").write_text(json.dumps(description))
        self._write_record("host.json", {"name": self._host})
        # An existing directory is refused, because this one is deleted afterwards.
        self._data_directory.mkdir(parents=True)
        self.callback(shutil.rmtree, self._data_directory)
        pauses_path = self._record_directory / "pauses.jsonl"
        self.enter_context(record_pauses(pauses_path, probed_core_count))
        self._start_sampler(
            self._record_directory / "counters.jsonl",
            lambda: read_host_counters(self._data_directory, self._process_ids.copy()),
            1,
        )
        if cut_period := self._plan.get_cut_period():
            start, end = cut_period
            ruleset = self._format_partition()
            run_program(["nft", "--check", "-f", "-"], ruleset)
            self._start_thread(lambda: self._cut_zone(ruleset, start, end))

    def run_role(self) -> None:
        raise NotImplementedError

    def check_outcome(self) -> None:
        if exited := [path.stem for path, item in self._daemons.items() if item.poll() is not None]:
            self._write_record("crashes.json", {"names": exited})
            raise DrillError(f"these processes exited early: {', '.join(exited)}")
        if self._thread_errors:
            raise self._thread_errors[0]

    def _write_record(self, name: str, record: Document) -> None:
        (self._record_directory / name).write_text(json.dumps(record))

    def _start_thread(self, function: Callable[[], None]) -> None:
        def run_thread() -> None:
            try:
                function()
            except Exception as error:
                self._thread_errors.append(error)

        thread = threading.Thread(target=run_thread, daemon=True)
        thread.start()
        self.callback(thread.join, 5)
        self.callback(self._stop_event.set)

    def _start_sampler(self, path: Path, read: Callable[[], Document], seconds: float) -> None:
        self._start_thread(lambda: record_samples(path, read, seconds, self._stop_event))

    def _start_process(
        self, name: str, *arguments: object, has_pipes: bool = False
    ) -> subprocess.Popen[bytes]:
        with (self._output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [self._buddy, *map(str, arguments)],
                stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log,
                stderr=log,
            )
        self._process_ids.append(process.pid)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def _start_daemon(self, config_path: Path) -> None:
        role = config_path.parent.name
        process = self._start_process(config_path.stem, role, "--config", config_path)
        self._daemons[config_path] = process

    def _copy_configuration(self, source: Path) -> Path:
        """Key files must be private, whatever the deployment's transfer did to their modes."""
        directory = self._data_directory / "configuration"
        shutil.copytree(source, directory)
        run_program(["chmod", "-R", "go=", directory])
        os.environ["BUDDY_CONFIG"] = str(directory / "cluster.toml")
        os.environ["BUDDY_EXECUTABLE"] = str(self._buddy)
        return directory

    def _format_partition(self) -> str:
        """Each side drops what it receives, because a sender would learn of its own drops."""
        cut_hosts = set(self._hosts.list_zone(CUT_ZONE))
        peers = set(self._hosts.list_all()) - cut_hosts if self._host in cut_hosts else cut_hosts
        addresses = ", ".join(map(socket.gethostbyname, peers))
        return f"""{PARTITION_TABLE} {{
            chain input {{
                type filter hook input priority 0
                ip saddr {{ {addresses} }} tcp dport {CLUSTER_PORTS} drop
                ip saddr {{ {addresses} }} tcp sport {CLUSTER_PORTS} drop
            }}
        }}
        """

    def _cut_zone(self, ruleset: str, start: float, end: float) -> None:
        if self._stop_event.wait(start - self._plan.get_elapsed_seconds()):
            return
        run_program(["nft", "-f", "-"], ruleset)
        start_time = time.time()
        self._stop_event.wait(end - self._plan.get_elapsed_seconds())
        run_program(["nft", f"delete {PARTITION_TABLE}"])
        self._write_record("cut.json", {"start_time": start_time, "end_time": time.time()})
