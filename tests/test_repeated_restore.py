"""A restore continues one history. A temporary cluster reads the stores that it has missed."""

import pytest

from control_plane import confirm_restore, destroy_control_plane, has_finding, restore_control_plane
from harness import GATEWAY_NAME, SECTOR, wait_until
from namespaces import run_tool
from test_restore_with_outdated_store import (create_written_volume, get_store_path,
                                              list_quarantined_stores)

BEFORE_RESTORE = b"b" * len(SECTOR)
AFTER_RESTORE = b"a" * len(SECTOR)
MISSED_STORE_REMEDY = "Stores that a restore has missed"


def get_members(cluster, name):
    volume = cluster.get_volume(name)
    return volume["primary"], volume["buddy"]


def wait_until_server_is_up(cluster, name):
    wait_until(lambda: cluster.get_servers().get(name, {}).get("state") == "up", f"{name} is up")


def confirm_volume(cluster, name):
    """Step 8 of the runbook."""
    def find_decision():
        result = cluster.run("volume", "confirm", name, check=False)
        return result if result.returncode == 0 or "pass --force" in result.stderr else None

    if wait_until(find_decision, f"{name} can be confirmed").returncode != 0:
        cluster.run("volume", "confirm", name, "--force")


def read_missed_stores(create_cluster, backup, server_count, stores, name):
    """The runbook's procedure. `stores` has the files by server. Returns the first sector."""
    cluster = create_cluster("--servers", server_count, "--capacity", "256M")
    destroy_control_plane(cluster)
    cluster.kill(*cluster.get_processes("server"))
    for server, path in stores.items():
        run_tool("cp", "--sparse=always", path, get_store_path(cluster, server))
    restore_control_plane(cluster, backup)
    cluster.start(*stores)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    for server in stores:
        wait_until_server_is_up(cluster, server)
    cluster.run("control", "confirm-names", "--all")
    cluster.run("vouch")
    confirm_volume(cluster, name)
    return cluster.read_volume(name, len(SECTOR))


class OutdatedRestore:
    """A restore that has used outdated stores of both `members` of `vm`, and so missed a write."""

    def __init__(self, create_cluster, server_count):
        self.cluster = cluster = create_cluster("--servers", server_count, "--capacity", "256M")
        cluster.run("settings", "set", "is_rebalance_enabled=false")
        cluster.disable_latency_feedback()
        create_written_volume(cluster, "vm")
        cluster.wait_until_healthy()
        self.members = get_members(cluster, "vm")
        # Without them, no chance failover can change the pair.
        spares = set(cluster.get_processes("server")) - set(self.members)
        cluster.stop(*spares)
        self.backup = cluster.directory / "control.backup"
        cluster.run("control", "backup", self.backup)
        cluster.pause(*self.members)
        self.save_stores("outdated")
        cluster.resume(*self.members)
        cluster.write_volume("vm", BEFORE_RESTORE)
        self.repeat_restore(saved_version="current", started_version="outdated")
        cluster.start(*spares)
        confirm_restore(cluster)

    def get_saved_path(self, version, name):
        return self.cluster.directory / f"{version}-{name}"

    def save_stores(self, version):
        for name in self.members:
            run_tool("cp", "--sparse=always", get_store_path(self.cluster, name),
                     self.get_saved_path(version, name))

    def repeat_restore(self, saved_version, started_version):
        destroy_control_plane(self.cluster)
        self.cluster.kill(*self.members)
        self.save_stores(saved_version)
        for name in self.members:
            self.get_saved_path(started_version, name).rename(get_store_path(self.cluster, name))
        restore_control_plane(self.cluster, self.backup)
        self.cluster.start(*self.members)


@pytest.mark.parametrize("is_third_copy_complete", [False, True])
def test_both_histories_outlast_a_restore_that_mixes_them(create_cluster, is_third_copy_complete):
    restore = OutdatedRestore(create_cluster, server_count=3)
    cluster = restore.cluster
    if is_third_copy_complete:
        cluster.run("server-admin", "drain", restore.members[1])
    else:
        cluster.wait_until_healthy()
        cluster.kill(restore.members[1])
    cluster.write_volume("vm", AFTER_RESTORE)

    restore.repeat_restore(saved_version="used", started_version="current")
    wait_until(lambda: MISSED_STORE_REMEDY in cluster.run_failing("control", "confirm"),
               "the refusal names the procedure")
    cluster.kill(*restore.members)
    stores = {name: restore.get_saved_path("missed", name) for name in restore.members}
    for name, path in stores.items():
        store = get_store_path(cluster, name)
        next(store.parent.glob("*.quarantined-*"), store).rename(path)
        restore.get_saved_path("used", name).rename(store)
    destroy_control_plane(cluster)
    restore_control_plane(cluster, restore.backup)
    cluster.start(*restore.members)
    confirm_restore(cluster)
    confirm_volume(cluster, "vm")
    cluster.wait_until_healthy()
    assert not list_quarantined_stores(cluster)
    assert read_missed_stores(create_cluster, restore.backup, 3, stores, "vm") == BEFORE_RESTORE
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE
    cluster.kill(get_members(cluster, "vm")[0])
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE


