"""Inspects and damages the etcd members of a local cluster."""

import base64
import contextlib
import http.client
import json
import re
import ssl
import struct
import subprocess
from pathlib import Path

from harness import wait_until

MEMBERS = ["etcd-1", "etcd-2", "etcd-3"]
CONTROLLERS = ["controller-1", "controller-2", "controller-3"]


def get_data_directory(cluster, name):
    return Path(cluster.get_processes()[name]["data_directory"])


def get_database_path(cluster, name):
    return get_data_directory(cluster, name) / "etcd/member/snap/db"


def get_launcher_child_pid(cluster, name):
    pid = cluster.get_processes()[name]["pid"]
    return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())


def get_etcd_command(cluster, name):
    """Returns the command line that the launcher of the running member has executed."""
    get_member_status(cluster, name)
    pid = cluster.get_processes()[name]["pid"]
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]


@contextlib.contextmanager
def run_without_launcher(etcd_command):
    """Runs etcd on its data directory without any check, as in a resumed virtual machine."""
    with subprocess.Popen(etcd_command) as process:
        try:
            yield
        finally:
            process.kill()


def connect_member(cluster, name):
    process = cluster.get_processes()[name]
    authority = cluster.directory / "config/tls/authority"
    context = ssl.create_default_context(cafile=f"{authority}.crt")
    context.load_cert_chain(f"{authority}.crt", f"{authority}.key")
    return contextlib.closing(http.client.HTTPSConnection(process["host"], process["first_port"],
                                                          timeout=2, context=context))


def try_call(connection, method, **request):
    """Returns the answer of etcd's JSON gateway, or None after a failure."""
    try:
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        response = connection.getresponse()
        body = response.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return None
    return json.loads(body) if response.status == 200 else None


def call_member(cluster, name, method, **request):
    with connect_member(cluster, name) as connection:
        return wait_until(lambda: try_call(connection, method, **request),
                          f"{name} answers {method}")


def encode_key(key):
    return base64.b64encode(key.encode()).decode()


def get_member_status(cluster, name):
    return call_member(cluster, name, "maintenance/status")


def read_key(cluster, name, key):
    """Returns the value in base64."""
    return call_member(cluster, name, "kv/range", key=encode_key(key))["kvs"][0]["value"]


def find_etcd_leader(cluster, names=MEMBERS):
    def is_leader(name):
        status = get_member_status(cluster, name)
        return status.get("leader") == status["header"]["member_id"]

    return wait_until(lambda: next(filter(is_leader, names), None), "etcd has a leader")


def transfer_etcd_leadership(cluster):
    leader = find_etcd_leader(cluster)
    successor = get_member_status(cluster, MEMBERS[MEMBERS.index(leader) - 1])
    with connect_member(cluster, leader) as connection:
        try_call(connection, "maintenance/transfer-leadership",
                 targetID=successor["header"]["member_id"])


def wait_for_control_leader(cluster):
    wait_until(lambda: cluster.run("settings", "set", "server_wait_seconds=900",
                                   check=False).returncode == 0, "a controller commits")


def append_records(cluster, count):
    for index in range(count):
        cluster.run("settings", "set", f"server_wait_seconds={901 + index}")


def append_raft_entries(cluster, name, count):
    """Deletes an absent key `count` times."""
    with connect_member(cluster, name) as connection:
        for _ in range(count):
            wait_until(lambda: try_call(connection, "kv/deleterange", key=encode_key("absent")),
                       "etcd commits")


def find_consistent_indexes(database):
    """Returns the offsets of the value in the current page and in free ones."""
    return [match.end() for match in re.finditer(b"consistent_index", database)]


def get_consistent_index(database):
    return max(struct.unpack_from(">Q", database, offset)[0]
               for offset in find_consistent_indexes(database))


def replace_consistent_index(database, index):
    assert find_consistent_indexes(database), "the database has no consistent_index"
    result = bytearray(database)
    for offset in find_consistent_indexes(database):
        struct.pack_into(">Q", result, offset, index)
    return result


def flip_record_bit(path, key):
    """Changes the value of `key` in place, even under a running member. Returns if it exists."""
    # The protobuf fields of etcd's KeyValue between the key and the value.
    pattern = key.encode() + rb"\x10[\x80-\xff]*.\x18[\x80-\xff]*.\x20\x01\x2a[\x80-\xff]*."
    database = path.read_bytes()
    offsets = [match.end() + 10 for match in re.finditer(pattern, database, re.DOTALL)]
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([database[offset] ^ 1]))
    return bool(offsets)


def read_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text(errors="replace")


def get_finding_messages(cluster):
    result = cluster.run("status", "--json", check=False)
    findings = json.loads(result.stdout)["findings"] if result.returncode == 0 else []
    return "\n".join(finding["message"] for finding in findings)
