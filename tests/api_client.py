"""A client of the HTTPS API that validates every response against the OpenAPI description."""

import base64
import functools
import http.client
import json
import re
import ssl
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import jsonschema

from harness import GATEWAY_NAME, MIB, REPOSITORY

DESCRIPTION = json.loads((REPOSITORY / "src/api/openapi.json").read_text())
ERROR_STATUSES = {
    "invalid_argument": {400}, "unauthenticated": {401}, "permission_denied": {403},
    "not_found": {404}, "unknown_operation": {404}, "already_exists": {409}, "name_reused": {409},
    "attached": {409}, "limit_exceeded": {409}, "failed_precondition": {409},
    "too_large": {413, 431}, "too_many_requests": {429}, "internal": {500}, "unavailable": {503},
    "no_space": {507}}


def convert_schema(schema):
    """Returns the JSON Schema of an OpenAPI 3.0 schema. It also refuses undescribed fields."""
    if "$ref" in schema:
        return convert_schema(DESCRIPTION["components"]["schemas"][schema["$ref"].split("/")[-1]])
    converted = dict(schema)
    if schema.get("nullable"):
        converted["type"] = [schema["type"], "null"]
    for keyword in ("items", "additionalProperties"):
        if isinstance(schema.get(keyword), dict):
            converted[keyword] = convert_schema(schema[keyword])
    if "properties" in schema:
        converted["additionalProperties"] = False
        converted["properties"] = {name: convert_schema(field)
                                   for name, field in schema["properties"].items()}
    return converted


def find_operation(method, path):
    for pattern, operations in DESCRIPTION["paths"].items():
        if re.fullmatch(re.sub(r"\{\w+\}", "[^/]*", pattern), path):
            return operations.get(method.lower())
    return None


@functools.cache
def create_validator(schema_text):
    return jsonschema.Draft4Validator(convert_schema(json.loads(schema_text)))


def validate_response(method, path, status, body):
    if status >= 400:
        response = DESCRIPTION["components"]["responses"]["Error"]
        assert status in ERROR_STATUSES[body["error"]["code"]], (status, body)
    else:
        response = find_operation(method, path)["responses"][str(status)]
    assert ("content" in response) == (body is not None), (status, body)
    if body is not None:
        schema = response["content"]["application/json"]["schema"]
        create_validator(json.dumps(schema)).validate(body)


def read_token(key_path):
    return base64.b64encode(Path(key_path).read_bytes()).decode()


@dataclass
class Response:
    status: int
    body: dict | None
    headers: http.client.HTTPMessage

    @property
    def code(self):
        return self.body["error"]["code"] if self.status >= 400 else None


class Api:
    """Uses the api.json of a local cluster. Each request has its own connection."""

    def __init__(self, cluster, token=None):
        self.access = json.loads((cluster.directory / "api.json").read_text())
        self.token = self.access["token"] if token is None else token
        self.tls = ssl.create_default_context(cafile=self.access["ca_file"])
        self.tls.verify_flags |= ssl.VERIFY_X509_STRICT

    def connect(self):
        return http.client.HTTPSConnection(urlsplit(self.access["url"]).netloc, context=self.tls,
                                           timeout=60)

    def send(self, method, path, body=None, connection=None, **query):
        """`path` follows /v1. A body of bytes is sent as it is."""
        used_connection = connection or self.connect()
        used_connection.request(
            method, f"/v1{path}" + (f"?{urlencode(query, doseq=True)}" if query else ""),
            body if body is None or isinstance(body, bytes) else json.dumps(body),
            {"Authorization": f"Bearer {self.token}"})
        response = used_connection.getresponse()
        content = response.read()
        if connection is None:
            used_connection.close()
        result = Response(response.status, json.loads(content) if content else None,
                          response.headers)
        validate_response(method, f"/v1{path}", result.status, result.body)
        return result

    def call(self, method, path, body=None, **query):
        """Returns the body of a request that must succeed."""
        response = self.send(method, path, body, **query)
        assert response.status < 300, (method, path, response.body)
        return response.body

    def create_volume(self, name, size_bytes=16 * MIB, **fields):
        return self.call("PUT", f"/volumes/{name}", {"size_bytes": size_bytes, **fields})

    def attach_volume(self, volume, name, **fields):
        return self.call("PUT", f"/volumes/{volume['name']}/attachments/{name}",
                         {"volume_id": volume["id"], "gateway": GATEWAY_NAME, **fields})

    def list_names(self, **query):
        """Follows the cursors, and returns the names of each page."""
        pages = []
        while True:
            page = self.call("GET", "/volumes", **query)
            pages.append([volume["name"] for volume in page["volumes"]])
            if page["next_cursor"] is None:
                return pages
            query["cursor"] = page["next_cursor"]
