"""Follows the changelog from a deployment of 0.3.0 with running guests, and then adds a cell."""

import contextlib
import json
import os
import random
import signal
from pathlib import Path

import pytest

from block_guest import start_block_guest
from harness import BUDDY, MIB, REPOSITORY, get_error, run_buddy, wait_until
from nbd_tools import get_reconnecting_options, get_refusal, run_tool, try_write
from test_guest import (MEMORY_KIB, check_file_system, resume_libvirt_guest,  # noqa: F401
                        start_libvirt_guest, virsh)
from test_nbd_upgrade import FORMER_EXECUTABLE
from vhost_user import get_qemu_arguments

pytestmark = pytest.mark.skipif(not FORMER_EXECUTABLE,
                                reason="set BUDDY_FORMER_EXECUTABLE to release 0.3.0")

ZONES = ["a", "b", "c"]
GATEWAY_NAMES = ["host-a", "host-b"]
REMOVED_SETTING = 'multi_connection = "direct"\n'
VOLUME_BYTES = 16 * MIB


class Deployment:
    """Hosts on loopback addresses, with the directories that systemctl_over_ssh describes."""

    def __init__(self, root):
        self.root, self.output = root, root / "cluster"
        self.network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.topology = (f'[defaults]\ndata_directory = "{root}/data/{{name}}"\n'
                         'metrics_host = "{host}"\ndashboard_host = "{host}"\n'
                         '[defaults.server]\ncapacity = "4G"\n')
        for number, zone in enumerate(ZONES, 1):
            self.topology += f'[[controller]]\nhost = "{self.network}.{number}"\nzone = "{zone}"\n'
        for number, name in enumerate(GATEWAY_NAMES, 4):
            self.topology += (f'[[gateway]]\nhost = "{self.network}.{number}"\nname = "{name}"\n'
                              f'listen = ["unix:{root}/{name}.sock"]\n{REMOVED_SETTING}')
        self.add_racks(1)
        (root / "bin").mkdir(parents=True)
        (root / "bin/ssh").symlink_to(Path(__file__).with_name("systemctl_over_ssh"))

    def add_racks(self, rack_number):
        for number, zone in enumerate(ZONES, 10 * rack_number):
            self.topology += (f'[[server]]\nhost = "{self.network}.{number}"\nzone = "{zone}"\n'
                              f'rack = "{zone}{rack_number}"\ncount = 2\n')

    def install_package(self, executable):
        (self.root / "bin/buddy").unlink(missing_ok=True)
        (self.root / "bin/buddy").symlink_to(executable)

    def run(self, *arguments, **options):
        return run_buddy(*arguments, executable=self.root / "bin/buddy",
                         config=self.output / "cluster.toml", **options)

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def generate_files(self):
        (self.root / "topology.toml").write_text(self.topology)
        self.run("init", self.root / "topology.toml", "--output", self.output)
        self.copy_files()

    def copy_files(self):
        (self.root / "etc").mkdir(exist_ok=True)
        run_tool("sh", "-c", f"tar -C {self.output}/hosts -c . | tar -C {self.root}/etc -x")

    def list_configs(self, role="*"):
        return sorted(self.root.glob(f"etc/*/{role}/*.toml"))

    def authorize_bootstrap(self, name_suffix=""):
        for path in self.list_configs("etcd"):
            if path.stem.endswith(name_suffix):
                self.run("etcd", "--authorize-bootstrap", "--config", path)

    def control_units(self, verb):
        """Starts the stopped processes or stops the running ones, in a random order."""
        paths = self.list_configs()
        for path in random.sample(paths, len(paths)):
            if (self.root / "run" / path.stem).exists() == (verb == "stop"):
                self.control_unit(verb, path)

    def control_unit(self, verb, config):
        run_tool(self.root / "bin/ssh", "-n", config.parents[1].name, "systemctl", verb,
                 f"buddy-{config.parent.name}@{config.stem}")

    def run_rolling_restart(self, *options):
        run_tool(REPOSITORY / "packaging/buddy-rolling-restart", self.output, *options,
                 env={"PATH": f"{self.root}/bin:{os.environ['PATH']}"})

    def wait_until_healthy(self):
        wait_until(lambda: self.run("status", "--wait", 10, check=False).returncode == 0,
                   "the cluster is healthy", 240)

    def get_uri(self, export_name, gateway_name=GATEWAY_NAMES[0]):
        return f"nbd+unix:///{export_name}?socket={self.root}/{gateway_name}.sock"


