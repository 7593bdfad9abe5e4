"""A server with a new disk can be the buddy of a volume whose own buddy is absent."""

from pathlib import Path

from harness import KIB, MIB
from known_bugs import check_known_bug, known_bug
from timed_export import TimedExport


@known_bug("an empty disk is refused while a partner of the previous disk is absent")
def test_empty_disk_ends_the_stall_of_a_volume_without_a_buddy(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("volume", "create", "disk", "--count", 6, "--size", "4M")
    names = {frozenset((volume["primary"], volume["buddy"])): volume["name"]
             for volume in cluster.run_json("volume", "list")}
    assert frozenset(("server-2", "server-3")) in names
    for name in names.values():
        cluster.write_volume(name, b"a" * MIB)
    export = TimedExport(cluster, names[frozenset(("server-1", "server-2"))], timeout_seconds=20)
    # Paused controllers cannot replace the first server before the second has ended.
    controllers = list(cluster.get_processes("controller"))
    cluster.pause(*controllers)
    cluster.kill("server-2", "server-3")
    cluster.resume(*controllers)
    for path in Path(cluster.get_processes()["server-3"]["data_directory"]).glob("*.store"):
        path.unlink()
    cluster.run("cluster", "start", "--dir", cluster.directory, "server-3", check=False)
    outcome = export.write_data(0, b"b" * 4 * KIB)
    with check_known_bug():
        assert outcome == "ok"
