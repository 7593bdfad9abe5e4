"""The operations of the HTTPS API, also when their requests are repeated or delayed."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from api_client import DESCRIPTION, ERROR_STATUSES, Api
from harness import GATEWAY_NAME, MIB, SECTOR, connect_uri, wait_until
from vhost_user import READ, STATUS_OK, WRITE, FrontEnd


@pytest.fixture
def api(cluster):
    return Api(cluster)


def get_roles(api, volume_name="disk"):
    return {entry["name"]: entry["role"]
            for entry in api.call("GET", f"/volumes/{volume_name}/attachments")["attachments"]}


def make_source(snapshot):
    return {"volume": snapshot["volume"], "snapshot": snapshot["name"],
            "snapshot_id": snapshot["id"]}


def delete_snapshot(api, snapshot):
    """Waits for the snapshot's clones to copy it."""
    path = f"/volumes/{snapshot['volume']}/snapshots/{snapshot['name']}"
    wait_until(lambda: api.send("DELETE", path, id=snapshot["id"]).status == 204,
               "the snapshot is deleted")


@pytest.mark.shared_cluster
def test_description_and_status(cluster, api):
    assert Api(cluster, token="").call("GET", "/openapi.json") == DESCRIPTION
    error = DESCRIPTION["components"]["schemas"]["Error"]["properties"]["error"]
    assert set(error["properties"]["code"]["enum"]) == set(ERROR_STATUSES)
    api.create_volume("disk")
    status = api.call("GET", "/status")
    assert sum(status["volumes"].values()) == 1
    assert status["servers"]["reserved_bytes"] >= 32 * MIB
    assert [zone["server_count"] for zone in status["zones"].values()] == [2, 2, 2]
    assert {"name": GATEWAY_NAME, "is_up": True} in api.call("GET", "/gateways")["gateways"]


@pytest.mark.shared_cluster
def test_creation_is_idempotent_only_for_an_equal_volume(cluster, api):
    body = {"size_bytes": MIB, "labels": {"tenant": "a b", "vm": ""},
            "limits": {"max_operations_per_second": 100}, "preferred_zone": "zone-2"}
    created = api.send("PUT", "/volumes/disk", body)
    repeated = api.send("PUT", "/volumes/disk", body)
    assert (created.status, repeated.status) == (201, 200)
    assert created.body["id"] == repeated.body["id"] == str(cluster.get_volume("disk")["id"])
    assert created.body["labels"] == body["labels"]
    assert cluster.get_volume("disk")["labels"] == ["tenant=a b", "vm="]
    assert api.list_names(label="tenant=a b") == [["disk"]]
    for field, value in {"size_bytes": 2 * MIB, "labels": {}, "limits": {},
                         "preferred_zone": "zone-1"}.items():
        refusal = api.send("PUT", "/volumes/disk", {**body, field: value})
        assert refusal.code == "already_exists" and field in refusal.body["error"]["message"]
    assert api.send("PUT", "/volumes/large", {"size_bytes": 2**44}).code == "no_space"
    assert api.send("GET", "/volumes/large").code == "not_found"


@pytest.mark.shared_cluster
def test_update_changes_only_the_given_fields(cluster, api):
    volume = api.create_volume("disk", labels={"a": "1"}, limits={"max_bytes_per_second": MIB})
    update = {"size_bytes": 32 * MIB, "limits": {"max_operations_per_second": 50}}
    for body in (update, update, {"labels": {"b": "2"}, "reconnect": True}):
        changed = api.call("PATCH", "/volumes/disk", body, id=volume["id"])
    assert (changed["size_bytes"], changed["labels"], changed["limits"]) == (
        32 * MIB, {"b": "2"}, {"max_operations_per_second": 50, "max_bytes_per_second": MIB})
    for body in ({"size_bytes": MIB}, {"size_bytes": 64 * MIB, "labels": {"a=": "1"}}):
        assert api.send("PATCH", "/volumes/disk", body, id=volume["id"]).code == "invalid_argument"
    assert cluster.get_volume("disk")["size_bytes"] == 32 * MIB
    assert cluster.run_json("volume", "label", "disk", "z=1", "c=2")["labels"] == ["c=2", "z=1"]
    assert "twice" in cluster.run_failing("volume", "label", "disk", "a=1", "a=2")
    cluster.run("volume", "label", "disk", "--clear")
    assert api.call("GET", "/volumes/disk")["labels"] == {}


