"""The Cinder volume driver: volume_driver = buddy_openstack.cinder_driver.BuddyDriver."""

import contextlib
import logging
import time
import uuid
from collections.abc import Iterator
from typing import Any, Optional

from cinder import context as cinder_context  # type: ignore[import]
from cinder import coordination, db, exception, objects, utils
from cinder.image import image_utils  # type: ignore[import]
from cinder.volume import configuration, driver, volume_types, volume_utils  # type: ignore[import]
from oslo_config import cfg  # type: ignore[import]

from buddy_openstack.backend import Backend, BusyError, VolumeSpecification, make_attachment_name
from buddy_openstack.client import ApiClient, ApiError, Json

LOG = logging.getLogger(__name__)
GIB = 2**30
COPY_COUNT = 2
MAX_SNAPSHOT_COUNT = 64
CONNECTOR_TIMEOUT_SECONDS = 10
CONNECTOR_POLL_INTERVAL_SECONDS = 0.1
# Cinder stores the connector after initialize_connection, and passes it to terminate_connection.
ATTACHMENT_ID_KEY = "buddy_attachment_id"
CONNECTION_ID_KEY = "buddy_connection_id"  # Tells the attachments of one host apart.
IS_TERMINATED_KEY = "buddy_is_terminated"
LIMIT_NAMES = {"total_iops_sec": "max_operations_per_second",
               "total_bytes_sec": "max_bytes_per_second"}
