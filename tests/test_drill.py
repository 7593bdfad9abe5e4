"""`buddy bench` and `buddy drill` on real processes."""

import json
import subprocess

import pytest

from harness import BUDDY, KIB, REPOSITORY, run_buddy, wait_until

SHORT_SCENARIO = REPOSITORY / "scenarios/short.toml"
QUICK_HEAL_SCENARIO = REPOSITORY / "scenarios/heal/quick.toml"

# ChannelMonitor::kLimits.min_timeout.
MIN_LINK_TIMEOUT_SECONDS = 0.15


@pytest.mark.shared_cluster
def test_bench_uses_temporary_volumes_by_default(cluster):
    result = cluster.run_json("bench", "--duration", "1s", "--rate", 200)
    assert result["writes"]["count"] > 0 and result["verified_bytes"] > 0
    assert cluster.run_json("volume", "list") == []


@pytest.mark.shared_cluster
def test_bench_refuses_probes_long_after_the_fault(cluster):
    process = cluster.run("bench", "--probe-at", 1, "--probe-spread", "20s", check=False)
    assert process.returncode != 0
    assert "--probe-fraction" in process.stderr


@pytest.mark.shared_cluster
def test_bench_detects_data_changed_by_another_client(cluster):
    cluster.create_volume("disk", "1M")
    arguments = ("bench", "--volume", "disk", "--duration", 0, "--verify", "all")
    cluster.run(*arguments, "--prefill")
    cluster.write_volume("disk", cluster.read_volume("disk", 4 * KIB), offset=4 * KIB)
    result = cluster.run(*arguments, "--prefilled", "--force", check=False)
    assert result.returncode == 1 and "1 lost writes" in result.stderr
    assert "sector 8: expected" in result.stdout


def list_gateway_arguments(cluster, export):
    """Returns a bench of the volume `disk` through the cluster's gateway."""
    path = cluster.directory / "endpoints.txt"
    path.write_text(f"{export}\r\n")
    return ["bench", "--volume", "disk", "--gateway", f"unix:{cluster.socket}", "--endpoints", path]


@pytest.mark.shared_cluster
def test_bench_verifies_load_through_a_gateway(cluster):
    cluster.create_volume("disk", "1M")
    arguments = [*list_gateway_arguments(cluster, cluster.attach_volume("disk")), "--force"]
    result = cluster.run_json(*arguments, "--prefill", "--duration", "1s", "--profile", "mixed",
                              "--rate", 200, "--verify", "all")
    assert result["writes"]["count"] > 0 and result["reads"]["count"] > 0
    assert result["verified_bytes"] == 1024 * KIB and result["client_waits"]["count"] == 0

    cluster.run("volume", "detach", "disk", "test")
    assert "cannot attach disk" in cluster.run_failing(*arguments)
    native_result = cluster.run_json(
        "bench", "--volume", "disk", "--duration", 0, "--prefilled", "--verify", "all")
    assert native_result["verified_bytes"] == 1024 * KIB


@pytest.mark.shared_cluster
def test_bench_refuses_a_gateway_without_endpoints_or_force(cluster):
    token = "1-" + 32 * "a"
    for export, options, message in (
        (f"disk+{token}", [], "needs --force"),
        (f"other+{token}", ["--force"], "without an endpoint is disk"),
        ("disk", ["--force"], 'has "disk", expected exports'),
    ):
        assert message in cluster.run_failing(*list_gateway_arguments(cluster, export), *options)


@pytest.mark.parametrize(
    "scenario", [SHORT_SCENARIO, QUICK_HEAL_SCENARIO], ids=["low_budgets", "default_budgets"]
)
def test_short_drill_keeps_every_promise(scratch_directory, scenario):
    output_directory = scratch_directory / "output"
    run_buddy(
        "drill", scenario, "--output", output_directory, "--work-directory", scratch_directory
    )
    report = json.loads((output_directory / "report.json").read_text())
    values = {verdict["key"]: verdict["value"] for verdict in report["verdicts"]}
    # The partition must have had an effect, and the counters must have seen the replay.
    assert values["stall_p99_seconds"] > MIN_LINK_TIMEOUT_SECONDS
    assert values["replay_ratio"] > 0.5
    assert values["budget_percent"] > 0
    assert list(scratch_directory.iterdir()) == [output_directory]


def test_killed_drill_leaves_no_process(scratch_directory):
    command = [BUDDY, "drill", SHORT_SCENARIO, "--output", scratch_directory / "output"]
    command += ["--work-directory", scratch_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as drill:
        assert any(line.startswith("Starting") for line in drill.stdout)
        drill.kill()

    def has_no_process():
        command_lines = subprocess.check_output(["ps", "-e", "-ww", "-o", "args"], text=True)
        return str(scratch_directory) not in command_lines

    wait_until(has_no_process, "the drill's processes to exit")
