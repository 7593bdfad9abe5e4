"""A key causes no effect that its role does not permit."""

import contextlib
import os
import re
import signal
import threading
import time

from control_plane import confirm_restore, restore_control_plane
from harness import GATEWAY_NAME, SECTOR, run_buddy, wait_until
from native_client import (ADMIN_REPLY_TYPE, ADMIN_REQUEST_TYPE, LEADERSHIP_TYPE,
                           PROCESS_REPORT_TYPE, ROUTE_REQUEST_TYPE, TICKET_FIELD, Channel,
                           LeaderChannel, create_key_file, decode_fields, encode_admin_request,
                           encode_field, encode_fixed64)
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport

RECENT_REQUEST_COUNT = 4096  # The leader remembers this many changes.
LIST_GUESTS_FIELD = 152
SHOW_VOLUME_FIELD = 4


def test_changes_succeed_after_a_forged_ticket(create_cluster):
    cluster = create_cluster("--servers", 2)
    key_path = create_key_file(cluster, "nova", "orchestrator")
    set_labels = encode_field(220, encode_field(1, "absent"))

    def send_changes():
        with contextlib.suppress(ConnectionError), LeaderChannel(cluster, key_path) as channel:
            channel.call_batch([set_labels + encode_field(TICKET_FIELD,
                                                          encode_field(1, 2**64 - 1))])
            for _ in range(RECENT_REQUEST_COUNT // 512):
                channel.call_batch([set_labels + encode_field(TICKET_FIELD, reply[TICKET_FIELD])
                                    for reply in channel.call_batch([set_labels] * 512)])
            return True

    wait_until(send_changes, "one leader has answered all changes")
    result = cluster.run("key", "revoke", "nova", check=False)
    assert result.returncode == 0, result.stderr


def test_list_requests_delay_no_failover(create_cluster):
    cluster = create_cluster("--servers", 3)
    key_path = create_key_file(cluster, "monitor", "read-only")
    cluster.run("volume", "create", "idle", "--count", 5000, "--size", "4K")
    primary = cluster.create_volume("disk")["primary"]
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    export.handle.pwrite(SECTOR, 0)
    cluster.wait_until_healthy()
    requests = b"".join(encode_admin_request(encode_field(3, b"")) for _ in range(12_000))

    def send_requests_once_leading(controller):
        with contextlib.suppress(OSError), Channel(controller, key_path) as channel:
            while not decode_fields(channel.receive_frame(LEADERSHIP_TYPE)[2]).get(1):
                pass
            channel.connection.sendall(requests)
            while True:
                channel.receive_frame()

    controllers = cluster.get_processes("controller")
    for controller in controllers.values():
        threading.Thread(target=send_requests_once_leading, args=(controller,), daemon=True).start()
    time.sleep(3)  # Each standby takes over from a blocked leader.
    cluster.kill(primary)
    outcome = export.write_data(0, SECTOR)
    cluster.kill(*controllers)
    assert outcome == "ok"


def test_revoked_key_cannot_vouch_for_etcd_members(create_cluster):
    cluster = create_cluster("--servers", 2)
    key_path = create_key_file(cluster, "former", "administrator")
    config = key_path.with_suffix(".toml")
    config.write_text(re.sub("key_file = .*", f'key_file = "{key_path}"',
                             cluster.config.read_text()))
    cluster.run("key", "revoke", "former")
    names = ["etcd-1", "etcd-2", "controller-1", "controller-2"]
    cluster.kill(*names, "etcd-3", "controller-3")
    cluster.start(*names)
    wait_until(lambda: "buddy vouch" in cluster.run("status", check=False).stderr,
               "the etcd members wait for a vouch")
    run_buddy("vouch", config=config, check=False)
    has_leader = cluster.run("volume", "list", check=False).returncode == 0
    assert not has_leader


class UnattachedGateway:
    """Has a gateway's key and no attachment, but subscribes to `volume_id` and answers for it."""

    def __init__(self, cluster, volume_id):
        self.cluster, self.volume_id = cluster, volume_id
        self.key_path = create_key_file(cluster, "host-b", "gateway")
        self.received_names = set()
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.reconnect_until_stopped)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.thread.join()

    def reconnect_until_stopped(self):
        while not self.stop_event.wait(0.1):
            with contextlib.suppress(OSError), LeaderChannel(self.cluster,
                                                             self.key_path) as channel:
                self.serve_leader(channel)

    def serve_leader(self, channel):
        report = encode_field(1, encode_field(1, "gateway") + encode_field(2, "host-b")
                              + encode_field(4, "0.4.0"))
        guest = encode_field(1, "disk") + encode_field(2, "invented") + encode_field(3, "host-c")
        channel.send_frame(ROUTE_REQUEST_TYPE, payload=encode_field(2, self.volume_id))
        channel.connection.settimeout(0.2)
        while not self.stop_event.is_set():
            channel.send_frame(PROCESS_REPORT_TYPE, payload=report)
            # RouteRequest.stalled_volumes
            channel.send_frame(ROUTE_REQUEST_TYPE, payload=encode_field(30, self.volume_id))
            with contextlib.suppress(TimeoutError):
                request = decode_fields(channel.receive_frame(ADMIN_REQUEST_TYPE)[2])
                self.received_names.add(decode_fields(request[LIST_GUESTS_FIELD])[1])
                channel.send_frame(ADMIN_REPLY_TYPE, payload=encode_fixed64(1, request[1])
                                   + encode_field(LIST_GUESTS_FIELD, encode_field(1, guest)))


