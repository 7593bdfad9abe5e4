"""Suggestions, JSON errors, manual pages and shell completion."""

import json
import subprocess

import pytest

from harness import BUDDY, GIB, REPOSITORY, get_error, run_buddy


@pytest.mark.parametrize("arguments, expected_text", [
    (["stauts"], "unknown command 'stauts'; did you mean 'status'?"),
    (["volume", "creat", "disk"], "did you mean 'create'?"),
    (["volumes", "list"], "did you mean 'volume'?"),
    (["volume", "create", "disk", "--szie", "1G"], "option '--szie'; did you mean '--size'?"),
    (["volume", "create", "disk", "--size=1G", "--band=1M"], "did you mean '--bandwidth'?"),
    (["frobnicate"], "unknown command 'frobnicate' (see"),
])
def test_typo_gets_a_suggestion(arguments, expected_text):
    assert expected_text in get_error(run_buddy(*arguments, check=False))


def get_json_error(result):
    assert result.returncode in (1, 2) and result.stdout == "" and result.stderr.count("\n") == 1
    return json.loads(result.stderr)["error"]


@pytest.mark.parametrize("arguments", [["stauts"], ["volume"], ["volume", "create", "--size", "x"]])
def test_usage_error_is_json_on_request(arguments):
    error = get_json_error(run_buddy(*arguments, "--json", check=False))
    assert error["code"] == "invalid_argument" and "--help" in error["message"]


def test_names_sizes_and_flags_on_a_cluster(cluster):
    size_bytes = cluster.create_volume("database", "1.1G")["size_bytes"]
    assert size_bytes % 512 == 0 and 0 <= size_bytes - 1.1 * GIB < 512
    resized = cluster.run_json("volume", "resize", "database", "--size", "+1G")
    assert resized["size_bytes"] == size_bytes + GIB
    assert get_json_error(cluster.run("volume", "show", "databse", "--json", check=False)) == {
        "code": "not_found", "message": "volume 'databse' does not exist; did you mean 'database'?"}
    for arguments, expected_name in [
        (["server-admin", "drain", "sever-3"], "server-3"),
        (["settings", "set", "partner_cuont=8"], "partner_count"),
        (["cluster", "start", "--dir", cluster.directory, "gatway-1"], "gateway-1"),
    ]:
        assert f"did you mean '{expected_name}'?" in cluster.run_failing(*arguments)

    names = ["controller-2", "controller-3"]
    cluster.kill(*names)
    cluster.start("--flag", "restore", *names)
    for name in names:
        with open(f"/proc/{cluster.get_processes()[name]['pid']}/cmdline") as file:
            assert file.read().endswith(".toml\0--restore\0")


@pytest.mark.shared_cluster
def test_invalid_combination_of_arguments_exits_with_2(cluster):
    commands = ["budget set", "control confirm-names", "vouch --clear-report --force",
                "settings set x"]
    statuses = {cluster.run(*command.split(), check=False).returncode for command in commands}
    assert statuses <= {1, 2}
    assert statuses == {2}


@pytest.mark.shared_cluster
def test_every_volume_size_with_a_unit_is_rounded(cluster):
    cluster.create_volume("disk", "1M")
    cluster.run("snapshot", "create", "disk@base")
    commands = ["volume clone disk@base clone --size 1.1M", "volume create small --size 1000B"]
    results = [cluster.run(*command.split(), check=False) for command in commands]
    errors = [result.stderr for result in results if result.returncode != 0]
    assert all("512" in error for error in errors)
    assert errors == []


def test_home_directory_is_expanded_after_an_equals_sign(scratch_directory, monkeypatch):
    monkeypatch.setenv("HOME", str(scratch_directory))
    arguments = ["init", REPOSITORY / "packaging/topology.toml"]
    run_buddy(*arguments, "--output=~/output", cwd=scratch_directory)
    assert "'~other/x'" in get_error(
        run_buddy(*arguments, "--output=~other/x", cwd=scratch_directory, check=False))
    assert [path.name for path in scratch_directory.iterdir()] == ["output"]


def test_drill_finds_a_shipped_scenario_by_name(scratch_directory):
    def run_drill(name):
        return run_buddy("drill", name, "--set", "load.rat=1", check=False, cwd=scratch_directory)

    assert "scenarios/short.toml: unknown key load.rat" in run_drill("short").stderr
    assert "zone-partition" in run_drill("shrot").stderr


def test_every_command_has_a_manual_page_with_its_options(scratch_directory):
    run_buddy("manual", scratch_directory)
    pages = {path.stem: path.read_text() for path in scratch_directory.iterdir()}
    assert {"buddy", "buddy-volume", "buddy-server-admin-drain"} <= pages.keys()
    assert ".BR buddy-volume-create (1)" in pages["buddy-volume"]
    assert "NAME --size SIZE [OPTION...]" in pages["buddy-volume-create"]
    assert r"\-\-bandwidth RATE" in pages["buddy-volume-create"]


@pytest.mark.parametrize("line, expected_words", [
    ("buddy sta", ["status"]),
    ("buddy --json volume res", ["resize"]),
    ("buddy volume create list --s", ["--size"]),
    ("buddy volume --config l", []),
])
def test_bash_completes_commands_and_options(line, expected_words):
    script = f"""source <({BUDDY} completion bash); COMP_WORDS=({line})
        COMP_CWORD={len(line.split()) - 1}; _buddy_complete; echo "${{COMPREPLY[@]}}" """
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == expected_words
