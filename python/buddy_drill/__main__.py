"""The command line of `buddy drill`."""

import argparse
import dataclasses
import json
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .commands import AdminClient, Document, DrillError, read_text
from .disks import remove_cgroups
from .isolation import fork_from_init, run_isolated
from .samplers import LinkSampler, read_status, record_samples
from .scenario import Scenario, load_scenario
from .socket_counters import SocketCounters, load_fill_addresses
from .topology import Process, TargetSelector

COMMAND_NAMES = ("run", "report", "list-affected", "sample-status", "sample-links")
BROKEN_PROMISE_STATUS = 1
ERROR_STATUS = 2


def find_scenario(text: str) -> Path:
    """Returns the file `text`, or else the shipped scenario of that name."""
    if Path(text).is_file() or "/" in text:
        return Path(text)
    # An installation has them beside this package, and the repository one level higher.
    paths = {
        path.stem: path
        for parent in Path(__file__).resolve().parents[1:3]
        for path in parent.glob("scenarios/*.toml")
    }
    name = text.removesuffix(".toml")
    if name not in paths:
        names = ", ".join(sorted(paths))
        raise argparse.ArgumentTypeError(f"{text!r} is neither a file nor one of {names}")
    return paths[name]


def run_drill(arguments: argparse.Namespace) -> bool:
    scenario = load_scenario(arguments.scenario, arguments.set)
    if arguments.isolated_directory:
        fork_from_init()
        from .runner import DrillRunner

        DrillRunner(
            scenario, arguments.isolated_directory, arguments.output, arguments.isolated_reference
        ).run_scenario()
        return True

    # Imported first, so that a missing package does not cost a whole run.
    from . import report  # noqa: F401
    from .measurements import REFERENCE_DIRECTORY

    output_directory = arguments.output or Path(
        "drill-results", f"{scenario.name}-{time.strftime('%Y%m%d-%H%M%S')}"
    )
    output_directory.mkdir(parents=True, exist_ok=True)
    if any(output_directory.iterdir()):
        raise DrillError(f"the output directory {output_directory} is not empty")
    if scenario.reference:
        print("The reference run, without faults:", flush=True)
        (output_directory / REFERENCE_DIRECTORY).mkdir()
        run_cluster(arguments, output_directory / REFERENCE_DIRECTORY, ["--isolated-reference"])
        print("The run with faults:", flush=True)
    run_cluster(arguments, output_directory, [])
    return report_directories([output_directory], scenario, {}, output_directory)


def run_cluster(arguments: argparse.Namespace, output_directory: Path, options: list[str]) -> None:
    with tempfile.TemporaryDirectory(prefix="buddy-drill-", dir=arguments.work_directory) as work:
        try:
            status = run_isolated(
                ["run", str(arguments.scenario), f"--output={output_directory}", *options]
                + [f"--isolated-directory={Path(work).resolve()}"]
                + [f"--set={override}" for override in arguments.set]
            )
        finally:
            remove_cgroups(Path(work))
    if status != 0:
        raise DrillError(f"the drill did not finish; any logs are in {output_directory}")


def report_directories(
    directories: list[Path], scenario: Scenario, overrides: Document, output_directory: Path
) -> bool:
    from .measurements import Measurements, RunDescription, find_files
    from .report import write_report

    paths = find_files(directories, "run.json")
    run = RunDescription(**(json.loads(read_text(paths[0])) if paths else {}))
    run = dataclasses.replace(run, **overrides)
    return write_report(Measurements(directories, run), scenario, output_directory)


def report_run(arguments: argparse.Namespace) -> bool:
    scenario = Scenario(name="drill")
    if arguments.scenario:
        scenario = load_scenario(arguments.scenario, arguments.set)
    keys = ("fault_time", "heal_time", "environment")
    overrides = {key: value for key in keys if (value := getattr(arguments, key)) is not None}
    for key in ("affected", "exempt"):
        if path := getattr(arguments, key):
            overrides[f"{key}_volumes"] = path.read_text().split()
    output_directory = arguments.output or arguments.directories[0]
    output_directory.mkdir(parents=True, exist_ok=True)
    return report_directories(arguments.directories, scenario, overrides, output_directory)


def list_affected(arguments: argparse.Namespace) -> bool:
    def load_listing(path: Path | None, group: str) -> Any:
        return json.loads(read_text(path)) if path else AdminClient().query_json(group, "list")

    servers = [
        Process(entry["name"], "server", entry["zone"], entry["rack"], cell=entry.get("cell", 0))
        for entry in load_listing(arguments.servers, "server-admin")
    ]
    selector = TargetSelector(servers, leader_zone="", seed=1)
    names = {
        item.name for target in arguments.targets for item in selector.select_processes(target)
    }
    for volume in load_listing(arguments.volumes, "volume"):
        if len(names & {volume["primary"], volume["buddy"]}) >= (2 if arguments.both else 1):
            print(volume["name"])
    return True


