"""The command line of benchmarks/reference."""

import argparse
import shlex
import signal
import sys
import time
from pathlib import Path

from buddy_drill.commands import DrillError

from .host import HostRun, sleep_until
from .plan import Hosts, Plan, write_deployment

# A period must hold one window of the p99, and its margins.
MIN_PERIOD_SECONDS = 15


def prepare_deployment(arguments: argparse.Namespace) -> bool:
    hosts = Hosts(arguments.controllers, arguments.servers, arguments.clients)
    write_deployment(
        arguments.deployment,
        arguments.bundle,
        hosts,
        arguments.servers_per_host,
        arguments.data_directory,
    )
    return True


def run_host(arguments: argparse.Namespace) -> bool:
    if min(arguments.periods) < MIN_PERIOD_SECONDS:
        raise DrillError(f"--periods is {arguments.periods}, expected {MIN_PERIOD_SECONDS} or more")
    if arguments.start_at + arguments.setup_seconds < time.time():
        raise DrillError(f"--start-at is {arguments.start_at}, expected a future Unix time")
    before_seconds, event_seconds, _ = arguments.periods
    plan = Plan(
        event=arguments.event,
        load_start_time=arguments.start_at + arguments.setup_seconds,
        fault_time=before_seconds,
        heal_time=before_seconds + event_seconds,
        duration=sum(arguments.periods),
        volume_count=arguments.volumes,
        volume_size=arguments.volume_size,
        working_set=arguments.working_set,
        rate=arguments.rate,
        load_arguments=arguments.load_arguments,
        tenant_volume_count=arguments.tenant_volumes if arguments.event == "tenant" else 0,
        tenant_arguments=arguments.tenant_arguments,
    )
    with HostRun(arguments.deployment, arguments.host, plan, arguments.output) as run:
        sleep_until(arguments.start_at)
        run.run_plan()
    return True


def report_run(arguments: argparse.Namespace) -> bool:
    # Only the report needs numpy.
    from .report import print_report

    return print_report(arguments.directories, arguments.timeline)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="benchmarks/reference")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name: str, function: object, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(
            name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        command.set_defaults(function=function)
        return command

    add = add_command("prepare", prepare_deployment, "write a directory for all hosts").add_argument
    add("deployment", type=Path, help="a new directory")
    add("--bundle", type=Path, default="bundle", help="the output of scripts/bundle")
    add("--controllers", nargs=3, required=True, metavar="HOST")
    add("--servers", nargs="+", required=True, metavar="HOST")
    add("--clients", nargs="+", required=True, metavar="HOST")
    add("--servers-per-host", type=int, default=17, help="server processes")
    add("--data-directory", type=Path, default="/var/tmp/buddy-reference", help="on each host")

    add = add_command("run", run_host, "run this host's part").add_argument
    add("deployment", type=Path)
    add("--host", required=True, help="this host's name in the deployment")
    add("--start-at", type=int, required=True, help="the Unix time at which the daemons start")
    add("--output", type=Path, required=True, help="a new directory for this host's records")
    add("--event", choices=("cut", "tenant", "none"), default="cut", help="in the second period")
    add("--periods", type=int, nargs=3, default=[60, 40, 110], help="seconds of load")
    add("--setup-seconds", type=int, default=40, help="from the start to the load")
    add("--volumes", type=int, default=15300, help="their number")
    add("--volume-size", default=Plan.volume_size, help="of each")
    add("--working-set", default=Plan.working_set, help="of each, which bounds the disk use")
    add("--rate", type=float, default=54400, help="requests per second")
    add("--load-arguments", type=shlex.split, default="", help="for `buddy bench`")
    add("--tenant-volumes", type=int, default=40, help="volumes that keep their queues full")
    add(
        "--tenant-arguments",
        type=shlex.split,
        default="--queue-depth 16 --block-size 256K --pattern sequential --write-fraction 1",
        help="for the tenant's `buddy bench`",
    )

    add = add_command("report", report_run, "merge the records of all hosts").add_argument
    add("directories", type=Path, nargs="+", help="searched recursively")
    add("--timeline", action="store_true", help="also print every 10 s")
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        return 0 if arguments.function(arguments) else 1
    except (DrillError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        print("error: interrupted", file=sys.stderr)
    return 2


if __name__ == "__main__":
    sys.exit(main())
