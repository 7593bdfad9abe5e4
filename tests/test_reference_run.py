"""The logic of benchmarks/reference, on made-up records of eight hosts."""

import json
import re
import sys
from dataclasses import asdict, replace

import pytest

from harness import REPOSITORY

sys.path += [str(REPOSITORY / "benchmarks"), str(REPOSITORY / "python")]

from buddy_drill.commands import DrillError  # noqa: E402
from reference_run.client_host import align_bench_result  # noqa: E402
from reference_run.disk_use import check_free_space, estimate_host_bytes  # noqa: E402
from reference_run.leaders import LeaderMover  # noqa: E402
from reference_run.plan import ZONES, Hosts, Plan  # noqa: E402
from reference_run.records import RunRecords  # noqa: E402
from reference_run.report import TITLE_WIDTH, print_report  # noqa: E402
from reference_run.time_report import print_time_report  # noqa: E402

pytestmark = pytest.mark.quick

START_TIME = 1_800_000_000
BUDGET = 1_000_000
HOSTS = Hosts(["c0", "c1", "c2"], ["s0", "s1", "s2"], ["l0", "l1"])
PLAN = Plan(
    event="cut", load_start_time=START_TIME, fault_time=30, heal_time=50, duration=90,
    volume_count=4, rate=100, load_arguments=[], tenant_volume_count=0, tenant_arguments=[],
    gateway_host_count=0, settings=[], volume_size="50G", working_set="64M")
# The members of each client's volumes. The host s0 is in the cut zone.
PLACEMENTS = {
    "l0": {"v0": ["s0", "s1"], "v1": ["s1", "s2"]},
    "l1": {"v2": ["s2", "s0"], "v3": ["s2", "s1"]},
}
LATENCY_BUCKETS_MS = [2, 3, 4, 10, 1000]


def make_sample(start, end=None, **fields):
    return {"start_time": START_TIME + start, "end_time": START_TIME + (end or start), **fields}


def make_histogram(latency_ms):
    return [LATENCY_BUCKETS_MS.index(latency_ms), 100]


def make_bench_result(placement, late_seconds=0):
    totals = {"count": 100, "p99_ms": 1}
    duration = PLAN.duration - late_seconds
    result = {
        "format_version": 1,
        "start_time": START_TIME + late_seconds,
        "duration_seconds": duration,
        "sample_seconds": 1,
        **{key: totals for key in ("reads", "writes", "send_delays")},
        **{key: {"count": 0, "examples": []}
           for key in ("wrong_reads", "lost_writes", "client_errors")},
        "unfinished_count": 0,
        "verified_bytes": 2**20,
        "bucket_bounds_microseconds": [1000 * bound for bound in LATENCY_BUCKETS_MS],
        "timeline": [[make_histogram(2), make_histogram(2), 0] for _ in range(duration)],
        "volumes": [
            [name, int("s0" in hosts), 600 if "s0" in hosts else 2, 1000 * (30 - late_seconds),
             4096, 1]
            for name, hosts in placement.items()
        ],
    }
    return align_bench_result(result, late_seconds)


def make_status_sample(second):
    names = ["v0", "v2"] if 30 < second < 60 else []
    return make_sample(
        second, degraded=len(names), unavailable=0, unhealthy_volumes=names, commit_count=0,
        replay_bytes=8192 * (second > 55), full_copy_bytes=0,
        **{f"{scope}_bytes_per_second": BUDGET for scope in ("server", "rack", "zone")})


def make_role_sample(second, roles=(), etcd_term=2):
    return make_sample(second, roles=roles, moved_roles=[], etcd_term=etcd_term)


def make_counters(busy_percent):
    return [
        make_sample(second, total_ticks=100 * second, busy_ticks=busy_percent * second,
                    stolen_ticks=0, received_segments=0, store_bytes=0)
        for second in range(PLAN.duration)
    ]


def make_link_samples(bytes_per_second):
    return [
        make_sample(second, bytes={"zone/z0/in": bytes_per_second * (50 < second <= 65)})
        for second in range(PLAN.duration)
    ]