def sample_until_stopped(arguments: argparse.Namespace, read: Callable[[], Document]) -> bool:
    if not arguments.interval > 0:
        raise DrillError(f"--interval is {arguments.interval}, expected more than 0")
    stop_event = threading.Event()
    timer = threading.Timer(arguments.duration, stop_event.set)
    timer.daemon = True
    timer.start()
    record_samples(arguments.file, read, arguments.interval, stop_event)
    return True


def sample_status(arguments: argparse.Namespace) -> bool:
    admin = AdminClient()
    admin.run_command("status")
    return sample_until_stopped(arguments, lambda: read_status(admin))


def sample_links(arguments: argparse.Namespace) -> bool:
    counters = SocketCounters(load_fill_addresses(AdminClient()))
    return sample_until_stopped(arguments, LinkSampler(counters.read_totals).read_increments)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="buddy drill",
        description="`buddy drill SCENARIO` is short for `buddy drill run SCENARIO`. The exit"
        " status is 1 if a promise is broken, and 2 after any other error.",
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    run = commands.add_parser("run", help="run a scenario on a local cluster")
    run.set_defaults(function=run_drill)
    run.add_argument("scenario", type=find_scenario, help="a TOML file, or a name such as short")
    run.add_argument("--work-directory", type=Path, help="where the cluster keeps its data")
    run.add_argument("--isolated-directory", type=Path, help=argparse.SUPPRESS)
    run.add_argument("--isolated-reference", action="store_true", help=argparse.SUPPRESS)

    report = commands.add_parser("report", help="merge and check the records of any machines")
    report.set_defaults(function=report_run)
    report.add_argument("directories", type=Path, nargs="+", help="searched recursively")
    report.add_argument("--scenario", type=find_scenario, help="supplies the limits and goals")
    report.add_argument("--fault-time", type=float, help="seconds from the start of the load")
    report.add_argument("--heal-time", type=float, help="seconds from the start of the load")
    report.add_argument("--environment", help="the hardware, for the report's heading")
    report.add_argument("--affected", type=Path, help="names the affected volumes")
    report.add_argument("--exempt", type=Path, help="names the volumes outside the stall bound")

    for command in (run, report):
        command.add_argument("--output", type=Path, help="the directory for the report")
        command.add_argument(
            "--set",
            action="append",
            default=[],
            metavar="KEY=VALUE",
            help="override a value of the scenario, such as load.rate=5000",
        )

    lister = commands.add_parser("list-affected", help="print the volumes that a fault would hit")
    lister.set_defaults(function=list_affected)
    lister.add_argument("targets", nargs="+", help="servers, racks or zones")
    lister.add_argument("--both", action="store_true", help="only volumes that lose both members")
    lister.add_argument("--volumes", type=Path, help="saved `volume list --json` output")
    lister.add_argument("--servers", type=Path, help="saved `server-admin list --json` output")
    lister.add_argument("--config", help="default: $BUDDY_CONFIG")

    for name, function, subject in (
        ("sample-status", sample_status, "the cluster's status in status*.jsonl"),
        ("sample-links", sample_links, "this machine's fill traffic in links*.jsonl"),
    ):
        sampler = commands.add_parser(name, help=f"record {subject}")
        sampler.set_defaults(function=function)
        sampler.add_argument("file", type=Path)
        sampler.add_argument("--config", help="default: $BUDDY_CONFIG")
        sampler.add_argument("--duration", type=float, default=86400, help="seconds")
        sampler.add_argument("--interval", type=float, default=1, help="seconds")
    return parser


def main() -> int:
    words = sys.argv[1:]
    if words and words[0] not in (*COMMAND_NAMES, "-h", "--help"):
        words.insert(0, "run")
    arguments = create_parser().parse_args(words or ["--help"])
    if getattr(arguments, "config", None):
        os.environ["BUDDY_CONFIG"] = arguments.config
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        return 0 if arguments.function(arguments) else BROKEN_PROMISE_STATUS
    except ModuleNotFoundError as error:
        print(f"error: {error}; install the Debian package python3-{error.name}", file=sys.stderr)
    except (DrillError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        print("error: interrupted", file=sys.stderr)
    return ERROR_STATUS


if __name__ == "__main__":
    sys.exit(main())
