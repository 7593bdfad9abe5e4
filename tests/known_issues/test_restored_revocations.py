"""A revocation outlasts a restore."""

from control_plane import confirm_restore, destroy_control_plane, restore_control_plane
from harness import GATEWAY_NAME
from known_bugs import check_known_bug, known_bug


@known_bug("only running servers keep the revocations since the backup")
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
    with check_known_bug():
        assert states[GATEWAY_NAME] == "revoked"
