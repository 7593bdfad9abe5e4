"""Cinder's operations in terms of the API. Each can be repeated, also after a crash.

Cinder's names contain UUIDs and are never used again, so the driver stores no ids.
"""

import contextlib
import hashlib
import re
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Optional

from buddy_openstack.client import ApiClient, ApiError, Json

# The driver replaces and detaches only attachments with this prefix.
ATTACHMENT_PREFIX = "cinder."
# Of the snapshot through which a volume is cloned. It stays until the clone has copied it.
TEMPORARY_SNAPSHOT_PREFIX = "source-of-"
# The labels of such a clone meanwhile.
COPYING_LABEL = "cinder-is-copying"
SOURCE_LABEL = "cinder-source"
POLL_INTERVAL_SECONDS = 0.5


class BusyError(Exception):
    """A clone still reads from the snapshot."""


@dataclass(frozen=True)
class VolumeSpecification:
    name: str
    size_bytes: int
    labels: dict[str, str] = field(default_factory=dict)
    limits: dict[str, int] = field(default_factory=dict)


def make_attachment_name(host: str) -> str:
    digest = hashlib.sha256(host.encode()).hexdigest()[:12]
    return f"{ATTACHMENT_PREFIX}{re.sub('[^A-Za-z0-9.-]', '_', host)[:40]}.{digest}"


@contextlib.contextmanager
def ignore_absence() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != "not_found":
            raise


class Backend:
    def __init__(self, client: ApiClient) -> None:
        self._client = client

    def get_status(self) -> Json:
        return self._client.call("GET", ["status"])

    def create_volume(self, volume: VolumeSpecification) -> None:
        self._put_volume(volume, {})

    def clone_snapshot(self, volume: VolumeSpecification, source_name: str,
                       snapshot_name: str) -> None:
        snapshot = self._client.call("GET", ["volumes", source_name, "snapshots", snapshot_name])
        self._put_volume(volume, {"source": {"volume": source_name, "snapshot": snapshot_name,
                                             "snapshot_id": snapshot["id"]}})

    def clone_volume(self, volume: VolumeSpecification, source_name: str) -> None:
        with ignore_absence():
            if self._get_volume(volume.name)["source_snapshot_id"]:
                return
        snapshot_name = TEMPORARY_SNAPSHOT_PREFIX + volume.name
        self.create_snapshot(source_name, snapshot_name)
        labels = {**volume.labels, COPYING_LABEL: "yes", SOURCE_LABEL: source_name}
        try:
            self.clone_snapshot(
                VolumeSpecification(volume.name, volume.size_bytes, labels, volume.limits),
                source_name, snapshot_name)
        except ApiError:
            with contextlib.suppress(ApiError):
                self._try_delete_snapshot(source_name, snapshot_name)
            raise

    def delete_temporary_snapshots(self) -> None:
        """Deletes those of up to 100 clones that have finished copying."""
        for clone in self._client.call("GET", ["volumes"], label=f"{COPYING_LABEL}=yes")["volumes"]:
            labels = clone["labels"]
            del labels[COPYING_LABEL]
            if self._try_delete_snapshot(labels.pop(SOURCE_LABEL),
                                         TEMPORARY_SNAPSHOT_PREFIX + clone["name"]):
                with ignore_absence():
                    self.update_volume(clone["name"], labels=labels)

    def update_volume(self, name: str, **fields: object) -> None:
        self._client.call("PATCH", ["volumes", name], fields, id=self._get_volume(name)["id"])

    def delete_volume(self, name: str) -> None:
        with ignore_absence():
            volume = self._get_volume(name)
            for snapshot in self._client.call("GET", ["volumes", name, "snapshots"])["snapshots"]:
                if snapshot["name"].startswith(TEMPORARY_SNAPSHOT_PREFIX):
                    self.delete_snapshot(name, snapshot["name"])
            self.detach_volume(name, host=None)
            self._client.call("DELETE", ["volumes", name], id=volume["id"])
            if source_name := volume["labels"].get(SOURCE_LABEL):
                self._try_delete_snapshot(source_name, TEMPORARY_SNAPSHOT_PREFIX + name)

    def create_snapshot(self, volume_name: str, name: str) -> None:
        self._client.call("PUT", ["volumes", volume_name, "snapshots", name],
                          {"volume_id": self._get_volume(volume_name)["id"]})

    def delete_snapshot(self, volume_name: str, name: str) -> None:
        """Waits for the snapshot's clones to copy it, and raises BusyError after the timeout."""
        deadline = time.monotonic() + self._client.timeout_seconds
        while not self._try_delete_snapshot(volume_name, name):
            if time.monotonic() >= deadline:
                raise BusyError(f"a clone is still copying snapshot {volume_name}@{name}")
            time.sleep(POLL_INTERVAL_SECONDS)

    def attach_volume(self, volume_name: str, host: str, gateway: str, transport: str,
                      is_read_only: bool = False) -> Json:
        """Cinder attaches a second host only for the same VM, so that is a migration."""
        name = make_attachment_name(host)
        body = {"gateway": gateway, "transport": transport,
                "mode": "read-only" if is_read_only else "exclusive"}
        attachments = self._list_own_attachments(volume_name)
        if not is_read_only and all(entry["name"] != name for entry in attachments):
            body.update({"migrate_from": entry["id"] for entry in attachments
                         if entry["role"] == "writer"})
        return self._put_attachment(volume_name, name, body)

    def detach_volume(self, volume_name: str, host: Optional[str]) -> None:
        """Fences `host`, or with None every host."""
        with ignore_absence():
            for attachment in self._list_own_attachments(volume_name):
                if host is None or attachment["name"] == make_attachment_name(host):
                    self._delete_attachment(volume_name, attachment)

    @contextlib.contextmanager
    def open_export(self, volume_name: str, gateway: str, is_read_only: bool) -> Iterator[str]:
        """Yields the NBD URI of an attachment for the copy of an image."""
        attachment = self._put_attachment(
            volume_name, f"{ATTACHMENT_PREFIX}image.{uuid.uuid4()}",
            {"gateway": gateway, "mode": "read-only" if is_read_only else "exclusive"})
        try:
            yield attachment["uri"]
        finally:
            self._delete_attachment(volume_name, attachment)

    def _get_volume(self, name: str) -> Json:
        return self._client.call("GET", ["volumes", name])

    def _put_volume(self, volume: VolumeSpecification, fields: Json) -> None:
        self._client.call("PUT", ["volumes", volume.name], {
            "size_bytes": volume.size_bytes, "labels": volume.labels, "limits": volume.limits,
            **fields})

    def _try_delete_snapshot(self, volume_name: str, name: str) -> bool:
        path = ["volumes", volume_name, "snapshots", name]
        with ignore_absence():
            snapshot = self._client.call("GET", path)
            if snapshot["dependent_clones"]:
                return False
            self._client.call("DELETE", path, id=snapshot["id"])
        return True

    def _list_own_attachments(self, volume_name: str) -> list[Json]:
        reply = self._client.call("GET", ["volumes", volume_name, "attachments"])
        return [entry for entry in reply["attachments"]
                if entry["name"].startswith(ATTACHMENT_PREFIX)]

    def _put_attachment(self, volume_name: str, name: str, fields: Json) -> Json:
        return self._client.call("PUT", ["volumes", volume_name, "attachments", name],
                                 {"volume_id": self._get_volume(volume_name)["id"], **fields})

    def _delete_attachment(self, volume_name: str, attachment: Json) -> None:
        self._client.call("DELETE", ["volumes", volume_name, "attachments", attachment["name"]],
                          id=attachment["id"])
