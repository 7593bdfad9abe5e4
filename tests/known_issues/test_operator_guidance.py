"""Messages, reports and the manual give an operator correct information."""

import json
import re
import shutil
import subprocess

from control_plane import destroy_control_plane, restore_control_plane
from deployments import Deployment
from harness import MIB, run_buddy, wait_until
from known_bugs import check_known_bug, known_bug
from test_advice import wait_for_second_gateway
from test_vhost_user import create_gateway_without_self_attach


@known_bug("`volume show` does not check whether the snapshots are known")
def test_volume_show_omits_the_backups_snapshots_of_an_unconfirmed_volume(create_cluster):
    cluster = create_cluster("--servers", 3)
    volume = cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@obsolete")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.run("snapshot", "delete", "disk@obsolete")
    destroy_control_plane(cluster)
    cluster.kill(volume["primary"], volume["buddy"])
    restore_control_plane(cluster, backup)
    wait_until(lambda: not cluster.run("control", "confirm-names", "--all", check=False).returncode,
               "the leader trusts its log")
    output = wait_until(
        lambda: cluster.run("volume", "show", "disk", "--json", check=False).stdout,
        "the leader shows the volume")
    assert "restored" in json.loads(output)["reason"], output
    with check_known_bug():
        assert "obsolete" not in output, output


@known_bug("`buddy init` assigns the ports by position in `cells`, and takes that for a rename")
def test_init_accepts_a_removed_cell_that_is_deleted_from_a_controller(scratch_directory):
    def generate_files(header, cells):
        text = f"cell_count = 3\n{header}\n"
        text += '[[controller]]\nhost = "127.0.0.1"\nzone = "a"\n'
        text += f'[[controller]]\nhost = "127.0.0.2"\nzone = "a"\ncells = {cells}\n'
        for cell in [0, *cells]:
            for index, zone in enumerate("abc"):
                text += (f'[[server]]\nhost = "127.0.{cell + 1}.{index + 1}"\nzone = "{zone}"\n'
                         f'rack = "{zone}{cell}"\ncell = {cell}\n')
        topology.write_text(text)
        return run_buddy("init", topology, "--output", scratch_directory / "output", check=False)

    topology = scratch_directory / "topology.toml"
    result = generate_files("", [1, 2])
    assert result.returncode == 0, result.stderr
    result = generate_files("removed_cells = [1]", [2])
    with check_known_bug():
        assert "renam" not in result.stderr, result.stderr


@known_bug("nothing compares the file systems of a host's servers")
def test_two_servers_that_claim_one_file_system_get_a_warning(scratch_directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(scratch_directory))
    first, second, _ = deployment.topology["server"]
    first["capacity"] = f"{shutil.disk_usage(scratch_directory).total * 9 // 10 // MIB}M"
    second.update(first)
    warnings = deployment.generate_files().stderr
    deployment.up()
    warnings += str(deployment.get_status()["findings"])
    with check_known_bug():
        assert re.search("(same|one|shared?) file system", warnings), warnings


@known_bug("the gateway lists bare names, which it then refuses to describe")
def test_nbdinfo_lists_the_exports_of_a_gateway_without_self_attach(create_cluster,
                                                                    scratch_directory):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    with create_gateway_without_self_attach(cluster, scratch_directory) as gateway:
        wait_for_second_gateway(cluster)
        cluster.attach_volume("disk", gateway=gateway.name)
        result = subprocess.run(["nbdinfo", "--list", gateway.get_uri("")], capture_output=True,
                                text=True, timeout=60)
    with check_known_bug():
        assert result.returncode == 0, result.stderr
