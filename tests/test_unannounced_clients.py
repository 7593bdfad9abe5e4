"""Idle clients that reach the primary must count as attached after a failover."""

import subprocess
import time

import nbd

import test_client_library_calls
from gateways import Gateway
from harness import SECTOR, wait_until
from namespaces import in_private_namespaces
from nbd_tools import start_qemu, start_tool, try_write
from partitions import get_hosts, start_partitionable_cluster
from test_client_library_calls import LibraryClient

shell_program = test_client_library_calls.shell_program


def fail_over(cluster):
    volume = cluster.get_volume("disk")
    cluster.kill(volume["primary"])
    wait_until(lambda: cluster.get_volume("disk")["epoch"] > volume["epoch"], "a failover")


@in_private_namespaces
def test_idle_library_standby_prevents_a_deletion_after_a_partition(create_cluster, shell_program):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", SECTOR)
    cluster.run("volume", "allow-handover", "disk")
    (host,) = get_hosts(cluster, "gateway")
    with start_tool("ip", "netns", "exec", host, shell_program, cluster.config, 5,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        standby = LibraryClient(process)
        standby.attach_volume("disk")
        assert standby.call_method("read", "disk") == "ok"
        with network.drop_packets({host}, get_hosts(cluster, "server")):
            fail_over(cluster)
            time.sleep(14)  # The standby's announcement times out.
        time.sleep(10)  # The client stays idle while its connections recover.
        result = cluster.run("volume", "delete", "disk", check=False)
        read_result = standby.call_method("read", "disk")
    assert (result.returncode, read_result) == (1, "ok")


def test_reader_beside_a_fenced_guest_prevents_a_rollback(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.run("snapshot", "create", "disk@first")
    with Gateway(cluster) as gateway, start_qemu(gateway) as source:
        assert source.write(0x11)
        reader = nbd.NBD()
        reader.connect_uri(gateway.get_uri("disk+reader"))
        cluster.run("volume", "allow-handover", "disk")
        assert try_write(cluster.get_uri("disk"), 0x22)
        fail_over(cluster)
        wait_until(lambda: "absent" not in (cluster.get_volume("disk")["holder"] or "absent"),
                   "the primary knows the gateway")
        for options in ([], ["--force"]):
            result = cluster.run("volume", "rollback", "disk@first", *options, check=False)
            assert (result.returncode, reader.pread(1, 0)) == (1, b"\x22")


def test_standby_repeats_its_detach_while_the_cluster_is_silent(create_cluster, shell_program):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.run("volume", "allow-handover", "disk")
    names = [*cluster.get_processes("server"), *cluster.get_processes("controller")]
    with start_tool(shell_program, cluster.config, 5, stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE) as process:
        client = LibraryClient(process)
        client.attach_volume("disk")
        cluster.pause(*names)
        first_result = client.call_method("detach", "disk")
        time.sleep(2)  # An idle standby announces itself every 0.5 s.
        second_result = client.call_method("detach", "disk")
        cluster.resume(*names)
    assert first_result == "kTimeout"
    assert second_result == "kTimeout"
