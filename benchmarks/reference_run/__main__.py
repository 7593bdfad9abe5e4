"""The command line of benchmarks/reference."""

import argparse
import shlex
import shutil
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from buddy_drill.commands import DrillError

from .client_host import ClientHostRun
from .daemon_host import DaemonHostRun
from .disk_use import check_free_space, estimate_host_bytes
from .plan import Deployment, Hosts, Plan, read_deployment, sleep_until, write_deployment
from .rehearsal import run_rehearsal

# A period must hold one window of the p99, and its margins.
MIN_PERIOD_SECONDS = 15


def prepare_deployment(arguments: argparse.Namespace) -> bool:
    hosts = Hosts(arguments.controllers, arguments.servers, arguments.clients)
    write_deployment(
        arguments.deployment,
        arguments.bundle,
        hosts,
        arguments.servers_per_host,
        arguments.cells,
        arguments.data_directory,
    )
    return True


def make_plan(arguments: argparse.Namespace, hosts: Hosts, load_start_time: float) -> Plan:
    if min(arguments.periods) < MIN_PERIOD_SECONDS:
        raise DrillError(f"--periods is {arguments.periods}, expected {MIN_PERIOD_SECONDS} or more")
    if not 0 <= arguments.gateway_hosts <= (client_count := len(hosts.clients)):
        raise DrillError(
            f"--gateway-hosts is {arguments.gateway_hosts}, expected 0 to {client_count}"
        )
    if arguments.volumes < client_count:
        raise DrillError(f"--volumes is {arguments.volumes}, expected {client_count} or more")
    before_seconds, event_seconds, _ = arguments.periods
    return Plan(
        event=arguments.event,
        load_start_time=load_start_time,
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
        gateway_host_count=arguments.gateway_hosts,
        settings=arguments.settings,
    )


def print_disk_estimate(deployment: Deployment, plan: Plan) -> float:
    server_count = len(deployment.list_processes("server"))
    needed_bytes = estimate_host_bytes(plan, len(deployment.hosts.servers), server_count)
    print(f"Each server host needs about {needed_bytes / 1e9:.1f} GB of free disk.", flush=True)
    return needed_bytes


def estimate_run(arguments: argparse.Namespace) -> bool:
    deployment = read_deployment(arguments.deployment)
    print_disk_estimate(deployment, make_plan(arguments, deployment.hosts, 0))
    return True


def run_host(arguments: argparse.Namespace) -> bool:
    deployment, host = read_deployment(arguments.deployment), arguments.host
    hosts = deployment.hosts
    if host not in hosts.list_all():
        raise DrillError(f"--host is {host!r}, expected one of {hosts.list_all()}")
    plan = make_plan(arguments, hosts, arguments.start_at + arguments.setup_seconds)
    if plan.get_elapsed_seconds() > plan.fault_time:
        raise DrillError(
            f"--start-at is {arguments.start_at}, {time.time() - arguments.start_at:.0f} s ago,"
            " expected a Unix time whose first period has not ended"
        )
    if host in hosts.servers:
        deployment.data_directory.mkdir(parents=True, exist_ok=True)
        free_bytes = shutil.disk_usage(deployment.data_directory).free
        check_free_space(print_disk_estimate(deployment, plan), free_bytes)
    run_type = ClientHostRun if host in hosts.clients else DaemonHostRun
    with run_type(deployment, host, plan, arguments.output) as run:
        run.prepare_host(arguments.probed_cores)
        sleep_until(arguments.start_at)
        run.run_role()
        run.check_outcome()
    return True


def rehearse_run(arguments: argparse.Namespace) -> bool:
    try:
        delays = {host: float(seconds) for host, seconds in arguments.late}
        pauses = [(host, float(start), float(seconds)) for host, start, seconds in arguments.pause]
    except ValueError as error:
        raise DrillError(f"--late and --pause expect seconds after the host: {error}") from error
    return run_rehearsal(
        arguments.bundle,
        arguments.output,
        arguments.servers_per_host,
        arguments.cells,
        delays,
        pauses,
        arguments.run_arguments,
    )


