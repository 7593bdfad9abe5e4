"""A key that replaces a revoked one after the backup."""

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import run_buddy
from known_bugs import check_known_bug, known_bug
from test_keys import create_key


@known_bug("a backup's revocation refuses every key of that name, also a later one")
def test_key_from_after_the_backup_works_after_a_restore(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 3)
    create_key(cluster, scratch_directory, "monitor", "read-only")
    cluster.run("key", "revoke", "monitor")
    cluster.run("control", "backup", scratch_directory / "backup")
    (scratch_directory / "monitor.key").unlink()
    config = create_key(cluster, scratch_directory, "monitor", "read-only")
    run_buddy("volume", "list", config=config)
    servers = cluster.get_processes("server")
    destroy_control_plane(cluster)
    cluster.kill(*servers)
    cluster.start(*servers)
    restore_control_plane(cluster, scratch_directory / "backup")
    confirm_restore(cluster)
    with check_known_bug():
        run_buddy("volume", "list", config=config)
