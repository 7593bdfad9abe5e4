"""An operator can tell what a recovery or a rollback waits for, and can end a futile wait."""

import subprocess
import time

from harness import BUDDY, SECTOR, wait_until


def test_volume_can_be_deleted_if_its_rollback_needs_lost_data(create_cluster):
    cluster = create_cluster("--servers", 4)
    cluster.run("settings", "set", "server_bytes_per_second=0")
    parent = cluster.create_volume("parent")
    cluster.write_volume("parent", SECTOR * 8)
    cluster.run("snapshot", "create", "parent@base")
    clone = cluster.run_json("volume", "clone", "parent@base", "clone")
    cluster.run("snapshot", "create", "clone@before")
    cluster.write_volume("clone", bytes(len(SECTOR) * 8))
    cluster.run("snapshot", "create", "clone@after")
    lost_servers = parent["primary"], parent["buddy"]
    assert {clone["primary"], clone["buddy"]} != set(lost_servers)
    cluster.kill(*lost_servers)
    for server in lost_servers:
        cluster.run("server-admin", "remove", server, "--force")

    command = [BUDDY, "volume", "rollback", "clone@before", "--force", "--config", cluster.config]
    with subprocess.Popen(command) as rollback:
        wait_until(lambda: rollback.poll() is not None
                   or "Rolling back" in cluster.run("volume", "show", "clone").stdout,
                   "the rollback has started or failed")
        rollback.kill()

    assert "rolled back" in cluster.run_failing("snapshot", "delete", "clone@before")
    assert "has snapshots: after;" in cluster.run_failing("volume", "delete", "clone", "--force")
    cluster.run("snapshot", "delete", "clone@after")

    def try_delete_clone():
        cluster.run("snapshot", "delete", "clone@before", check=False)
        return cluster.run("volume", "delete", "clone", "--force", check=False).returncode == 0

    wait_until(try_delete_clone, "the clone is deleted", timeout_seconds=15)


def test_hold_down_of_a_rebuild_target_is_no_lack_of_space(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("settings", "set", "server_wait_seconds=1", "hold_down_seconds=300")
    volume = cluster.create_volume("disk")
    cluster.write_volume("disk", SECTOR)
    spare, = cluster.get_servers().keys() - {volume["primary"], volume["buddy"]}
    cluster.kill(spare)
    cluster.start(spare)
    cluster.kill(volume["buddy"])

    def has_wait_ended():
        shown = cluster.get_volume("disk")
        return spare in (shown["primary"], shown["buddy"]) and not any(
            text in shown["waiting_for"] for text in ("to return", "new buddy"))

    wait_until(has_wait_ended, "the absent copy is no longer awaited")
    for _ in range(10):
        waiting_for = cluster.get_volume("disk")["waiting_for"]
        assert "space" not in waiting_for
        time.sleep(0.5)
