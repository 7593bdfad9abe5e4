"""The clients of a deleted volume follow its name into another cell."""

import time

import pytest

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from gateways import Gateway
from nbd_tools import start_qemu, try_write
from test_cells_faults import remove_second_cell


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--cells", 2, "--servers", 6)


def test_failed_creation_and_a_restore_keep_the_guest_fenced(cluster, scratch_directory):
    cluster.create_volume("disk", "1M", "--cell", 0)
    with Gateway(cluster) as gateway, start_qemu(gateway) as guest:
        assert guest.write(0x11)
        gateway.kill()
        gateway.delete_state()
        cluster.run("volume", "delete", "disk", "--force")
        cluster.run("control", "backup", scratch_directory / "backup")
        assert "no space" in cluster.run_failing("volume", "create", "disk", "--size", "15T",
                                                 "--cell", 1)
        time.sleep(3)  # Each cell reports to the root once a second.
        destroy_control_plane(cluster, 1)
        restore_control_plane(cluster, scratch_directory / "backup/cell-1.backup", 1)
        confirm_restore(cluster, "--cell", 1)
        cluster.create_volume("disk", "1M", "--cell", 1)
        gateway.start()
        is_written = guest.write(0xaa)
    assert not is_written


def test_quick_recreations_in_other_cells_do_not_lock_the_name(create_cluster, exit_stack):
    cluster = create_cluster("--cells", 3, "--servers", 9)
    gateway = exit_stack.enter_context(Gateway(cluster))
    for cell in (1, 2):
        cluster.create_volume("disk", "1M", "--cell", cell)
        assert exit_stack.enter_context(start_qemu(gateway)).write(0x11)
        cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk", "1M", "--cell", 0)
    assert try_write(gateway.get_uri("disk"), 0x22)


def test_backup_needs_no_option_after_the_removal_of_the_second_cell(cluster, scratch_directory):
    remove_second_cell(cluster)
    result = cluster.run("control", "backup", scratch_directory / "backup", check=False)
    assert result.returncode == 0, result.stderr
