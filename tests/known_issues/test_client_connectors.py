"""Known issues of the gateway's connections, handover permits and the API."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from api_client import Api
from gateways import Gateway
from harness import GATEWAY_NAME, KIB, MIB, connect_uri
from known_bugs import check_known_bug, known_bug


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--servers", 3)


@known_bug("the connections of a snapshot have no rate window")
def test_snapshot_reader_of_a_limited_volume_does_not_delay_another(cluster, disk):
    cluster.run("snapshot", "create", "disk@monday")
    cluster.run("volume", "limit", "disk", "--bandwidth", "1M")
    backup, reader = cluster.open_export("disk@monday"), cluster.open_export("disk@monday")
    buffers = [nbd.Buffer(256 * KIB) for _ in range(24)]
    for index, buffer in enumerate(buffers):
        backup.aio_pread(buffer, index * 256 * KIB)
    time.sleep(0.5)
    start_time = time.monotonic()
    reader.pread(4 * KIB, 32 * MIB)
    with check_known_bug():
        assert time.monotonic() - start_time < 3


@known_bug("all lookups of a name share the deadline of the first")
def test_second_lookup_of_a_name_has_its_own_timeout(cluster, disk):
    timeout_seconds = 6
    with Gateway(cluster, io_timeout=f"{timeout_seconds}s") as gateway:
        def measure_open_seconds():
            start_time = time.monotonic()
            with pytest.raises(nbd.Error), connect_uri(gateway.get_uri("disk+ro")):
                pass
            return time.monotonic() - start_time

        cluster.kill(*cluster.get_processes("controller"))
        with ThreadPoolExecutor() as executor:
            first_open = executor.submit(measure_open_seconds)
            time.sleep(timeout_seconds - 2)
            second_open_seconds = measure_open_seconds()
        assert first_open.result() > timeout_seconds - 1
    with check_known_bug():
        assert second_open_seconds > timeout_seconds - 1


@known_bug("restarted controllers do not know a gateway that is down")
def test_repeated_attach_at_a_stopped_gateway_is_not_reported_as_absent(cluster):
    api = Api(cluster)
    body = {"volume_id": api.create_volume("disk")["id"], "gateway": GATEWAY_NAME}
    api.call("PUT", "/volumes/disk/attachments/vm", body)
    cluster.stop(GATEWAY_NAME)
    for name in cluster.get_processes("controller"):
        cluster.stop(name)
        cluster.start(name)
    response = api.send("PUT", "/volumes/disk/attachments/vm", body)
    with check_known_bug():
        assert response.status in (200, 503), response.body


@known_bug("the API recognizes an import by its name")
def test_api_lists_a_volume_with_the_name_of_an_import(cluster):
    api = Api(cluster)
    name = f"imported-{int(api.create_volume('disk')['id']) + 1}"
    response = api.send("PUT", f"/volumes/{name}", {"size_bytes": MIB})
    assert response.status in (201, 400), response.body
    (names,) = api.list_names()
    with check_known_bug():
        assert (name in names) == (response.status == 201)
