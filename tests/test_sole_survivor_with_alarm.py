"""etcd rejects every put during a NOSPACE alarm, including the marker of a truncated log."""

from etcd_members import append_raft_entries, call_member, get_member_status
from harness import wait_until
from known_bugs import check_known_bug, known_bug


@known_bug("the log of a sole survivor with an alarm does not continue as a restore")
def test_sole_survivor_with_an_alarm_continues_as_a_restore(create_cluster):
    cluster = create_cluster("--servers", 2)
    controllers = list(cluster.get_processes("controller"))
    cluster.kill(*controllers)
    alarm = {"alarm": "NOSPACE",
             "memberID": get_member_status(cluster, "etcd-3")["header"]["member_id"]}
    call_member(cluster, "etcd-3", "maintenance/alarm", action="ACTIVATE", **alarm)
    append_raft_entries(cluster, "etcd-3", 2)  # etcd can apply an entry before it has stored it.
    cluster.kill("etcd-3")
    cluster.destroy("etcd-1", "etcd-2")

    cluster.start("etcd-3", "--flag", "sole-survivor")
    call_member(cluster, "etcd-3", "maintenance/alarm", action="DEACTIVATE", **alarm)
    cluster.start(*controllers)
    wait_until(lambda: cluster.run("status", check=False).returncode == 0, "a controller leads")

    def list_finding_codes():
        return [finding["code"] for finding in cluster.get_status()["findings"]]

    wait_until(lambda: "starting" not in list_finding_codes(), "the leader has started")
    codes = list_finding_codes()
    with check_known_bug():
        assert "restore_unconfirmed" in codes