def make_records(plan=PLAN):
    """Returns the files of a run that meets every goal."""
    records = {}
    for host in HOSTS.list_all():
        records[f"{host}/run.json"] = {
            "plan": asdict(plan), "hosts": asdict(HOSTS), "server_count": 3, "cell_count": 1}
        records[f"{host}/host/host.json"] = {"name": host}
        records[f"{host}/host/counters.jsonl"] = make_counters(10)
    for host, placement in PLACEMENTS.items():
        records[f"{host}/host/placement.json"] = placement
        records[f"{host}/host/bench.json"] = make_bench_result(placement)
    for host in ("s1", "s2"):
        records[f"{host}/host/links.jsonl"] = make_link_samples(0.45 * BUDGET)
    records["c0/host/roles-0.jsonl"] = [
        make_role_sample(0),
        make_role_sample(29.5, ["controller", "etcd"]),
        make_role_sample(31),
    ]
    seconds = range(PLAN.duration)
    records["l0/cluster/status.jsonl"] = [make_status_sample(second) for second in seconds]
    records["l0/cluster/primaries.jsonl"] = [
        make_sample(second, primary_counts={"s0": int(not 30 < second < 70)}) for second in seconds
    ]
    return records


def set_latency(records, start, end, latency_ms, clients=HOSTS.clients):
    for host in clients:
        for sample in records[f"{host}/host/bench.json"]["timeline"][start:end]:
            sample[:2] = [make_histogram(latency_ms)] * 2


def add_pause(records, host, start, seconds):
    records.setdefault(f"{host}/host/pauses.jsonl", []).append(make_sample(start, start + seconds))


def load_records(directory, records):
    for name, content in records.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        lines = content if isinstance(content, list) else [content]
        (directory / name).write_text("".join(json.dumps(line) + "\n" for line in lines))
    return RunRecords([directory], max_pause_seconds=0.1)


class Report:
    """The printed tables, with each row's cells by its title."""

    def __init__(self, is_passed, text):
        self.is_passed = is_passed
        self.summary, *sections = text.split("\n\n")
        self.periods, *self.gateway_periods, self.figures, self.goals = (
            {line[:TITLE_WIDTH].strip(): re.findall(r"not \w+|\S+", line[TITLE_WIDTH:])
             for line in section.splitlines()}
            for section in sections
        )

    def list_goals(self, verdict):
        return [title for title, cells in self.goals.items() if cells[-1:] == [verdict]]


@pytest.fixture
def records():
    return make_records()


@pytest.fixture
def run_report(tmp_path, capsys, records):
    def run(**references):
        loaded = {event: load_records(tmp_path / event, item) for event, item in references.items()}
        is_passed = print_report(load_records(tmp_path / "run", records), loaded, False)
        return Report(is_passed, capsys.readouterr().out)

    return run


def test_correct_run_meets_every_goal(run_report):
    report = run_report()
    assert report.is_passed
    assert report.list_goals("missed") == report.list_goals("not measured") == []
    assert "with the leading controller and with etcd's leader" in report.summary
    assert report.figures["Heal to two copies, s"] == ["10", "10"]
    assert report.figures["Heal to primaries back, s"] == ["20", "20"]
    assert report.figures["Budget use of a zone, worst 10 s, %"] == ["90", "90"]
    assert report.figures["Read back, MiB"] == ["2", "2"]


@pytest.mark.parametrize("time, roles", [(29.5, ["etcd"]), (20, ["controller", "etcd"])])
def test_cut_without_a_known_leader_is_named_and_gets_the_stricter_goal(
        run_report, records, time, roles):
    records["c0/host/roles-0.jsonl"] = [make_role_sample(time, roles)]
    report = run_report()
    assert "WITHOUT the leading controller" in report.summary
    assert report.list_goals("missed") == ["Stall of 99% of the affected, ms"]


