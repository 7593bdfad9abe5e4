"""The part of a client host. The first one also creates the volumes and samples the cluster."""

import json
import math
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from buddy_drill.commands import AdminClient, Document, DrillError
from buddy_drill.samplers import STATUS_TIMEOUT_SECONDS, read_status

from .host import HostRun
from .plan import CLUSTER_DIRECTORY, CUT_ZONE, GATEWAY_SOCKET_NAME
from .probes import ECHO_PORT, record_round_trips

ADMIN = AdminClient()
POLL_SECONDS = 0.5
# The volumes are created without the missing servers once none has registered for this long.
REGISTRATION_TIMEOUT_SECONDS = 10
# A host must have joined the load this long before the event.
JOIN_MARGIN_SECONDS = 4
MAX_LISTED_VOLUME_COUNT = 1000
CONCURRENT_COMMAND_COUNT = 8


def align_bench_result(result: Document, late_seconds: int) -> Document:
    """Returns the result of a load that started late, as if it had started on time but idle."""
    empty_samples = [[[], [], 0]] * round(late_seconds / result["sample_seconds"])
    return result | {
        "late_seconds": late_seconds,
        "start_time": result["start_time"] - late_seconds,
        "duration_seconds": result["duration_seconds"] + late_seconds,
        "timeline": empty_samples + result["timeline"],
        "long_stalls": {
            name: [[start + late_seconds, end + late_seconds] for start, end in stalls]
            for name, stalls in result.get("long_stalls", {}).items()
        },
        "volumes": [
            [name, is_affected, stall_ms, start_ms + 1000 * late_seconds, *rest]
            for name, is_affected, stall_ms, start_ms, *rest in result["volumes"]
        ],
    }


def read_cluster_sample() -> Document:
    """Returns the status, with the names of the unhealthy volumes if they are few."""
    sample = read_status(ADMIN)
    counts = {state: sample.get(state, math.inf) for state in ("degraded", "unavailable")}
    if sum(counts.values()) <= MAX_LISTED_VOLUME_COUNT and sample["unknown"] == 0:
        with suppress(DrillError):
            sample["unhealthy_volumes"] = [
                volume["name"]
                for state, count in counts.items()
                if count > 0
                for volume in ADMIN.query_json(
                    "volume", "list", "--state", state, timeout_seconds=STATUS_TIMEOUT_SECONDS
                )
            ]
    return sample


