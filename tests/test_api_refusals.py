"""The HTTPS API's tokens, and its refusals of bad and excessive requests."""

import contextlib
import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from api_client import Api, read_token, validate_response
from harness import KIB, MIB, wait_until


def create_client(cluster, name, role):
    path = cluster.directory / f"{name}.key"
    cluster.run("key", "create", name, "--role", role, "--output", path)
    return Api(cluster, read_token(path))


def read_logs(cluster, pattern):
    return "".join(path.read_text() for path in (cluster.directory / "logs").glob(pattern))


def send_bytes(api, *records):
    """Returns the status and the error code of the response."""
    with contextlib.closing(api.connect()) as connection:
        for record in records:
            connection.send(record)
        response = http.client.HTTPResponse(connection.sock)
        response.begin()
        body = json.loads(response.read())
    validate_response("", "", response.status, body)
    return response.status, body["error"]["code"]


def test_tokens_have_their_keys_role_name_and_lifetime(cluster, create_cluster):
    nova = create_client(cluster, "nova", "orchestrator")
    monitor = create_client(cluster, "monitor", "read-only")
    volume = nova.create_volume("disk")
    attachment = nova.attach_volume(volume, "vm")
    wait_until(lambda: "admin_change key=nova" in read_logs(cluster, "controller-*.log") and
               "admin_change key=nova" in read_logs(cluster, "server-*.log"), "both are logged")
    assert monitor.call("GET", "/volumes/disk/attachments")["attachments"][0]["name"] == "vm"
    assert monitor.send("DELETE", "/volumes/disk", id=volume["id"]).code == "permission_denied"

    other_cluster = create_cluster("--no-start")
    for token in ("", "x", nova.token[:-8], Api(other_cluster).token,
                  read_token(cluster.directory / "config/cluster.key"),
                  read_token(cluster.directory / "config/gateway/gateway-1.key")):
        response = Api(cluster, token).send("GET", "/volumes")
        assert (response.code, response.headers["WWW-Authenticate"]) == (
            "unauthenticated", "Bearer")

    cluster.run("key", "revoke", "nova")
    assert nova.send("DELETE", "/volumes/disk/attachments/vm", id=attachment["id"]).status == 401
    assert nova.send("DELETE", "/volumes/disk", id=volume["id"], force="true").status == 401
    assert "revoked" in nova.send("GET", "/volumes").body["error"]["message"]
    assert monitor.list_names() == [["disk"]]

    cluster.run("key", "rotate")
    assert monitor.send("GET", "/volumes").code == "unauthenticated"
    assert Api(cluster, read_token(cluster.directory / "monitor.key")).list_names() == [["disk"]]
    assert Api(cluster).list_names() == [["disk"]]
    assert nova.token not in read_logs(cluster, "api-1.log")


@pytest.mark.shared_cluster
def test_bad_requests_name_their_fault(cluster):
    api = Api(cluster)
    for body, expected in [
            (b"", "not JSON"), (b'{"size_bytes": 1e999}', "not JSON"), (b"\xff", "not JSON"),
            (b"[" * 20000 + b"]" * 20000, "levels"), ([], "expected a JSON object"),
            ({"labels": dict.fromkeys(range(5000), "")}, "elements"),
            ({}, "size_bytes or source"), ({"size": MIB}, "unknown field 'size'"),
            ({"size_bytes": "1G"}, "size_bytes is '1G'"), ({"size_bytes": -512}, "-512"),
            ({"size_bytes": 512.5}, "512.5"), ({"size_bytes": 2**64}, "expected an integer"),
            ({"size_bytes": 0}, "512 to"), ({"size_bytes": 1000}, "multiple of 512"),
            ({"size_bytes": MIB, "labels": {"a": 1}}, "labels.a is 1"),
            ({"size_bytes": MIB, "labels": {"a": "\n"}}, "printable"),
            ({"size_bytes": MIB, "labels": {"a": "x" * 511}}, "512 bytes"),
            ({"size_bytes": MIB, "limits": {"max_bytes_per_second": 1}}, "max_bytes_per_second"),
            ({"source": {"volume": "a", "snapshot": "b"}}, "lacks the field snapshot_id")]:
        response = api.send("PUT", "/volumes/disk", body)
        assert response.code == "invalid_argument", body
        assert expected in response.body["error"]["message"]
    for query in ({"limit": 0}, {"limit": 1001}, {"limit": "x"}, {"limit": [1, 2]}, {"lmit": 1},
                  {"state": "fine"}, {"label": "tenant"}, {"cursor": b"\xff"}, {"gateway": ""}):
        assert api.send("GET", "/volumes", **query).code == "invalid_argument", query
    for path in ("/volumes/a%2Fb", "/volumes/a@b", "/volumes/%ff", "/volumes/" + "a" * 129,
                 "/volumes/", "/volumes/%zz"):
        assert api.send("GET", path).code == "invalid_argument", path
    assert api.send("DELETE", "/volumes/disk", id="0").code == "invalid_argument"
    assert api.send("GET", "/volume").code == "unknown_operation"
    assert api.send("POST", "/volumes/disk", {}).code == "unknown_operation"
    assert api.list_names() == [[]]


