"""An overload from thousands of volumes, each with one waiting request, ends with its cause."""

import json

from known_bugs import expensive
from queued_writer import STALL_BOUND_SECONDS


def count_requests_that_outlast_the_load(cluster, volume_count, size):
    cluster.run("volume", "create", "busy", "--count", volume_count, "--size", size)
    result = cluster.run("bench", "--json", "--prefix", "busy", "--count", volume_count,
                         "--queue-depth", 1, "--verify", "none", "--duration", 25,
                         "--completion-timeout", STALL_BOUND_SECONDS, check=False)
    return json.JSONDecoder().raw_decode(result.stdout)[0]["unfinished_count"]


@expensive
def test_requests_of_8000_volumes_end_with_the_load(create_cluster):
    assert count_requests_that_outlast_the_load(create_cluster("--servers", 3), 8000, "256K") == 0
