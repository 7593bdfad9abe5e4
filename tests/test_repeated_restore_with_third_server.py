"""The runbook repeats a restore that has used outdated stores. Other servers saw the first one."""

import pytest

from control_plane import confirm_restore, destroy_control_plane, has_finding, restore_control_plane
from harness import SECTOR, wait_until
from namespaces import run_tool
from test_restore_with_outdated_store import (check_later_volume_returns, create_written_volume,
                                              get_store_path, list_quarantined_stores)

BEFORE_RESTORE = b"b" * len(SECTOR)
AFTER_RESTORE = b"a" * len(SECTOR)
FORCE_ADVICE = "pass --force to continue from these stores"


def save_store(cluster, name, version):
    run_tool("cp", "--sparse=always", get_store_path(cluster, name),
             cluster.directory / f"{version}-{name}")


def restore_with_stores(cluster, backup, names, version):
    for name in names:
        (cluster.directory / f"{version}-{name}").rename(get_store_path(cluster, name))
    restore_control_plane(cluster, backup)
    cluster.start(*names)


def get_members(cluster, name):
    volume = cluster.get_volume(name)
    return volume["primary"], volume["buddy"]


def confirm_volume(cluster, name):
    """Step 8 of the runbook. Returns whether the volume has returned to its earlier history."""
    def find_decision():
        assert not list_quarantined_stores(cluster)
        result = cluster.run("volume", "confirm", name, check=False)
        return result if result.returncode == 0 or "pass --force" in result.stderr else None

    result = wait_until(find_decision, f"{name} can be confirmed")
    if result.returncode != 0:
        cluster.run("volume", "confirm", name, "--force")
    return FORCE_ADVICE in result.stderr


class RepeatedRestore:
    """A cluster with the written volume `vm` on the servers `first` and `second`, and a backup."""

    def __init__(self, create_cluster, server_count=3):
        self.cluster = create_cluster("--servers", server_count, "--capacity", "256M")
        self.cluster.run("settings", "set", "is_rebalance_enabled=false")
        self.cluster.disable_latency_feedback()
        create_written_volume(self.cluster, "vm")
        self.cluster.wait_until_healthy()
        self.first, self.second = get_members(self.cluster, "vm")
        # Without them, no chance failover can change the pair.
        self.spares = sorted(set(self.cluster.get_processes("server")) - {self.first, self.second})
        self.cluster.stop(*self.spares)
        self.backup = self.cluster.directory / "control.backup"
        self.cluster.run("control", "backup", self.backup)

    def save_outdated_stores(self, *names):
        self.names = names
        self.cluster.pause(*names)
        for name in names:
            save_store(self.cluster, name, "outdated")
        self.cluster.resume(*names)

    def restore_with_equal_copy(self, name, *confirm_options):
        """Unlike an earlier copy, it cannot lack an entry that its partner has."""
        self.names = (name,)
        self.restore_with_outdated_stores(*confirm_options, saved_versions=("outdated", "current"))

    def restore_with_outdated_stores(self, *confirm_options, saved_versions=("current",)):
        destroy_control_plane(self.cluster)
        self.cluster.kill(*self.names)
        for name in self.names:
            for version in saved_versions:
                save_store(self.cluster, name, version)
        restore_with_stores(self.cluster, self.backup, self.names, "outdated")
        self.cluster.start(*self.spares)
        confirm_restore(self.cluster, *confirm_options)

    def restore_with_current_stores(self, *confirm_options):
        destroy_control_plane(self.cluster)
        self.cluster.kill(*self.names)
        restore_with_stores(self.cluster, self.backup, self.names, "current")
        wait_until(lambda: list_quarantined_stores(self.cluster) or self.cluster.run(
            "control", "confirm", *confirm_options, check=False).returncode == 0,
            "the second restore has checked every store")
        assert not list_quarantined_stores(self.cluster)

    def move_volume_off(self, name):
        self.cluster.run("server-admin", "drain", name)

    def check_recovery(self, expected_data):
        wait_until(lambda: list_quarantined_stores(self.cluster) or
                   self.cluster.get_volume("vm")["state"] == "healthy", "the volume is healthy")
        assert not list_quarantined_stores(self.cluster)
        assert self.cluster.read_volume("vm", len(SECTOR)) == expected_data
        self.cluster.kill(get_members(self.cluster, "vm")[0])
        assert self.cluster.read_volume("vm", len(SECTOR)) == expected_data


