"""A volume continues where its writer can reach it."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from gateways import Gateway
from harness import GATEWAY_NAME, SECTOR, wait_until
from namespaces import in_private_namespaces
from operator_partitions import NEW_BLOCK, create_open_volume, get_host_set, try_command
from partitions import get_hosts, start_partitionable_cluster
from promises.private_network import get_host_prefix
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport, list_stalled_writers


def drop_packets(cluster, network, names, other_names):
    processes = cluster.get_processes()
    return network.drop_packets(*([processes[name]["host"] for name in side]
                                  for side in (names, other_names)))


def create_volumes_in_first_zones(cluster, count):
    """Returns the names of those whose primary is in zone-1, and whose buddy is in zone-2."""
    cluster.run("volume", "create", "disk", "--count", count, "--size", "1M", "--zone", "zone-1")
    processes = cluster.get_processes()
    return [volume["name"] for volume in cluster.run_json("volume", "list")
            if processes[volume["buddy"]]["zone"] == "zone-2"]


@in_private_namespaces
def test_reader_on_the_other_side_of_a_partition_does_not_take_the_volume(create_cluster,
                                                                          exit_stack):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    names = create_volumes_in_first_zones(cluster, 8)
    writers = {name: TimedExport(cluster, name, STALL_BOUND_SECONDS) for name in names}
    gateway = Gateway(cluster)
    gateway.start(get_host_prefix(cluster.get_processes()["server-2"]["host"]))
    exit_stack.callback(gateway.kill)
    readers = [nbd.NBD() for _ in names]
    for name, reader in zip(names, readers):
        reader.connect_uri(gateway.get_uri(
            gateway.attach_volume("--read-only", name="backup", volume_name=name)))
        reader.pread(len(SECTOR), 0)
    list_stalled_writers(writers)
    with drop_packets(cluster, network, [GATEWAY_NAME, "server-1"], ["server-2"]):
        for reader in readers:
            reader.aio_pread(nbd.Buffer(len(SECTOR)), 0)
        stalled_names = list_stalled_writers(writers, duration_seconds=3)
    assert stalled_names == []


@in_private_namespaces
def test_idle_shared_writer_keeps_its_volume_in_a_partition(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 9)
    writers = {name: TimedExport(cluster, cluster.attach_volume(name, "--shared"),
                                 STALL_BOUND_SECONDS)
               for name in create_volumes_in_first_zones(cluster, 24)}
    list_stalled_writers(writers)
    time.sleep(1)
    with network.drop_packets(
            get_hosts(cluster, "server", "zone-1"),
            get_hosts(cluster, "server", "zone-2") | get_hosts(cluster, "gateway")):
        time.sleep(8)  # The members replace each other without a client's complaint.
        stalled_names = list_stalled_writers(writers)
    assert stalled_names == []


@in_private_namespaces
def test_client_without_controllers_follows_a_move(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 4)
    primary = cluster.create_volume("disk", "1M", "--zone", "zone-1")["primary"]
    (target,) = {"server-1", "server-4"} - {primary}
    writers = {"disk": TimedExport(cluster, "disk", STALL_BOUND_SECONDS)}
    with network.drop_packets(get_hosts(cluster, "gateway"), get_hosts(cluster, "controller")):
        list_stalled_writers(writers, duration_seconds=2)
        with ThreadPoolExecutor() as executor:
            # If the client takes the primary's role back, rebalancing moves it again after 30 s.
            load = executor.submit(list_stalled_writers, writers, duration_seconds=40)
            cluster.run("volume", "move", "disk", "--from", primary, "--to", target, "--no-wait")
    assert load.result() == []


@in_private_namespaces
def test_client_that_loses_the_primary_does_not_wait_for_a_hold_down(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3, "--set",
                                                   "settings.hold_down_seconds=30")
    volume = cluster.create_volume("disk", "1M")
    export = TimedExport(cluster, "disk", STALL_BOUND_SECONDS)
    export.handle.pwrite(SECTOR, 0)
    for _ in range(2):  # The first short loss has a hold-down of 1 s.
        cluster.wait_until_healthy()
        cluster.kill(volume["buddy"])
        export.handle.pread(len(SECTOR), 0)
        time.sleep(1.5)
        cluster.start(volume["buddy"])
    wait_until(lambda: cluster.get_servers()[volume["buddy"]]["state"] != "down", "it has returned")
    with drop_packets(cluster, network, [GATEWAY_NAME], [cluster.get_volume("disk")["primary"]]):
        outcome = export.read_data(0, len(SECTOR))
    assert outcome != "timeout"
    assert outcome == SECTOR


@in_private_namespaces
def test_drain_to_the_same_host_ends_while_the_client_misses_the_other_member(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3, "--set",
                                                   "settings.is_rebalance_enabled=false")
    cluster.down()
    topology = cluster.directory / "topology.toml"
    for line in ('name = "server-1"\n', 'name = "server-3"\n'):
        topology.write_text(topology.read_text().replace(line, f'{line}physical_host = "shared"\n'))
    cluster.up()
    cluster.disable_latency_feedback()
    cluster.run("volume", "create", "disk", "--count", 10, "--size", "1M")
    writers = {volume["name"]: TimedExport(cluster, volume["name"])
               for volume in cluster.run_json("volume", "list")}
    with drop_packets(cluster, network, [GATEWAY_NAME], ["server-2"]):
        assert list_stalled_writers(writers) == []
        cluster.run("server-admin", "drain", "server-1", "--no-wait")
        assert list_stalled_writers(writers, duration_seconds=10) == []
        copy_count = cluster.get_servers()["server-1"]["copy_count"]
    assert copy_count == 0


@in_private_namespaces
def test_drain_keeps_a_member_that_the_writer_reaches(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    export, primary, _ = create_open_volume(cluster)
    other_hosts = get_hosts(cluster, "server") - get_host_set(cluster, primary)
    with network.drop_packets(get_hosts(cluster, "gateway"), other_hosts):
        time.sleep(2)
        assert export.write_data(0, NEW_BLOCK) == "ok"
        try_command(cluster, "server-admin", "drain", primary)
        outcome = export.write_data(0, NEW_BLOCK)
    assert outcome == "ok"


@in_private_namespaces
def test_new_volumes_start_beside_a_server_without_peers(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 3)
    isolated_hosts = get_host_set(cluster, "server-1")
    with network.drop_packets(isolated_hosts, get_hosts(cluster, "server") - isolated_hosts):
        has_succeeded = try_command(cluster, "volume", "create", "disk", "--count", 12, "--size",
                                    "4M", timeout_seconds=15)
        assert len(cluster.run_json("volume", "list")) == 12
    assert has_succeeded