@pytest.fixture
def deployment(image_directory):
    deployment = Deployment(image_directory / "deployment")
    yield deployment
    for path in deployment.root.glob("run/*"):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(path.read_text()), signal.SIGKILL)
    for path in deployment.root.glob("logs/*"):  # pytest shows them only if the test failed.
        print(f"--- {path.name}", *path.read_text().splitlines()[-25:], sep="\n")


def create_data(deployment):
    """Returns the content of each export."""
    contents = {}

    def write_blocks(name):
        content = bytearray(contents.get(name, bytes(VOLUME_BYTES)))
        commands = []
        for _ in range(40):
            offset, length = 512 * random.randrange(30000), 512 * random.randint(1, 600)
            byte = random.randrange(256)
            content[offset:offset + length] = bytes([byte]) * length
            commands += ["-c", f"write -P {byte} {offset} {length}"]
        run_tool("qemu-io", "-f", "raw", *commands, deployment.get_uri(name))
        contents[name] = bytes(content)

    def create_snapshot(name, snapshot_name):
        deployment.run("snapshot", "create", f"{name}@{snapshot_name}")
        contents[f"{name}@{snapshot_name}"] = contents[name]

    def create_clone(snapshot, name):
        deployment.run("volume", "clone", snapshot, name)
        contents[name] = contents[snapshot]
        write_blocks(name)

    deployment.run("volume", "create", "image", "--size", VOLUME_BYTES)
    for snapshot_name in ("first", "second"):
        write_blocks("image")
        create_snapshot("image", snapshot_name)
    write_blocks("image")
    create_clone("image@first", "copied")
    create_snapshot("copied", "first")
    deployment.wait_until_healthy()
    # Without a budget, this clone still reads its parent at the upgrade.
    deployment.run("budget", "set", "--server", 0)
    create_clone("image@second", "dependent")
    return contents


def verify_data(deployment, contents):
    path = deployment.root / "content"
    for export_name, expected in contents.items():
        run_tool("nbdcopy", deployment.get_uri(export_name), path)
        is_equal = path.read_bytes() == expected
        assert is_equal, f"{export_name} differs"


def upgrade_with_full_stop(deployment):
    deployment.run("control", "backup", deployment.root / "backup")
    deployment.topology = deployment.topology.replace(REMOVED_SETTING, "")
    for path in deployment.list_configs("gateway"):
        path.write_text(path.read_text().replace(REMOVED_SETTING, ""))
        run_buddy("gateway", "--config", path, "--check-upgrade")
    deployment.control_units("stop")
    deployment.install_package(BUDDY)
    deployment.control_units("start")


def move_to_a_key_per_host(deployment):
    old_configs = []
    for name in ("cluster", "client"):
        key_path = deployment.root / f"old-{name}.key"
        run_tool("cp", deployment.output / f"credentials/{name}.key", key_path)
        old_configs.append(key_path.with_suffix(".toml"))
        old_configs[-1].write_text((deployment.output / "cluster.toml").read_text().replace(
            "credentials/cluster.key", str(key_path)))
    deployment.generate_files()
    deployment.run_rolling_restart()
    assert {key["name"]: key["connection_count"] for key in deployment.run_json("key", "list")
            if key["name"] in ("cluster", "client")} == {"cluster": 1, "client": 0}
    assert "rotation is unfinished" in deployment.run(
        "key", "rotate", "--timeout", "1s", check=False).stderr
    deployment.copy_files()
    deployment.run("key", "rotate")
    deployment.run("key", "revoke", "client")
    (deployment.output / "credentials/client.key").unlink()
    for config in old_configs:
        assert "the controllers refuse this client" in get_error(run_buddy(
            "bench", "--volume", "image", "--force", "--duration", 0, config=config, check=False))


