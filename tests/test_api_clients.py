"""Clients take a VM with two disks through its life, and send each request twice."""

import json
import subprocess
import sys
import time

import nbd
import pytest

from api_client import DESCRIPTION, Api, validate_response
from duplicating_proxy import run_duplicating_proxy
from gateways import Gateway
from harness import GATEWAY_NAME, MIB, REPOSITORY, SECTOR, connect_uri, wait_until
from nbd_tools import start_tool, try_connect

sys.path.append(str(REPOSITORY / "integrations/openstack"))

from buddy_openstack.backend import Backend, VolumeSpecification  # noqa: E402
from buddy_openstack.client import ApiClient, ApiError  # noqa: E402

DISK_NAMES = ("root", "data")


def write_sector(uri, offset=0):
    with connect_uri(uri) as handle:
        handle.pwrite(SECTOR, offset)


def read_sectors(uri):
    """Returns whether each of the first two sectors has been written."""
    with connect_uri(uri) as handle:
        return [handle.pread(512, offset) == SECTOR for offset in (0, 512)]


class GeneratedClient:
    def __init__(self, process):
        self.process = process
        self.used_operations = set()

    def get_two_replies(self, operation_id, body=None, **parameters):
        self.used_operations.add(operation_id)
        replies = []
        for _ in range(2):
            print(json.dumps([operation_id, parameters, body]), file=self.process.stdin, flush=True)
            method, path, status, reply = json.loads(self.process.stdout.readline())
            assert status in (200, 201, 204), (operation_id, status, reply)
            validate_response(method, path, status, reply)
            replies.append(reply or {})
        return replies

    def call_twice(self, operation_id, body=None, **parameters):
        replies = self.get_two_replies(operation_id, body, **parameters)
        for key in ("id", "uri", "socket"):
            assert replies[0].get(key) == replies[1].get(key)
        return replies[1]


def test_generated_client_covers_the_life_of_a_vm(cluster, exit_stack):
    exit_stack.enter_context(Gateway(cluster, name="host-b"))
    client = GeneratedClient(exit_stack.enter_context(start_tool(
        "perl", REPOSITORY / "tests/generated_client.pl", cluster.directory / "api.json",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)))
    call = client.call_twice

    def attach(volume, name, gateway, **fields):
        return call("create_attachment", {"volume_id": volume["id"], "gateway": gateway, **fields},
                    volume=volume["name"], attachment=name)

    def detach(volume, attachment):
        call("delete_attachment", volume=volume["name"], attachment=attachment["name"],
             id=attachment["id"])

    def clone(snapshot, name, **fields):
        return call("create_volume", {"source": {"volume": snapshot["volume"], "snapshot": "s",
                                                 "snapshot_id": snapshot["id"]}, **fields},
                    volume=name)

    assert call("get_description") == DESCRIPTION
    assert call("get_status")["servers"]["up_server_count"] == 6
    image = call("create_volume", {"size_bytes": MIB}, volume="image")
    cluster.write_volume("image", SECTOR)
    template = call("create_snapshot", {"volume_id": image["id"]}, volume="image", snapshot="s")
    labels = {"vm": "web"}
    disks = [clone(template, "root", size_bytes=2 * MIB, labels=labels),
             call("create_volume", {"size_bytes": MIB, "labels": labels}, volume="data")]
    assert len(call("list_volumes", label=["vm=web"])["volumes"]) == 2

    sources = [attach(disk, "start", GATEWAY_NAME) for disk in disks]
    write_sector(sources[1]["uri"])
    destinations = [attach(disk, "migration", "host-b", migrate_from=source["id"])
                    for disk, source in zip(disks, sources)]
    assert len(call("list_gateways")["gateways"]) == 2
    for disk, source, destination in zip(disks, sources, destinations):
        detach(disk, source)
        assert not try_connect(source["uri"])
        assert read_sectors(destination["uri"]) == [True, False]
        call("update_volume", {"size_bytes": 4 * MIB, "limits": {"max_bytes_per_second": 9 * MIB}},
             volume=disk["name"], id=disk["id"])
        assert call("get_volume", volume=disk["name"])["size_bytes"] == 4 * MIB

    group, repeated_group = client.get_two_replies("create_snapshot_group", {"snapshots": [
        {"volume": disk["name"], "volume_id": disk["id"], "name": "s"} for disk in disks]})
    assert group == repeated_group
    snapshots = group["snapshots"]
    assert snapshots[0]["group_id"] == snapshots[1]["group_id"] != template["group_id"]
    assert snapshots == [call("get_snapshot", volume=name, snapshot="s") for name in DISK_NAMES]
    for destination in destinations:
        write_sector(destination["uri"], 512)

    # The VM's host fails. It restarts on the other one, and a second VM starts from its snapshots.
    restarts = [attach(disk, "restart", GATEWAY_NAME, replace=destination["id"])
                for disk, destination in zip(disks, destinations)]
    assert [read_sectors(restart["uri"]) for restart in restarts] == [[True, True]] * 2
    assert not any(try_connect(destination["uri"]) for destination in destinations)
    copies = [clone(snapshot, f"{snapshot['volume']}-copy") for snapshot in snapshots]
    assert [read_sectors(cluster.get_uri(f"{copy['name']}+ro")) for copy in copies] == [
        [True, False]] * 2

    # The second VM's host fails too. The fence ends its attachments, and no others.
    copy_uris = [attach(copy, "start", "host-b")["uri"] for copy in copies]
    assert all(map(try_connect, copy_uris))
    fence, repeated_fence = client.get_two_replies("fence_gateway", gateway="host-b")
    assert sorted(fence["fenced_volumes"]) == ["data-copy", "root-copy"]
    assert repeated_fence == {"fenced_volumes": [], "remaining_volumes": [], "incomplete_cells": []}
    assert not any(map(try_connect, copy_uris))

    for disk, restart in zip(disks, restarts):
        write_sector(restart["uri"])
        detach(disk, restart)
        assert call("list_attachments", volume=disk["name"])["attachments"] == []
    for volume in copies + disks + [image]:
        for snapshot in call("list_snapshots", volume=volume["name"])["snapshots"]:
            call("delete_snapshot", volume=volume["name"], snapshot="s", id=snapshot["id"])
        call("delete_volume", volume=volume["name"], id=volume["id"])
    assert call("list_volumes") == {"volumes": [], "next_cursor": None}
    assert client.used_operations == {operation["operationId"] for path in
                                      DESCRIPTION["paths"].values() for operation in path.values()}


def test_cinder_backend_repeats_each_step_and_fails_over(cluster, exit_stack):
    """tests/openstack runs the driver under Cinder itself."""
    api = Api(cluster)
    proxy_url = exit_stack.enter_context(run_duplicating_proxy(cluster)).url
    closed_url = api.access["url"].rpartition(":")[0] + ":1"
    backend = Backend(ApiClient([closed_url, proxy_url], api.access["key_file"],
                                api.access["ca_file"], timeout_seconds=60))

    def call_twice(method, *arguments):
        method(*arguments)
        return method(*arguments)

    for name in DISK_NAMES:
        call_twice(backend.create_volume, VolumeSpecification(name, MIB))
        source = call_twice(backend.attach_volume, name, "host a", GATEWAY_NAME, "nbd")
        handle = nbd.NBD()
        handle.connect_uri(source["uri"])
        handle.pwrite(SECTOR, 0)
        destination = call_twice(backend.attach_volume, name, "host_a", GATEWAY_NAME, "nbd")
        assert cluster.get_roles(name) == ["successor", "writer"]
        call_twice(backend.detach_volume, name, "host a")
        with pytest.raises(nbd.Error):
            handle.pwrite(SECTOR, 0)
        call_twice(backend.clone_volume, VolumeSpecification(f"{name}-copy", 2 * MIB), name)
        write_sector(destination["uri"], 512)
        with backend.open_export(f"{name}-copy", GATEWAY_NAME, is_read_only=True) as uri:
            assert read_sectors(uri) == [True, False]

    cluster.kill(cluster.get_status()["control"]["leader"])
    call_twice(backend.delete_volume, "root")
    wait_until(lambda: backend.delete_temporary_snapshots() or
               not cluster.run_json("snapshot", "list", "data"), "the clone's snapshot is deleted")
    assert api.call("GET", "/volumes/data-copy")["labels"] == {}

    cluster.attach_volume("data-copy", name="operator")
    for method, arguments in ((backend.attach_volume, ("host", GATEWAY_NAME, "nbd")),
                              (backend.delete_volume, ())):
        with pytest.raises(ApiError, match="^attached"):
            method("data-copy", *arguments)
    assert api.list_names() == [["data", "data-copy", "root-copy"]]


def test_paused_daemon_executes_no_change_whose_caller_has_timed_out(create_cluster):
    cluster = create_cluster("--servers", 3)
    api, daemons = Api(cluster), cluster.get_processes("api")
    volume = api.create_volume("disk", MIB)
    requests = [("PUT", "/volumes/deleted", {"size_bytes": MIB}),
                ("POST", f"/gateways/{GATEWAY_NAME}/fence", None)]
    connections = [api.connect() for _ in requests]
    for connection in connections:
        api.send("GET", "/status", connection=connection)
        connection.sock.settimeout(0.1)
    cluster.pause(*daemons)
    for (method, path, body), connection in zip(requests, connections):
        with pytest.raises(TimeoutError):
            api.send(method, path, body, connection)
        connection.close()

    cluster.create_volume("deleted")
    cluster.run("volume", "delete", "deleted")
    cluster.run("volume", "fence", "--gateway", GATEWAY_NAME)
    cluster.attach_volume("disk")
    cluster.resume(*daemons)
    time.sleep(2)  # Both requests would take milliseconds.
    assert api.list_names() == [[volume["name"]]]
    assert len(cluster.get_attachments("disk")) == 1


def test_repeated_attach_at_a_stopped_gateway_is_not_reported_as_absent(create_cluster):
    cluster = create_cluster("--servers", 3)
    api = Api(cluster)
    body = {"volume_id": api.create_volume("disk")["id"], "gateway": GATEWAY_NAME}
    api.call("PUT", "/volumes/disk/attachments/vm", body)
    cluster.stop(GATEWAY_NAME)
    for name in cluster.get_processes("controller"):
        cluster.stop(name)
        cluster.start(name)
    response = api.send("PUT", "/volumes/disk/attachments/vm", body)
    assert response.status == 503, response.body
    body["gateway"] = "misspelled"
    assert api.send("PUT", "/volumes/disk/attachments/other", body).status == 404


def test_api_lists_a_volume_with_the_name_of_an_import(create_cluster):
    cluster = create_cluster("--servers", 3)
    api = Api(cluster)
    name = f"imported-{int(api.create_volume('disk')['id']) + 1}"
    response = api.send("PUT", f"/volumes/{name}", {"size_bytes": MIB})
    assert response.status in (201, 400), response.body
    (names,) = api.list_names()
    assert (name in names) == (response.status == 201)
