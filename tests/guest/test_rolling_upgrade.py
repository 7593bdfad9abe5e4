"""Linux guests on both front ends run through an upgrade and a key rotation of three cells."""

import shutil
import time

from block_guest import start_block_guest
from gateways import Gateway
from harness import GATEWAY_NAME, NEXT_BUDDY, Cluster, get_error, run_buddy, wait_until
from test_guest import MEMORY_KIB
from test_keys import create_key, write_config
from upgrades import FAST_RETURN, list_executables, rotate_keys_during_kills, upgrade_during_kills
from verified_load import start_client_programs
from vhost_user import attach_socket, get_qemu_arguments

CELL_COUNT = 3
# The guests saturate their volumes, so a replay may last until its deadline; see docs/recovery.md.
HEAL_DEADLINE_SECONDS = 600


def wait_for_heal(cluster):
    start_time = time.monotonic()
    wait_until(lambda: cluster.run("status", "--wait", 5, "--volumes-only", check=False
                                   ).returncode == 0, "the replays end", HEAL_DEADLINE_SECONDS)
    print(f"heal: {time.monotonic() - start_time:.0f} s")


def attach_disk(cluster, volume_name, gateway_name, nbd_socket):
    """Returns QEMU's arguments. It never reconnects, so a closed connection fails the workload."""
    if nbd_socket is None:
        path = attach_socket(cluster, gateway_name, volume_name=volume_name)
        return get_qemu_arguments(path, MEMORY_KIB, reconnect_seconds=0)
    export = cluster.attach_volume(volume_name, gateway=gateway_name)
    return ["-m", f"{MEMORY_KIB}K", "-blockdev",
            f"driver=nbd,node-name=disk,server.type=unix,server.path={nbd_socket},"
            f"export={export},discard=unmap",
            "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report"]


def test_guests_run_through_an_upgrade_and_a_rotation_of_cells(create_cluster, image_directory,
                                                               exit_stack):
    cluster = create_cluster("--cells", CELL_COUNT, "--servers", 6 * CELL_COUNT, *FAST_RETURN)
    upgraded = Cluster(cluster.directory, executable=NEXT_BUDDY)
    # Unlike the cluster's own gateway, this one has a key without self-attach.
    gateway = Gateway(cluster, name="host-b")
    key_path = create_key(cluster, image_directory, gateway.name, "gateway").with_suffix(".key")
    gateway.tables["cluster"]["key_file"] = str(key_path)
    gateway.change_settings()
    exit_stack.enter_context(gateway)

    guests = {}
    for name, cell, gateway_name, nbd_socket in [("guest-nbd-a", 0, GATEWAY_NAME, cluster.socket),
                                                 ("guest-vhost-a", 1, GATEWAY_NAME, None),
                                                 ("guest-nbd-b", 1, gateway.name, gateway.address),
                                                 ("guest-vhost-b", 2, gateway.name, None)]:
        cluster.create_volume(name, "64M", "--cell", cell)
        guests[name] = exit_stack.enter_context(start_block_guest(
            image_directory, image_directory / name,
            *attach_disk(cluster, name, gateway_name, nbd_socket)))

    def check_guests(step):
        for name, guest in guests.items():
            guest.wait_for_progress(f"{step}, {name}")
            print(f"{step}, {name}: longest request {guest.take_longest_request_ms()} ms")

    with start_client_programs(upgraded) as check_programs:
        def check_clients(step):
            gateway.replace(*list_executables(cluster, "gateway"))
            check_programs(step)
            check_guests(step)

        check_guests("boot")
        upgrade_during_kills(cluster, check_clients)
        wait_for_heal(upgraded)
        key_paths = [key_path, *(path for path in cluster.directory.glob("config/**/*.key")
                                 if path.read_text().startswith("buddy-key-v2"))]
        old_configs = [write_config(cluster, shutil.copy(path, image_directory / f"{index}.key"))
                       for index, path in enumerate(key_paths)]
        rotate_keys_during_kills(upgraded, check_clients)

    assert len(old_configs) > 9 * CELL_COUNT
    for config in old_configs:
        result = run_buddy("bench", "--volume", "fio", "--force", "--duration", 0, config=config,
                           executable=NEXT_BUDDY, check=False)
        assert "predates a rotation" in get_error(result)
    wait_for_heal(upgraded)
    assert upgraded.get_status()["recopy"]["full_copy_bytes"] == 0