def test_cut_counts_the_leaders_and_elections_of_every_cell(run_report, records):
    for host in HOSTS.list_all():
        records[f"{host}/run.json"]["cell_count"] = 2
    records["c0/host/roles-1.jsonl"] = [make_role_sample(0), make_role_sample(29.5, ["etcd"])]
    records["c1/host/roles-0.jsonl"] = [make_role_sample(31, etcd_term=3)]
    records["c1/host/roles-1.jsonl"] = [
        make_role_sample(31, etcd_term=3), make_role_sample(70, etcd_term=6)]
    report = run_report()
    assert "WITHOUT the leading controller of 1 of 2 cells" in report.summary
    assert "with etcd's leader of all 2 cells" in report.summary
    assert report.list_goals("missed") == ["Stall of 99% of the affected, ms"]
    assert report.periods["New etcd terms"][:3] == ["0", "2", "3"]


def test_late_client_is_aligned_with_the_others(run_report, records):
    records["l1/host/bench.json"] = make_bench_result(PLACEMENTS["l1"], late_seconds=7)
    records["l1/host/bench.json"]["volumes"][0][2] = 700
    report = run_report()
    assert report.is_passed and "l1 joined the load 7 s late" in report.summary
    assert report.periods["Writes/s"][:3] == ["400"] * 3
    assert report.periods["Longest stall, ms"][:3] == ["2", "700", "2"]


@pytest.mark.parametrize("prefix", ["l1/", "l1/host/bench.json", "s2/"])
def test_missing_host_fails_the_run_but_leaves_a_report(run_report, records, prefix):
    for name in [name for name in records if name.startswith(prefix)]:
        del records[name]
    report = run_report()
    assert not report.is_passed and f"{prefix[:2]} is MISSING" in report.summary
    assert report.figures["Stall of 99% of them, ms"][0] == "600"


def test_stalled_client_is_omitted_from_one_column_but_not_from_the_verdict(run_report, records):
    add_pause(records, "l1", 60, 6)
    set_latency(records, 60, 66, 1000, ["l1"])
    records["l1/host/bench.json"]["volumes"][1][2:4] = [6000, 60_000]
    report = run_report()
    assert "l1 stalled 1 time(s), up to 6.00 s at 60 s" in report.summary
    assert report.periods["Worst p99, affected, ms"] == ["2", "2", "1,000", "2", "2", "2"]
    assert report.figures["Longest stall, ms"] == ["6,000", "600"]
    assert report.figures["outside the conditions: by a pause"] == ["2", "0"]
    assert not report.is_passed and "Stall bound, ms" in report.list_goals("missed")


def test_stalled_server_takes_only_its_volumes_and_the_seconds_of_its_pause(run_report, records):
    add_pause(records, "s1", 60, 1)
    set_latency(records, 60, 62, 1000)
    set_latency(records, 80, 81, 10)
    for sample in records["l0/cluster/status.jsonl"][60:75]:
        sample.update(degraded=1, unhealthy_volumes=["v1"])
    report = run_report()
    assert report.periods["Seconds"][2::3] == ["40", "37"]
    assert report.periods["Worst p99, affected, ms"][2::3] == ["1,000", "10"]
    assert report.figures["Volumes"] == ["4", "1"]
    assert report.figures["Heal to two copies, s"] == ["25", "10"]


def test_short_pause_and_pause_outside_the_load_excuse_nothing(run_report, records):
    for start, seconds in ((60, 0.09), (-5, 4), (91, 4)):
        add_pause(records, "l1", start, seconds)
    report = run_report()
    assert "No host paused for over 100 ms" in report.summary
    assert report.figures["Volumes"] == ["4", "4"]


def test_report_survives_stalls_of_all_hosts(run_report, records):
    for host in HOSTS.list_all():
        add_pause(records, host, 10, 0.2)
    report = run_report()
    assert report.is_passed and report.figures["Volumes"] == ["4", "-"]


