"""`buddy init`, and each way to install the product, outside the checkout."""

import contextlib
import json
import os
import random
import re
import shlex
import shutil
import subprocess
import sys

import nbd

from harness import BUDDY, MIB, REPOSITORY, SECTOR, get_error, run_buddy, wait_until

ZONES = ["a", "b", "c"]


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def run_tool(*command):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE,
                          text=True).stdout


def assert_survives_failover(cluster):
    data = os.urandom(MIB)
    primary = cluster.create_volume("disk")["primary"]
    cluster.write_volume("disk", data)
    cluster.kill(primary)
    assert cluster.read_volume("disk", MIB) == data


def test_init_gives_each_host_only_its_keys_and_keeps_them(scratch_directory):
    topology = scratch_directory / "topology.toml"
    shutil.copy(REPOSITORY / "packaging/topology.toml", topology)
    output = scratch_directory / "output"
    run_buddy("init", topology, "--output", output)
    assert [path.name for path in output.rglob("*") if path.stat().st_mode & 0o077
            and path.is_file()] == ["prometheus_targets.json"]
    groups = json.loads((output / "prometheus_targets.json").read_text())
    assert groups[0]["targets"] == ["control-a.example.com:7022"]
    assert all(".example.com:" in group["targets"][0] for group in groups)

    def get_entries(host):
        return {path.name for path in (output / f"hosts/{host}.example.com").iterdir()}

    assert get_entries("compute-a1") == {"cluster.toml", "gateway"}
    assert get_entries("store-a1") == {"cluster.toml", "server"}
    assert get_entries("control-a") == {"cluster.toml", "tls", "controller", "etcd", "api"}
    key_paths = [path for path in output.glob("hosts/*/*/*.key") if path.parent.name != "tls"]
    assert len(key_paths) == len([path for path in output.glob("hosts/*/*/*.toml")
                                  if path.parent.name not in ("etcd", "api")])
    for path in key_paths:
        assert f"name {path.stem}\n" in path.read_text() and "self-attach no" in path.read_text()
        assert ("\ncluster-key " in path.read_text()) == (path.parent.name == "controller")

    original_files = read_tree(output)
    del original_files["prometheus_targets.json"], original_files["servers.txt"]
    with topology.open("a") as file:
        file.write('[[server]]\nhost = "store-a1.example.com"\nzone = "a"\nrack = "a1"\n')
    run_buddy("init", topology, "--output", output)
    assert original_files.items() < read_tree(output).items()

    credentials = read_tree(output / "credentials")
    topology.write_text(topology.read_text().replace("control-b", "control-d"))
    run_buddy("init", topology, "--output", output)
    assert read_tree(output / "credentials") == credentials
    assert not any(b"control-b" in content for content in read_tree(output).values())

    shutil.rmtree(output / "credentials")
    assert "credentials" in get_error(run_buddy("init", topology, "--output", output, check=False))


def format_topology(directory):
    """Three hosts with a controller and two servers each, and two with a gateway and an API."""
    network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
    text = f'[defaults]\ndata_directory = "{directory}/{{name}}"\nmetrics_host = "{{host}}"\n'
    text += 'dashboard_host = "{host}"\n'
    for number, zone in enumerate(ZONES, 1):
        location = f'host = "{network}.{number}"\nzone = "{zone}"\n'
        text += f'[[controller]]\n{location}[[server]]\n{location}rack = "{zone}1"\ncount = 2\n'
    text += f'[[api]]\nhost = "{network}.5"\n'
    return text + f'[[gateway]]\nhost = "{network}.4"\nlisten = ["unix:{directory}/nbd.sock"]\n'


def get_unit_command(root, process):
    """Returns the unit's ExecStart, with the host's directory in place of /etc/buddy."""
    unit = (root / f"usr/lib/systemd/system/buddy-{process['role']}@.service").read_text()
    command = re.search("^ExecStart=(.*)$", unit, re.MULTILINE)[1].replace("%i", process["name"])
    host_directory = os.path.dirname(os.path.dirname(process["config"]))
    return shlex.split(f"{root}/usr/bin/" + command.replace("/etc/buddy", host_directory))


