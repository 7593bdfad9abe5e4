"""One host's part of a run."""

import json
import os
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from buddy_drill.commands import AdminClient, Document, DrillError, run_program
from buddy_drill.samplers import STATUS_TIMEOUT_SECONDS, read_status, record_samples

from .plan import CUT_ZONE, Plan, read_deployment
from .probes import EchoServer, read_host_counters, record_round_trips

# The daemons run this much longer than the load, for its last requests and the detaches.
SHUTDOWN_DELAY_SECONDS = 8
CLUSTER_PORTS = "7000-7999"
PARTITION_TABLE = "table inet buddy_reference_run"


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


class HostRun(ExitStack):
    """On exit it ends its processes and the partition, and deletes the data."""

    def __init__(self, deployment: Path, host: str, plan: Plan, output_directory: Path) -> None:
        super().__init__()
        self._deployment = deployment.resolve()
        self._hosts, self._data_directory = read_deployment(deployment)
        self._host = host
        self._plan = plan
        self._output_directory = output_directory.resolve()
        self._buddy = self._deployment / "bundle/buddy"
        self._admin = AdminClient()
        self._stop_event = threading.Event()
        if host not in self._hosts.list_all():
            raise DrillError(f"--host is {host!r}, expected one of {self._hosts.list_all()}")

    def run_plan(self) -> None:
        self._output_directory.mkdir(parents=True)
        (self._output_directory / "plan.json").write_text(json.dumps(asdict(self._plan)))
        # An existing directory is refused, because this one is deleted afterwards.
        self._data_directory.mkdir(parents=True)
        self.callback(shutil.rmtree, self._data_directory)
        role = next(name for name, hosts in asdict(self._hosts).items() if self._host in hosts)
        self._start_sampler(f"{role}.jsonl", read_host_counters, 1)
        if self._host in self._hosts.clients:
            self._run_client(self._hosts.clients.index(self._host))
        else:
            self._run_daemons()

    def _start_thread(self, function: Callable[[], None]) -> None:
        thread = threading.Thread(target=function, daemon=True)
        thread.start()
        self.callback(thread.join, 1)
        self.callback(self._stop_event.set)

    def _start_sampler(self, name: str, read: Callable[[], Document], seconds: float) -> None:
        path = self._output_directory / name
        self._start_thread(lambda: record_samples(path, read, seconds, self._stop_event))

    def _start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self._output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen([self._buddy, *map(str, arguments)], stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def _copy_configuration(self, source: Path) -> Path:
        """Key files must be private, whatever the deployment's transfer did to their modes."""
        directory = self._data_directory / "configuration"
        shutil.copytree(source, directory)
        run_program(["chmod", "-R", "go=", directory])
        return directory

    def _run_daemons(self) -> None:
        directory = self._copy_configuration(self._deployment / "cluster/hosts" / self._host)
        for path in directory.glob("etcd/*.toml"):
            run_program([self._buddy, "etcd", "--authorize-bootstrap", "--config", path])
        processes = {
            path.stem: self._start_process(path.stem, path.parent.name, "--config", path)
            for path in directory.glob("*/*.toml")
        }
        threading.Thread(target=EchoServer().serve_forever, daemon=True).start()
        plan = self._plan
        if plan.event == "cut":
            self._cut_zone()
        sleep_until(plan.load_start_time + plan.duration + SHUTDOWN_DELAY_SECONDS)
        if exited := [name for name, process in processes.items() if process.poll() is not None]:
            raise DrillError(f"these processes exited early: {', '.join(exited)}")

    def _cut_zone(self) -> None:
        """Each side drops what it receives, because a sender would learn of its own drops."""
        cut_hosts = set(self._hosts.list_zone(CUT_ZONE))
        peers = set(self._hosts.list_all()) - cut_hosts if self._host in cut_hosts else cut_hosts
        addresses = ", ".join(map(socket.gethostbyname, peers))
        ruleset = f"""{PARTITION_TABLE} {{
            chain input {{
                type filter hook input priority 0
                ip saddr {{ {addresses} }} tcp dport {CLUSTER_PORTS} drop
                ip saddr {{ {addresses} }} tcp sport {CLUSTER_PORTS} drop
            }}
        }}
        """
        run_program(["nft", "--check", "-f", "-"], ruleset)
        sleep_until(self._plan.load_start_time + self._plan.fault_time)
        run_program(["nft", "-f", "-"], ruleset)
        try:
            sleep_until(self._plan.load_start_time + self._plan.heal_time)
        finally:
            run_program(["nft", f"delete {PARTITION_TABLE}"])

    def _read_primary_counts(self) -> Document:
        counts: Counter[str] = Counter()
        try:
            for server in self._admin.query_json(
                "server-admin", "list", timeout_seconds=STATUS_TIMEOUT_SECONDS
            ):
                counts[server["zone"]] += server["primary_count"]
        except DrillError as error:
            return {"error": str(error)}
        return {"primary_counts": counts}

    def _wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        last_error = ""
        while time.time() < self._plan.load_start_time:
            try:
                if condition():
                    return
            except DrillError as error:
                last_error = f"; {error}"
            time.sleep(0.5)
        raise DrillError(f"--setup-seconds ended before {description}{last_error}")

    def _create_volumes(self) -> None:
        server_count = len(list(self._deployment.glob("cluster/hosts/*/server/*.toml")))
        self._wait_until(
            f"{server_count} servers had registered",
            lambda: len(self._admin.query_json("server-admin", "list")) == server_count,
        )
        counts = {"load-": self._plan.volume_count, "tenant-": self._plan.tenant_volume_count}
        size = f"--size={self._plan.volume_size}"
        for prefix, count in counts.items():
            if count > 0:
                self._admin.run_command("volume", "create", prefix, "--count", count, size)

    def _write_affected_volumes(self) -> Path:
        path = self._data_directory / "affected.txt"
        path.write_text(self._admin.run_command("drill", "list-affected", CUT_ZONE))
        return path

    def _start_bench(
        self, name: str, slice_index: int, slice_count: int, start: float, end: float, *options: str
    ) -> subprocess.Popen[bytes]:
        return self._start_process(
            name,
            "bench",
            f"--slice-index={slice_index}",
            f"--slice-count={slice_count}",
            f"--start-at={self._plan.load_start_time + start}",
            f"--duration={end - start}",
            f"--output={self._output_directory / name}.json",
            f"--working-set={self._plan.working_set}",
            *("--threads=6", "--verify=none", *options),
        )

    def _run_client(self, index: int) -> None:
        plan, client_count = self._plan, len(self._hosts.clients)
        directory = self._copy_configuration(self._deployment / "cluster")
        os.environ["BUDDY_CONFIG"] = str(directory / "cluster.toml")
        os.environ["BUDDY_EXECUTABLE"] = str(self._buddy)
        if index == 0:
            self._create_volumes()
            self._start_sampler("status.jsonl", lambda: read_status(self._admin), 1)
            self._start_sampler("primaries.jsonl", self._read_primary_counts, 2)
        volume_count = plan.volume_count + plan.tenant_volume_count
        self._wait_until(
            f"{volume_count} volumes were healthy",
            lambda: read_status(self._admin).get("healthy") == volume_count,
        )
        uncut_hosts = self._hosts.servers[len(self._hosts.servers) // 3:]
        echo_host = uncut_hosts[index % len(uncut_hosts)]
        echo_path = self._output_directory / "echo"
        self._start_thread(lambda: record_round_trips(echo_host, echo_path, self._stop_event))

        load_options = [
            "--prefix=load-",
            f"--count={plan.volume_count}",
            f"--rate={plan.rate}",
            f"--affected={self._write_affected_volumes()}",
            *([f"--probe-at={plan.fault_time}"] if plan.event == "cut" else []),
            f"--changes-from={plan.fault_time}",
            f"--changes-until={plan.heal_time + 5}",
            *plan.load_arguments,
        ]
        benches = [self._start_bench("bench", index, client_count, 0, plan.duration, *load_options)]
        if index < plan.tenant_volume_count:
            slice_count = min(client_count, plan.tenant_volume_count)
            options = ["--prefix=tenant-", f"--count={plan.tenant_volume_count}"]
            benches.append(
                self._start_bench(
                    "tenant", index, slice_count, plan.fault_time, plan.heal_time,
                    *options, *plan.tenant_arguments,
                )
            )
        if plan.event == "cut":
            self._cut_zone()
        if any([bench.wait() != 0 for bench in benches]):
            raise DrillError(f"a load failed; its log is in {self._output_directory}")