def test_skipped_writes_are_kept_if_the_volume_has_left_both_outdated_stores(create_cluster):
    restore = OutdatedRestore(create_cluster, server_count=4)
    cluster = restore.cluster
    for name in restore.members:
        cluster.run("server-admin", "drain", name)
    cluster.write_volume("vm", AFTER_RESTORE)
    restore.repeat_restore(saved_version="used", started_version="current")
    confirm_restore(cluster)

    def are_both_copies_named():
        message = cluster.run("volume", "confirm", "vm", check=False).stderr
        return "diverged" in message and all(name in message for name in restore.members)

    wait_until(are_both_copies_named, "both current copies are reported as diverged")
    assert not list_quarantined_stores(cluster)
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE


def test_repeated_restore_waits_for_the_store_of_an_added_server(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)
    cluster.up("--servers", 3)
    wait_until_server_is_up(cluster, "server-3")
    destroy_control_plane(cluster)
    cluster.kill("server-3")
    (cluster.directory / "data/server-3").rename(cluster.directory / "unmounted")
    restore_control_plane(cluster, backup)
    cluster.start("server-3")
    wait_until_server_is_up(cluster, "server-3")
    destroy_control_plane(cluster)
    restore_control_plane(cluster, backup)
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    for name in cluster.get_processes("server"):
        wait_until_server_is_up(cluster, name)
    result = cluster.run("control", "confirm", check=False)
    assert result.returncode != 0
    assert "server-3" in result.stderr


@pytest.mark.parametrize("is_replaced", [False, True])
def test_one_missed_store_without_later_writes_costs_no_data(create_cluster, is_replaced):
    """The first restore has used an equal copy of it."""
    cluster = create_cluster("--servers", 3, "--capacity", "256M")
    cluster.run("settings", "set", "is_rebalance_enabled=false")
    cluster.disable_latency_feedback()
    create_written_volume(cluster, "vm")
    cluster.wait_until_healthy()
    first, second = get_members(cluster, "vm")
    (spare,) = set(cluster.get_processes("server")) - {first, second}
    cluster.stop(spare)
    backup, missed_store = cluster.directory / "control.backup", cluster.directory / "missed"
    cluster.run("control", "backup", backup)
    destroy_control_plane(cluster)
    cluster.kill(first)
    run_tool("cp", "--sparse=always", get_store_path(cluster, first), missed_store)
    restore_control_plane(cluster, backup)
    cluster.start(first, spare)
    confirm_restore(cluster)
    cluster.write_volume("vm", AFTER_RESTORE)
    if is_replaced:
        cluster.kill(first)
        cluster.write_volume("vm", AFTER_RESTORE, offset=8192)

    destroy_control_plane(cluster)
    cluster.kill(first)
    missed_store.rename(get_store_path(cluster, first))
    restore_control_plane(cluster, backup)
    cluster.start(first)

    def try_confirmation():
        options = ["--lost", first] if list_quarantined_stores(cluster) else []
        return cluster.run("control", "confirm", *options, check=False).returncode == 0

    wait_until(try_confirmation, "the second restore has checked every store")
    cluster.wait_until_healthy()
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE
    cluster.kill(get_members(cluster, "vm")[0])
    assert cluster.read_volume("vm", len(SECTOR)) == AFTER_RESTORE


def test_stores_of_two_restores_with_the_same_terms_are_not_combined(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "256M")
    servers = list(cluster.get_processes("server"))
    create_written_volume(cluster, "vm")
    backup = cluster.directory / "control.backup"
    cluster.run("control", "backup", backup)

    def stop_and_save(version):
        cluster.stop(GATEWAY_NAME, *cluster.get_processes("api"), *servers)
        destroy_control_plane(cluster)
        for name in servers:
            get_store_path(cluster, name).rename(cluster.directory / f"{version}-{name}")

    def restore_with(*versions):
        for name, version in zip(servers, versions):
            run_tool("cp", "--sparse=always", cluster.directory / f"{version}-{name}",
                     get_store_path(cluster, name))
        restore_control_plane(cluster, backup)
        cluster.start(*servers, GATEWAY_NAME)

    stop_and_save("original")
    for version, data in (("first", BEFORE_RESTORE), ("second", AFTER_RESTORE)):
        restore_with("original", "original")
        confirm_restore(cluster)
        cluster.write_volume("vm", data)
        stop_and_save(version)

    restore_with("first", "second")
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    for name in servers:
        wait_until_server_is_up(cluster, name)
    assert "continue from different restores" in cluster.run_failing("control", "confirm")
    assert "different restores" in cluster.run_failing("volume", "confirm", "vm", "--force")
    assert not list_quarantined_stores(cluster)

    stop_and_save("mixed")
    restore_with("first", "first")
    confirm_restore(cluster)
    assert cluster.read_volume("vm", len(SECTOR)) == BEFORE_RESTORE
