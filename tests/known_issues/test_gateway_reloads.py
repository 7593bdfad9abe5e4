"""A reload or an upgrade leaves a gateway's guests served, whatever else is going on."""

import signal
import time

import nbd
import pytest

import vhost_user
from control_plane import bootstrap_etcd, confirm_restore, destroy_control_plane
from etcd_members import wait_for_control_leader
from gateways import find_free_address
from guest_disks import NbdDisk, VhostUserDisk
from harness import MIB, NEXT_BUDDY, SECTOR, Cluster, wait_until
from known_bugs import check_known_bug, known_bug
from nbd_tools import try_write
from queued_writer import STALL_BOUND_SECONDS
from test_vhost_user import create_gateway_without_self_attach
from upgrades import restart_cluster


def start_reload(gateway, exit_stack):
    """Returns the old process, which ends with `exit_stack`."""
    old_process = exit_stack.enter_context(gateway.start_replacement())
    exit_stack.callback(old_process.kill)
    return old_process


@known_bug("the old process suspends the connection until all its requests have ended",
           is_intermittent=True)
@pytest.mark.shared_cluster
@pytest.mark.parametrize("disk_type", [NbdDisk, VhostUserDisk])
def test_reload_during_a_long_request_delays_no_other_request(cluster, gateway, exit_stack,
                                                              disk_type):
    cluster.run("volume", "limit", "disk", "--bandwidth", "1M")
    guest = exit_stack.enter_context(disk_type(gateway))
    assert guest.write(0, SECTOR)
    assert not guest.wait_for(guest.start_zeroing(8 * MIB, 48 * MIB, may_unmap=False), 1)
    assert guest.read(0, len(SECTOR)) == SECTOR
    start_reload(gateway, exit_stack)
    time.sleep(2)
    has_finished = guest.wait_for(guest.start_read(0, len(SECTOR)), STALL_BOUND_SECONDS)
    with check_known_bug():
        assert has_finished


@known_bug("the new process checks each address separately")
@pytest.mark.shared_cluster
def test_reload_with_conflicting_addresses_changes_nothing(gateway, exit_stack):
    handle = nbd.NBD()
    handle.connect_uri(gateway.get_uri(gateway.attach_volume()))
    port = find_free_address()[1]
    gateway.change_settings(
        listen=[f"unix:{gateway.address}", f"127.0.0.1:{port}", f"localhost:{port}"])
    old_process = start_reload(gateway, exit_stack)
    assert gateway.process.wait(60) != 0
    time.sleep(1)
    with check_known_bug():
        assert old_process.poll() is None
    handle.pwrite(SECTOR, 0)


@known_bug("the new process adopts the identifier of the empty cluster", is_intermittent=True)
def test_gateway_that_is_reloaded_beside_an_empty_cluster_opens_volumes_after_the_restore(
        cluster, disk, scratch_directory, exit_stack):
    gateway = exit_stack.enter_context(
        create_gateway_without_self_attach(cluster, scratch_directory))
    guest = exit_stack.enter_context(NbdDisk(gateway))
    assert guest.write(0, SECTOR)
    cluster.run("control", "backup", scratch_directory / "backup")
    destroy_control_plane(cluster)
    bootstrap_etcd(cluster)
    cluster.start(*cluster.get_processes("controller"))
    wait_for_control_leader(cluster)
    start_reload(gateway, exit_stack)
    time.sleep(3)  # The new process connects to the empty cluster.
    cluster.run("control", "restore", scratch_directory / "backup")
    confirm_restore(cluster)
    cluster.create_volume("new")
    uri = gateway.get_uri(gateway.attach_volume(volume_name="new"))
    with check_known_bug():
        wait_until(lambda: try_write(uri, 1), "the gateway opens the new volume", 5)


@known_bug("the leader takes the later connection for the new process", is_intermittent=True)
def test_attach_reaches_the_new_process_while_the_old_one_keeps_a_client(cluster, disk, gateway,
                                                                         exit_stack):
    members = {disk["primary"], disk["buddy"]}
    cluster.run("volume", "create", "other", "--count", 30, "--size", "1M")
    healthy_name = next(volume["name"] for volume in cluster.run_json("volume", "list")
                        if not members & {volume["primary"], volume["buddy"]})
    guest = exit_stack.enter_context(NbdDisk(gateway))
    assert guest.write(0, SECTOR)
    cluster.kill(*members)
    old_process = start_reload(gateway, exit_stack)
    time.sleep(3)  # The new process takes the listeners.

    controllers = cluster.get_processes("controller")
    old_process.send_signal(signal.SIGSTOP)
    cluster.stop(*controllers)
    cluster.start(*controllers)
    wait_for_control_leader(cluster)
    time.sleep(2)  # The new process reconnects.
    old_process.send_signal(signal.SIGCONT)
    time.sleep(2)  # The old process reconnects.
    with check_known_bug():
        vhost_user.attach_socket(cluster, gateway.name, volume_name=healthy_name)


@known_bug("a restarted leader knows no absent gateway", is_intermittent=True)
def test_finalize_is_refused_while_a_gateway_of_the_former_release_is_absent(cluster, gateway):
    upgraded = Cluster(cluster.directory, executable=NEXT_BUDDY)
    with NbdDisk(gateway) as guest:
        assert guest.write(0, SECTOR)
        with gateway.pause():
            result = restart_cluster(cluster, NEXT_BUDDY)
            assert result.returncode == 0, result.stderr

            def try_finalize():
                result = upgraded.run("upgrade", "finalize", check=False)
                return (result.returncode == 0 or gateway.name in result.stderr) and result

            result = wait_until(try_finalize, "finalize succeeds or names the gateway")
    with check_known_bug():
        assert result.returncode != 0