@pytest.mark.parametrize(
    "host, start, expected_count",
    [("s1", 40, "1"), ("s1", 10, "0"), ("c1", 40, "2"), ("c1", 10, "0"), ("c0", 40, "0")],
)
def test_counts_the_volumes_that_a_pause_takes_out_of_the_conditions(
        run_report, records, host, start, expected_count):
    add_pause(records, host, start, 1)
    assert run_report().figures["outside the conditions: by a pause"][0] == expected_count


def test_volume_with_both_members_cut_off_is_counted_and_not_judged(run_report, records):
    records["l0/host/placement.json"] = PLACEMENTS["l0"] | {"v0": ["s0", "s0"]}
    records["l0/host/bench.json"]["volumes"][0][2] = 20_000
    report = run_report()
    assert report.is_passed
    assert report.figures["outside the conditions: both cut off"][0] == "1"


def test_budget_holds_for_the_sum_of_the_hosts(run_report, records):
    records["s2/host/links.jsonl"] = make_link_samples(0.6 * BUDGET)
    report = run_report()
    assert not report.is_passed and report.list_goals("missed") == ["Budget use, worst 10 s, %"]


def test_run_without_link_counters_does_not_pass(run_report, records):
    del records["s1/host/links.jsonl"], records["s2/host/links.jsonl"]
    report = run_report()
    assert not report.is_passed
    assert report.list_goals("not measured") == ["Budget use, worst 10 s, %"]


def test_lost_write_on_a_stalled_host_fails_the_run(run_report, records):
    add_pause(records, "l1", 60, 1)
    records["l1/host/bench.json"]["lost_writes"] = {"count": 1, "examples": []}
    report = run_report()
    assert not report.is_passed and report.figures["Lost writes"] == ["1", "0"]


@pytest.mark.parametrize(
    "busy_percent, latencies_ms, expected_misses",
    [
        (10, (3, 3), []),  # 1 ms more is allowed, although the ratio is 1.5.
        (10, (4, 2), ["against no fault"]),
        (50, (4, 2), []),
        (50, (10, 2), ["against the outage"]),
        (50, (4, 4), ["once primaries are back"]),
    ],
)
def test_load_selects_the_reference_of_the_p99(
        run_report, records, busy_percent, latencies_ms, expected_misses):
    records["s1/host/counters.jsonl"] = make_counters(busy_percent)
    set_latency(records, 30, 50, 4)
    set_latency(records, 50, 70, latencies_ms[0])
    set_latency(records, 70, 90, latencies_ms[1])
    assert run_report().list_goals("missed") == [
        f"{group}, {title}" for group in ("unaffected", "affected") for title in expected_misses]


def test_reference_runs_are_compared_in_the_same_seconds(run_report, records):
    references = {event: make_records(replace(PLAN, event=event)) for event in ("none", "outage")}
    for event, latency_ms in (("none", 4), ("outage", 10)):
        set_latency(references[event], 0, 50, 1000)
        set_latency(references[event], 50, 90, latency_ms)
    goals = run_report(**references).goals
    assert goals["affected, against no fault"][:3] == ["2", "4", "0.5"]
    assert goals["affected, against the outage"][:3] == ["2", "10", "0.2"]


@pytest.mark.parametrize(
    "plan, message", [(PLAN, "--event cut"), (replace(PLAN, event="none", rate=5), "rate 5")])
def test_reference_of_another_load_is_refused(run_report, plan, message):
    with pytest.raises(DrillError, match=message):
        run_report(none=make_records(plan))


@pytest.mark.parametrize("records", [make_records(replace(PLAN, gateway_host_count=1))])
def test_load_through_gateways_has_its_own_table(run_report, records):
    set_latency(records, 0, 90, 4, ["l1"])
    report = run_report()
    assert report.periods["Write p50, ms"][0] == "2"
    assert report.gateway_periods[0]["Write p50, ms"][0] == "4"


