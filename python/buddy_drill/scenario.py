"""The scenario file. docs/drills.md describes each key."""

import dataclasses
import re
import tomllib
import typing
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from .commands import Document, DrillError

Table = TypeVar("Table")
# A number, True for a limit that the check computes, or False for no limit.
Thresholds = dict[str, float | bool]

# These leave their targets working.
GRAY_ACTIONS = ("drop", "throttle", "limit-packets")
ACTIONS = ("partition", "pause", "kill", "power-off", "wipe", "terminate", "command", *GRAY_ACTIONS)
DIRECTIONS = ("both", "inbound", "outbound")
MAX_EXTENSION_DEPTH = 8
DEFAULT_LIMITS: Thresholds = {"stall_seconds": 5, "resume_seconds": 5, "budget_percent": 100}
DEFAULT_GOALS: Thresholds = {
    "stall_seconds": 1.5,
    "stall_p99_seconds": 1,
    "failover_seconds": False,
    "false_suspicions": 0,
    "false_outliers": 0,
    "dropped_packets": False,
    "unmarked_fill_packets": False,
    "write_p99_ms": 5,
    "write_p99_ratio": 1.2,
    "heal_seconds": True,
    "full_copy_bytes": 0,
    "replay_ratio": 1.1,
    "spare_space_percent": 5,
    "min_budget_use_percent": False,
    "min_free_space_percent": False,
}


@dataclass(frozen=True)
class ClusterTable:
    servers: int = 9
    cells: int = 1
    tmpfs: bool = False
    prioritize_control: bool = False
    # All servers share this many cores after the prefill. 0 leaves them every core.
    server_cores: int = 0
    # Further arguments of `buddy cluster up`.
    arguments: list[str] = field(default_factory=list)
    # Administrative commands to run after the prefill.
    commands: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class VolumesTable:
    count: int = 100
    size: str = "1M"


@dataclass(frozen=True)
class LoadTable:
    duration: float = 60
    rate: float = 1000
    threads: int = 2
    history: bool = True
    clients_in_zones: bool = False
    # Further arguments of `buddy bench`.
    arguments: list[str] = field(default_factory=list)
    # How long after the load the volumes may take to become healthy.
    heal_timeout: float = 60
    # The start and the end of the period whose write p99 is judged, instead of the heal's.
    p99_period: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class LinksTable:
    """Rates as tc reads them, such as "1gbit". An empty rate leaves the link unshaped."""

    server: str = ""
    rack: str = ""
    zone: str = ""
    # The longest wait in a shaped link's queue, beyond which packets are dropped.
    queue_delay: str = "100ms"
    # The mean of the random delay of each packet between two hosts.
    jitter_ms: float = 0


@dataclass(frozen=True)
class DisksTable:
    """Each server's limits, for reads and for writes separately. 0 is unlimited."""

    operations_per_second: int = 0
    bytes_per_second: int = 0


@dataclass(frozen=True)
class Event:
    """Times are seconds from the start of the load."""

    at: float = 0
    action: str = ""
    targets: list[str] = field(default_factory=list)
    # 0 makes the fault permanent.
    duration: float = 0
    direction: str = "both"
    command: str = ""
    # For "drop": the share of the packets. For "throttle": the disk's limit.
    percent: int = 0
    operations_per_second: int = 0
    # For "limit-packets".
    packets_per_second: int = 0
    repeat: int = 1
    one_by_one: bool = False
    period: float = 0

    def is_fault(self) -> bool:
        """A command without targets, such as a second load, is none."""
        return bool(self.targets)


@dataclass(frozen=True)
class Scenario:
    name: str = ""
    description: str = ""
    seed: int = 1
    # Runs the same load without the faults first, and compares the latencies with that run's.
    reference: bool = False
    cluster: ClusterTable = ClusterTable()
    volumes: VolumesTable = VolumesTable()
    load: LoadTable = LoadTable()
    links: LinksTable = LinksTable()
    disks: DisksTable = DisksTable()
    events: list[Event] = field(default_factory=list)
    limits: Thresholds = field(default_factory=dict)
    goals: Thresholds = field(default_factory=dict)

    def get_limits(self) -> Thresholds:
        return DEFAULT_LIMITS | self.limits

    def get_goals(self) -> Thresholds:
        return DEFAULT_GOALS | self.goals


