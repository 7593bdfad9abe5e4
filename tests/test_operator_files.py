"""Files that `buddy init` and `buddy control backup` create, replace or delete."""

import contextlib
import json
import os
import random
import subprocess

import pytest

from harness import BUDDY, MIB, connect_uri, run_buddy, wait_until


def format_server(network, number):
    return f'[[server]]\nhost = "{network}.{number}"\nzone = "z{number}"\nrack = "r"\n'


class Deployment:
    """Runs the files of `buddy init` in its output directory, without systemd."""

    def __init__(self, directory, data_directory):
        self.network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.topology = directory / "topology.toml"
        self.output = directory / "output"
        self.topology.write_text(
            f'[defaults]\ndata_directory = "{data_directory}"\ndashboard_host = "{{host}}"\n'
            f'[[gateway]]\nhost = "{self.network}.1"\nlisten = ["unix:{directory}/nbd.sock"]\n'
            f'[[controller]]\nhost = "{self.network}.1"\nzone = "z1"\n'
            + format_server(self.network, 1) + format_server(self.network, 2))

    def run(self, *arguments, check=True):
        return run_buddy(*arguments, config=self.output / "cluster.toml", check=check)

    def run_init(self, *options):
        return self.run("init", self.topology, "--output", self.output, "--json", *options,
                        check=False)

    @contextlib.contextmanager
    def start_processes(self, processes):
        with contextlib.ExitStack() as stack:
            for process in processes:
                if process["role"] == "etcd":
                    self.run("etcd", "--authorize-bootstrap", "--config", process["config"])
                daemon = stack.enter_context(
                    subprocess.Popen([BUDDY, process["role"], "--config", process["config"]]))
                stack.callback(daemon.kill)
            wait_until(lambda: "Verdict: healthy" in self.run("status", check=False).stdout,
                       "every process is up")
            yield


@pytest.mark.parametrize("is_relative", [False, True])
def test_adding_a_server_keeps_the_stores(scratch_directory, is_relative):
    prefix = "" if is_relative else f"{scratch_directory}/"
    deployment = Deployment(scratch_directory, prefix + "data/{name}")
    result = deployment.run_init()
    if is_relative and "data_directory" in result.stderr:
        return  # Refusing the relative path is also correct.
    with deployment.start_processes(json.loads(result.stdout)):
        deployment.run("volume", "create", "disk", "--size", "1M")
        uri = deployment.run("volume", "attach", "disk", "--name", "vm").stdout.strip()
        with connect_uri(uri) as handle:
            handle.pwrite(os.urandom(MIB), 0)
        stores = set(scratch_directory.rglob("loop-0.store"))
        assert len(stores) == 2

        with deployment.topology.open("a") as file:
            file.write(format_server(deployment.network, 3))
        deployment.run_init()
        assert set(scratch_directory.rglob("loop-0.store")) == stores


def test_repeated_init_keeps_the_markers(scratch_directory):
    deployment = Deployment(scratch_directory, f"{scratch_directory}/data/{{name}}")
    address = f"{deployment.network}.1:10809"
    deployment.topology.write_text(
        deployment.topology.read_text().replace(f"unix:{scratch_directory}/nbd.sock", address))
    with deployment.start_processes(json.loads(deployment.run_init("--self-attach").stdout)):
        deployment.run("volume", "create", "disk", "--size", "1M")
        with connect_uri(f"nbd://{address}/disk") as handle:
            handle.pwrite(os.urandom(MIB), 0)
            marker_files = set(scratch_directory.rglob("*.markers"))
            assert marker_files
            deployment.run_init()
            assert set(scratch_directory.rglob("*.markers")) == marker_files


def test_init_keeps_files_of_other_programs(scratch_directory):
    deployment = Deployment(scratch_directory, "/var/lib/buddy/{name}")
    (deployment.output / "credentials").mkdir(parents=True)
    (deployment.output / "credentials/vault_password").write_text("password\n")
    inventory = deployment.output / "hosts"
    inventory.write_text("[storage]\nstore-1\n")
    assert deployment.run_init().returncode == 1
    assert inventory.is_file()


@pytest.mark.parametrize("is_link", [False, True])
def test_backup_ignores_an_existing_partial_file(create_cluster, scratch_directory, is_link):
    cluster = create_cluster("--servers", 2)
    backup = scratch_directory / "control.backup"
    partial = scratch_directory / "control.backup.partial"
    other_file = scratch_directory / "other"
    other_file.write_bytes(b"content")
    other_file.chmod(0o666)
    partial.symlink_to(other_file) if is_link else partial.hardlink_to(other_file)
    cluster.run("control", "backup", backup, check=False)
    assert other_file.read_bytes() == b"content"
    assert not backup.exists() or backup.stat().st_mode & 0o077 == 0


@pytest.mark.shared_cluster
@pytest.mark.parametrize("command", [
    ("control", "backup"),
    ("bench", "--duration", "100ms", "--output"),
    ("bench", "--duration", "100ms", "--history")])
def test_command_replaces_only_its_own_output(cluster, scratch_directory, command):
    path = scratch_directory / "output"
    path.touch()
    cluster.run(*command, path)
    cluster.run(*command, path)
    damaged_output = b"x" + path.read_bytes()[1:]
    for content in (damaged_output, b"the only copy of a key\n"):
        path.write_bytes(content)
        assert "exists, and" in cluster.run_failing(*command, path)
        assert path.read_bytes() == content


@pytest.mark.parametrize("name", ["servers.txt", "prometheus_targets.json"])
def test_init_keeps_a_foreign_file_with_the_name_of_a_generated_one(scratch_directory, name):
    deployment = Deployment(scratch_directory, "/var/lib/buddy/{name}")
    deployment.output.mkdir()
    (deployment.output / name).write_text("content")
    assert deployment.run_init().returncode == 1
    assert (deployment.output / name).read_text() == "content"


def test_backup_to_standard_output_is_complete_or_fails(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    link = scratch_directory / "stdout"  # Like /dev/stdout, which the bug would replace.
    link.symlink_to("/proc/self/fd/1")
    backup = scratch_directory / "control.backup"
    with backup.open("wb") as file:
        result = subprocess.run([BUDDY, "control", "backup", link, "--config", cluster.config],
                                stdout=file, timeout=60)
    assert link.is_symlink()
    assert result.returncode != 0 or not backup.read_bytes().startswith(b"Wrote")


@pytest.mark.parametrize("name", ["server.key", "client.key"])
def test_init_keeps_keys_of_other_programs(scratch_directory, name):
    deployment = Deployment(scratch_directory, "/var/lib/buddy/{name}")
    assert deployment.run_init().returncode == 0
    key_file = deployment.output / "hosts/vpn" / name
    key_file.parent.mkdir()
    key_file.write_text("a TLS key of another program\n")
    assert deployment.run_init().returncode == 0
    assert key_file.exists()
