"""The documented procedures and commands work as written, and unsafe deployments get a warning."""

import os
import shutil
import subprocess
import time

from background_commands import start_command
from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from deployments import Deployment
from gateways import Gateway
from harness import BUDDY, GATEWAY_NAME, REPOSITORY
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool


def run_rolling_restart(deployment, *options):
    """The restarted daemons end only with the test's private namespaces."""
    for name in ("bin", "run"):
        (deployment.root / name).mkdir()
    (deployment.root / "bin/buddy").symlink_to(BUDDY)
    (deployment.root / "bin/ssh").symlink_to(REPOSITORY / "tests/guest/systemctl_over_ssh")
    for name, daemon in deployment.daemons.items():
        (deployment.root / "run" / name).write_text(str(daemon.pid))
    return subprocess.run(
        [REPOSITORY / "packaging/buddy-rolling-restart", deployment.directory, *options],
        env={**os.environ, "PATH": f"{deployment.root}/bin:{os.environ['PATH']}"},
        capture_output=True, text=True)


@known_bug("etcd restarts first, and the leader counts its former members", is_intermittent=True)
@in_private_namespaces
def test_rolling_restart_finishes_after_a_control_host_is_replaced(scratch_directory, exit_stack):
    run_tool("ip", "link", "set", "lo", "up")
    deployment = exit_stack.enter_context(Deployment(scratch_directory, controller_count=3))
    deployment.up()
    entry, names = deployment.topology["controller"][0], ["etcd-1", "controller-1"]
    for name in names:
        deployment.daemons[name].terminate()
        deployment.daemons[name].wait()
        shutil.rmtree(scratch_directory / "data" / name, ignore_errors=True)
    shutil.rmtree(scratch_directory / "etc" / entry["host"])
    entry["host"] = f"{deployment.network}.4"
    deployment.generate_files()
    deployment.copy_files()
    deployment.start(*names)
    result = run_rolling_restart(deployment, "--role", "etcd", "--role", "controller",
                                 "--timeout-seconds", "20")
    with check_known_bug():
        assert result.returncode == 0, result.stderr


@known_bug("`buddy init` assigns the ports by position, and does not report a change")
def test_retiring_a_hosts_first_server_changes_no_port_silently(scratch_directory):
    deployment = Deployment(scratch_directory)
    servers = deployment.topology["server"]
    servers.append({**servers[0], "name": "remaining"})
    deployment.generate_files()
    (config,) = deployment.directory.glob("hosts/*/server/remaining.toml")
    former_text = config.read_text()
    del servers[0]
    result = deployment.generate_files(check=False)
    with check_known_bug():
        assert config.read_text() == former_text or "remaining" in result.stderr


@known_bug("nothing checks the zones of the control hosts")
def test_control_hosts_in_one_zone_get_a_warning(scratch_directory):
    deployment = Deployment(scratch_directory, controller_count=3)
    for entry in deployment.topology["controller"]:
        entry["zone"] = "a"
    result = deployment.generate_files(check=False)
    with check_known_bug():
        assert "zone" in result.stderr


@known_bug("the leader keeps one process per name", is_intermittent=True)
def test_two_gateways_with_one_name_get_a_warning(create_cluster):
    cluster = create_cluster("--servers", 3)
    twin = Gateway(cluster)
    twin.change_settings(name=GATEWAY_NAME)
    with twin:
        time.sleep(3)  # Both report to the leader.
        findings = cluster.get_status()["findings"]
    with check_known_bug():
        assert GATEWAY_NAME in str(findings)


@known_bug("`volume show` waits only 0.5 s for the primary", is_intermittent=True)
def test_volume_show_lists_the_attachments_of_a_primary_that_answers_late(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    cluster.attach_volume("disk")
    servers = cluster.get_processes("server")
    cluster.pause(*servers)
    with start_command(cluster, "volume", "show", "disk", "--json") as command:
        time.sleep(1)
        cluster.resume(*servers)
        output = command.communicate()[0]
    with check_known_bug():
        assert command.returncode != 0 or '"test"' in output


@known_bug("the servers do not store labels")
def test_restore_keeps_the_labels_of_a_later_volume(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    cluster.run("control", "backup", scratch_directory / "backup")
    labels = cluster.create_volume("disk", "1M", "--label", "owner=finance")["labels"]
    cluster.write_volume("disk", b"a" * 512)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, scratch_directory / "backup")
    confirm_restore(cluster)
    volume = cluster.get_volume("disk")
    with check_known_bug():
        assert volume["labels"] == labels
