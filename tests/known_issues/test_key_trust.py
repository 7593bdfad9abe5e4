"""A revoked server's key, and a relay without a key, have no access."""

import contextlib
import hmac
import socket
import struct
import threading

from harness import wait_until
from known_bugs import check_known_bug, known_bug
from native_client import (ADMIN_REPLY_TYPE, ROLE_NUMBERS, Channel, create_key_file, decode_fields,
                           encode_admin_request, encode_field)

HANDSHAKE_TIMEOUT_SECONDS = 5
LIST_VOLUMES_FIELD = 3


def is_handshake_accepted(process, key_path):
    """A listener closes the connection of a handshake that has not succeeded in time."""
    with contextlib.suppress(ConnectionError), Channel(process, key_path) as channel:
        channel.connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS + 1)
        with contextlib.suppress(TimeoutError):
            while True:
                channel.receive_frame()
        return True
    return False


@known_bug("a server's key has the verifier from which all secrets for servers derive")
def test_revoked_server_key_cannot_pose_as_another_key(create_cluster):
    cluster = create_cluster("--servers", 3)
    (server_key_path, *_) = cluster.directory.glob("config/**/server-1*.key")
    words = server_key_path.read_text().split()
    key = dict(zip(words[1::2], words[2::2]))
    principal = struct.pack("<QBB6x128s", 1, ROLE_NUMBERS["gateway"], True, b"unissued")
    secret = hmac.digest(bytes.fromhex(key["server-verifier"]), principal, "sha256")
    derived_key_path = cluster.directory / "derived.key"
    derived_key_path.write_text(
        f"{words[0]} name unissued role gateway self-attach yes serial 1 "
        f"cluster-key-id {key['cluster-key-id']} server-secret {secret.hex()}")
    cluster.kill("server-1")
    cluster.run("key", "revoke", key["name"])
    listener = cluster.get_processes()["server-2"]
    wait_until(lambda: not is_handshake_accepted(listener, server_key_path),
               "server-2 refuses the revoked key")
    is_accepted = is_handshake_accepted(listener, derived_key_path)
    with check_known_bug():
        assert not is_accepted


@known_bug("frames have only a checksum, which needs no key", is_intermittent=True)
def test_relay_cannot_send_requests_after_a_clients_handshake(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("confidential")
    key_path = create_key_file(cluster, "monitor", "read-only")

    def list_volumes_through_relay():
        leader = cluster.get_processes()[cluster.get_status()["control"]["leader"]]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = dict(leader, host="127.0.0.1", first_port=listener.getsockname()[1])
            client = threading.Thread(target=lambda: Channel(address, key_path).connection.close())
            client.start()
            with Relay(listener.accept()[0]) as downstream, Relay(socket.create_connection(
                    (leader["host"], leader["first_port"]), 60)) as upstream:
                for source, destination in [(downstream, upstream), (upstream, downstream),
                                            (downstream, upstream)]:
                    destination.send_frame(*source.receive_frame())
                client.join()
                upstream.connection.sendall(
                    encode_admin_request(encode_field(LIST_VOLUMES_FIELD, b"")))
                with contextlib.suppress(ConnectionError):
                    return decode_fields(upstream.receive_frame(ADMIN_REPLY_TYPE)[2])

    # A change of the leader can fail an attempt.
    has_leaked = any("confidential" in str(list_volumes_through_relay()) for _ in range(5))
    with check_known_bug():
        assert not has_leaked


class Relay(Channel):
    """One side of a relay, which has no key."""

    def __init__(self, connection):
        self.connection = connection
