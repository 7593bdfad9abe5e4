"""Commands beside a server that runs, but reaches no controller."""

import shutil
import subprocess
import time
from pathlib import Path

from control_plane import destroy_control_plane, restore_control_plane
from harness import wait_until
from namespaces import in_private_namespaces, run_tool
from operator_partitions import (NEW_BLOCK, create_open_volume, cut_from_controllers, get_host_set,
                                 stop_if_accepted, wait_for_server_state)
from partitions import start_partitionable_cluster
from promises.private_network import get_host_prefix


@in_private_namespaces
def test_unconfirmed_volume_serves_after_an_accepted_stop(create_cluster, scratch_directory):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, _, buddy = create_open_volume(cluster)
    cluster.run("control", "backup", scratch_directory / "backup")
    destroy_control_plane(cluster)
    with cut_from_controllers(cluster, network, buddy):
        restore_control_plane(cluster, scratch_directory / "backup")
        wait_for_server_state(cluster, buddy, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        stop_if_accepted(cluster, buddy)
        outcome = export.write_data(0, NEW_BLOCK)
    assert outcome == "ok"


@in_private_namespaces
def test_vouch_releases_a_member_whose_partner_reaches_only_a_third_server(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.run("volume", "create", "other", "--count", 6, "--size", "4M")
    export, primary, buddy = create_open_volume(cluster)
    with cut_from_controllers(cluster, network, buddy):
        wait_for_server_state(cluster, buddy, "disconnected")
        cluster.kill(primary)
        with network.drop_packets(get_host_set(cluster, buddy), get_host_set(cluster, primary)):
            cluster.start(primary)
            wait_for_server_state(cluster, primary, "up")
            cluster.run("vouch")
            outcome = export.write_data(0, NEW_BLOCK)
    assert outcome == "ok"


@in_private_namespaces
def test_vouch_does_not_replace_a_disconnected_partner_with_a_longer_log(create_cluster,
                                                                         scratch_directory):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 4)
    cluster.run("volume", "create", "other", "--count", 24, "--size", "4M")
    export, primary, buddy = create_open_volume(cluster)
    pairs = [{volume["primary"], volume["buddy"]} for volume in cluster.run_json("volume", "list")]
    (absent_server,) = next(pair for pair in pairs
                            if primary in pair and buddy not in pair) - {primary}
    process = cluster.get_processes()[primary]
    data_directory, old_directory = Path(process["data_directory"]), scratch_directory / "old"
    with cut_from_controllers(cluster, network, buddy):
        # The leader must not learn a later position of the primary's store.
        with cut_from_controllers(cluster, network, *set(cluster.get_servers()) - {buddy}):
            run_tool("cp", "--archive", "--sparse=always", data_directory, old_directory)
            for _ in range(20):
                assert export.write_data(0, NEW_BLOCK) == "ok"
            time.sleep(1)
            cluster.kill(primary, absent_server)
            shutil.rmtree(data_directory)
            old_directory.rename(data_directory)
            subprocess.run([*get_host_prefix(process["host"]), "ss", "--kill"], capture_output=True)
        cluster.start(primary)
        wait_until(lambda: cluster.run_json("vouch", "--dry-run")["disks"], "the primary waits")
        cluster.run("vouch")
        data = export.read_data(0, len(NEW_BLOCK))
    assert data in (NEW_BLOCK, "timeout")


@in_private_namespaces
def test_refused_deletion_does_not_stall_a_disconnected_primary(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, _ = create_open_volume(cluster)
    cluster.run("snapshot", "create", "disk@monday")
    with cut_from_controllers(cluster, network, primary):
        wait_for_server_state(cluster, primary, "disconnected")
        assert export.write_data(0, NEW_BLOCK) == "ok"
        assert "has snapshots" in cluster.run_failing("volume", "delete", "disk", "--force")
        assert export.write_data(0, NEW_BLOCK) == "ok"
