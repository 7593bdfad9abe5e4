"""Cinder's operations in terms of the API. Each can be repeated, also after a crash.

A call can be delayed until after its repetition, and after later calls. So creations return the
API's id, which Cinder stores, and deletions act only on the object with that id.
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
IMAGE_ATTACHMENT_PREFIX = ATTACHMENT_PREFIX + "image."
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


def is_image_attachment(attachment: Json) -> bool:
    pattern = re.escape(IMAGE_ATTACHMENT_PREFIX) + "[0-9a-f-]{36}"
    return re.fullmatch(pattern, attachment["name"]) is not None


@contextlib.contextmanager
def ignore_absence() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code not in ("not_found", "name_reused"):
            raise


class Backend:
    def __init__(self, client: ApiClient) -> None:
        self._client = client

    def get_status(self) -> Json:
        return self._client.call("GET", ["status"])

    def create_volume(self, volume: VolumeSpecification) -> str:
        """Returns the volume's id, as the methods that clone do."""
        return self._put_volume(volume, {})

    def clone_snapshot(self, volume: VolumeSpecification, source_name: str,
                       snapshot_name: str) -> str:
        snapshot = self._client.call("GET", ["volumes", source_name, "snapshots", snapshot_name])
        return self._put_volume(volume, {"source": {
            "volume": source_name, "snapshot": snapshot_name, "snapshot_id": snapshot["id"]}})

    def clone_volume(self, volume: VolumeSpecification, source_name: str) -> str:
        if volume_id := self._find_clone_id(volume.name):
            return volume_id
        snapshot_name = TEMPORARY_SNAPSHOT_PREFIX + volume.name
        self.create_snapshot(source_name, snapshot_name)
        labels = {**volume.labels, COPYING_LABEL: "yes", SOURCE_LABEL: source_name}
        try:
            return self.clone_snapshot(
                VolumeSpecification(volume.name, volume.size_bytes, labels, volume.limits),
                source_name, snapshot_name)
        except ApiError as error:
            # A repeated request differs from the clone once that has lost its temporary labels.
            if error.code == "already_exists" and (volume_id := self._find_clone_id(volume.name)):
                return volume_id
            with contextlib.suppress(ApiError):
                self._try_delete_snapshot(source_name, snapshot_name)
            raise

    def delete_temporary_snapshots(self, source_name: Optional[str] = None) -> None:
        """Deletes those of up to 100 clones that have finished copying."""
        label = f"{SOURCE_LABEL}={source_name}" if source_name else f"{COPYING_LABEL}=yes"
        for clone in self._client.call("GET", ["volumes"], label=label)["volumes"]:
            labels = clone["labels"]
            del labels[COPYING_LABEL]
            if self._try_delete_snapshot(labels.pop(SOURCE_LABEL),
                                         TEMPORARY_SNAPSHOT_PREFIX + clone["name"]):
                with ignore_absence():
                    self.update_volume(clone["name"], labels=labels)

    def update_volume(self, name: str, **fields: object) -> None:
        self._client.call("PATCH", ["volumes", name], fields, id=self._get_volume(name)["id"])

    def delete_volume(self, name: str, volume_id: Optional[str] = None) -> None:
        """`volume_id` is None if no creation has returned it."""
        with ignore_absence():
            # The lists precede the check of the id, so that they are not of a later volume.
            snapshots = self._list_temporary_snapshots(name)
            attachments = self._list_own_attachments(name)
            volume = self._get_volume(name)
            if volume_id not in (None, volume["id"]):
                return
            for snapshot in snapshots:
                self.delete_snapshot(name, snapshot["name"])
            for attachment in attachments:
                self._delete_attachment(name, attachment)
            self._client.call("DELETE", ["volumes", name], id=volume["id"])
            if source_name := volume["labels"].get(SOURCE_LABEL):
                self._try_delete_snapshot(source_name, TEMPORARY_SNAPSHOT_PREFIX + name)

    def create_snapshot(self, volume_name: str, name: str) -> None:
        """At the limit of snapshots, waits until a temporary one can be deleted."""
        body = {"volume_id": self._get_volume(volume_name)["id"]}
        deadline = time.monotonic() + self._client.timeout_seconds
        while True:
            # A concurrent call can delete them all between the refusal and a later list.
            has_temporary_snapshots = bool(self._list_temporary_snapshots(volume_name))
            try:
                self._client.call("PUT", ["volumes", volume_name, "snapshots", name], body)
                return
            except ApiError as error:
                if (error.code != "limit_exceeded" or not has_temporary_snapshots or
                        time.monotonic() >= deadline):
                    raise
            time.sleep(POLL_INTERVAL_SECONDS)
            self.delete_temporary_snapshots(volume_name)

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
        roles = {entry["name"]: entry["role"] for entry in attachments}
        if name in roles:
            if roles[name] == "writer" and "successor" in roles.values():
                # The VM may run on the successor, whose first write would end this attachment.
                raise ApiError("attached", f"volume {volume_name} is still migrating from host "
                               f"{host}; delete the attachment of the host that the VM has left")
            return self._put_attachment(volume_name, name, body)
        if not is_read_only:
            body.update({"migrate_from": entry["id"] for entry in attachments
                         if entry["role"] == "writer"})
        try:
            return self._put_attachment(volume_name, name, body)
        except ApiError:
            # The attachment can exist without its socket, and Cinder ends no failed attachment.
            with contextlib.suppress(ApiError):
                self.detach_volume(volume_name, host)
            raise

    def detach_volume(self, volume_name: str, host: Optional[str],
                      attachment_id: Optional[str] = None) -> None:
        """Fences `host`, or with None every host. With `attachment_id`, it fences only that."""
        with ignore_absence():
            for attachment in self._list_own_attachments(volume_name):
                if ((host is None or attachment["name"] == make_attachment_name(host)) and
                        attachment_id in (None, attachment["id"])):
                    self._delete_attachment(volume_name, attachment)

    def delete_image_attachments(self, volume_name: str) -> None:
        """Deletes those that a crash has left. Cinder copies one image of a volume at a time."""
        with ignore_absence():
            for attachment in filter(is_image_attachment, self._list_own_attachments(volume_name)):
                self._delete_attachment(volume_name, attachment)

    @contextlib.contextmanager
    def open_export(self, volume_name: str, gateway: str, is_read_only: bool) -> Iterator[str]:
        """Yields the NBD URI of an attachment for the copy of an image."""
        self.delete_image_attachments(volume_name)
        attachment = self._put_attachment(
            volume_name, f"{IMAGE_ATTACHMENT_PREFIX}{uuid.uuid4()}",
            {"gateway": gateway, "mode": "read-only" if is_read_only else "exclusive"})
        try:
            yield attachment["uri"]
        finally:
            self._delete_attachment(volume_name, attachment)

    def _get_volume(self, name: str) -> Json:
        return self._client.call("GET", ["volumes", name])

    def _find_clone_id(self, name: str) -> Optional[str]:
        with ignore_absence():
            volume = self._get_volume(name)
            if volume["source_snapshot_id"]:
                return str(volume["id"])
        return None

    def _put_volume(self, volume: VolumeSpecification, fields: Json) -> str:
        return str(self._client.call("PUT", ["volumes", volume.name], {
            "size_bytes": volume.size_bytes, "labels": volume.labels, "limits": volume.limits,
            **fields})["id"])

    def _list_temporary_snapshots(self, volume_name: str) -> list[Json]:
        reply = self._client.call("GET", ["volumes", volume_name, "snapshots"])
        return [entry for entry in reply["snapshots"]
                if entry["name"].startswith(TEMPORARY_SNAPSHOT_PREFIX)]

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
        path = ["volumes", volume_name, "attachments", attachment["name"]]
        with ignore_absence():
            self._client.call("DELETE", path, id=attachment["id"])