def remove_self_attach(deployment, gateway_name):
    key_path = deployment.output / f"credentials/gateway/{gateway_name}.key"
    deployment.run("key", "revoke", gateway_name)
    key_path.unlink()
    deployment.run("key", "create", gateway_name, "--role", "gateway", "--output", key_path)
    deployment.generate_files()


def add_cell(deployment):
    deployment.add_racks(2)
    deployment.topology = "cell_count = 2\n" + deployment.topology
    deployment.generate_files()
    deployment.authorize_bootstrap("-cell-1")
    deployment.control_units("start")
    deployment.run_rolling_restart("--role", "controller")


def test_guests_and_data_continue_through_the_upgrade(deployment, image_directory,
                                                      virsh, exit_stack):  # noqa: F811
    deployment.install_package(FORMER_EXECUTABLE)
    deployment.generate_files()
    deployment.authorize_bootstrap()
    deployment.control_units("start")
    wait_until(lambda: "6 of 6 up" in deployment.run("status", check=False).stdout, "the start")
    guests = {}
    for export_name, gateway_name in zip(["bare", "tagged+vm"], GATEWAY_NAMES):
        deployment.run("volume", "create", export_name.partition("+")[0], "--size", "64M")
        options = get_reconnecting_options(deployment.root / f"{gateway_name}.sock", export_name)
        guests[export_name] = exit_stack.enter_context(start_block_guest(
            image_directory, image_directory / export_name, "-m", f"{MEMORY_KIB}K",
            "-blockdev", f"{options},node-name=disk",
            "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report"))
    deployment.run("volume", "create", "guest", "--size", "1G")
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_directory / "guest.raw",
             deployment.get_uri("guest"))
    libvirt_guest = exit_stack.enter_context(start_libvirt_guest(
        "guest", deployment.root / f"{GATEWAY_NAMES[0]}.sock", virsh, image_directory))
    contents = create_data(deployment)

    def check_cluster(step):
        libvirt_guest.wait_for_progress(f"{step}, libvirt")
        for name, guest in guests.items():
            guest.wait_for_progress(f"{step}, {name}")
            print(f"{step}, {name}: longest request {guest.take_longest_request_ms()} ms")
            for gateway_name in GATEWAY_NAMES:
                assert not try_write(deployment.get_uri(name.partition("+")[0], gateway_name), 1)
        verify_data(deployment, contents)

    check_cluster("0.3.0")
    upgrade_with_full_stop(deployment)
    resume_libvirt_guest(virsh)
    check_cluster("upgrade")
    assert deployment.run_json("volume", "show", "dependent")["parent"] == "image@second"
    deployment.run("budget", "set", "--server", "1G")
    deployment.wait_until_healthy()
    move_to_a_key_per_host(deployment)
    remove_self_attach(deployment, GATEWAY_NAMES[1])
    assert "--self-attach" in get_refusal(deployment.get_uri("image+ro", GATEWAY_NAMES[1]))
    check_cluster("keys")
    deployment.control_unit("restart", deployment.list_configs("gateway")[1])
    check_cluster("reconnect without self-attach")
    add_cell(deployment)
    check_cluster("second cell")

    deployment.run("volume", "create", "new", "--size", "64M", "--cell", 1)
    path = deployment.run_json("volume", "attach", "new", "--name", "vm", "--gateway",
                               GATEWAY_NAMES[0], "--transport", "vhost-user")["socket"]
    guests["new"] = exit_stack.enter_context(start_block_guest(
        image_directory, image_directory / "new", *get_qemu_arguments(path, MEMORY_KIB)))
    deployment.run("volume", "clone", "image@second", "imported", "--cell", 1)
    contents["imported"] = contents["image@second"]
    deployment.wait_until_healthy()
    check_cluster("volumes in the second cell")
    deployment.run_rolling_restart()
    check_cluster("rolling restart")
    libvirt_guest.stop_workload()
    check_file_system(deployment, image_directory)