def test_unattached_gateway_neither_learns_nor_changes_a_volumes_status(create_cluster):
    cluster = create_cluster("--servers", 2)
    volume_id = cluster.create_volume("disk")["id"]
    guests, states = set(), set()
    with cluster.connect("disk") as handle, UnattachedGateway(cluster, volume_id) as gateway:
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            handle.pwrite(SECTOR, 0)
            volume = cluster.get_volume("disk")
            guests |= {guest["attachment"] for guest in volume["guests"] or []}
            states.add(volume["state"])
            time.sleep(0.2)
    assert (gateway.received_names, guests - {"test"}, states & {"unavailable"}) == (
        set(), set(), set())


def test_controllers_return_the_revocations_that_a_restore_has_removed(create_cluster):
    cluster = create_cluster("--servers", 2)
    backup = cluster.directory / "backup"
    create_key_file(cluster, "nova", "orchestrator")
    cluster.run("control", "backup", backup)
    cluster.run("key", "revoke", "nova")
    servers = cluster.get_processes("server")
    cluster.stop(*servers)
    cluster.stop(*cluster.get_processes("controller"))
    cluster.destroy(*cluster.get_processes("etcd"))
    restore_control_plane(cluster, backup)
    cluster.start(*servers)
    confirm_restore(cluster)
    states = {key["name"]: key["state"] for key in cluster.run_json("key", "list")}
    assert states["nova"] == "revoked"


def test_relayed_requests_of_one_key_are_bounded_over_its_connections(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    key_path = create_key_file(cluster, "monitor", "read-only")
    list_guests = encode_field(LIST_GUESTS_FIELD, encode_field(1, "disk"))
    gateway_pid = cluster.get_processes()[GATEWAY_NAME]["pid"]
    with (cluster.connect("disk"), LeaderChannel(cluster, key_path) as first,
          LeaderChannel(cluster, key_path) as second):
        os.kill(gateway_pid, signal.SIGSTOP)
        resumption = threading.Timer(STALL_BOUND_SECONDS, os.kill, [gateway_pid, signal.SIGCONT])
        resumption.start()
        try:
            first.connection.sendall(b"".join(encode_admin_request(list_guests)
                                              for _ in range(1024)))
            # Its reply follows the relaying of the connection's earlier requests.
            first.call_batch([encode_field(SHOW_VOLUME_FIELD, encode_field(1, "disk"))])
            assert "has not answered 1024" in str(second.call_batch([list_guests]))
        finally:
            resumption.cancel()
            os.kill(gateway_pid, signal.SIGCONT)
        wait_until(lambda: "has not answered" not in str(second.call_batch([list_guests])),
                   "the gateway has answered")