def test_debian_package_runs_a_generated_deployment(scratch_directory):
    run_tool("cpack", "--config", BUDDY.parent / "CPackConfig.cmake", "-B", scratch_directory)
    [package] = scratch_directory.glob("buddy_*.deb")
    assert "libprotobuf" in run_tool("dpkg-deb", "--field", package, "Depends")
    root = scratch_directory / "root"
    run_tool("dpkg-deb", "--extract", package, root)
    assert (root / "usr/share/man/man1/buddy-volume-create.1").is_file()
    assert (root / "usr/share/doc/buddy/CHANGELOG.md").is_file()
    assert (root / "usr/share/bash-completion/completions/buddy.bash").is_file()
    run_tool(root / "usr/share/doc/buddy/examples/incremental_backup.py", "--help")
    assert "python3-libnbd" in run_tool("dpkg-deb", "--field", package, "Recommends")

    def run_installed(*arguments, **options):
        return run_buddy(*arguments, executable=root / "usr/bin/buddy",
                         config=scratch_directory / "output/cluster.toml", **options)

    topology = scratch_directory / "topology.toml"
    topology.write_text(format_topology(scratch_directory))
    processes = json.loads(
        run_installed("init", topology, "--output", scratch_directory / "output", "--json").stdout)
    with contextlib.ExitStack() as stack:
        daemons = {}
        for process in processes:
            if process["role"] == "etcd":
                run_installed("etcd", "--authorize-bootstrap", "--config", process["config"])
            daemon = stack.enter_context(subprocess.Popen(get_unit_command(root, process), cwd="/"))
            stack.callback(daemon.kill)
            daemons[process["name"]] = daemon
        wait_until(lambda: "6 of 6 up" in run_installed("status", check=False).stdout,
                   "every server registers")
        volume = json.loads(run_installed("volume", "create", "disk", "--size=1M", "--json").stdout)
        handle = nbd.NBD()
        handle.connect_uri(run_installed("volume", "attach", "disk", "--name", "vm").stdout.strip())
        handle.pwrite(SECTOR, 0)
        daemons[volume["primary"]].kill()
        assert handle.pread(512, 0) == SECTOR

        key_path = scratch_directory / "nova.key"
        run_installed("key", "create", "nova", "--role", "orchestrator", "--output", key_path)
        url = f"https://{processes[-1]['host']}:7080"
        authority_path = scratch_directory / "output/credentials/api-tls/authority.crt"
        assert run_tool(
            "env", f"PYTHONPATH={root}/usr/lib/python3/dist-packages", sys.executable, "-c",
            "import sys; from buddy_openstack.client import ApiClient; "
            "client = ApiClient(sys.argv[1:2], *sys.argv[2:], 60); "
            "print(client.call('GET', ['volumes', 'disk'])['id'])",
            url, key_path, authority_path) == f"{volume['id']}\n"

    page = (root / "usr/share/doc/buddy/docs/api.md").read_text()
    example = re.search("```sh\n(.*?)```", page, re.DOTALL)[1]
    directory = scratch_directory / "example"
    try:
        output = run_tool("env", f"PATH={root}/usr/bin:{os.environ['PATH']}", "bash", "-euo",
                          "pipefail", "-c", example.replace("/tmp/buddy", str(directory)))
    finally:
        run_installed("cluster", "down", "--dir", directory, check=False)
    assert '"next_cursor":null' in output and "read 1048576/1048576" in output


def test_cmake_install_runs_a_cluster(create_cluster, scratch_directory):
    prefix = scratch_directory / "prefix"
    run_tool("cmake", "--install", BUDDY.parent, "--prefix", prefix)
    assert_survives_failover(create_cluster("--servers", 3, executable=prefix / "bin/buddy"))


def test_moved_bundle_uses_its_own_libraries_and_etcd(create_cluster, scratch_directory):
    run_tool(REPOSITORY / "scripts/bundle", scratch_directory / "original")
    bundle = (scratch_directory / "original").rename(scratch_directory / "moved")
    libraries = re.findall(r"(\S+) => (\S+)", run_tool("ldd", bundle / "buddy"))
    external_names = {name for name, path in libraries if not path.startswith(str(bundle))}
    assert external_names <= {"libc.so.6", "libm.so.6"}

    cluster = create_cluster("--servers", 3, executable=bundle / "buddy")
    assert os.readlink(f"/proc/{cluster.get_processes()['etcd-1']['pid']}/exe") == f"{bundle}/etcd"
    assert_survives_failover(cluster)


def test_only_gateways_that_used_the_client_key_inherit_its_rights(scratch_directory):
    topology, output = scratch_directory / "topology.toml", scratch_directory / "output"
    shutil.copy(REPOSITORY / "packaging/topology.toml", topology)
    run_buddy("init", topology, "--output", output)
    # Before 0.4.0, the gateways shared one key.
    former_keys = set(output.glob("credentials/gateway/*.key"))
    shutil.rmtree(output / "credentials/gateway")
    client_key = output / "credentials/client.key"
    client_key.write_text(f"buddy-client-key-v1 {os.urandom(32).hex()}\n")
    client_key.chmod(0o600)
    with topology.open("a") as file:
        file.write('[[gateway]]\nhost = "compute-new.example.com"\n')
    run_buddy("init", topology, "--output", output)
    keys = set(output.glob("credentials/gateway/*.key"))
    assert len(keys) == len(former_keys) + 1
    assert {path for path in keys if "self-attach yes" in path.read_text()} == former_keys