OPTIONS = [
    cfg.ListOpt("buddy_api_urls", default=[], help="The URLs of one or more `buddy api` daemons."),
    cfg.StrOpt("buddy_key_file", default="/etc/cinder/buddy.key",
               help="A key file with the role orchestrator."),
    cfg.StrOpt("buddy_ca_file", help="The API's certificate authority, unless the system has it."),
    cfg.StrOpt("buddy_gateway_name", default="gateway-{host}-1",
               help="The gateway on a compute host, whose name in Nova replaces {host}."),
    cfg.StrOpt("buddy_image_gateway",
               help="The gateway on the host of cinder-volume, through which it copies images."),
    cfg.StrOpt("buddy_transport", default="nbd", choices=["nbd", "vhost-user"],
               help="How guests reach the gateway. vhost-user needs shared guest memory."),
    cfg.IntOpt("buddy_timeout", default=120, min=1,
               help="Seconds for which a request is repeated, or a deletion waits for clones."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def get_limits(volume_type_id: Optional[str]) -> dict[str, int]:
    """Returns the limits of the type's QoS specification, unless only QEMU is to apply those."""
    qos = volume_type_id and volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    values = qos["specs"] if qos and qos["consumer"] != "front-end" else {}
    return {name: int(values.get(key, 0)) for key, name in LIMIT_NAMES.items()}


def make_specification(volume: Any) -> VolumeSpecification:
    if volume.encryption_key_id:
        raise exception.InvalidVolume(reason="the Buddy driver supports no encrypted volume type")
    return VolumeSpecification(volume.name, volume.size * GIB, {"project": volume.project_id},
                               get_limits(volume.volume_type_id))


def list_attachment_records(volume: Any) -> Any:
    """Reads the database, because `volume` may be older."""
    return objects.VolumeAttachmentList.get_all_by_volume_id(cinder_context.get_admin_context(),
                                                             volume.id)


def wait_for_connector(volume: Any, connection_id: str) -> None:
    """Cinder stores it directly after initialize_connection, unless that attachment has failed."""
    deadline = time.monotonic() + CONNECTOR_TIMEOUT_SECONDS
    while time.monotonic() < deadline and all(
            (record.connector or {}).get(CONNECTION_ID_KEY) != connection_id
            for record in list_attachment_records(volume)):
        time.sleep(CONNECTOR_POLL_INTERVAL_SECONDS)


def record_termination(volume: Any, connector: Json) -> bool:
    """Returns whether another of Cinder's attachments at that host still uses Buddy's.

    Cinder deletes its record only after the driver has returned, so this marks the record.
    """
    attachment_id, connection_id = map(connector.get, (ATTACHMENT_ID_KEY, CONNECTION_ID_KEY))
    # Without an id, the connector's own record cannot be told from the others.
    other_count = -1 if connection_id is None else 0
    for record in list_attachment_records(volume):
        stored = record.connector or {}
        if connection_id is not None and stored.get(CONNECTION_ID_KEY) == connection_id:
            record.connector = {**stored, IS_TERMINATED_KEY: True}
            record.save()
        elif stored.get("host") == connector["host"] and not stored.get(IS_TERMINATED_KEY):
            other_count += (attachment_id is None or
                            stored.get(ATTACHMENT_ID_KEY) in (None, attachment_id))
    return other_count > 0


def is_attachment_read_only(volume: Any, connector: Json) -> bool:
    flag = volume.admin_metadata.get("readonly")
    # Cinder takes the flag "False" for true, and then sets the mode "ro" whatever was requested.
    if flag == "False" and connector.get("mode") == "ro":
        db.volume_admin_metadata_delete(cinder_context.get_admin_context(), volume.id, "readonly")
        raise exception.InvalidVolume(reason="its cleared read-only flag hid the requested mode, "
                                      "and has now been deleted: attach the volume again")
    return bool(flag == "True" or connector.get("mode") == "ro")


@contextlib.contextmanager
def translate_snapshot_limit() -> Iterator[None]:
    """Cinder's image cache recovers from this exception."""
    try:
        yield
    except ApiError as error:
        if error.code == "limit_exceeded":
            raise exception.SnapshotLimitReached(set_limit=MAX_SNAPSHOT_COUNT) from error
        raise


class BuddyDriver(driver.VolumeDriver):  # type: ignore[misc]
    VERSION = "0.5.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._rescheduled_names: dict[str, str] = {}  # By the volume's id in Cinder.
        self._last_connection_ids: dict[tuple[str, str], str] = {}  # By that id and the host.

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        options = self.configuration
        self._backend = Backend(ApiClient(options.buddy_api_urls, options.buddy_key_file,
                                          options.buddy_ca_file, options.buddy_timeout))

    def check_for_setup_error(self) -> None:
        self._backend.get_status()

    def _update_volume_stats(self) -> None:
        """Cinder calls this once a minute."""
        space = self._backend.get_status()["servers"]
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "buddy",
            "vendor_name": "Buddy",
            "driver_version": self.VERSION,
            "storage_protocol": "buddy",
            "total_capacity_gb": space["capacity_bytes"] // COPY_COUNT // GIB,
            # Buddy applies its own overcommit, so Cinder must add none.
            "free_capacity_gb": space["free_bytes"] // COPY_COUNT // GIB,
            "thick_provisioning_support": True,
            "reserved_percentage": self.configuration.safe_get("reserved_percentage"),
            "QoS_support": True,
            "multiattach": False,
            "online_extend_support": False,
            "shared_targets": False,
        }
        try:
            self._backend.delete_temporary_snapshots()
            self._delete_abandoned_volumes()
        except (ApiError, BusyError) as error:
            LOG.warning("cannot delete temporary snapshots and abandoned volumes: %s", error)

    def _delete_abandoned_volumes(self) -> None:
        """Deletes what a failed creation has left, once Cinder has deleted that volume."""
        for volume_id, name in list(self._rescheduled_names.items()):
            if not objects.Volume.exists(cinder_context.get_admin_context(), volume_id):
                self._backend.delete_volume(name)
                self._rescheduled_names.pop(volume_id, None)

    def create_volume(self, volume: Any) -> Json:
        return {"provider_id": self._backend.create_volume(make_specification(volume))}

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> Json:
        return {"provider_id": self._backend.clone_snapshot(
            make_specification(volume), snapshot.volume_name, snapshot.name)}

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> Json:
        with translate_snapshot_limit():
            return {"provider_id": self._backend.clone_volume(make_specification(volume),
                                                              src_vref.name)}

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._backend.update_volume(volume.name, size_bytes=int(new_size) * GIB)

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Json, host: Json) -> bool:
        if volume_utils.extract_host(host["host"]) != volume_utils.extract_host(volume.host):
            return False
        self._backend.update_volume(volume.name, limits=get_limits(new_type["id"]))
        return True

    def delete_volume(self, volume: Any) -> None:
        if volume.host is None:
            # Cinder has scheduled a failed creation again. That attempt runs concurrently, and
            # adopts whatever this one has created.
            self._rescheduled_names[volume.id] = volume.name
            return
        try:
            self._backend.delete_volume(volume.name, volume.provider_id)
        except BusyError as error:
            raise exception.VolumeIsBusy(volume_name=volume.name) from error
        coordination.COORDINATOR.remove_lock(f"buddy-{volume.id}-*")

    def create_snapshot(self, snapshot: Any) -> None:
        with translate_snapshot_limit():
            self._backend.create_snapshot(snapshot.volume_name, snapshot.name)

    def delete_snapshot(self, snapshot: Any) -> None:
        try:
            self._backend.delete_snapshot(snapshot.volume_name, snapshot.name)
        except BusyError as error:
            raise exception.SnapshotIsBusy(snapshot_name=snapshot.name) from error

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str,
                             **options: Any) -> None:
        with self._backend.open_export(volume.name, self._get_image_gateway(), False) as uri:
            image_utils.fetch_to_raw(context, image_service, image_id, uri,
                                     self.configuration.volume_dd_blocksize, size=volume.size,
                                     run_as_root=False)

    def clear_download(self, context: Any, volume: Any) -> None:
        self._backend.delete_image_attachments(volume.name)

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Json) -> None:
        with image_utils.temporary_file() as path:
            with self._backend.open_export(volume.name, self._get_image_gateway(), True) as uri:
                utils.execute("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, path)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume,
                                       run_as_root=False)

    def create_export(self, context: Any, volume: Any, connector: Optional[Json] = None) -> None:
        """Does nothing, because an export exists only as part of an attachment."""

    ensure_export = remove_export = create_export

    def initialize_connection(self, volume: Any, connector: Json) -> Json:
        host = connector["host"]
        is_read_only = is_attachment_read_only(volume, connector)
        with self._get_lock(volume, host):
            attachment = self._backend.attach_volume(
                volume.name, host, self.configuration.buddy_gateway_name.format(host=host),
                self.configuration.buddy_transport, is_read_only)
            connection_id = self._last_connection_ids[volume.id, host] = str(uuid.uuid4())
        connector.update({ATTACHMENT_ID_KEY: attachment["id"], CONNECTION_ID_KEY: connection_id,
                          IS_TERMINATED_KEY: False})
        # Cinder and Nova keep the value of the key "secret" out of their logs.
        address = attachment.get("uri") or attachment["socket"]
        return {"driver_volume_type": "buddy",
                "data": {"transport": self.configuration.buddy_transport,
                         "secret": address, "volume_id": volume.id, "discard": True}}

    def terminate_connection(self, volume: Any, connector: Optional[Json], **options: Any) -> None:
        if connector:
            self._detach_host(volume, connector)
            return
        connectors = [entry.connector or {} for entry in volume.volume_attachment]
        attachment_ids = [entry.get(ATTACHMENT_ID_KEY) for entry in connectors]
        for attachment_id in attachment_ids or [None]:
            self._backend.detach_volume(volume.name, None, attachment_id)

    def _detach_host(self, volume: Any, connector: Json) -> None:
        host = connector["host"]
        with self._get_lock(volume, host):
            last_id = self._last_connection_ids.pop((volume.id, host), None)
            if last_id and connector.get(CONNECTION_ID_KEY) not in (None, last_id):
                wait_for_connector(volume, last_id)
            if not record_termination(volume, connector):
                self._backend.detach_volume(volume.name, host, connector.get(ATTACHMENT_ID_KEY))

    @staticmethod
    def _get_lock(volume: Any, host: str) -> Any:
        """Keeps a call from sharing an attachment that another call is about to delete."""
        return coordination.COORDINATOR.get_lock(f"buddy-{volume.id}-{make_attachment_name(host)}")

    def validate_connector(self, connector: Json) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def _get_image_gateway(self) -> str:
        name: Optional[str] = self.configuration.buddy_image_gateway
        if not name:
            raise exception.InvalidConfigurationValue(option="buddy_image_gateway", value=name)
        return name