@pytest.mark.shared_cluster
def test_lists_have_cursors_and_filters(cluster, api):
    cluster.run("volume", "create", "a", "--count", 5, "--size", "1M", "--label", "tenant=x")
    volume = api.create_volume("b", labels={"tenant": "x", "vm": "1"})
    api.create_volume("c", labels={"tenant": "xy"})
    assert api.list_names(limit=3) == [["a0", "a1", "a2"], ["a3", "a4", "b"], ["c"]]
    assert api.list_names(limit=7) == [["a0", "a1", "a2", "a3", "a4", "b", "c"]]
    assert api.list_names(label="tenant=x", limit=4) == [["a0", "a1", "a2", "a3"], ["a4", "b"]]
    assert api.list_names(label=["vm=1", "tenant=x"]) == [["b"]]
    assert api.list_names(name_contains="A3") == [["a3"]]
    assert api.list_names(state="unavailable") == [[]]
    assert "b" in api.list_names(server=volume["primary"])[0]
    assert [entry["name"] for entry in cluster.run_json("volume", "list", "--label", "vm=1")] == [
        "b"]
    api.attach_volume(volume, "vm")
    wait_until(lambda: [entry["name"] for entry in api.send(
        "GET", "/volumes", gateway=GATEWAY_NAME).body.get("volumes", [])] == ["b"],
        "the primary reports the attachment")
    api.create_volume("d")
    assert api.list_names(gateway=GATEWAY_NAME) == [["b"]], "a new volume needs no report"


@pytest.mark.shared_cluster
def test_delayed_requests_do_not_reach_a_later_volume(api):
    old = api.create_volume("disk")
    attachment = api.attach_volume(old, "vm")
    snapshot = api.call("PUT", "/volumes/disk/snapshots/s", {"volume_id": old["id"]})
    delete_snapshot(api, snapshot)
    assert api.send("DELETE", "/volumes/disk", id=old["id"]).code == "attached"
    for _ in range(2):
        api.call("DELETE", "/volumes/disk", id=old["id"], force="true")

    new = api.create_volume("disk")
    api.attach_volume(new, "vm")
    api.call("PUT", "/volumes/disk/snapshots/s", {"volume_id": new["id"]})
    for method, path, body, query in [
            ("DELETE", "disk", None, {"id": old["id"]}),
            ("DELETE", "disk", None, {"id": old["id"], "force": "true"}),
            ("PATCH", "disk", {"size_bytes": 32 * MIB}, {"id": old["id"]}),
            ("PUT", "disk/snapshots/t", {"volume_id": old["id"]}, {}),
            ("PUT", "disk/snapshots/s", {"volume_id": old["id"]}, {}),
            ("DELETE", "disk/snapshots/s", None, {"id": snapshot["id"]}),
            ("PUT", "clone", {"source": make_source(snapshot)}, {}),
            ("PUT", "disk/attachments/vm", {"volume_id": old["id"]}, {}),
            ("DELETE", "disk/attachments/vm", None, {"id": attachment["id"]})]:
        assert api.send(method, f"/volumes/{path}", body, **query).code == "name_reused", path
    assert api.send("DELETE", "/volumes/disk").code == "invalid_argument"
    assert api.call("GET", "/volumes/disk")["size_bytes"] == new["size_bytes"]
    assert len(api.call("GET", "/volumes/disk/snapshots")["snapshots"]) == 1
    assert get_roles(api) == {"vm": "writer"}
    assert api.list_names() == [["disk"]]


