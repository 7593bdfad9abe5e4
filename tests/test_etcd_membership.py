"""`status` tells whether the control plane survives the loss of one more etcd member."""

from etcd_members import call_member, get_finding_messages
from harness import wait_until


def test_status_reports_a_vote_that_is_not_configured(create_cluster):
    cluster = create_cluster("--servers", 2)
    # A deleted [[controller]] entry leaves the same: a member of etcd that nothing runs.
    process = cluster.get_processes()["etcd-1"]
    metrics_url = f"https://{process['host']}:{process['first_port'] + 2}"
    identifier = call_member(cluster, "etcd-1", "cluster/member/add",
                             peerURLs=[metrics_url])["member"]["ID"]
    wait_until(lambda: f"member remove {int(identifier):x}" in get_finding_messages(cluster),
               "status names the member and the remedy")
    assert cluster.run("status", "--wait", "1s", check=False).returncode == 1
    call_member(cluster, "etcd-1", "cluster/member/remove", ID=identifier)
    wait_until(lambda: "etcd" not in get_finding_messages(cluster), "the finding has ended")


def test_status_waits_for_every_etcd_member(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.kill("etcd-2")
    wait_until(lambda: "etcd-2" in get_finding_messages(cluster), "the member is reported")
    wait_until(lambda: "unhealthy etcd members (etcd-2)" in
               cluster.run("status", "--wait", "1s", check=False).stderr, "the wait fails")
    cluster.start("etcd-2")
    cluster.wait_until_healthy()