@pytest.mark.shared_cluster
def test_malformed_and_oversized_messages_are_refused_at_once(cluster):
    api = Api(cluster)
    start = b"PUT /v1/volumes/disk HTTP/1.1\r\nHost: api\r\n"
    assert send_bytes(api, b"\x00 garbage\r\n\r\n") == (400, "invalid_argument")
    assert send_bytes(api, start + b"X: " + b"x" * 9 * KIB) == (431, "too_large")
    assert send_bytes(api, start + b"Content-Length: 1000000000\r\n\r\n") == (413, "too_large")
    assert send_bytes(api, start + b"Transfer-Encoding: chunked\r\n\r\n20000\r\n") == (
        413, "too_large")
    assert api.send("PUT", "/volumes/disk", b" " * MIB).code == "too_large"


def test_caller_without_a_token_cannot_exceed_the_header_limit(cluster):
    api = Api(cluster)
    start = b"GET /v1/openapi.json HTTP/1.1\r\nHost: api\r\n"
    trailer = b"Transfer-Encoding: chunked\r\n\r\n0\r\nX: " + b"x" * 70_000 + b"\r\n\r\n"
    assert send_bytes(api, start + trailer) == (431, "too_large")
    # Each TLS record ends one byte after a field, which the parser can then consume.
    records = [start + b"X", *[b": " + b"x" * KIB + b"\r\nX"] * 32, b": x\r\n\r\n"]
    assert send_bytes(api, *records) == (431, "too_large")
    assert api.call("GET", "/volumes")["volumes"] == []


@pytest.mark.shared_cluster
def test_idle_connections_keep_nobody_out(cluster, exit_stack):
    api = Api(cluster)
    url = urlsplit(api.access["url"])
    for _ in range(1100):
        exit_stack.enter_context(socket.create_connection((url.hostname, url.port)))
    assert api.list_names() == [[]]


def test_each_key_has_its_own_rate_and_a_stop_answers_running_requests(create_cluster):
    cluster = create_cluster("--servers", 3, "--set", "api.requests_per_second=2")
    api = Api(cluster)
    monitor = create_client(cluster, "monitor", "read-only")
    with contextlib.closing(api.connect()) as connection:
        responses = [api.send("GET", "/volumes", connection=connection) for _ in range(50)]
    assert responses[0].status == 200
    assert {(response.code, response.headers["Retry-After"]) for response in responses} == {
        (None, None), ("too_many_requests", "1")}
    assert monitor.list_names() == [[]]

    controllers = cluster.get_processes("controller")
    cluster.pause(*controllers)
    with contextlib.closing(monitor.connect()) as connection, ThreadPoolExecutor() as executor:
        connection.request("GET", "/v1/status", None, {"Authorization": f"Bearer {monitor.token}"})
        # One thread reads all connections, so this later request follows the first.
        api.call("GET", "/openapi.json")
        stop = executor.submit(cluster.stop, "api-1")
        wait_until(lambda: "daemon_stopping" in read_logs(cluster, "api-1.log"), "the API stops")
        cluster.resume(*controllers)
        assert connection.getresponse().status == 200
        stop.result()
