"""A revocation outlasts a restore."""

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import GATEWAY_NAME, run_buddy
from test_keys import create_key


def test_revocation_survives_a_restore_after_a_restart_of_all_servers(create_cluster,
                                                                      scratch_directory):
    cluster = create_cluster("--servers", 2)
    cluster.run("control", "backup", scratch_directory / "backup")
    cluster.run("key", "revoke", GATEWAY_NAME)
    servers = cluster.get_processes("server")
    cluster.stop(*servers)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, scratch_directory / "backup")
    cluster.start(*servers)
    confirm_restore(cluster)
    states = {key["name"]: key["state"] for key in cluster.run_json("key", "list")}
    assert states[GATEWAY_NAME] == "revoked"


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
    run_buddy("volume", "list", config=config)
