"""Rebalancing and commands stop no volume that could serve."""

import itertools
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from background_commands import start_command
from harness import GATEWAY_NAME, SECTOR, wait_until
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from packet_delays import PacketDelay, needs_packet_delays
from partitions import get_hosts, start_partitionable_cluster
from queued_writer import STALL_BOUND_SECONDS
from timed_export import TimedExport, list_stalled_writers


@known_bug("a pair cannot resume while its commit is uncertain", is_intermittent=True)
def test_healthy_volumes_serve_if_etcd_fails_during_rebalancing(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("volume", "create", "disk", "--count", 60, "--size", "1M", "--zone", "zone-1")
    writers = {volume["name"]: TimedExport(cluster, volume["name"], STALL_BOUND_SECONDS)
               for volume in cluster.run_json("volume", "list")}
    member_ids = [member["pid"] for member in cluster.get_processes("etcd").values()]
    cluster.kill("server-1")
    list_stalled_writers(writers)
    cluster.start("server-1")

    def list_healthy_names_once_swapping():
        volumes = [volume for volume in cluster.run_json("volume", "list")
                   if volume["state"] == "healthy"]
        pending_count = sum(volume["buddy"] == "server-1" for volume in volumes)
        return ((pending_count >= 3 or len(volumes) == len(writers))
                and [volume["name"] for volume in volumes])

    healthy_names = wait_until(list_healthy_names_once_swapping, "the swaps begin", 180)
    for process_id in member_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(1)  # The leader notices its loss.
    stalled_names = list_stalled_writers({name: writers[name] for name in healthy_names})
    with check_known_bug():
        assert stalled_names == []


@needs_packet_delays
@known_bug("a waiting failover has no precedence over waiting commands", is_intermittent=True)
@in_private_namespaces
def test_batch_of_clones_delays_no_failover_of_their_parent(create_cluster):
    cluster, _ = start_partitionable_cluster(create_cluster, "--servers", 6)
    PacketDelay(get_hosts(cluster, "etcd"), round_trip_seconds=0.08)
    clone_numbers = itertools.count()

    def create_clones(path, stop_event):
        while not stop_event.is_set():
            cluster.run("volume", "clone", path, f"clone{next(clone_numbers)}", check=False)

    for name in ("first", "second", "third"):  # A failover can fall between two clones.
        cluster.wait_until_healthy()
        primary = cluster.create_volume(name, "1M")["primary"]
        cluster.run("snapshot", "create", f"{name}@base")
        export, stop_event = TimedExport(cluster, name, STALL_BOUND_SECONDS), threading.Event()
        export.handle.pwrite(SECTOR, 0)
        with ThreadPoolExecutor(16) as executor:
            try:
                for _ in range(16):
                    executor.submit(create_clones, f"{name}@base", stop_event)
                time.sleep(1)
                cluster.kill(primary)
                outcome = export.write_data(0, SECTOR)
            finally:
                stop_event.set()
        with check_known_bug():
            assert outcome == "ok"
        cluster.start(primary)


@known_bug("a refused rollback does not cancel its second reservation", is_intermittent=True)
def test_refused_rollback_does_not_block_the_guest(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk", "1M")
    cluster.run("snapshot", "create", "disk@base")  # So the deletion is refused.
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        with start_command(cluster, "volume", "delete", "disk") as deletion:
            time.sleep(random.uniform(0, 0.004))
            with start_command(cluster, "volume", "rollback", "disk@base", "--force") as rollback:
                time.sleep(random.uniform(0, 0.02))
                start_time = time.monotonic()
                attach = cluster.run("volume", "attach", "disk", "--name", "vm", "--gateway",
                                     GATEWAY_NAME, "--json", check=False)
                deletion.wait()
                if rollback.wait() != 0 and attach.returncode == 0:
                    with cluster.connect(json.loads(attach.stdout)["export"]) as handle:
                        handle.pwrite(SECTOR, 0)
        cluster.run("volume", "detach", "disk", "vm", check=False)
        with check_known_bug():
            assert time.monotonic() - start_time <= STALL_BOUND_SECONDS
