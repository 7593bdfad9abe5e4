"""Expands a scenario's events into steps, and carries them out on time."""

import shlex
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass

from .commands import Document, DrillError
from .disks import ThrottledDisks
from .local_cluster import LocalCluster
from .network import PacketLimit, Partition
from .scenario import GRAY_ACTIONS, Event, Scenario
from .topology import Process, TargetSelector

# Selects the controllers that lead their cells when the step runs.
LEADER_SELECTOR = "leader"
SIGNALS = {
    "pause": signal.SIGSTOP,
    "kill": signal.SIGKILL,
    "power-off": signal.SIGKILL,
    "wipe": signal.SIGKILL,
    "terminate": signal.SIGTERM,
}


@dataclass(frozen=True)
class Step:
    """One occurrence of an event. `at` is in seconds from the start of the load."""

    at: float
    event: Event
    targets: list[Process]

    def get_server_names(self) -> set[str]:
        return {target.name for target in self.targets if target.role == "server"}

    def is_unplanned(self) -> bool:
        return self.event.action not in ("terminate", "command", *GRAY_ACTIONS)


def plan_steps(scenario: Scenario, selector: TargetSelector) -> list[Step]:
    steps = []
    for event in scenario.events:
        names = [name for name in event.targets if name != LEADER_SELECTOR]
        targets = sorted({target for name in names for target in selector.select_processes(name)})
        groups = [[target] for target in targets] if event.one_by_one else [targets]
        for index, group in enumerate(groups * event.repeat):
            steps.append(Step(event.at + index * event.period, event, group))
    for step in steps:
        if step.at + step.event.duration >= scenario.load.duration:
            raise DrillError(
                f"the {step.event.action} at {step.at} s outlasts load.duration, which is"
                f" {scenario.load.duration} s"
            )
    return sorted(steps, key=lambda step: step.at)


def get_outage_period(steps: list[Step]) -> tuple[float, float]:
    """Returns when the first step runs, and when the last absent server returns.

    If none returns, recovery is timed from the last step that names a server.
    """
    server_steps = [step for step in steps if step.get_server_names()] or steps
    returns = [step.at + step.event.duration for step in server_steps if step.event.duration]
    return steps[0].at, max(returns or [step.at for step in server_steps])


class FaultInjector:
    def __init__(
        self, cluster: LocalCluster, disks: ThrottledDisks | None, start_time: float
    ) -> None:
        self._cluster = cluster
        self._disks = disks
        self._start_time = start_time
        self._cancellation = threading.Event()
        # What was done and when, for the report.
        self.log: list[Document] = []

    def run_steps(self, steps: list[Step]) -> None:
        """Each step has its own thread, so that a slow one delays no other."""
        with ThreadPoolExecutor(max_workers=max(len(steps), 1)) as pool:
            try:
                for future in as_completed([pool.submit(self._run_step, step) for step in steps]):
                    future.result()
            finally:
                self._cancellation.set()

    def _run_step(self, step: Step) -> None:
        event = step.event
        if not self._wait_until(step.at):
            return
        targets = step.targets
        if LEADER_SELECTOR in event.targets:
            targets = [*targets, *self._cluster.find_leaders()]
        subject = targets[0].name if len(targets) == 1 else " ".join(event.targets)
        command = event.command.replace("{target}", subject)
        self._record_action(command or f"{event.action} {subject}")
        undo = self._apply_action(event, targets)
        if event.duration and self._wait_until(step.at + event.duration):
            self._record_action(f"restore {subject}")
            undo()

    def _apply_action(self, event: Event, targets: list[Process]) -> Callable[[], None]:
        """Returns the function that undoes it."""
        cluster = self._cluster
        if event.action == "command":
            for name in [target.name for target in targets if target.role == "server"] or [""]:
                cluster.admin.run_command(*shlex.split(event.command.replace("{target}", name)))
            return lambda: None
        if event.action == "drop":
            hosts = {target.host for target in targets}
            return Partition(hosts, event.direction, event.percent).heal
        if event.action == "limit-packets":
            return PacketLimit({target.host for target in targets}, event.packets_per_second).remove
        if event.action == "throttle":
            self._limit_disks(targets, event.operations_per_second)
            return lambda: self._limit_disks(targets, 0)
        partition = None
        # A machine without power does not reset its connections, as the kernel does after a kill.
        if event.action in ("partition", "power-off"):
            partition = Partition({target.host for target in targets}, event.direction)
        daemons = [target for target in targets if target.role != "client"]
        if event.action in SIGNALS:
            cluster.send_signal(daemons, SIGNALS[event.action])
        is_stopped = event.action not in ("partition", "pause")
        if is_stopped:
            cluster.wait_for_exit(daemons)
        if event.action == "wipe":
            cluster.wipe_data(daemons)

        def undo() -> None:
            if partition:
                partition.heal()
            if event.action == "pause":
                cluster.send_signal(daemons, signal.SIGCONT)
            if is_stopped:
                cluster.start_processes(daemons)

        return undo

    def _limit_disks(self, targets: list[Process], operations_per_second: int) -> None:
        assert self._disks is not None
        for target in targets:
            if target.role == "server":
                self._disks.set_limits(target.name, operations_per_second)

    def _wait_until(self, offset_seconds: float) -> bool:
        """Returns False if the run was cancelled."""
        return not self._cancellation.wait(self._start_time + offset_seconds - time.time())

    def _record_action(self, description: str) -> None:
        offset_seconds = round(time.time() - self._start_time, 3)
        self.log.append({"at": offset_seconds, "description": description})
        print(f"  {offset_seconds:6.1f} s  {description}")