@pytest.mark.shared_cluster
def test_delayed_requests_do_not_reach_a_later_attachment(api):
    volume = api.create_volume("disk")
    old = api.attach_volume(volume, "vm")
    new = api.attach_volume(volume, "vm", replace=old["id"])
    assert new["id"] != old["id"] and new["uri"] != old["uri"]
    assert api.attach_volume(volume, "vm", replace=old["id"]) == new
    assert api.send("DELETE", "/volumes/disk/attachments/vm", id=old["id"]).code == "name_reused"
    for field, code in {"replace": "attached", "migrate_from": "not_found"}.items():
        body = {"volume_id": volume["id"], "gateway": GATEWAY_NAME, field: old["id"]}
        assert api.send("PUT", "/volumes/disk/attachments/other", body).code == code
    assert api.send("DELETE", "/volumes/disk/attachments/mv", id=new["id"]).status == 400
    assert get_roles(api) == {"vm": "writer"}
    # The table remembers only a few ended names, and the id needs none.
    api.call("DELETE", "/volumes/disk/attachments/vm", id=new["id"])
    for index in range(5):
        reader = api.attach_volume(volume, f"reader{index}", mode="read-only")
        assert reader["role"] == "reader"
        api.call("DELETE", f"/volumes/disk/attachments/{reader['name']}", id=reader["id"])
    api.call("DELETE", "/volumes/disk/attachments/vm", id=new["id"])


def test_clone_is_idempotent_after_its_snapshot_is_gone(cluster, api):
    volume = api.create_volume("disk")
    cluster.write_volume("disk", SECTOR)
    old = api.call("PUT", "/volumes/disk/snapshots/s", {"volume_id": volume["id"]})
    body = {"source": make_source(old), "limits": {"max_operations_per_second": 1000}}
    created = api.send("PUT", "/volumes/clone", body)
    assert (created.status, created.body["source_snapshot_id"]) == (201, old["id"])
    assert created.body["limits"]["max_operations_per_second"] == 1000
    delete_snapshot(api, old)
    assert api.send("GET", "/volumes/disk/snapshots/s").code == "not_found"
    assert api.send("PUT", "/volumes/clone", body).status == 200
    assert cluster.read_volume("clone", 512) == SECTOR

    new = api.call("PUT", "/volumes/disk/snapshots/s", {"volume_id": volume["id"]})
    assert api.send("DELETE", "/volumes/disk/snapshots/s", id=old["id"]).code == "name_reused"
    assert api.send("PUT", "/volumes/other", body).code == "name_reused"
    assert api.send("PUT", "/volumes/clone",
                    {**body, "source": make_source(new)}).code == "already_exists"
    assert api.call("GET", "/volumes/disk/snapshots/s") == new


@pytest.mark.shared_cluster
def test_migration_and_its_cancellation(api):
    volume = api.create_volume("disk")
    source = api.attach_volume(volume, "a")
    failed = api.attach_volume(volume, "b", migrate_from=source["id"])
    api.call("DELETE", "/volumes/disk/attachments/b", id=failed["id"], if_successor="true")
    destination = api.attach_volume(volume, "b", migrate_from=source["id"], transport="vhost-user")
    assert get_roles(api) == {"a": "writer", "b": "successor"}
    handle = nbd.NBD()
    handle.connect_uri(source["uri"])
    handle.pwrite(SECTOR, 0)
    with FrontEnd(destination["socket"]) as front_end:
        read = front_end.submit(READ, output_bytes=512)
        assert front_end.wait_for_result(read) == (STATUS_OK, SECTOR)
        assert front_end.wait_for_result(front_end.submit(WRITE, 512, SECTOR)) == (STATUS_OK, b"")
    with pytest.raises(nbd.Error):
        handle.pwrite(SECTOR, 0)
    assert api.send("DELETE", "/volumes/disk/attachments/b", id=destination["id"],
                    if_successor="true").code == "failed_precondition"
    repeated = api.attach_volume(volume, "b", migrate_from=source["id"], transport="vhost-user")
    assert (repeated["socket"], repeated["role"]) == (destination["socket"], "writer")


