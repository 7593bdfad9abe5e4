"""`buddy snapshot create` of several volumes, under a writer whose writes depend on each other."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import Api
from gateways import Gateway
from harness import connect_uri, wait_until

MAX_GROUP_SIZE = 64
SECTOR_BYTES = 512


@contextlib.contextmanager
def write_in_sequence(uris):
    """Writes n to volume n % len(uris) after n - 1. Yields a function that returns the last n."""
    stop_event, last_number = threading.Event(), [0]

    def write_numbers(handles):
        for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
            handles[number % len(handles)].pwrite(number.to_bytes(SECTOR_BYTES, "little"), 0)
            last_number[0] = number

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        writer = executor.submit(write_numbers,
                                 [stack.enter_context(connect_uri(uri)) for uri in uris])
        try:
            wait_until(lambda: last_number[0] >= len(uris) or writer.done(), "each has a write")
            yield lambda: last_number[0]
        finally:
            stop_event.set()
        writer.result()


def read_numbers(cluster, paths):
    return sorted(int.from_bytes(cluster.read_volume(path, SECTOR_BYTES), "little")
                  for path in paths)


def list_snapshots(cluster, names):
    return [entry["name"] for name in names for entry in cluster.get_volume(name)["snapshots"]]


def test_group_is_of_one_instant_across_cells_gateways_and_failovers(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    names = ["a", "b", "c", "d"]
    for index, name in enumerate(names):
        cluster.create_volume(name, "1M", "--cell", index % 2)
    with Gateway(cluster) as gateway:
        uris = [cluster.get_uri(cluster.attach_volume(name)) for name in names[:2]] + [
            gateway.get_uri(gateway.attach_volume(volume_name=name)) for name in names[2:]]
        victims = {3: cluster.get_volume("b")["primary"],
                   6: cluster.get_status()["control"]["leader"]}
        with write_in_sequence(uris) as get_last_number:
            for index in range(10):
                paths = [f"{name}@{index}" for name in names]
                if index in victims:
                    cluster.kill(victims[index])
                first_number = get_last_number()
                wait_until(lambda: cluster.run("snapshot", "create", *paths,
                                               check=False).returncode == 0, "the group is taken")
                last_number = get_last_number() + 1
                numbers = read_numbers(cluster, paths)
                assert numbers == list(range(numbers[0], numbers[0] + len(names)))
                assert first_number <= numbers[-1] <= last_number


@pytest.mark.shared_cluster
def test_refused_group_leaves_no_snapshot(cluster):
    cluster.run("volume", "create", "disk", "--count", 3, "--size", "1M")
    group = cluster.run_json("snapshot", "create", "disk0@a", "disk1@b")
    assert [(entry["volume"], entry["name"], entry["is_pending"]) for entry in group] == [
        ("disk0", "a", False), ("disk1", "b", False)]
    assert group[0]["group_id"] == group[1]["group_id"] != ""
    for paths, expected in [
            (["disk0@a", "disk1@b"], "already exist"), (["disk2@a", "disk0@a"], "'disk0@a'"),
            (["disk2@a", "absent@a"], "absent"), (["disk2@a", "disk2@b"], "twice"),
            (["disk2@a", "disk1"], "VOLUME@NAME"),
            ([f"disk{index}@c" for index in range(MAX_GROUP_SIZE + 1)], f"to {MAX_GROUP_SIZE}")]:
        assert expected in cluster.run_failing("snapshot", "create", *paths), paths
    assert list_snapshots(cluster, ["disk0", "disk1", "disk2"]) == ["a", "b"]


@pytest.mark.shared_cluster
def test_api_takes_one_group_for_repeated_requests(cluster):
    api = Api(cluster)
    members = [{"volume": name, "volume_id": api.create_volume(name)["id"], "name": "base"}
               for name in ("a", "b")]

    def send(snapshots):
        return api.send("POST", "/snapshot-groups", {"snapshots": snapshots})

    assert send([{**members[0], "volume_id": members[1]["volume_id"]}, members[1]]).code == (
        "name_reused")
    assert send([]).code == "invalid_argument"
    created, repeated = send(members), send(members)
    assert (created.status, repeated.status) == (201, 200) and created.body == repeated.body
    assert [snapshot["volume"] for snapshot in created.body["snapshots"]] == ["a", "b"]

    for member in members:
        api.call("PUT", f"/volumes/{member['volume']}/snapshots/single",
                 {"volume_id": member["volume_id"]})
    assert send([{**member, "name": "single"} for member in members]).code == "already_exists"
