"""A replaced control host that still runs leaves its successor in the etcd cluster."""

import contextlib
import shutil

from harness import wait_until
from known_bugs import check_known_bug, known_bug
from test_duplicate_control_names import (list_member_identifiers, replace_duplicate_member,
                                          run_duplicate)


@known_bug("a host with an empty directory looks like a new successor", is_intermittent=True)
def test_emptied_replaced_host_keeps_the_membership_of_its_stopped_successor(create_cluster):
    cluster = create_cluster("--servers", 2)
    identifier = replace_duplicate_member(cluster)
    shutil.rmtree(cluster.directory / "data/duplicate")
    cluster.kill("etcd-1")
    with run_duplicate(cluster, "etcd-1") as log_path, contextlib.suppress(AssertionError):
        wait_until(lambda: "etcd_member_starting" in log_path.read_text(), "it has joined", 20)
    identifiers = list_member_identifiers(cluster, "etcd-2")
    with check_known_bug():
        assert identifier in identifiers
