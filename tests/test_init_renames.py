"""`buddy init` does not rename a process when other entries are deleted or inserted."""

import re

import pytest

from harness import REPOSITORY, get_error, run_buddy
from test_deployment import read_tree

TOPOLOGY = (REPOSITORY / "packaging/topology.toml").read_text()
SERVER = '[[server]]\nhost = "extra"\nzone = "a"\nrack = "a1"\n'
GATEWAY = '[[gateway]]\nhost = "extra"\n'
FIXED, SSD, HDD = (SERVER + f'data_directory = "{path}"\n'
                   for path in ("/srv/disk", "/ssd/{name}", "/hdd/{number}"))


def run_init(directory, topology, check=True):
    (directory / "topology.toml").write_text(topology)
    return run_buddy("init", directory / "topology.toml", "--output", directory / "output",
                     check=check)


def get_refusal(directory, topology):
    files = read_tree(directory / "output")
    message = get_error(run_init(directory, topology, check=False))
    assert read_tree(directory / "output") == files
    return message


def test_init_does_not_rename_the_member_of_a_remaining_host(scratch_directory):
    run_init(scratch_directory, TOPOLOGY)
    paths = set(scratch_directory.rglob("*.toml"))
    topology = re.sub(r"(?m)^\[\[controller\]\][^[]*", "", TOPOLOGY, count=2)
    for setting in ('etcd.name = "etcd-3"', 'name = "controller-3"'):
        assert f"set {setting}" in get_refusal(scratch_directory, topology)
        topology = topology.replace("[[controller]]", f"[[controller]]\n{setting}")
    run_init(scratch_directory, topology)
    assert set(scratch_directory.rglob("*.toml")) < paths


@pytest.mark.parametrize("entry, name", [
    (SERVER + 'data_directory = "/srv/NUMBER"\n', "extra-2"),
    (SERVER + 'data_directory = "/srv/{name}"\nport = 8NUMBER00\n', "extra-2"),
    (GATEWAY + 'listen = ["unix:/run/NUMBER.sock"]\n', "gateway-extra-2")],
    ids=["data_directory", "port", "listen"])
def test_init_does_not_rename_the_remaining_process_of_a_host(scratch_directory, entry, name):
    first, second = (entry.replace("NUMBER", number) for number in "12")
    run_init(scratch_directory, TOPOLOGY + first + second)
    assert f'set name = "{name}"' in get_refusal(scratch_directory, TOPOLOGY + second)
    run_init(scratch_directory, TOPOLOGY + second + f'name = "{name}"\n')


def test_init_accepts_a_change_of_only_the_last_entry_of_a_host(scratch_directory):
    first, second = (SERVER + f'data_directory = "/srv/{number}"\n' for number in "12")
    run_init(scratch_directory, TOPOLOGY + first)
    assert 'set name = "extra-1"' in get_refusal(scratch_directory, TOPOLOGY + second + first)
    run_init(scratch_directory, TOPOLOGY + first + second)
    run_init(scratch_directory, TOPOLOGY + first + "loops = 4\n" + second)
    run_init(scratch_directory, TOPOLOGY + first)


@pytest.mark.parametrize("before, after, name", [
    (FIXED + SERVER, SERVER, "extra-2"), (SERVER, FIXED + SERVER, "extra-1"),
    (SSD + HDD, HDD, "extra-2"), (HDD, SSD + HDD, "extra-1")],
    ids=["deleted", "inserted", "deleted_pattern", "inserted_pattern"])
def test_init_refuses_a_rename_that_changes_the_directory(scratch_directory, before, after, name):
    run_init(scratch_directory, TOPOLOGY + before)
    assert f'set name = "{name}"' in get_refusal(scratch_directory, TOPOLOGY + after)
    run_init(scratch_directory, TOPOLOGY + before + SERVER + HDD)