@pytest.mark.shared_cluster
def test_concurrent_duplicates_all_succeed(api):
    def send_duplicates(method, path, body=None, **query):
        with ThreadPoolExecutor(4) as executor:
            responses = list(executor.map(
                lambda _: api.send(method, f"/volumes/{path}", body, **query), range(4)))
        assert [response.code for response in responses] == [None] * 4, responses
        assert [response.status for response in responses].count(201) <= 1
        assert len({(response.body or {}).get("id") for response in responses}) == 1
        return responses[0].body

    for _ in range(3):
        volume = send_duplicates("PUT", "disk", {"size_bytes": MIB})
        send_duplicates("PATCH", "disk", {"size_bytes": 2 * MIB, "labels": {"a": "b"},
                                          "limits": {"max_bytes_per_second": MIB}}, id=volume["id"])
        attachment = send_duplicates("PUT", "disk/attachments/vm",
                                     {"volume_id": volume["id"], "gateway": GATEWAY_NAME})
        snapshot = send_duplicates("PUT", "disk/snapshots/s", {"volume_id": volume["id"]})
        send_duplicates("DELETE", "disk/snapshots/s", id=snapshot["id"])
        send_duplicates("DELETE", "disk/attachments/vm", id=attachment["id"])
        send_duplicates("DELETE", "disk", id=volume["id"])


def test_clones_of_a_template_spread_over_cells(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    api = Api(cluster)
    volume = api.create_volume("image", MIB)
    cluster.write_volume("image", SECTOR)
    snapshot = api.call("PUT", "/volumes/image/snapshots/s", {"volume_id": volume["id"]})
    body = {"source": make_source(snapshot), "labels": {"vm": "web"}}
    clones = []

    def add_clone():
        path = f"/volumes/clone{len(clones)}"
        created, repeated = api.send("PUT", path, body), api.send("PUT", path, body)
        assert (created.status, repeated.status) == (201, 200), (created.body, repeated.body)
        clones.append(created.body)
        return sum(clone["cell"] != volume["cell"] for clone in clones) == 8

    wait_until(add_clone, "the other cell has clones of its import")
    assert {clone["source_snapshot_id"] for clone in clones} == {snapshot["id"]}
    assert cluster.read_volume(clones[-1]["name"], 512) == SECTOR
    assert sum(map(len, api.list_names(limit=7))) == len(clones) + 1
    body["source"]["snapshot_id"] = f"{volume['id']}-0"
    assert api.send("PUT", "/volumes/other", body).code == "name_reused"


def test_cells_and_the_loss_of_leaders(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    api = Api(cluster)
    for cell in range(2):
        cluster.run("volume", "create", f"cell{cell}-", "--count", 3, "--size", "1M",
                    "--cell", cell, "--label", f"cell={cell}")
    assert api.list_names(limit=4) == [["cell0-0", "cell0-1", "cell0-2", "cell1-0"],
                                       ["cell1-1", "cell1-2"]]
    volume = api.call("GET", "/volumes/cell1-0")
    assert int(volume["id"]) > 2**53 and volume["cell"] == 1

    cluster.kill(*(cell["leader"] for cell in cluster.get_status()["cells"]), "api-1")
    cluster.start("api-1")
    deadline = time.monotonic() + 60
    while (response := api.send("PUT", "/volumes/cell1-0/attachments/vm",
                                {"volume_id": volume["id"]})).status != 200:
        assert response.code == "unavailable" and time.monotonic() < deadline
    with connect_uri(response.body["uri"]) as handle:
        handle.pwrite(SECTOR, 0)
    assert api.list_names(label="cell=1") == [["cell1-0", "cell1-1", "cell1-2"]]

    cluster.kill(*cluster.get_control_names(1))
    assert api.send("GET", "/volumes").code == "unavailable"
    assert api.send("DELETE", "/volumes/cell1-0", id=volume["id"]).code == "unavailable"
    assert api.list_names(cell=0) == [["cell0-0", "cell0-1", "cell0-2"]]
    assert api.call("GET", "/status")["silent_cells"] == [1]
    assert api.create_volume("new")["cell"] == 0


@pytest.mark.shared_cluster
def test_concurrent_vhost_user_attaches_with_one_key_succeed(cluster, api):
    volumes = [api.create_volume(f"disk{index}") for index in range(8)]

    def attach_volume(volume):
        return api.send("PUT", f"/volumes/{volume['name']}/attachments/vm", {
            "volume_id": volume["id"], "gateway": GATEWAY_NAME, "transport": "vhost-user"}).status

    with ThreadPoolExecutor(len(volumes)) as pool:
        assert set(pool.map(attach_volume, volumes)) == {200}
