"""A vhost-user guest migrates while its source's gateway is reloaded to the previous release."""

import contextlib
import subprocess

from gateways import Gateway
from test_vhost_user_migration import BUFFER, DATA, Migration
from upgrades import PREVIOUS_BUDDY
from vhost_user import STATUS_OK


def test_guest_migrates_although_its_source_gateway_goes_back_a_release(
        create_cluster, scratch_directory, exit_stack):
    cluster = create_cluster("--servers", 2, executable=PREVIOUS_BUDDY)
    cluster.create_volume("disk")
    gateways = [exit_stack.enter_context(Gateway(cluster, name=name)) for name in "ab"]
    migration = Migration(cluster, gateways, scratch_directory, exit_stack)
    migration.start()
    migration.source.read_disk(0, BUFFER, len(DATA))
    old_process = gateways[0].start_replacement(PREVIOUS_BUDDY)
    with contextlib.suppress(subprocess.TimeoutExpired):
        old_process.wait(timeout=2)  # It keeps the guest until the migration has ended.
    migration.source.read_disk(0, BUFFER, len(DATA))
    status = migration.finish()
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)
    assert status == STATUS_OK
    assert old_process.wait(timeout=60) == 0