def test_time_report_has_the_end_of_each_phase_and_its_time_shares(tmp_path, capsys, records):
    records["l0/host/bench.json"]["resume_ms"] = {"v0": 400, "v1": 9000}
    records["l1/host/bench.json"]["resume_ms"] = {"v2": 700}
    records["s0/host/links.jsonl"] = [
        make_sample(second, bytes={"server/s0-1/in": BUDGET * (55 < second <= 58)})
        for second in range(PLAN.duration)
    ]
    for sample in records["s0/host/counters.jsonl"]:
        sample["user_ticks"] = sample["total_ticks"] * 4 // 100
    print_time_report(load_records(tmp_path, records))
    phases = {
        line[:TITLE_WIDTH].strip(): line[TITLE_WIDTH:].split()
        for line in capsys.readouterr().out.split("\n\n")[0].splitlines()
    }
    assert phases["Phases"] == ["failover", "clients", "replay", "primaries"]
    # The volume v1 is not affected.
    assert phases["Half had finished, s"] == ["0.4", "0.4", "8", "20"]
    assert phases["The last had finished, s"] == ["0.7", "0.7", "8", "20"]
    assert phases["Limit, s"][2] == "8"
    assert phases["Product, computing, %"] == ["0", "0", "4", "4"]
    assert phases["Interrupts, other processes, %"] == ["10", "10", "6", "6"]
    assert phases["Idle, %"] == ["90"] * 4


def test_long_run_is_refused_on_a_small_disk_unless_its_working_set_is_small():
    def check_plan(plan):
        check_free_space(estimate_host_bytes(plan, 12, 204), 24 * 10**9)

    plan = replace(PLAN, volume_count=15300, rate=54400, fault_time=60, heal_time=100, duration=210)
    check_plan(plan)
    long_plan = replace(plan, heal_time=660, duration=1500)
    for refused_plan in (long_plan, replace(plan, load_arguments=["--profile=mixed"])):
        with pytest.raises(DrillError, match="24.0 GB free; lower --working-set"):
            check_plan(refused_plan)
    check_plan(replace(long_plan, working_set="4M"))


class FakeControlPlane:
    """The last running controller takes over, which is the worst order."""

    def __init__(self, leader_zone):
        self.running_zones = set(ZONES)
        self.controller_zone = self.etcd_zone = leader_zone
        self.movers = [self._make_mover(zone) for zone in ZONES]

    def _make_mover(self, zone):
        def stop_controller():
            self.running_zones.remove(zone)
            self.controller_zone = max(self.running_zones)

        return LeaderMover(self, zone, stop_controller, lambda: self.running_zones.add(zone))

    def is_controller_running(self, zone):
        return zone in self.running_zones

    def is_controller_leading(self, zone):
        return zone == self.controller_zone

    def is_etcd_leading(self, zone):
        return zone == self.etcd_zone

    def transfer_etcd_leadership(self, zone):
        self.etcd_zone = ZONES[0]

    def run_movers(self, round_count, seconds_to_event=20):
        for mover in round_count * self.movers:
            mover.update_roles(seconds_to_event)
        return self.controller_zone, self.etcd_zone, len(self.running_zones)


@pytest.mark.parametrize("zone", ZONES)
def test_both_leaders_reach_the_cut_zone_and_every_controller_runs_again(zone):
    assert FakeControlPlane(zone).run_movers(3) == ("z0", "z0", 3)


def test_no_leader_moves_near_the_event_and_no_controller_stays_stopped():
    control_plane = FakeControlPlane("z2")
    assert control_plane.run_movers(2, seconds_to_event=2) == ("z2", "z2", 3)
    assert control_plane.run_movers(2, seconds_to_event=9) == ("z2", "z0", 3)
    assert control_plane.run_movers(1) == ("z1", "z0", 2)
    assert control_plane.run_movers(1, seconds_to_event=9) == ("z1", "z0", 3)


def test_no_leader_moves_while_the_cut_zone_has_no_controller():
    control_plane = FakeControlPlane("z1")
    control_plane.running_zones.remove("z0")
    assert control_plane.run_movers(3) == ("z1", "z1", 2)