def convert_value(value: object, value_type: typing.Any, key: str) -> object:
    container_type = typing.get_origin(value_type)
    if dataclasses.is_dataclass(value_type) and isinstance(value, dict):
        return convert_table(value, typing.cast(type, value_type), f"{key}.")
    if container_type is list and isinstance(value, list):
        return [convert_value(item, typing.get_args(value_type)[0], key) for item in value]
    if container_type is dict and isinstance(value, dict):
        for name, threshold in value.items():
            if name not in DEFAULT_LIMITS | DEFAULT_GOALS or not isinstance(threshold, int | float):
                raise DrillError(f"{key}.{name} = {threshold!r} is not a known numeric threshold")
        return value
    if type(value) is not value_type and (type(value), value_type) != (int, float):
        raise DrillError(f"{key} is {value!r}, expected a value of type {value_type.__name__}")
    if isinstance(value, int | float) and value < 0:
        raise DrillError(f"{key} is {value}, expected at least 0")
    return value


def convert_table(table: Document, table_type: type[Table], prefix: str) -> Table:
    types = typing.get_type_hints(table_type)
    for key in table.keys() - types.keys():
        raise DrillError(f"unknown key {prefix}{key}; expected one of {', '.join(types)}")
    return table_type(
        **{key: convert_value(value, types[key], prefix + key) for key, value in table.items()}
    )


def validate_event(event: Event) -> None:
    prefix = f"the event at {event.at} s"
    if event.action not in ACTIONS:
        raise DrillError(f"{prefix} has action {event.action!r}, expected one of {ACTIONS}")
    if event.direction not in DIRECTIONS:
        raise DrillError(f"{prefix} has direction {event.direction!r}, expected {DIRECTIONS}")
    if (event.action == "command") != bool(event.command):
        raise DrillError(f'{prefix} needs both action = "command" and a command, or neither')
    if (event.action == "drop") != (0 < event.percent < 100):
        raise DrillError(f'{prefix} needs both action = "drop" and a percent of 1-99, or neither')
    if (event.action == "limit-packets") != (event.packets_per_second > 0):
        raise DrillError(
            f'{prefix} needs both action = "limit-packets" and packets_per_second, or neither'
        )
    if (event.action == "throttle") != bool(event.operations_per_second):
        raise DrillError(
            f'{prefix} needs both action = "throttle" and operations_per_second, or neither'
        )
    if event.action != "command" and not event.targets:
        raise DrillError(f"{prefix} has no targets")
    if (event.repeat > 1 or event.one_by_one) and event.period <= event.duration:
        raise DrillError(f"{prefix} has period {event.period}, expected more than its duration")


def validate_links(links: LinksTable) -> None:
    """tc would read "100mbps" as megabytes per second."""
    for key in ("server", "rack", "zone"):
        rate = getattr(links, key)
        if rate and not re.fullmatch(r"\d+(\.\d+)?[kmgt]?bit", rate):
            raise DrillError(f'links.{key} is {rate!r}, expected a rate such as "100mbit"')


def apply_override(document: Document, override: str) -> None:
    """Applies "load.rate=500". A number selects an array element, as in "events.0.at=5"."""
    path, _, text = override.partition("=")
    *parents, key = path.split(".")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    table: typing.Any = document
    try:
        for parent in parents:
            table = table[int(parent)] if isinstance(table, list) else table.setdefault(parent, {})
        table[key] = value
    except (ValueError, IndexError, TypeError, AttributeError) as error:
        raise DrillError(f"--set {override}: the scenario has no table for {path}") from error


def merge_documents(base: Document, extension: Document) -> Document:
    """Merges tables, concatenates arrays and replaces other values."""
    merged = base | extension
    for key in base.keys() & extension.keys():
        if isinstance(base[key], dict) and isinstance(extension[key], dict):
            merged[key] = merge_documents(base[key], extension[key])
        elif isinstance(base[key], list) and isinstance(extension[key], list):
            merged[key] = base[key] + extension[key]
    return merged


def read_document(path: Path, depth: int = 0) -> Document:
    document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    if not document:
        raise DrillError(f"{path} has no keys")
    if "extends" not in document:
        return document
    if depth == MAX_EXTENSION_DEPTH:
        raise DrillError(f"`extends` is nested more than {MAX_EXTENSION_DEPTH} deep")
    base = read_document(path.parent / str(document.pop("extends")), depth + 1)
    return merge_documents(base, document)


def load_scenario(path: Path, overrides: list[str]) -> Scenario:
    try:
        document = {"name": path.stem} | read_document(path)
        for override in overrides:
            apply_override(document, override)
        scenario = convert_table(document, Scenario, "")
        validate_links(scenario.links)
        if len(scenario.load.p99_period) not in (0, 2):
            raise DrillError(f"load.p99_period is {scenario.load.p99_period}, expected two times")
        for event in scenario.events:
            validate_event(event)
    except (OSError, UnicodeError, tomllib.TOMLDecodeError, DrillError) as error:
        raise DrillError(f"scenario {path}: {error}") from error
    return scenario
