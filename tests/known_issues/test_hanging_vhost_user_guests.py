"""After its gateway's restart, a vhost-user guest gets answers or errors, and can be saved."""

import signal
import time

import pytest

from background_commands import wait_for_exit
from gateways import PID_NAMESPACE_PREFIX
from guest_disks import VhostUserDisk
from harness import MIB, SECTOR, wait_until
from known_bugs import check_known_bug, expensive, known_bug
from queued_writer import STALL_BOUND_SECONDS
from scripted_guest import ScriptedGuest
from vhost_user import STATUS_OK, attach_socket

BUFFER_ADDRESS = 2 * MIB


@expensive
@known_bug("the gateway removes the socket of an ended attachment after a minute")
def test_invisible_fenced_guest_that_reconnects_late_gets_an_error(cluster, gateway):
    with VhostUserDisk(gateway) as guest:
        assert guest.write(0, SECTOR)
        gateway.kill()
        cluster.run("volume", "detach", "disk", "vm")
        gateway.start(PID_NAMESPACE_PREFIX)  # It cannot see the guest's process.
        time.sleep(75)
        has_finished = guest.wait_for(guest.start_write(0, SECTOR), STALL_BOUND_SECONDS)
    with check_known_bug():
        assert has_finished


def start_guest(exit_stack, directory, socket_path):
    guest = ScriptedGuest(exit_stack, directory / "guest", socket_path)
    guest.start_driver()
    guest.read_disk(0, BUFFER_ADDRESS, 512)
    return guest


@known_bug("QEMU before 9.1 sets up no device after a disconnect during a pause",
           is_intermittent=True)
@pytest.mark.shared_cluster
def test_disk_survives_a_restart_during_a_pause_and_a_second_one(cluster, gateway,
                                                                 scratch_directory, exit_stack):
    guest = start_guest(exit_stack, scratch_directory, attach_socket(cluster, gateway.name))
    guest.monitor.execute("stop")
    gateway.restart()
    time.sleep(3)  # QEMU tries to reconnect once per second.
    guest.monitor.execute("cont")
    guest.read_disk(0, BUFFER_ADDRESS, 512)
    gateway.restart()
    guest.submit_read(0, BUFFER_ADDRESS, 512)
    status = guest.wait_for_status(STALL_BOUND_SECONDS + 1)
    with check_known_bug():
        assert status == STATUS_OK


@known_bug("QEMU starts the queues of a paused guest at a reconnect", is_intermittent=True)
@pytest.mark.shared_cluster
def test_guest_whose_gateway_returns_during_a_pause_can_be_restored(cluster, gateway,
                                                                    scratch_directory, exit_stack):
    socket_path, state_path = attach_socket(cluster, gateway.name), scratch_directory / "state"
    guest = start_guest(exit_stack, scratch_directory, socket_path)
    gateway.stop()
    guest.submit_read(0, BUFFER_ADDRESS, 512)
    guest.monitor.execute("stop")
    gateway.start()
    guest.wait_for_status(5)
    guest.monitor.execute("migrate", uri=f"exec:cat > {state_path}")
    wait_until(lambda: guest.monitor.execute("query-migrate")["status"] == "completed",
               "QEMU has saved the guest")
    guest.process.terminate()
    guest.process.wait()

    restored = ScriptedGuest(exit_stack, scratch_directory / "restored", socket_path, "-incoming",
                             "defer")
    restored.monitor.execute("migrate-incoming", uri=f"exec:cat {state_path}")
    with check_known_bug():
        assert wait_for_exit(restored.process, 5) is None


@known_bug("QEMU before 9.1 stops reconnecting after a failed handshake", is_intermittent=True)
@pytest.mark.shared_cluster
def test_disk_survives_a_crash_during_the_handshake(cluster, gateway, scratch_directory,
                                                    exit_stack):
    socket_path = attach_socket(cluster, gateway.name)
    guest = start_guest(exit_stack, scratch_directory, socket_path)
    guest.process.send_signal(signal.SIGSTOP)
    gateway.restart()
    time.sleep(1)  # The gateway listens on the attachment's socket again.
    gateway.process.send_signal(signal.SIGSTOP)
    guest.process.send_signal(signal.SIGCONT)
    time.sleep(2)  # QEMU reconnects after 1 s, and waits for the first reply.
    gateway.restart()
    guest.submit_read(0, BUFFER_ADDRESS, 512)
    status = guest.wait_for_status(STALL_BOUND_SECONDS + 1)
    with check_known_bug():
        assert status == STATUS_OK
