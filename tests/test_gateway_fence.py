"""`buddy volume fence`, and its operation in the API."""

from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from api_client import Api
from gateways import Gateway
from harness import GATEWAY_NAME, SECTOR, Cluster, wait_until
from nbd_tools import get_refusal, start_qemu, try_write
from upgrades import PREVIOUS_BUDDY


@pytest.mark.shared_cluster
def test_paused_host_cannot_write_after_its_fence(cluster, gateway):
    for name in ("token", "other"):
        cluster.create_volume(name)
    token_client = nbd.NBD()
    token_client.connect_uri(gateway.get_uri(gateway.attach_volume(volume_name="token")))
    token_client.pwrite(b"\x11" * 4096, 0)
    other_uri = cluster.get_uri(cluster.attach_volume("other"))
    with start_qemu(gateway) as bare_client:
        assert bare_client.write(0x11)
        with gateway.pause():
            assert cluster.run_json("volume", "fence", "--gateway", gateway.name) == {
                "fenced_volumes": ["disk", "token"], "remaining_volumes": [],
                "incomplete_cells": []}
        assert not bare_client.write(0x22)
    with pytest.raises(nbd.Error):
        token_client.pwrite(b"\x22" * 4096, 0)
    assert [cluster.read_byte(name) for name in ("disk", "token")] == [0x11, 0x11]
    assert try_write(other_uri, 0x33)
    assert Api(cluster).call("POST", f"/gateways/{gateway.name}/fence")["fenced_volumes"] == []
    assert try_write(gateway.get_uri("disk"), 0x44), "a new process counts as a new client"
    assert "--gateway" in cluster.run_failing("volume", "fence")


@pytest.mark.shared_cluster
def test_misspelled_gateway_is_not_fenced(cluster, gateway):
    gateway.attach_volume()
    for command in (["fence"], ["detach", "disk"]):
        assert gateway.name in cluster.run_failing("volume", *command, "--gateway", "misspelled")
    assert Api(cluster).send("POST", "/gateways/misspelled/fence").status == 404


def test_fence_can_be_repeated_at_a_leader_that_has_never_heard_of_the_gateway(cluster, gateway):
    gateway.attach_volume()
    gateway.kill()
    cluster.run("volume", "fence", "--gateway", gateway.name)
    cluster.kill(cluster.get_status()["control"]["leader"])
    cluster.run("volume", "fence", "--gateway", gateway.name)


@pytest.mark.shared_cluster
def test_preemptible_token_does_not_return_to_a_fenced_gateway(cluster, gateway):
    export_name = gateway.attach_volume("--preempt")
    assert try_write(cluster.get_uri(export_name), 0x11)
    cluster.run("volume", "fence", "--gateway", gateway.name)
    assert "--preempt" in get_refusal(gateway.get_uri(export_name))
    assert try_write(cluster.get_uri(export_name), 0x12)
    assert gateway.attach_volume("--preempt") == export_name
    assert try_write(gateway.get_uri(export_name), 0x13)


def test_fence_names_a_volume_without_a_primary(cluster, gateway):
    gateway.attach_volume()
    gateway.kill()
    volume = cluster.get_volume("disk")
    members = (volume["primary"], volume["buddy"])
    cluster.pause(*members)
    with ThreadPoolExecutor() as executor:
        request = executor.submit(Api(cluster).send, "POST", f"/gateways/{gateway.name}/fence")
        result = cluster.run("volume", "fence", "--gateway", gateway.name, check=False)
    response = request.result()
    assert response.code == "unavailable" and "disk" in response.body["error"]["message"]
    assert [(entry["name"], entry["is_known_attached"])
            for entry in response.body["fence"]["remaining_volumes"]] == [("disk", True)]
    assert result.returncode == 1 and "disk" in result.stdout and "not fenced" in result.stderr

    cluster.resume(*members)
    assert "disk" in cluster.run("volume", "fence", "--gateway", gateway.name).stdout
    assert cluster.get_roles("disk") == []


def test_fence_beside_previous_servers_names_a_preemptible_token(create_cluster):
    previous = create_cluster("--servers", 3, executable=PREVIOUS_BUDDY)
    previous.create_volume("disk")
    cluster = Cluster(previous.directory)
    with Gateway(previous, executable=PREVIOUS_BUDDY) as gateway:
        export_name = gateway.attach_volume("--preempt")
        assert try_write(gateway.get_uri(export_name), 0x11)
        assert try_write(previous.get_uri(export_name), 0x22)
        command = ("volume", "fence", "--gateway", gateway.name)
        assert "not fenced" in cluster.run(*command, check=False).stderr

        controllers = cluster.get_processes("controller")
        cluster.stop(*controllers)
        cluster.start(*controllers)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.run_json("volume", "list", "--gateway", GATEWAY_NAME),
                   "the primary has reported the attachment")
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and "buddy volume detach disk vm" in result.stdout
        cluster.run("volume", "detach", "disk", "vm")
        cluster.run(*command)
        assert not try_write(gateway.get_uri(export_name), 0x33)


def test_fence_beside_previous_servers_succeeds_with_an_import(create_cluster):
    previous = create_cluster("--servers", 6, "--cells", 2, executable=PREVIOUS_BUDDY)
    previous.create_volume("image", "4M", "--cell", 0)
    previous.write_volume("image", SECTOR)
    previous.run("snapshot", "create", "image@base")
    previous.run("volume", "clone", "image@base", "disk", "--cell", 1)
    previous.attach_volume("disk")
    cluster = Cluster(previous.directory)
    assert "disk" in cluster.run("volume", "fence", "--gateway", GATEWAY_NAME).stdout
