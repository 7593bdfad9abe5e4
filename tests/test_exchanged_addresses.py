"""Control hosts whose names resolve to each other's previous IP addresses."""

import json
import re
import subprocess
import time

from harness import BUDDY, wait_until
from namespaces import in_private_namespaces, run_tool

SERVER_COUNT = 2


class ControlHosts:
    """Host N is control-N.test, at first with the address 10.9.0.N. Each process listens on one
    address, because the hosts use the same ports."""

    def __init__(self, create_cluster, directory):
        self.numbers = (1, 2, 3)
        self.processes = {}
        self.hosts_path = directory / "hosts"
        self.set_addresses(*self.numbers)
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        for name in ("hosts", "nsswitch.conf"):
            run_tool("mount", "--bind", directory / name, f"/etc/{name}")
        run_tool("ip", "link", "set", "lo", "up")
        text = '[defaults]\ndata_directory = "../../data/{name}"\n'
        for number in self.numbers:
            run_tool("ip", "address", "add", f"10.9.0.{number}", "dev", "lo")
            text += f'[[controller]]\nhost = "control-{number}.test"\nzone = "zone-{number}"\n'
            text += "port = 7200\netcd.port = 7220\n"
        text += '[[server]]\nhost = "127.0.0.1"\nzone = "a"\nrack = "a1"\ncapacity = "1G"\n'
        text += f"count = {SERVER_COUNT}\n"
        self.cluster = create_cluster("--no-start")
        (self.cluster.directory / "topology.toml").write_text(text)
        self.cluster.up("--no-start")
        for name in self.cluster.get_processes():  # A start generates the configuration file.
            self.cluster.start(name)
            self.cluster.kill(name)
        for role in ("etcd", "controller"):
            self.start_role(role, *self.numbers)
        self.cluster.start(*self.cluster.get_processes("server"))
        self.wait_until_healthy()
        self.wait_for_numeric_peer_urls(*self.numbers)

    def set_addresses(self, *address_numbers):
        """Takes one number per host. None leaves the host without a record."""
        self.hosts_path.write_text("".join(
            f"10.9.0.{address_number} control-{number}.test\n"
            for number, address_number in enumerate(address_numbers, 1) if address_number))

    def start_process(self, name, ip_address, *options):
        role = name.partition("-")[0]
        generated = self.cluster.directory / f"config/{role}/{name}.toml"
        keys = f'listen_host = "{ip_address}"\n' if role == "controller" else (
            f'client_listen_address = "{ip_address}:7220"\n'
            f'peer_listen_address = "{ip_address}:7221"\n')
        text = re.sub(r'((metrics|dashboard)_address = ").*:', rf"\g<1>{ip_address}:",
                      generated.read_text())
        config = generated.with_suffix(".bound")
        config.write_text(text.replace(f"[{role}]\n", f"[{role}]\n{keys}"))
        with self.get_log_path(name).open("w") as log:
            self.processes[name] = subprocess.Popen([BUDDY, role, *options, "--config", config],
                                                    stderr=log)

    def start_role(self, role, *address_numbers):
        for number, address_number in enumerate(address_numbers, 1):
            self.start_process(f"{role}-{number}", f"10.9.0.{address_number}")

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def get_log_path(self, name):
        return self.cluster.directory / f"logs/{name}.bound.log"

    def get_process_values(self, role, key):
        """Returns no values while there is no leader."""
        status = json.loads(self.cluster.run("status", "--json", check=False).stdout or "{}")
        return [process[key] for process in status.get("processes", []) if process["role"] == role]

    def wait_for_etcd_members(self, up_count):
        wait_until(lambda: self.get_process_values("etcd", "state").count("up") == up_count,
                   f"{up_count} etcd members are up")

    def wait_until_healthy(self):
        wait_until(lambda: self.cluster.run("status", "--wait", 1, check=False).returncode == 0,
                   "the cluster is healthy")

    def wait_for_numeric_peer_urls(self, *address_numbers):
        expected = [f"etcd_peer_address_added name=etcd-{number} address=10.9.0.{address_number}:"
                    for number, address_number in enumerate(address_numbers, 1)]

        def has_every_url():
            text = "".join(self.get_log_path(name).read_text() for name in self.processes)
            return all(line in text for line in expected)

        wait_until(has_every_url, "every member has its address as a numeric peer URL")


