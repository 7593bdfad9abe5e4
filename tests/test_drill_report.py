"""`buddy drill report` on made-up records of two machines: each check must be able to fail."""

import json
import subprocess

import pytest

from harness import BUDDY

START_TIME = 1_800_000_000
DURATION = 40
BUDGET = 1_000_000


def make_bench_result(volumes):
    totals = {"count": 100, "per_second": 2.5, "p99_ms": 1}
    no_failures = {"count": 0, "examples": []}
    return {
        "format_version": 1,
        "start_time": START_TIME,
        "duration_seconds": DURATION,
        "sample_seconds": 1,
        **{key: totals for key in ("reads", "writes", "send_delays")},
        **{key: no_failures for key in ("wrong_reads", "lost_writes", "client_errors")},
        "unfinished_count": 0,
        "verified_bytes": 0,
        "bucket_bounds_microseconds": [1000, 2000, 8000],
        "timeline": [[[0, 100], [0, 100], 0] for _ in range(DURATION)],
        "volumes": volumes,
    }


def make_status_sample(second):
    counters = (
        "unavailable replay_bytes full_copy_bytes term partner_request_count commit_count"
        " append_count"
    )
    return {
        "start_time": START_TIME + second,
        "end_time": START_TIME + second,
        "degraded": int(10 < second < 30),
        "capacity_bytes": 1000,
        "used_bytes": 100,
        **dict.fromkeys(counters.split(), 0),
        **{f"{scope}_bytes_per_second": BUDGET for scope in ("server", "rack", "zone")},
    }


def make_link_samples(bytes_per_second):
    return [
        {
            "start_time": START_TIME + second,
            "end_time": START_TIME + second,
            "bytes": {"zone/a/in": bytes_per_second if 20 < second <= 32 else 0},
        }
        for second in range(DURATION)
    ]


@pytest.fixture
def records():
    return {
        "a/bench.json": make_bench_result([["v0", 1, 900, 10_000, 4096]]),
        "b/bench.json": make_bench_result([["v1", 0, 3, 500, 0]]),
        "a/status.jsonl": [make_status_sample(second) for second in range(DURATION)],
        "a/links.jsonl": make_link_samples(0.45 * BUDGET),
        "b/links.jsonl": make_link_samples(0.45 * BUDGET),
    }


@pytest.fixture
def run_report(tmp_path, records):
    """Returns the required verdicts that are not met, and every measured value by title."""

    def run(*arguments):
        for name, content in records.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            lines = content if isinstance(content, list) else [content]
            (tmp_path / name).write_text("".join(json.dumps(line) + "\n" for line in lines))
        command = [BUDDY, "drill", "report", tmp_path, "--fault-time=10", "--heal-time=20"]
        process = subprocess.run([*command, *arguments], capture_output=True, text=True)
        assert process.stderr == ""
        verdicts = json.loads((tmp_path / "report.json").read_text())["verdicts"]
        broken = {item["key"] for item in verdicts if item["is_required"] and not item["is_met"]}
        assert process.returncode == (1 if broken else 0)
        return broken, {item["title"]: item["value"] for item in verdicts}

    return run


def test_compares_with_the_reference_run_and_counts_late_suspicions(run_report, records):
    records["a/bench.json"]["timeline"][25][1] = [2, 30]
    records["reference/bench.json"] = make_bench_result([])
    records["reference/bench.json"]["timeline"][30][1] = [1, 30]
    records["a/run.json"] = {"suspicion_times": [10.7, 20.5, 26]}
    _, values = run_report()
    assert values["against no fault, affected"] == 4
    assert values["False suspicions after the heal"] == 1


def test_merges_machines_and_passes_correct_run(run_report, records):
    records["b/bench.json"]["timeline"][25][1] = [2, 30]
    broken, values = run_report()
    assert broken == set()
    assert values["Budget use, worst 10 s"] == pytest.approx(90)
    assert values["Longest stall"] == 0.9
    assert values["Heal to two complete copies"] == 10
    assert values["Write p99 after the heal, affected"] == 8
    assert values["Write p99 after the heal, unaffected"] == 1


def test_reports_each_broken_promise(run_report, records):
    records["b/links.jsonl"] = make_link_samples(0.57 * BUDGET)
    records["b/bench.json"] = make_bench_result([["v1", 0, 5001, 10_000, 0]]) | {
        "wrong_reads": {"count": 1, "examples": ["v1 sector 0"]},
        "lost_writes": {"count": 1, "examples": []},
        "client_errors": {"count": 1, "examples": []},
        "unfinished_count": 1,
    }
    records["a/status.jsonl"][-1]["degraded"] = 1
    assert run_report()[0] == {
        "budget_percent",
        "stall_seconds",
        "wrong_reads",
        "lost_writes",
        "client_errors",
        "unfinished_requests",
        "unhealthy_volumes",
    }


def test_exempt_volume_must_resume_after_heal(run_report, records):
    records["a/run.json"] = {"exempt_volumes": ["v0"]}
    records["a/bench.json"] = make_bench_result([["v0", 1, 16_000, 10_000, 0]])
    assert run_report()[0] == {"resume_seconds"}


@pytest.mark.parametrize(
    "long_stalls, expected",
    [([[6, 24]], set()), ([[4, 22]], {"stall_seconds"}), ([[10, 21], [30, 36]], {"stall_seconds"})],
)
def test_stall_bound_applies_outside_of_exempt_periods(run_report, records, long_stalls, expected):
    period = {"start": 10, "end": 20, "volumes": ["v0"]}
    records["a/run.json"] = {"exempt_volumes": ["v0"], "exempt_periods": [period]}
    start, end = long_stalls[0]
    records["a/bench.json"] = make_bench_result([["v0", 1, (end - start) * 1000, start * 1000, 0]])
    records["a/bench.json"]["long_stalls"] = {"v0": long_stalls}
    assert run_report()[0] == expected


@pytest.mark.parametrize("state", ["unavailable", "unknown"])
def test_unavailable_volume_without_probe_breaks_failover_limit(run_report, records, tmp_path,
                                                                state):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text("[limits]\nfailover_seconds = 5\n")
    assert run_report("--scenario", scenario_path)[0] == set()
    for sample in records["a/status.jsonl"][11:16]:
        sample[state] = 1
    assert run_report("--scenario", scenario_path)[0] == {"failover_seconds"}


def test_volume_that_becomes_unavailable_later_breaks_failover_limit(run_report, records, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text("[limits]\nfailover_seconds = 5\n")
    for sample in records["a/status.jsonl"][21:27]:
        sample["unavailable"] = 1
    assert run_report("--scenario", scenario_path)[0] == {"failover_seconds"}


def test_missing_link_samples_do_not_pass(run_report, records):
    del records["a/links.jsonl"], records["b/links.jsonl"]
    assert run_report()[0] == {"budget_percent"}