def report_run(arguments: argparse.Namespace) -> bool:
    # Only the report needs numpy.
    from .records import RunRecords
    from .report import print_report
    from .time_report import print_time_report

    def read_records(directories: list[Path]) -> RunRecords:
        return RunRecords(directories, arguments.max_pause_ms / 1000)

    references = {
        event: read_records([directory])
        for event, directory in (("none", arguments.fault_free), ("outage", arguments.outage))
        if directory
    }
    run = read_records(arguments.directories)
    is_passed = print_report(run, references, arguments.timeline)
    if arguments.time:
        print_time_report(run)
    if arguments.picture:
        from .picture import draw_picture  # Only the picture needs matplotlib.

        draw_picture(run, references, arguments.picture)
    return is_passed


def add_plan_arguments(add: Callable[..., object]) -> None:
    add("deployment", type=Path)
    add(
        "--event",
        choices=("cut", "outage", "tenant", "none"),
        default="cut",
        help="in the second period; an outage is a cut that also lasts for the third",
    )
    add("--periods", type=int, nargs=3, default=[60, 40, 110], help="seconds of load")
    add("--volumes", type=int, default=15300, help="their number")
    add("--volume-size", default="50G", help="of each")
    add("--working-set", default="64M", help="of each, which bounds the disk use")
    add("--rate", type=float, default=54400, help="requests per second")
    add("--load-arguments", type=shlex.split, default="", help="for `buddy bench`")
    add("--gateway-hosts", type=int, default=0, help="client hosts that send through a gateway")
    add("--settings", type=shlex.split, default="", help="for `buddy settings set`")
    add("--tenant-volumes", type=int, default=40, help="volumes that keep their queues full")
    add(
        "--tenant-arguments",
        type=shlex.split,
        default="--queue-depth 16 --block-size 256K --pattern sequential --write-fraction 1",
        help="for the tenant's `buddy bench`",
    )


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
    add("--controllers", nargs="+", required=True, metavar="HOST")
    add("--servers", nargs="+", required=True, metavar="HOST")
    add("--clients", nargs="+", required=True, metavar="HOST")
    add("--servers-per-host", type=int, default=17, help="server processes")
    add("--cells", type=int, default=1, help="divided among a zone's control hosts")
    add("--data-directory", type=Path, default="/var/tmp/buddy-reference", help="on each host")

    add = add_command("estimate", estimate_run, "print the disk space for a run").add_argument
    add_plan_arguments(add)

    add = add_command("run", run_host, "run this host's part").add_argument
    add("--host", required=True, help="this host's name in the deployment")
    add("--start-at", type=int, required=True, help="the Unix time at which the daemons start")
    add("--output", type=Path, required=True, help="a new directory for this host's records")
    add("--probed-cores", type=int, help="watch only this many for pauses, if hosts share them")
    add("--setup-seconds", type=int, default=40, help="from the start to the load")
    add_plan_arguments(add)

    add = add_command("rehearse", rehearse_run, "run small hosts on this machine").add_argument
    add("output", type=Path, help="a new directory for the records of all hosts")
    add("--bundle", type=Path, default="bundle", help="the output of scripts/bundle")
    add("--servers-per-host", type=int, default=2, help="server processes")
    add("--cells", type=int, default=1, help="each has a server host in every zone")
    add("--run-arguments", type=shlex.split, default="", help="for `run`")
    for name, metavar, description in (
        ("--late", ("HOST", "SECONDS"), "start a host late"),
        ("--pause", ("HOST", "AT", "SECONDS"), "stop a host's processes during the load"),
    ):
        count = len(metavar)
        add(name, nargs=count, metavar=metavar, action="append", default=[], help=description)

    add = add_command("report", report_run, "merge the records of all hosts").add_argument
    add("directories", type=Path, nargs="+", help="searched recursively")
    add("--fault-free", type=Path, help="the records of the same load with --event none")
    add("--outage", type=Path, help="the records of the same load with --event outage")
    add("--max-pause-ms", type=float, default=100, help="a host with a longer pause has stalled")
    add("--timeline", action="store_true", help="also print every 10 s")
    add("--time", action="store_true", help="also print where the time of each phase went")
    add("--picture", type=Path, help="also draw the verdicts and timelines into this PNG file")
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
