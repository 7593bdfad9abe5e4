"""An etcd member and its launcher's child process never outlive each other."""

import os
import select
import signal

import pytest

from etcd_members import append_raft_entries, get_launcher_child_pid
from harness import wait_until


@pytest.mark.parametrize("target, signal_name",
                         [("child", "SIGKILL"), ("member", "SIGKILL"), ("member", "SIGTERM")])
def test_member_and_child_exit_together(create_cluster, target, signal_name):
    cluster = create_cluster("--servers", 2)
    append_raft_entries(cluster, "etcd-3", 1)
    pid = cluster.get_processes()["etcd-3"]["pid"]
    child_pid = get_launcher_child_pid(cluster, "etcd-3")
    pidfds = {"member": os.pidfd_open(pid), "child": os.pidfd_open(child_pid)}
    try:
        signal.pidfd_send_signal(pidfds[target], signal.Signals[signal_name])
        for name, pidfd in pidfds.items():
            wait_until(lambda: select.select([pidfd], [], [], 0)[0], f"the {name} has exited")
    finally:
        for pidfd in pidfds.values():
            os.close(pidfd)
    cluster.start("etcd-3")
    append_raft_entries(cluster, "etcd-3", 1)
