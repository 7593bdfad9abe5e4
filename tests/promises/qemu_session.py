"""A session through QEMU's NBD client, which reconnects and resends as it does for a guest.

qemu-storage-daemon opens the volume and exports it again to the recorder's workers.
"""

import contextlib
import secrets
import subprocess
import threading
import time
import urllib.parse

from transports import NbdSession, RequestError

POLL_SECONDS = 0.01


def format_server_options(uri):
    parts = urllib.parse.urlparse(uri)
    if parts.scheme == "nbd+unix":
        return f"server.type=unix,server.path={urllib.parse.parse_qs(parts.query)['socket'][0]}"
    return f"server.type=inet,server.host={parts.hostname},server.port={parts.port or 10809}"


class RangeLock:
    """Makes overlapping writes wait for each other."""

    def __init__(self):
        self.write_ranges = []
        self.condition = threading.Condition()

    def lock_request(self, kind, offset_bytes, length_bytes):
        return (contextlib.nullcontext() if kind == "read"
                else self.lock_range(offset_bytes, offset_bytes + length_bytes))

    @contextlib.contextmanager
    def lock_range(self, start, end):
        with self.condition:
            self.condition.wait_for(lambda: all(other_end <= start or end <= other_start
                                                for other_start, other_end in self.write_ranges))
            self.write_ranges.append((start, end))
        try:
            yield
        finally:
            with self.condition:
                self.write_ranges.remove((start, end))
                self.condition.notify_all()


class QemuSession:
    """One QEMU process. Unless `is_read_only`, it fails to start on a read-only export.

    Several threads may use it at once. Overlapping writes wait for each other, because QEMU
    resends in any order, and a file system does not issue them either.
    """

    def __init__(self, uri, export_name, reconnect_seconds, is_read_only):
        socket_name = f"buddy-qemu-{secrets.token_hex(8)}"
        self.uri = f"nbd+unix:///?socket=%00{socket_name}"
        self.connections = threading.local()
        self.range_lock = RangeLock()
        self.process = subprocess.Popen(
            ["qemu-storage-daemon", "--blockdev",
             f"driver=nbd,node-name=disk,export={export_name},{format_server_options(uri)},"
             f"reconnect-delay={reconnect_seconds},discard=unmap,"
             f"read-only={'on' if is_read_only else 'off'}",
             "--nbd-server", f"addr.type=unix,addr.path={socket_name},addr.abstract=on",
             "--export",
             f"type=nbd,id=disk,node-name=disk,writable={'off' if is_read_only else 'on'}"],
            stderr=subprocess.PIPE, text=True)
        while self.process.poll() is None:
            with contextlib.suppress(RequestError):
                self.size_bytes = self.get_connection().size_bytes
                return
            time.sleep(POLL_SECONDS)
        raise RequestError("refused: " + self.process.stderr.read().strip())

    def get_connection(self):
        if not hasattr(self.connections, "session"):
            self.connections.session = NbdSession(self.uri, "disk")
        return self.connections.session

    def execute(self, kind, offset_bytes, length_bytes, data=b""):
        with self.range_lock.lock_request(kind, offset_bytes, length_bytes):
            return self.get_connection().execute(kind, offset_bytes, length_bytes, data)

    def close(self):
        self.process.terminate()
        self.process.wait()