class ClientHostRun(HostRun):
    def run_role(self) -> None:
        plan, index = self._plan, self._hosts.clients.index(self._host)
        directory = self._copy_configuration(self._deployment.directory / "cluster")
        has_gateway = self._host in plan.list_gateway_hosts(self._hosts)
        if has_gateway:
            [config_path] = directory.glob(f"hosts/{self._host}/gateway/*.toml")
            self._start_daemon(config_path)
        if index == 0:
            self._create_volumes()
            cluster_directory = self._output_directory / CLUSTER_DIRECTORY
            cluster_directory.mkdir()
            self._start_sampler(cluster_directory / "status.jsonl", read_cluster_sample, 1)
            self._start_sampler(cluster_directory / "primaries.jsonl", self._read_primary_counts, 2)
        volume_count = plan.volume_count + plan.tenant_volume_count
        self._wait_until(f"{volume_count} volumes served", lambda: self._is_ready(volume_count))
        uncut_hosts = self._hosts.servers[len(self._hosts.servers) // 3:]
        self._start_thread(lambda: self._record_echoes(uncut_hosts[index % len(uncut_hosts)]))
        self._start_thread(self._hold_daemons)

        names = [f"load-{number}" for number in range(plan.volume_count)]
        names = names[index::len(self._hosts.clients)]
        options = self._attach_volumes(config_path.stem, names) if has_gateway else []
        self._wait_until("the volumes were listed", lambda: self._record_placement(names))
        bench, late_seconds = self._start_load(index, options)
        benches = [bench]
        if index < plan.tenant_volume_count:
            benches.append(self._start_tenant(index))
        for process in benches:
            summary, _ = process.communicate()
            with (self._output_directory / "bench.log").open("ab") as log:
                log.write(summary or b"")
        if text := (self._data_directory / "bench.json").read_text():
            self._write_record("bench.json", align_bench_result(json.loads(text), late_seconds))
        if any(process.returncode != 0 for process in benches):
            raise DrillError(f"a load failed; its log is in {self._output_directory}")

    def _wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        last_error = ""
        while self._plan.get_elapsed_seconds() < self._plan.fault_time - JOIN_MARGIN_SECONDS:
            try:
                if condition():
                    return
            except DrillError as error:
                last_error = f"; {error}"
            time.sleep(POLL_SECONDS)
        raise DrillError(f"the first period ended before {description}{last_error}")

    def _is_ready(self, volume_count: int) -> bool:
        """A server host that stalls keeps no client from starting on time."""
        status = ADMIN.query_json("status", timeout_seconds=STATUS_TIMEOUT_SECONDS)
        counts = status["volumes"]
        serving_count = counts["healthy"] + counts["degraded"] - status["unknown_volume_count"]
        return bool(serving_count == volume_count)

    def _create_volumes(self) -> None:
        expected_count = len(self._deployment.list_processes("server"))
        first_times: dict[int, float] = {}

        def have_servers_registered() -> bool:
            count = len(ADMIN.query_json("server-admin", "list"))
            unchanged_seconds = time.time() - first_times.setdefault(count, time.time())
            return count == expected_count or (
                3 * count > 2 * expected_count and unchanged_seconds > REGISTRATION_TIMEOUT_SECONDS
            )

        self._wait_until(f"most of {expected_count} servers registered", have_servers_registered)
        if self._plan.settings:
            ADMIN.run_command("settings", "set", *self._plan.settings)
        counts = {"load-": self._plan.volume_count, "tenant-": self._plan.tenant_volume_count}
        size = f"--size={self._plan.volume_size}"
        for prefix, count in counts.items():
            if count > 0:
                ADMIN.run_command("volume", "create", prefix, "--count", count, size)

    def _read_primary_counts(self) -> Document:
        hosts = self._deployment.map_server_hosts()
        counts: Counter[str] = Counter()
        try:
            for server in ADMIN.query_json(
                "server-admin", "list", timeout_seconds=STATUS_TIMEOUT_SECONDS
            ):
                counts[hosts[server["name"]]] += server["primary_count"]
        except DrillError as error:
            return {"error": str(error)}
        return {"primary_counts": counts}

    def _record_echoes(self, host: str) -> None:
        while not self._stop_event.wait(POLL_SECONDS):
            with suppress(OSError):  # That host is late, or has ended.
                record_round_trips(host, self._record_directory / "echo", self._stop_event)

    def _hold_daemons(self) -> None:
        """Keeps every host's daemons running until this host has read its data back."""
        if self._stop_event.wait(self._plan.duration - self._plan.get_elapsed_seconds()):
            return

        def hold_host(host: str) -> None:
            with suppress(OSError):  # The report names a host that did not run.
                self.enter_context(socket.create_connection((host, ECHO_PORT), timeout=5))

        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as pool:
            list(pool.map(hold_host, self._hosts.controllers + self._hosts.servers))

    def _attach_volumes(self, gateway: str, names: list[str]) -> list[str]:
        """Returns the options that send a bench's load through the gateway."""
        endpoints: dict[str, str] = {}

        def attach_volume(name: str) -> bool:
            arguments = ("volume", "attach", name, "--name=bench", f"--gateway={gateway}")
            endpoints[name] = ADMIN.query_json(*arguments)["export"]
            return True

        def wait_until_attached(name: str) -> None:
            self._wait_until(f"{name} was attached", lambda: attach_volume(name))

        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as pool:
            list(pool.map(wait_until_attached, names))
        path = self._data_directory / "endpoints.txt"
        path.write_text("\n".join(endpoints.values()))
        socket_path = self._data_directory / GATEWAY_SOCKET_NAME
        return [f"--gateway=unix:{socket_path}", f"--endpoints={path}"]

    def _record_placement(self, names: list[str]) -> bool:
        """Writes the hosts of each volume's members, and the list of the affected volumes."""
        hosts = self._deployment.map_server_hosts()
        volumes = {volume["name"]: volume for volume in ADMIN.query_json("volume", "list")}
        placement = {
            name: [hosts[volumes[name][role]] for role in ("primary", "buddy")] for name in names
        }
        self._write_record("placement.json", placement)
        cut_hosts = set(self._hosts.list_zone(CUT_ZONE))
        affected = [name for name, members in placement.items() if cut_hosts.intersection(members)]
        (self._data_directory / "affected.txt").write_text("\n".join(affected))
        return True

    def _list_slice_options(self, index: int, count: int, output_path: Path) -> list[str]:
        return [
            f"--slice-index={index}",
            f"--slice-count={count}",
            f"--output={output_path}",
            f"--working-set={self._plan.working_set}",
            "--threads=6",
        ]

    def _start_load(self, index: int, options: list[str]) -> tuple[subprocess.Popen[bytes], int]:
        """Returns the bench, and how many seconds after the other hosts it starts.

        A bench takes its fault times relative to its start, so one that is ready too late is
        replaced with one for a later start.
        """
        plan, output_path = self._plan, self._data_directory / "bench.json"
        preparation_seconds = 1.0
        while True:
            first_time = plan.get_elapsed_seconds()
            late_seconds = max(math.ceil(first_time + preparation_seconds), 0)
            if late_seconds > plan.fault_time - JOIN_MARGIN_SECONDS:
                raise DrillError("the first period ended before the load could start")
            fault_time = plan.fault_time - late_seconds
            bench = self._start_process(
                "bench",
                "bench",
                *self._list_slice_options(index, len(self._hosts.clients), output_path),
                *("--prefix=load-", f"--count={plan.volume_count}", f"--rate={plan.rate}"),
                *("--wait-for-start", "--force", "--verify=written"),
                f"--duration={plan.duration - late_seconds}",
                f"--affected={self._data_directory / 'affected.txt'}",
                *([f"--probe-at={fault_time}"] if plan.get_cut_period() else []),
                f"--changes-from={fault_time}",
                f"--changes-until={plan.heal_time + 5 - late_seconds}",
                *options,
                *plan.load_arguments,
                has_pipes=True,
            )
            assert bench.stdin is not None and bench.stdout is not None
            is_ready = bench.stdout.readline() == b"ready\n"
            if is_ready and plan.get_elapsed_seconds() < late_seconds - POLL_SECONDS:
                bench.stdin.write(f"{plan.load_start_time + late_seconds}\n".encode())
                bench.stdin.flush()
                return bench, late_seconds
            preparation_seconds = 1.5 * (plan.get_elapsed_seconds() - first_time) + 2
            bench.communicate()
            time.sleep(POLL_SECONDS)

    def _start_tenant(self, index: int) -> subprocess.Popen[bytes]:
        plan = self._plan
        slice_count = min(len(self._hosts.clients), plan.tenant_volume_count)
        return self._start_process(
            "tenant",
            "bench",
            *self._list_slice_options(index, slice_count, self._record_directory / "tenant.json"),
            *("--prefix=tenant-", f"--count={plan.tenant_volume_count}", "--verify=none"),
            f"--start-at={plan.load_start_time + plan.fault_time}",
            f"--duration={plan.heal_time - plan.fault_time}",
            *plan.tenant_arguments,
        )
