"""A clone into another cell ends, and waits for no other import."""

import os
import time

from background_commands import start_command, wait_for_exit
from control_plane import list_names
from harness import KIB, MIB, wait_until
from known_bugs import check_known_bug, known_bug
from test_cells_clones import list_imports
from test_damage import BLOCK_BYTES, corrupt_block, get_store

CLONE_TIMEOUT_SECONDS = 10


def create_template(cluster, name, cell, data):
    volume = cluster.create_volume(name, len(data), "--cell", cell)
    cluster.write_volume(name, data)
    cluster.run("snapshot", "create", f"{name}@base")
    return volume


def start_clone(cluster, template_name, cell):
    return start_command(cluster, "volume", "clone", f"{template_name}@base",
                         f"{template_name}-clone", "--cell", cell)


@known_bug("an import repeats a read of a damaged block without end", is_intermittent=True)
def test_import_of_a_damaged_block_ends(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6, "--capacity", "128M")
    data = os.urandom(MIB)
    template = create_template(cluster, "template", 0, data)
    for role in ("primary", "buddy"):
        corrupt_block(get_store(cluster, template[role]), data[:BLOCK_BYTES])
    with start_clone(cluster, "template", 1) as command, check_known_bug():
        assert wait_for_exit(command, CLONE_TIMEOUT_SECONDS) is not None


@known_bug("a primary runs only its first import, even without progress", is_intermittent=True)
def test_import_from_a_cell_without_a_leader_blocks_no_other_import(create_cluster, exit_stack):
    cluster = create_cluster("--cells", 3, "--servers", 9)
    create_template(cluster, "large", 1, os.urandom(16 * MIB))
    names = [f"small{index}" for index in range(6)]
    for name in names:
        create_template(cluster, name, 2, os.urandom(4 * KIB))
    cluster.run("budget", "set", "--server", "1MiB/s")
    with start_clone(cluster, "large", 0):
        wait_until(lambda: list_imports(cluster), "the first import exists")
    cluster.kill(*list_names(cluster, "controller", 1))
    commands = [exit_stack.enter_context(start_clone(cluster, name, 0)) for name in names]
    deadline = time.monotonic() + 2 * CLONE_TIMEOUT_SECONDS
    statuses = [wait_for_exit(command, deadline - time.monotonic()) for command in commands]
    with check_known_bug():
        assert statuses == [0] * len(names)


@known_bug("an import needs two complete members", is_intermittent=True)
def test_import_continues_while_its_buddy_stays_down(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    create_template(cluster, "template", 0, os.urandom(16 * MIB))
    cluster.run("budget", "set", "--server", "1MiB/s")
    with start_clone(cluster, "template", 1) as command:
        (imported,) = wait_until(
            lambda: [volume for volume in list_imports(cluster) if volume["used_bytes"]],
            "the import has data")
        cluster.kill(imported["buddy"])
        cluster.run("budget", "set", "--server", "1GiB/s")
        with check_known_bug():
            assert wait_for_exit(command, CLONE_TIMEOUT_SECONDS) == 0
