"""Cinder's own services make failed, late and repeated calls to the driver."""

import contextlib
import json
import threading
import time
import urllib.error
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import nbd
import pytest

from harness import GATEWAY_NAME, SECTOR, connect_uri, wait_until

INTERNAL_ERROR = 500, json.dumps({"error": {"code": "internal", "message": "injected"}}).encode()
# For a delayed call to finish, and for a repeated one to overtake it.
CALL_SECONDS = 3


class DelayedRequest:
    """Delays the first GET of a volume, until `release` is set."""

    def __init__(self):
        self.is_armed, self.has_arrived, self.release = True, threading.Event(), threading.Event()

    def __call__(self, method, target):
        if self.is_armed and method == "GET" and target.startswith("/v1/volumes/"):
            self.is_armed = False
            self.has_arrived.set()
            self.release.wait(40)


def attach_volume(openstack, volume):
    return openstack.attach_volume(volume, str(uuid.uuid4()), GATEWAY_NAME)


def write_sector(attachment):
    with connect_uri(attachment["connection_info"]["secret"]) as handle:
        handle.pwrite(SECTOR, 0)


def test_cleanup_of_a_failed_creation_spares_the_next_attempt(openstack, api_proxy, monkeypatch):
    errors, delayed = [INTERNAL_ERROR], DelayedRequest()
    monkeypatch.setattr(api_proxy, "before_request", delayed)
    monkeypatch.setattr(api_proxy, "replace_response",
                        lambda method, _: errors.pop() if method == "PUT" and errors else None)
    volume = openstack.create("volume", size=1, volume_type="nbd")
    assert not errors
    delayed.is_armed = False
    attachment = attach_volume(openstack, volume)
    write_sector(attachment)

    delayed.release.set()
    time.sleep(CALL_SECONDS)
    write_sector(attachment)
    openstack.detach_volume(attachment)
    openstack.delete("volume", volume)


def test_volume_whose_creations_all_fail_is_deleted(openstack, openstack_cluster, api_proxy,
                                                    monkeypatch):
    monkeypatch.setattr(api_proxy, "replace_response",
                        lambda method, _: INTERNAL_ERROR if method == "PUT" else None)
    volume = openstack.call("POST", "/volumes",
                            {"volume": {"size": 1, "volume_type": "nbd"}})["volume"]["id"]
    wait_until(lambda: openstack.get_status("volume", volume) == "error", "Cinder gives up")
    openstack.call("DELETE", f"/volumes/{volume}")
    wait_until(lambda: all(volume not in entry["name"]
                           for entry in openstack_cluster.run_json("volume", "list")),
               "the abandoned volume is deleted")


def test_late_detach_spares_the_next_attachment(openstack, api_proxy, monkeypatch):
    volume = openstack.create("volume", size=1, volume_type="nbd")
    first, delayed = attach_volume(openstack, volume), DelayedRequest()
    monkeypatch.setattr(api_proxy, "before_request", delayed)

    def detach_first():
        with contextlib.suppress(urllib.error.HTTPError):  # The later call finds no record.
            openstack.detach_volume(first)

    with ThreadPoolExecutor() as executor:
        executor.submit(detach_first)
        assert delayed.has_arrived.wait(30)
        repetition = executor.submit(detach_first)
        if not wait([repetition], CALL_SECONDS).done:
            delayed.release.set()
        repetition.result()
        openstack.wait_for_status("volume", volume, "available")
        second = attach_volume(openstack, volume)
        delayed.release.set()
    write_sector(second)
    openstack.detach_volume(second)
    openstack.delete("volume", volume)


def test_stale_record_of_a_host_does_not_prevent_a_fence(openstack, openstack_cluster):
    volume, instance = openstack.create("volume", size=1, volume_type="nbd"), str(uuid.uuid4())
    stale = openstack.attach_volume(volume, instance, GATEWAY_NAME)
    openstack_cluster.run("volume", "detach", f"volume-{volume}", "--gateway", GATEWAY_NAME)
    shared = [openstack.attach_volume(volume, instance, GATEWAY_NAME, is_migration=True)
              for _ in range(2)]
    openstack.detach_volume(shared[0])
    write_sector(shared[1])
    openstack.detach_volume(shared[1])
    with pytest.raises(nbd.Error):
        write_sector(shared[1])
    openstack.detach_volume(stale)
    openstack.delete("volume", volume)


def test_concurrent_detaches_of_one_host_fence_it(openstack):
    volume, instance = openstack.create("volume", size=1, volume_type="nbd"), str(uuid.uuid4())
    attachments = [openstack.attach_volume(volume, instance, GATEWAY_NAME, is_migration=True)
                   for _ in range(2)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(openstack.detach_volume, attachments))
    with pytest.raises(nbd.Error):
        write_sector(attachments[0])
    openstack.delete("volume", volume)


def test_detach_spares_a_concurrent_attachment_of_its_host(openstack):
    volume, instance = openstack.create("volume", size=1, volume_type="nbd"), str(uuid.uuid4())
    current = openstack.attach_volume(volume, instance, GATEWAY_NAME)
    for delay_seconds in (0.03, 0.06, 0.1, 0.15, 0.2, 0.3):
        with ThreadPoolExecutor() as executor:
            attach = executor.submit(openstack.attach_volume, volume, instance, GATEWAY_NAME,
                                     is_migration=True)
            time.sleep(delay_seconds)
            openstack.detach_volume(current)
        current = attach.result()
        write_sector(current)
    openstack.detach_volume(current)
    openstack.delete("volume", volume)


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_requested_mode_applies_after_the_read_only_flag_is_cleared(openstack, mode):
    volume = openstack.create("volume", size=1, volume_type="nbd")

    def check_mode(is_read_only):
        attachment = openstack.attach_volume(volume, str(uuid.uuid4()), GATEWAY_NAME, mode=mode)
        with connect_uri(attachment["connection_info"]["secret"]) as handle:
            assert handle.is_read_only() == is_read_only
        openstack.detach_volume(attachment)

    action = f"/volumes/{volume}/action"
    openstack.call("POST", action, {"os-update_readonly_flag": {"readonly": True}})
    check_mode(is_read_only=True)
    openstack.call("POST", action, {"os-update_readonly_flag": {"readonly": False}})
    with pytest.raises(urllib.error.HTTPError):
        check_mode(is_read_only=mode == "ro")
    for attachment in openstack.call("GET", f"/attachments?volume_id={volume}")["attachments"]:
        openstack.detach_volume(attachment)
    check_mode(is_read_only=mode == "ro")
    openstack.delete("volume", volume)


def test_attachment_of_a_second_vm_is_refused(openstack):
    volume = openstack.create("volume", size=1, volume_type="nbd")
    attachment = attach_volume(openstack, volume)
    with pytest.raises(urllib.error.HTTPError, match="400"):
        openstack.attach_volume(volume, str(uuid.uuid4()), GATEWAY_NAME, is_migration=True)
    write_sector(attachment)
    openstack.detach_volume(attachment)
    openstack.delete("volume", volume)
