"""The Cinder driver's back end under failed, late and repeated calls, without Cinder itself."""

import socket
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import Api
from duplicating_proxy import run_duplicating_proxy
from gateways import Gateway
from harness import GATEWAY_NAME, MIB, REPOSITORY, SECTOR, connect_uri, wait_until

sys.path.append(str(REPOSITORY / "integrations/openstack"))

from buddy_openstack.backend import Backend, VolumeSpecification  # noqa: E402
from buddy_openstack.client import ApiClient, ApiError  # noqa: E402

DISK = VolumeSpecification("disk", MIB)


def create_client(cluster, urls=None, timeout_seconds=60):
    access = Api(cluster).access
    return ApiClient(urls or [access["url"]], access["key_file"], access["ca_file"],
                     timeout_seconds)


def write_sector(attachment):
    with connect_uri(attachment["uri"]) as handle:
        handle.pwrite(SECTOR, 0)


@pytest.fixture
def backend(cluster):
    return Backend(create_client(cluster))


@pytest.mark.shared_cluster
def test_late_deletions_spare_later_objects(backend):
    former_id = backend.create_volume(DISK)
    backend.delete_volume("disk", former_id)
    backend.create_volume(DISK)
    former = backend.attach_volume("disk", "host", GATEWAY_NAME, "nbd")
    backend.detach_volume("disk", "host", former["id"])
    attachment = backend.attach_volume("disk", "host", GATEWAY_NAME, "nbd")

    backend.delete_volume("disk", former_id)
    backend.detach_volume("disk", "host", former["id"])
    backend.detach_volume("disk", None, former["id"])
    write_sector(attachment)


@pytest.mark.shared_cluster
def test_concurrent_calls_leave_a_dead_daemon(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        dead_url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        client = create_client(cluster, [dead_url, Api(cluster).access["url"]], timeout_seconds=5)
        calls = [executor.submit(client.call, "GET", ["status"]) for _ in range(2)]
        for connection in [listener.accept()[0] for _ in calls]:
            connection.close()
        for call in calls:
            call.result()
        client.call("GET", ["status"])
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()


@pytest.mark.shared_cluster
def test_untrusted_daemon_is_skipped(cluster, create_cluster):
    untrusted_url = Api(create_cluster("--servers", 3)).access["url"]
    assert create_client(cluster, [untrusted_url, Api(cluster).access["url"]]).call(
        "GET", ["status"])
    with pytest.raises(ApiError, match="^untrusted_certificate"):
        create_client(cluster, [untrusted_url]).call("GET", ["status"])


@pytest.mark.shared_cluster
def test_migration_back_to_a_stale_source_is_refused(backend):
    backend.create_volume(DISK)
    for host in "ab":
        backend.attach_volume("disk", host, GATEWAY_NAME, "nbd")
    with pytest.raises(ApiError, match="still migrating from host a"):
        backend.attach_volume("disk", "a", GATEWAY_NAME, "nbd")
    backend.detach_volume("disk", "a")
    write_sector(backend.attach_volume("disk", "a", GATEWAY_NAME, "nbd"))


def test_failed_attach_does_not_block_the_next_migration(cluster, backend):
    backend.create_volume(DISK)
    backend.attach_volume("disk", "a", GATEWAY_NAME, "nbd")
    with Gateway(cluster, name="host-b") as gateway:
        wait_until(lambda: "host-b" in str(Api(cluster).call("GET", "/gateways")), "it is known")
        gateway.kill()
        with pytest.raises(ApiError):
            Backend(create_client(cluster, timeout_seconds=1)).attach_volume(
                "disk", "b", "host-b", "vhost-user")
    write_sector(backend.attach_volume("disk", "c", GATEWAY_NAME, "nbd"))


@pytest.mark.shared_cluster
def test_image_is_copied_after_a_crash_during_a_copy(cluster, backend):
    backend.create_volume(DISK)
    interrupted = backend.open_export("disk", GATEWAY_NAME, is_read_only=False)
    interrupted.__enter__()
    with backend.open_export("disk", GATEWAY_NAME, is_read_only=False) as uri:
        write_sector({"uri": uri})
    assert cluster.get_roles("disk") == []
    interrupted.__exit__(None, None, None)


def test_clone_succeeds_if_it_is_repeated_after_the_periodic_task(cluster, backend):
    backend.create_volume(DISK)
    lost_responses = [(503, b"")]

    def lose_response(method, target):
        if (method, target) != ("PUT", "/v1/volumes/clone") or not lost_responses:
            return None
        wait_until(lambda: backend.delete_temporary_snapshots() or
                   not cluster.run_json("snapshot", "list", "disk"), "the snapshot is deleted")
        return lost_responses.pop()

    with run_duplicating_proxy(cluster) as proxy:
        proxy.replace_response = lose_response
        Backend(create_client(cluster, [proxy.url])).clone_volume(
            VolumeSpecification("clone", MIB), "disk")
    assert not lost_responses


def test_clones_outnumber_the_limit_of_snapshots(cluster, backend):
    backend.create_volume(DISK)
    for index in range(100):
        backend.clone_volume(VolumeSpecification(f"clone-{index}", MIB), "disk")
    backend.create_snapshot("disk", "own")
    assert len(cluster.run_json("volume", "list")) == 101
