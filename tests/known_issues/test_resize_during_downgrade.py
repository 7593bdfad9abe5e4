"""A migrating guest's volume is resized while its gateway is reloaded to the previous release."""

import contextlib
import os
import subprocess

from gateways import Gateway
from known_bugs import check_known_bug, known_bug
from test_vhost_user_migration import BUFFER, DATA, Migration
from upgrades import PREVIOUS_BUDDY
from vhost_user import STATUS_OK

RESIZE_OPTIONS = [] if "BUDDY_OMIT_TRIGGER" in os.environ else ["--reconnect"]


@known_bug("a connection without an open export is transferred although its guest migrates")
def test_guest_migrates_after_a_resize_during_a_downgrade(
        create_cluster, scratch_directory, exit_stack):
    cluster = create_cluster("--servers", 2, executable=PREVIOUS_BUDDY)
    cluster.create_volume("disk")
    gateways = [exit_stack.enter_context(Gateway(cluster, name=name)) for name in "ab"]
    migration = Migration(cluster, gateways, scratch_directory, exit_stack)
    migration.start()
    migration.source.read_disk(0, BUFFER, len(DATA))
    old_process = gateways[0].start_replacement(PREVIOUS_BUDDY)
    exit_stack.callback(old_process.kill)
    with contextlib.suppress(subprocess.TimeoutExpired):
        old_process.wait(timeout=2)  # It keeps the guest until the migration has ended.
    cluster.run("volume", "resize", "disk", "--size", "128M", *RESIZE_OPTIONS)
    migration.source.read_disk(0, BUFFER, len(DATA))
    status = migration.finish()
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)
    with check_known_bug():
        assert status == STATUS_OK
