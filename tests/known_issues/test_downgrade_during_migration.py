"""A vhost-user guest migrates while its source's gateway is reloaded to the previous release."""

from gateways import Gateway
from known_bugs import check_known_bug, known_bug
from test_vhost_user_migration import BUFFER, DATA, Migration
from upgrades import PREVIOUS_BUDDY
from vhost_user import STATUS_OK


@known_bug("the previous release never clears the state of the migration in the used ring")
def test_guest_migrates_although_its_source_gateway_goes_back_a_release(
        create_cluster, scratch_directory, exit_stack):
    cluster = create_cluster("--servers", 2, executable=PREVIOUS_BUDDY)
    cluster.create_volume("disk")
    gateways = [exit_stack.enter_context(Gateway(cluster, name=name)) for name in "ab"]
    migration = Migration(cluster, gateways, scratch_directory, exit_stack)
    migration.start()
    migration.source.read_disk(0, BUFFER, len(DATA))
    gateways[0].replace(PREVIOUS_BUDDY)
    status = migration.finish()
    assert set(migration.destination.read_memory(BUFFER, len(DATA))) == set(DATA)
    with check_known_bug():
        assert status == STATUS_OK
