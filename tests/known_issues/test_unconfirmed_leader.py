"""A read-only key does not change who leads."""

import json
import time

from control_plane import destroy_control_plane, restore_control_plane
from harness import wait_until
from known_bugs import check_known_bug, known_bug
from native_client import LEADERSHIP_TYPE, LeaderChannel, create_key_file, encode_field

FOLLOWED_TERM_FIELD = 81


@known_bug("an unconfirmed leader believes the followed term of every key", is_intermittent=True)
def test_read_only_key_does_not_raise_the_term_of_a_restore(create_cluster, scratch_directory):
    cluster = create_cluster("--servers", 2)
    key_path = create_key_file(cluster, "monitor", "read-only")
    cluster.run("control", "backup", scratch_directory / "backup")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, scratch_directory / "backup")

    def get_term():
        result = cluster.run("status", "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["control"]["term"]

    claimed_term = wait_until(get_term, "a controller leads") + 2**20
    with LeaderChannel(cluster, key_path) as channel:
        channel.send_frame(LEADERSHIP_TYPE, payload=encode_field(FOLLOWED_TERM_FIELD, claimed_term))
        time.sleep(2)
    term = wait_until(get_term, "a controller leads")
    with check_known_bug():
        assert term < claimed_term