def test_repeated_restore_keeps_the_current_stores(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    servers = list(cluster.get_processes("server"))
    for index in range(4):
        create_written_volume(cluster, f"earlier-{index}")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    for name in servers:
        save_store(cluster, name, "outdated")
    create_written_volume(cluster, "later")
    members = get_members(cluster, "later")
    destroy_control_plane(cluster)
    cluster.kill(*members)
    for name in members:
        save_store(cluster, name, "current")
    restore_with_stores(cluster, backup, members, "outdated")
    # After a chance failover, the first restore detects an outdated store, and requires --lost.
    confirm_restore(cluster, "--lost", members[0], "--lost", members[1])
    wait_until(lambda: list_quarantined_stores(cluster) or
               cluster.run("status", "--wait", "1s", check=False).returncode == 0,
               "the first restore has finished")

    destroy_control_plane(cluster)
    cluster.kill(*members)
    for path in list_quarantined_stores(cluster):
        path.unlink()
    restore_with_stores(cluster, backup, members, "current")
    wait_until(lambda: list_quarantined_stores(cluster) or
               cluster.run("control", "confirm", check=False).returncode == 0,
               "the second restore has checked every store")
    assert not list_quarantined_stores(cluster)
    for index in range(4):
        confirm_volume(cluster, f"earlier-{index}")
    check_later_volume_returns(cluster)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_current_store_receives_the_writes_of_its_current_partner(create_cluster, is_replaced):
    """A replaced store is recorded with a `keep_through` beyond the end of the current log."""
    restore = RepeatedRestore(create_cluster)
    cluster = restore.cluster
    restore.restore_with_equal_copy(restore.first)
    cluster.write_volume("vm", AFTER_RESTORE)
    if is_replaced:
        cluster.kill(restore.first)
        cluster.write_volume("vm", AFTER_RESTORE, offset=8192)
    restore.restore_with_current_stores()
    restore.check_recovery(AFTER_RESTORE)


def test_current_store_supplies_the_history_that_its_partner_lacks(create_cluster):
    restore = RepeatedRestore(create_cluster)
    cluster = restore.cluster
    cluster.run("budget", "set", "--server", "0")
    cluster.destroy(restore.second)
    cluster.start(*restore.spares)
    cluster.write_volume("vm", BEFORE_RESTORE, offset=4096)
    cluster.run("server-admin", "remove", restore.second, "--force")
    cluster.run("control", "backup", restore.backup)
    restore.restore_with_equal_copy(restore.first, "--lost", restore.second)
    cluster.write_volume("vm", AFTER_RESTORE, offset=8192)
    restore.restore_with_current_stores("--lost", restore.second)
    cluster.run("budget", "set", "--server", "100MiB/s")
    cluster.start(restore.second)
    restore.check_recovery(SECTOR)
    assert cluster.read_volume("vm", len(SECTOR), offset=4096) == BEFORE_RESTORE
    assert cluster.read_volume("vm", len(SECTOR), offset=8192) == AFTER_RESTORE


@pytest.mark.parametrize("is_third_copy_complete", [False, True])
def test_only_force_gives_up_the_writes_to_outdated_stores(create_cluster, is_third_copy_complete):
    restore = RepeatedRestore(create_cluster)
    cluster = restore.cluster
    restore.save_outdated_stores(restore.first, restore.second)
    cluster.write_volume("vm", BEFORE_RESTORE)
    restore.restore_with_outdated_stores()
    if is_third_copy_complete:
        restore.move_volume_off(restore.second)
    else:
        cluster.wait_until_healthy()
        cluster.kill(restore.second)
    cluster.write_volume("vm", AFTER_RESTORE)
    restore.restore_with_current_stores()
    assert confirm_volume(cluster, "vm")
    wait_until(lambda: has_finding(cluster, "volumes_diverged"), "the third copy is reported")
    assert cluster.read_volume("vm", len(SECTOR)) == BEFORE_RESTORE
    assert restore.spares[0] in cluster.run_failing("volume", "confirm", "vm")
    cluster.run("volume", "confirm", "vm", "--force")
    restore.check_recovery(BEFORE_RESTORE)


def test_skipped_writes_are_kept_if_the_volume_has_left_both_outdated_stores(create_cluster):
    restore = RepeatedRestore(create_cluster, server_count=4)
    cluster = restore.cluster
    restore.save_outdated_stores(restore.first, restore.second)
    cluster.write_volume("vm", BEFORE_RESTORE)
    restore.restore_with_outdated_stores()
    for name in restore.names:
        restore.move_volume_off(name)
    cluster.write_volume("vm", AFTER_RESTORE)
    restore.restore_with_current_stores()

    def are_both_copies_named():
        message = cluster.run("volume", "confirm", "vm", check=False).stderr
        return "diverged" in message and all(name in message for name in restore.names)

    wait_until(are_both_copies_named, "both current copies are reported as diverged")
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE
