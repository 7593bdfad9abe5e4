"""An API request that the network delays, while its client repeats it and continues."""

import contextlib
import json

import pytest

from api_client import Api
from harness import GATEWAY_NAME, MIB
from known_bugs import check_known_bug, known_bug


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@contextlib.contextmanager
def delay_request(api, method, path, body=None):
    """Sends the request line at once, and the remainder at the end of the context."""
    content = "" if body is None else json.dumps(body)
    with contextlib.closing(api.connect()) as connection:
        connection.send(f"{method} /v1{path} HTTP/1.1\r\n".encode())
        yield
        connection.send(f"Host: localhost\r\nAuthorization: Bearer {api.token}\r\n"
                        f"Content-Length: {len(content)}\r\n\r\n{content}".encode())
        connection.sock.recv(1)


@known_bug("a fence does not say which attachments its caller has seen")
def test_late_fence_keeps_a_newer_attachment(cluster, gateway):
    api, path = Api(cluster), f"/gateways/{gateway.name}/fence"
    gateway.attach_volume()
    with delay_request(api, "POST", path):
        api.call("POST", path)
        gateway.attach_volume(name="newer")
    names = [attachment["name"] for attachment in cluster.get_attachments("disk")]
    with check_known_bug():
        assert names == ["newer"]


@known_bug("the API does not order a creation and a deletion")
def test_late_creation_does_not_recreate_a_deleted_volume(cluster):
    api, path, body = Api(cluster), "/volumes/disk", {"size_bytes": MIB}
    with delay_request(api, "PUT", path, body):
        volume = api.call("PUT", path, body)
        api.call("DELETE", path, id=volume["id"])
    response = api.send("GET", path)
    with check_known_bug():
        assert response.code == "not_found"


@known_bug("the API does not order an attach and a detach")
def test_late_attach_does_not_recreate_a_deleted_attachment(cluster):
    api, path = Api(cluster), "/volumes/disk/attachments/vm"
    volume = api.create_volume("disk")
    body = {"volume_id": volume["id"], "gateway": GATEWAY_NAME}
    with delay_request(api, "PUT", path, body):
        api.call("PUT", path, body)
        cluster.run("volume", "detach", "disk", "vm")
    attachments = cluster.get_attachments("disk")
    with check_known_bug():
        assert attachments == []