@in_private_namespaces
def test_etcd_restarts_after_its_hosts_have_exchanged_addresses(create_cluster, scratch_directory):
    hosts = ControlHosts(create_cluster, scratch_directory)
    hosts.kill_processes(*hosts.processes)
    hosts.cluster.kill(*hosts.cluster.get_processes("server"))
    hosts.set_addresses(2, 3, 1)
    hosts.cluster.start(*hosts.cluster.get_processes("server"))
    for role in ("etcd", "controller"):
        hosts.start_role(role, 2, 3, 1)
    hosts.wait_for_etcd_members(3)
    hosts.wait_until_healthy()
    hosts.wait_for_numeric_peer_urls(2, 3, 1)


@in_private_namespaces
def test_controllers_hear_running_servers_after_rotating_addresses(create_cluster,
                                                                   scratch_directory):
    hosts = ControlHosts(create_cluster, scratch_directory)
    hosts.kill_processes(*hosts.processes)
    hosts.set_addresses(2, 3, 1)
    for role in ("etcd", "controller"):
        hosts.start_role(role, 2, 3, 1)
    hosts.wait_for_etcd_members(3)
    hosts.wait_until_healthy()


@in_private_namespaces
def test_launcher_rejects_the_report_of_another_member(create_cluster, scratch_directory):
    """The record of control-1.test is outdated, and etcd-1 may have the most recent log."""
    hosts = ControlHosts(create_cluster, scratch_directory)
    hosts.kill_processes(*hosts.processes)
    hosts.set_addresses(1, 1, 3)
    hosts.start_process("etcd-2", "10.9.0.1")
    reason = wait_until(
        lambda: re.search("etcd_member_waiting.*\n", hosts.get_log_path("etcd-2").read_text()),
        "etcd-2 waits")[0]
    assert "the unreachable etcd-1 may have a newer log" in reason


@in_private_namespaces
def test_servers_reconnect_after_controllers_have_exchanged_addresses(create_cluster,
                                                                      scratch_directory):
    hosts = ControlHosts(create_cluster, scratch_directory)

    def get_disk_counts():
        return hosts.get_process_values("controller", "reachable_disk_count")

    def count_server_connections():
        return subprocess.check_output(
            ["ss", "-Htn", "state", "established", "dst", "10.9.0.1:7200"], text=True).count("\n")

    hosts.kill_processes("controller-1", "controller-2", "controller-3")
    wait_until(lambda: count_server_connections() == 0, "the servers have disconnected")
    hosts.start_process("controller-2", "10.9.0.1")
    # One more connection is from controller-2 to its own port.
    wait_until(lambda: count_server_connections() > SERVER_COUNT,
               "every server has reached controller-2 by the name control-1.test")
    hosts.set_addresses(2, 1, 3)
    time.sleep(5)  # The servers look control-2.test up again, because its old address refuses them.
    hosts.start_process("controller-1", "10.9.0.2")
    hosts.start_process("controller-3", "10.9.0.3")
    wait_until(lambda: get_disk_counts() == [SERVER_COUNT] * 3, "every controller hears every disk")
    hosts.wait_until_healthy()


@in_private_namespaces
def test_controllers_disconnect_from_the_wrong_etcd_member(create_cluster, scratch_directory):
    hosts = ControlHosts(create_cluster, scratch_directory)
    hosts.kill_processes(*hosts.processes)
    hosts.set_addresses(1, 1, 3)
    hosts.start_process("etcd-2", "10.9.0.1", "--sole-survivor")
    hosts.start_process("controller-3", "10.9.0.3")
    log_path = hosts.get_log_path("controller-3")
    wait_until(lambda: "etcd_member_healthy address=control-1.test" in log_path.read_text(),
               "the controller has reached etcd-2 by the name control-1.test")
    hosts.set_addresses(4, 1, 3)
    wait_until(lambda: re.search("etcd_member_unhealthy address=control-1.test.*unreachable",
                                 log_path.read_text()),
               "the controller tries the new address of control-1.test")
