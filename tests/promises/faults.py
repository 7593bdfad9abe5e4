"""The faults of run.py. Each starts on a healthy cluster under load, and undoes itself."""

import collections
import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from budget_windows import LOWERING_SECONDS, WINDOW_SECONDS
from check import STALL_BOUND_SECONDS
from harness import wait_until
from private_gateway import PrivateGateway
from private_network import ROUTER_ADDRESS, measure_round_trip, run_tool
from recorders import stop_recorders, wait_for_results
from store_files import flip_bits
from testbed import BUDGETS, GUEST_HOSTS, ZONES

OUTAGE_SECONDS = 2.5
# Longer than the stall bound, so that waiting for the heal breaks the bound.
LONG_OUTAGE_SECONDS = 6.5
CONTROL_OUTAGE_SECONDS = 20
FILL_TIMEOUT_SECONDS = 120
# At these rates each frame has one block, so the share of headers and replies is highest.
LOW_BUDGETS = {level: rate // 8 for level, rate in BUDGETS.items()}
RANDOM_ROUND_COUNT = 8
RANDOM_SERIES_COUNT = 3
CLOCK_DRIFT = 0.04
# The dynamic linker expands $LIB.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"
FAULTS = {}
COMBINED_FAULTS = {}  # These need `run.py --combined`.


def register_fault(function):
    FAULTS[function.__name__] = function
    return function


def register_combined_fault(function):
    COMBINED_FAULTS[function.__name__] = function
    return function


@contextlib.contextmanager
def pause_processes(testbed, *names):
    testbed.cluster.pause(*names)
    yield
    testbed.cluster.resume(*names)


@contextlib.contextmanager
def kill_processes(testbed, *names):
    testbed.cluster.kill(*names)
    yield
    testbed.cluster.start(*names)


@contextlib.contextmanager
def disable_rebalancing(testbed):
    testbed.cluster.run("settings", "set", "is_rebalance_enabled=false")
    testbed.wait_until_healthy()
    yield
    testbed.cluster.run("settings", "set", "is_rebalance_enabled=true")


def kill_cluster(testbed):
    testbed.cluster.send_signal(signal.SIGKILL, *testbed.processes)
    for gateway in testbed.standing_gateways:
        gateway.stop(signal.SIGKILL)
    testbed.cluster.kill(*testbed.processes)


def run_competitor(testbed, options, volumes):
    """Returns the number of its attaches that succeeded."""
    recorder = testbed.start_recorder(options, volumes, "--competing", "--duration", OUTAGE_SECONDS)
    recorder.wait()
    return recorder.count_results("attach")


def roll_back_process(testbed, name):
    directory = testbed.get_data_directory(name)
    snapshot = testbed.work_directory / "snapshot"
    with kill_processes(testbed, name):
        run_tool("cp", "-a", "--sparse=always", directory, snapshot)
    time.sleep(OUTAGE_SECONDS)
    testbed.wait_until_healthy()
    with kill_processes(testbed, name):
        shutil.rmtree(directory)
        snapshot.rename(directory)


def choose_pair(testbed):
    """Returns the members of a loaded volume in random order, and all volumes of that pair."""
    pairs = {name: {volume["primary"], volume["buddy"]}
             for name, volume in testbed.get_volumes().items()}
    pair = pairs[testbed.random.choice(testbed.native_volumes[1:] + testbed.guest_volumes[1:])]
    return testbed.random.sample(sorted(pair), 2), {name for name in pairs if pairs[name] == pair}


def partition_zone(testbed, is_one_way):
    inside = testbed.get_hosts(testbed.select_processes(zone=testbed.get_leader_zone()))
    outside = testbed.get_hosts(testbed.processes) - inside | {ROUTER_ADDRESS}
    with testbed.network.drop_packets(outside, inside, is_one_way):
        time.sleep(LONG_OUTAGE_SECONDS)


def colocate_leaders(testbed):
    """Restarts controllers until their leader is in the zone of etcd's leader."""
    def try_colocate_leaders():
        zone = testbed.get_etcd_leader_zone()
        if zone == testbed.get_leader_zone():
            return True
        names = [name for name in testbed.select_processes(role="controller")
                 if testbed.processes[name]["zone"] != zone]
        with kill_processes(testbed, *names):
            time.sleep(OUTAGE_SECONDS)
        testbed.wait_until_healthy()
        return False

    wait_until(try_colocate_leaders, "both leaders are in one zone")


def partition_primary_with_client(testbed, volume):
    """Cuts off the primary and a client on its host, while a second client forces an attach."""
    primary = testbed.cluster.get_volume(volume)["primary"]
    inside = testbed.get_hosts([primary])
    outside = testbed.get_hosts(testbed.processes) - inside | {ROUTER_ADDRESS}
    first_client = testbed.start_recorder(testbed.native_options, [volume], "--probe",
                                          host=min(inside))
    first_record = first_client.path
    wait_for_results([first_client], 1, kind="write")
    with testbed.log_fault("the first client is cut off", [volume], record=first_record.name):
        with testbed.network.drop_packets(inside, outside):
            second_client = testbed.start_recorder([*testbed.native_options, "--force"], [volume],
                                                   "--rate", 1000)
            time.sleep(LONG_OUTAGE_SECONDS)
    with testbed.log_fault("the second client holds the volume", [volume],
                           record=first_record.name, errors=[]):
        wait_until(lambda: first_client.count_results(error="fenced"), "the first client is fenced",
                   STALL_BOUND_SECONDS)
        stop_recorders([first_client, second_client])


def restart_with_clock_rate(testbed, rate, *names):
    testbed.cluster.stop(*names)
    environment = [f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME=+0 x{rate}"] if rate != 1 else []
    executables = {name: testbed.cluster.choose_executable() for name in names}
    for executable in set(executables.values()):
        run_tool("env", *environment, executable, "cluster", "start", "--dir",
                 testbed.cluster.directory,
                 *(name for name in names if executables[name] == executable))
    for name in names:
        maps = Path(f"/proc/{testbed.cluster.get_processes()[name]['pid']}/maps").read_text()
        assert ("libfaketime" in maps) == (rate != 1), f"{name} does not run at clock rate {rate}"
    testbed.wait_until_healthy()


@contextlib.contextmanager
def drain_fullest_servers(testbed):
    """Drains one server per zone, so that links carry fills in both directions."""
    copy_counts = collections.Counter(volume[role] for volume in testbed.get_volumes().values()
                                      for role in ("primary", "buddy"))
    names = [max(testbed.select_processes(role="server", zone=zone), key=copy_counts.__getitem__)
             for zone in ZONES]
    for name in names:
        testbed.cluster.run("server-admin", "drain", "--no-wait", name)
    packet_count = len(testbed.capture.packets)
    wait_until(lambda: len(testbed.capture.packets) > packet_count + 1000, "the drains are copying")
    time.sleep(OUTAGE_SECONDS)
    yield
    testbed.set_budgets(BUDGETS)
    for name in names:
        assert testbed.cluster.run_json("volume", "list", "--server", name), f"{name} is empty"
        testbed.cluster.run("server-admin", "activate", name)


def inject_overlapping_faults(testbed):
    candidates = [*testbed.servers, *testbed.select_processes(role="controller")]
    killed, paused, *isolated = testbed.random.sample(candidates, 4)
    inside = testbed.get_hosts(isolated)
    outside = testbed.get_hosts(testbed.processes) - inside
    faults = [kill_processes(testbed, killed), pause_processes(testbed, paused),
              testbed.network.drop_packets(inside, outside, testbed.random.random() < 0.5)]
    with contextlib.ExitStack() as stack:
        # `cluster start` waits for the control plane, so the kill is undone last.
        for fault in faults:
            stack.enter_context(fault)
            time.sleep(testbed.random.random())


def list_incomplete_volumes(testbed):
    """Returns the volumes without a complete member, which wait for a fill."""
    return {name for name, volume in testbed.get_volumes().items() if volume["state"] != "healthy"
            and not any(copy["is_complete"] and copy["role"] != "retained"
                        for copy in testbed.cluster.get_volume(name)["copies"])}


def wait_for_resumption(testbed):
    """Waits until every volume has had a complete member for longer than the stall bound."""
    incomplete_time = time.time()
    deadline = incomplete_time + FILL_TIMEOUT_SECONDS
    previous_volumes = set()
    while (start := time.time()) < incomplete_time + LONG_OUTAGE_SECONDS:
        time.sleep(0.1)
        volumes = list_incomplete_volumes(testbed)
        if exempt := volumes | previous_volumes:
            with testbed.log_fault("no member is complete", exempt, start=start):
                incomplete_time = time.time()
        previous_volumes = volumes
        assert start < deadline, f"{volumes} have no complete member after {FILL_TIMEOUT_SECONDS} s"


@register_fault
def kill_primary_and_control_leader(testbed):
    zone = testbed.get_leader_zone()
    with kill_processes(testbed, testbed.choose_volume()["primary"],
                        *testbed.select_processes(role="controller", zone=zone),
                        *testbed.select_processes(role="etcd", zone=zone)):
        time.sleep(LONG_OUTAGE_SECONDS)


@register_fault
def pause_primary(testbed):
    with pause_processes(testbed, testbed.choose_volume()["primary"]):
        time.sleep(LONG_OUTAGE_SECONDS)


@register_fault
def terminate_primary(testbed):
    name = testbed.choose_volume()["primary"]
    testbed.cluster.stop(name)
    testbed.cluster.start(name)


@register_fault
def wipe_primary_and_control_member(testbed):
    names = [testbed.choose_volume()["primary"],
             *(testbed.select_processes(role=role, cell=testbed.cell)[0]
               for role in ("controller", "etcd"))]
    testbed.cluster.destroy(*names)
    testbed.cluster.start(*names)


@register_fault
def roll_back_primary(testbed):
    roll_back_process(testbed, testbed.choose_volume()["primary"])


@register_fault
def restart_member_without_partner(testbed):
    with disable_rebalancing(testbed):
        (member, partner), volumes = choose_pair(testbed)
        with testbed.log_fault("a member restarts while its partner is down", volumes):
            testbed.cluster.kill(member, partner)
            testbed.cluster.start(member)
            time.sleep(LONG_OUTAGE_SECONDS)
            testbed.cluster.start(partner)


@register_fault
def roll_back_member_without_partner(testbed):
    """No controller runs between the image and the crash, so only the clients know of the loss."""
    controllers = testbed.select_processes(role="controller")
    with disable_rebalancing(testbed):
        (member, partner), _ = choose_pair(testbed)
        directory = testbed.get_data_directory(member)
        image = testbed.work_directory / "image"
        with testbed.log_fault("the control plane and both members fail", testbed.volumes):
            testbed.cluster.kill(*controllers)
            with pause_processes(testbed, member):
                run_tool("cp", "-a", "--sparse=always", directory, image)
            time.sleep(OUTAGE_SECONDS)
            testbed.cluster.kill(member, partner)
            shutil.rmtree(directory)
            image.rename(directory)
            testbed.cluster.start(*controllers, member)
            time.sleep(LONG_OUTAGE_SECONDS)
            testbed.cluster.start(partner)
        wait_for_resumption(testbed)


@register_fault
def roll_back_etcd_member(testbed):
    roll_back_process(testbed, testbed.select_processes(role="etcd", cell=testbed.cell)[1])


@register_fault
def partition_leader_zone(testbed):
    partition_zone(testbed, is_one_way=False)


@register_fault
def partition_leader_zone_inbound(testbed):
    partition_zone(testbed, is_one_way=True)


@register_fault
def partition_zone_of_both_leaders(testbed):
    colocate_leaders(testbed)
    partition_zone(testbed, is_one_way=False)


@register_fault
def kill_zone_of_both_leaders(testbed):
    colocate_leaders(testbed)
    names = set(testbed.select_processes(zone=testbed.get_leader_zone())) - {"gateway-1"}
    testbed.cluster.send_signal(signal.SIGKILL, *names)
    with kill_processes(testbed, *names):
        time.sleep(LONG_OUTAGE_SECONDS)


@register_fault
def partition_primary_from_buddy(testbed):
    volume = testbed.choose_volume()
    with testbed.network.drop_packets(testbed.get_hosts([volume["primary"]]),
                                      testbed.get_hosts([volume["buddy"]])):
        time.sleep(LONG_OUTAGE_SECONDS)


@register_fault
def partition_clients_from_primary(testbed):
    volume = testbed.choose_volume(testbed.nbd_volumes)
    with testbed.network.drop_packets(testbed.get_hosts(["gateway-1"]) | {ROUTER_ADDRESS},
                                      testbed.get_hosts([volume["primary"]])):
        time.sleep(LONG_OUTAGE_SECONDS)
        assert testbed.cluster.get_volume(volume["name"])["primary"] == volume["buddy"]


@register_fault
def partition_slow_client_from_primary(testbed):
    """The client has a shared delay of about 125 ms, which is within the stall bound's limit."""
    host = GUEST_HOSTS[1]
    with disable_rebalancing(testbed):
        name = testbed.add_volume()
        client = testbed.start_recorder(testbed.native_options, [name], "--rate", 8, "--workers", 1,
                                        host=host)
        primary_hosts = testbed.get_hosts([testbed.cluster.get_volume(name)["primary"]])
        wait_for_results([client], 1, kind="write")
        with testbed.network.delay_packets(host, megabits_per_second=8):
            wait_until(lambda: measure_round_trip(host) > 0.1, f"{host} is delayed")
            time.sleep(OUTAGE_SECONDS)
            with testbed.network.drop_packets([host], primary_hosts):
                time.sleep(LONG_OUTAGE_SECONDS)
        stop_recorders([client])


@register_fault
def lose_control_plane(testbed):
    """Healthy pairs keep serving. Those that then lose a member resume without an operator."""
    names = testbed.select_processes(role="controller") + testbed.select_processes(role="etcd")
    server = testbed.choose_volume()["primary"]
    with disable_rebalancing(testbed):
        affected = [name for name, volume in testbed.get_volumes().items()
                    if server in (volume["primary"], volume["buddy"])]
        testbed.cluster.kill(*names)
        time.sleep(CONTROL_OUTAGE_SECONDS - LONG_OUTAGE_SECONDS)
        with testbed.log_fault(f"{server} is down without a control plane", affected):
            testbed.cluster.kill(server)
            time.sleep(LONG_OUTAGE_SECONDS)
            testbed.cluster.start(*names)
        time.sleep(LONG_OUTAGE_SECONDS)
        testbed.cluster.start(server)


@register_fault
def restart_gateway(testbed):
    for stop_process in (testbed.cluster.stop, testbed.cluster.kill):
        with testbed.log_fault("the gateway is down", testbed.nbd_volumes, errors=["closed"]):
            stop_process("gateway-1")
            testbed.cluster.start("gateway-1")
        time.sleep(OUTAGE_SECONDS)


@register_fault
def attach_competing_clients(testbed):
    volumes = [testbed.nbd_volumes[0], testbed.native_volumes[0]]
    with PrivateGateway(testbed) as gateway:
        nbd_options = ["--nbd", gateway.uris["unix"], *testbed.get_token_options(gateway.name)]
        for client_options in (nbd_options, testbed.native_options):
            assert run_competitor(testbed, client_options, volumes) == 0


@register_fault
def force_attach(testbed):
    """The first gateway is paused with requests in flight, and resumes after it is fenced."""
    volumes = testbed.nbd_volumes[:3] + testbed.native_volumes[:3]
    with testbed.log_fault("other clients hold the volumes", volumes, errors=[]):
        assert run_competitor(testbed, [*testbed.native_options, "--force"], volumes) > 0
        with PrivateGateway(testbed) as gateway:
            options = ["--nbd", gateway.uris["unix"], *testbed.get_token_options(gateway.name),
                       "--force"]
            with (testbed.log_fault("the gateway is paused", testbed.nbd_volumes),
                  pause_processes(testbed, "gateway-1")):
                assert run_competitor(testbed, options, volumes) > 0
            run_competitor(testbed, options, volumes)


@register_fault
def kill_every_process(testbed):
    with testbed.log_fault("every process is down", testbed.volumes, errors=["timeout", "closed"]):
        kill_cluster(testbed)
        # QEMU retries a refused connection after 1, 3, 7 and 15 s. If the cluster's start took over
        # 7 s without a gateway, that backoff alone would exceed the stall bound.
        testbed.start_gateways()
        testbed.cluster.up()
        # The kill can tear one write on both members, and has ended the gateway that sent it.
        findings = testbed.cluster.get_status()["findings"]
        if any(finding["code"] == "truncated_copies_wait" for finding in findings):
            testbed.cluster.run("vouch", "--force")


@register_fault
def vouch_while_zone_stays_down(testbed):
    """Every process is killed, and two zones return. The stall bound counts from `buddy vouch`."""
    absent = set(testbed.select_processes(zone=testbed.random.choice(ZONES))) - {"gateway-1"}
    with disable_rebalancing(testbed):
        with testbed.log_fault("every process is down or waits for a peer", testbed.volumes,
                               errors=["timeout", "closed"]):
            kill_cluster(testbed)
            testbed.cluster.start(*(testbed.processes.keys() - absent))
            testbed.start_gateways()
            released = testbed.cluster.run_json("vouch", "--force")
        time.sleep(LONG_OUTAGE_SECONDS)
        testbed.cluster.start(*absent)
    assert len(released["etcd_members"]) == 2 * testbed.cell_count and released["disks"], released
    # The absent zone may hold writes that were in flight.
    wait_until(lambda: all(volume["state"] == "healthy"
                           for volume in testbed.get_volumes().values()),
               "every volume is healthy", FILL_TIMEOUT_SECONDS)
    testbed.cluster.run("vouch", "--clear-report")


@register_fault
def overlap_random_faults(testbed):
    """Servers and controllers fail before the cluster has recovered from the previous faults."""
    for _ in range(RANDOM_SERIES_COUNT):
        with testbed.log_fault("several faults overlap", testbed.volumes):
            for _ in range(RANDOM_ROUND_COUNT):
                inject_overlapping_faults(testbed)
        wait_for_resumption(testbed)


@register_fault
def partition_clients_of_one_volume(testbed):
    with disable_rebalancing(testbed):
        partition_primary_with_client(testbed, testbed.add_volume())


@register_fault
def partition_primary_with_slow_clock(testbed):
    """The primary notices the partition last, and the buddy first."""
    with disable_rebalancing(testbed):
        name = testbed.add_volume()
        volume = testbed.cluster.get_volume(name)
        # Each restart swaps the roles.
        restart_with_clock_rate(testbed, 1 - CLOCK_DRIFT, volume["primary"])
        restart_with_clock_rate(testbed, 1 + CLOCK_DRIFT, volume["buddy"])
        restarted = testbed.cluster.get_volume(name)
        assert all(restarted[role] == volume[role] for role in ("primary", "buddy")), restarted
        partition_primary_with_client(testbed, name)
        testbed.wait_until_healthy()
        for role in ("primary", "buddy"):
            restart_with_clock_rate(testbed, 1, volume[role])


@register_fault
def drain_with_fast_clocks(testbed):
    """Every source paces its fills with a clock that is fast by CLOCK_DRIFT."""
    zones = [testbed.select_processes(role="server", zone=zone) for zone in ZONES]
    for servers in zones:
        restart_with_clock_rate(testbed, 1 + CLOCK_DRIFT, *servers)
    with drain_fullest_servers(testbed):
        testbed.set_budgets(LOW_BUDGETS)
        time.sleep(LOWERING_SECONDS + WINDOW_SECONDS)
    testbed.wait_until_healthy()
    for servers in zones:
        restart_with_clock_rate(testbed, 1, *servers)


@register_fault
def lower_budget_during_drain(testbed):
    """The budgets fall to an eighth for a whole window, and then to 0."""
    with drain_fullest_servers(testbed):
        testbed.set_budgets(LOW_BUDGETS)
        time.sleep(LOWERING_SECONDS + WINDOW_SECONDS)
        testbed.set_budgets(dict.fromkeys(BUDGETS, 0))
        time.sleep(LOWERING_SECONDS + OUTAGE_SECONDS)


@register_fault
def saturate_slow_link(testbed):
    """32 queued writes of 1 MiB over 50 Mbit/s get back-pressure, and no reconfiguration."""
    with disable_rebalancing(testbed):
        testbed.cluster.create_volume("bulk", "64M")
        volumes = testbed.get_volumes()
        (host,) = testbed.get_hosts([volumes["bulk"]["primary"]])
        with testbed.network.limit_rate(host, "50mbit"):
            run_tool("qemu-img", "bench", "-f", "raw", "-w", "--pattern=85", "-s", "1M", "-d", "32",
                     "-c", "48", testbed.cluster.get_uri("bulk"))
        changed = [name for name, volume in testbed.get_volumes().items()
                   if volume["epoch"] != volumes[name]["epoch"]]
        testbed.cluster.run("volume", "delete", "bulk")
    assert not changed, f"a saturated link reconfigured {changed}"


@register_fault
def starve_server(testbed):
    """The server shares one CPU with two busy loops at a lower priority, and is paused repeatedly.

    Its peers stay members, and each of its volumes is reconfigured at most three times.
    """
    name = testbed.choose_volume()["primary"]
    process_id = testbed.cluster.get_processes()[name]["pid"]
    cpu = str(testbed.random.choice(sorted(os.sched_getaffinity(0))))
    with disable_rebalancing(testbed):
        pairs = {volume["name"]: {volume["primary"], volume["buddy"]}
                 for volume in testbed.get_volumes().values()}
        commit_count = testbed.cluster.get_status()["control"]["commit_count"]
        run_tool("taskset", "--all-tasks", "--cpu-list", "--pid", cpu, str(process_id))
        run_tool("renice", "19", *os.listdir(f"/proc/{process_id}/task"))
        busy_loop = ["taskset", "--cpu-list", cpu, "timeout", "8", "sha256sum", "/dev/zero"]
        busy_loops = [subprocess.Popen(busy_loop) for _ in range(2)]
        time.sleep(OUTAGE_SECONDS)
        while any(process.poll() is None for process in busy_loops):
            with pause_processes(testbed, name):
                time.sleep(testbed.random.uniform(0.3, 1))
            time.sleep(0.3)
        commit_count = testbed.cluster.get_status()["control"]["commit_count"] - commit_count
        volumes = testbed.get_volumes()
        testbed.cluster.stop(name)  # A new process has the default priority and CPUs.
        testbed.cluster.start(name)
    evicted = [volume for volume, pair in pairs.items()
               if not pair - {name} <= {volumes[volume]["primary"], volumes[volume]["buddy"]}]
    assert not evicted, f"{evicted} lost a healthy member while {name} was starved"
    assert commit_count <= 3 * sum(name in pair for pair in pairs.values()), commit_count


@register_fault
def damage_primary(testbed):
    """Reads find some of the damage, and a drain must not copy the rest."""
    def get_repaired_count():
        return testbed.cluster.get_status()["traffic"]["repaired_block_count"]

    repaired_count = get_repaired_count()
    name = testbed.choose_volume()["primary"]
    flip_bits(testbed.get_data_directory(name), testbed.random, 200)
    wait_until(lambda: get_repaired_count() > repaired_count, "a block is repaired")
    testbed.cluster.run("server-admin", "drain", name)
    testbed.cluster.run("server-admin", "activate", name)
