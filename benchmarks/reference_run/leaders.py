"""Finds out whether a control host has a cell's two leaders, and moves them to the cut zone."""

import http.client
import json
import ssl
import urllib.request
from collections.abc import Callable
from pathlib import Path

from buddy_drill.commands import Document

from .plan import CUT_ZONE, Deployment

REQUEST_TIMEOUT_SECONDS = 1
METRICS_PORT_OFFSET = 2
# A new leader is replaced more slowly at first, so none moves this close to the event.
SETTLING_SECONDS = {"controller": 10, "etcd": 3}
REQUEST_ERRORS = (OSError, http.client.HTTPException)


class ControlProbe:
    """Asks one cell's controllers and etcd members, each of which is named by its zone."""

    def __init__(self, deployment: Deployment, cell: int, tls_directory: Path) -> None:
        self._controllers = deployment.map_control_processes("controller", cell)
        self._members = deployment.map_control_processes("etcd", cell)
        context = ssl.create_default_context(cafile=tls_directory / "authority.crt")
        context.load_cert_chain(tls_directory / "authority.crt", tls_directory / "authority.key")
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def _fetch_text(self, url: str, body: bytes | None = None) -> str:
        with self._opener.open(url, body, REQUEST_TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def _call_etcd(self, zone: str, path: str, request: Document) -> Document:
        member = self._members[zone]
        url = f"https://{member['host']}:{member['first_port']}/v3/{path}"
        return dict(json.loads(self._fetch_text(url, json.dumps(request).encode())))

    def _fetch_metrics(self, zone: str) -> list[str]:
        """Returns no lines if the zone's controller does not answer."""
        controller = self._controllers[zone]
        port = controller["first_port"] + METRICS_PORT_OFFSET
        try:
            return self._fetch_text(f"http://{controller['host']}:{port}/metrics").splitlines()
        except REQUEST_ERRORS:
            return []

    def is_controller_running(self, zone: str) -> bool:
        return bool(self._fetch_metrics(zone))

    def is_controller_leading(self, zone: str) -> bool:
        return "buddy_controller_is_leader 1" in self._fetch_metrics(zone)

    def is_etcd_leading(self, zone: str) -> bool:
        try:
            status = self._call_etcd(zone, "maintenance/status", {})
        except REQUEST_ERRORS:
            return False
        return bool(status.get("leader") == status["header"]["member_id"])

    def read_etcd_term(self, zone: str) -> int:
        """Returns 0 if the zone's member does not answer."""
        try:
            return int(self._call_etcd(zone, "maintenance/status", {})["raftTerm"])
        except REQUEST_ERRORS:
            return 0

    def transfer_etcd_leadership(self, zone: str) -> None:
        """The caller sees a failure in its next sample."""
        try:
            target = self._call_etcd(CUT_ZONE, "maintenance/status", {})["header"]["member_id"]
            self._call_etcd(zone, "maintenance/transfer-leadership", {"targetID": target})
        except REQUEST_ERRORS:
            pass


class LeaderMover:
    """Gives up one cell's leaderships on a control host outside the cut zone.

    A controller cannot be told to hand over, so a leading one stops until the cut zone's leads.
    The third controller does the same, so that takes at most two takeovers.
    """

    def __init__(
        self,
        probe: ControlProbe,
        zone: str,
        stop_controller: Callable[[], None],
        start_controller: Callable[[], None],
    ) -> None:
        self._probe = probe
        self._zone = zone
        self._stop_controller = stop_controller
        self._start_controller = start_controller
        self._is_controller_stopped = False

    def update_roles(self, seconds_to_event: float) -> Document:
        """Returns this host's roles, and those of them that it has started to give up."""
        probe = self._probe
        is_leading = {
            "controller": probe.is_controller_leading(self._zone),
            "etcd": probe.is_etcd_leading(self._zone),
        }
        movable_roles = [
            role for role, seconds in SETTLING_SECONDS.items() if seconds_to_event > seconds
        ]
        if movable_roles and (self._zone == CUT_ZONE or not probe.is_controller_running(CUT_ZONE)):
            movable_roles = []
        if self._is_controller_stopped and (
            "controller" not in movable_roles or probe.is_controller_leading(CUT_ZONE)
        ):
            self._start_controller()
            self._is_controller_stopped = False
        moved_roles = [role for role in movable_roles if is_leading[role]]
        if "etcd" in moved_roles:
            probe.transfer_etcd_leadership(self._zone)
        if "controller" in moved_roles:
            self._stop_controller()
            self._is_controller_stopped = True
        roles = [role for role, value in is_leading.items() if value]
        return {"roles": roles, "moved_roles": moved_roles}
