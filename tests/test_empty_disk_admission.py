"""A server with a new disk can be the buddy of a volume whose own buddy is absent."""

import pytest

from harness import KIB, MIB, wait_until
from timed_export import TimedExport

OLD_DATA = b"a" * MIB
NEW_DATA = b"b" * 4 * KIB


def list_finding_codes(cluster):
    return [finding["code"] for finding in cluster.get_status()["findings"]]


@pytest.mark.parametrize("is_store_put_back", [True, False])
def test_empty_disk_ends_the_stall_of_a_volume_without_a_buddy(create_cluster, is_store_put_back):
    cluster = create_cluster("--servers", 3)
    cluster.run("volume", "create", "disk", "--count", 6, "--size", "4M")
    names = {frozenset((volume["primary"], volume["buddy"])): volume["name"]
             for volume in cluster.run_json("volume", "list")}
    assert frozenset(("server-2", "server-3")) in names
    for name in names.values():
        cluster.write_volume(name, OLD_DATA)
    waiting_name = names[frozenset(("server-1", "server-2"))]
    export = TimedExport(cluster, waiting_name, timeout_seconds=20)
    cluster.wait_until_healthy()
    # Paused controllers cannot replace the first server before the second has ended.
    controllers = list(cluster.get_processes("controller"))
    cluster.pause(*controllers)
    cluster.kill("server-2", "server-3")
    cluster.resume(*controllers)
    store_path = cluster.directory / "data" / "server-3" / "loop-0.store"
    saved_path = store_path.rename(cluster.directory / "saved.store")
    cluster.run("cluster", "start", "--dir", cluster.directory, "server-3", check=False)
    assert export.write_data(0, NEW_DATA) == "ok"
    wait_until(lambda: cluster.get_servers()["server-3"]["state"] == "up"
               and "previous_disk_needed" in list_finding_codes(cluster),
               "the server is up, and its previous disk is reported")

    if is_store_put_back:
        cluster.kill("server-3")
        saved_path.replace(store_path)
        cluster.start("server-2", "server-3")
    else:
        cluster.start("server-2")
        wait_until(lambda: "restarted_servers_wait" in list_finding_codes(cluster),
                   "the restarted partner of the previous disk waits")
        cluster.run("vouch")
    for name in names.values():
        prefix = NEW_DATA if name == waiting_name else b""
        assert cluster.read_volume(name, MIB) == prefix + OLD_DATA[len(prefix):]
    wait_until(lambda: "previous_disk_needed" not in list_finding_codes(cluster),
               "the unused disk is given up")
