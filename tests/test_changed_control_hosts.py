"""Controllers that are added, and etcd members whose addresses change."""

import re

from control_plane import confirm_restore
from etcd_members import CONTROLLERS, get_finding_messages
from harness import wait_until


def test_members_join_a_sole_survivor_at_a_new_address(create_cluster):
    cluster = create_cluster("--servers", 2)
    previous_port = cluster.get_processes()["etcd-3"]["first_port"]
    cluster.kill("etcd-3", *CONTROLLERS)
    cluster.destroy("etcd-1", "etcd-2")
    path = cluster.directory / "topology.toml"
    path.write_text(path.read_text().replace(f"etcd.port = {previous_port}", "etcd.port = 11000"))
    cluster.start("etcd-3", "--flag", "sole-survivor")
    cluster.start(*CONTROLLERS)
    confirm_restore(cluster)
    result = cluster.run("cluster", "start", "--dir", cluster.directory, "etcd-1", "etcd-2",
                         check=False)
    wait_until(lambda: not cluster.get_processes()["etcd-1"]["pid"] or
               cluster.run("status", "--wait", "1s", check=False).returncode == 0,
               "etcd-1 has exited, or every member is up")
    assert cluster.get_processes()["etcd-1"]["pid"], result.stderr


def restart_with_one_controller(cluster, role):
    """Gives the processes of `role` their files from before two controllers were added."""
    names = [*cluster.get_processes(role)]
    cluster.kill(*names, *CONTROLLERS[1:])
    path = cluster.directory / "topology.toml"
    topology = path.read_text()
    entries = re.findall(r"\[\[controller\]\][^[]*", topology)
    path.write_text(topology.replace("".join(entries[1:]), ""))
    cluster.start(*names)
    path.write_text(topology)
    wait_until(lambda: all(server["state"] == "up" for server in cluster.get_servers().values()),
               "every server has registered")
    cluster.start(*CONTROLLERS[1:])
    return names


def test_status_reports_controllers_that_no_server_knows(create_cluster):
    cluster = create_cluster("--servers", 2)
    names = restart_with_one_controller(cluster, "server")
    assert cluster.run("status", "--wait", "1s", check=False).returncode == 1
    wait_until(lambda: "controller-2 (it hears 0 of 2 disks" in get_finding_messages(cluster),
               "a finding names controller-2", timeout_seconds=15)
    cluster.kill(*names)
    cluster.start(*names)
    cluster.run("status", "--wait", "120s")


def test_status_reports_controllers_that_no_gateway_knows(create_cluster):
    cluster = create_cluster("--servers", 2)
    restart_with_one_controller(cluster, "gateway")
    wait_until(lambda: "controller-2 (it hears 0 of 1 gateways" in get_finding_messages(cluster),
               "a finding names controller-2")
