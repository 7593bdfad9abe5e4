"""The parts of the drill that need no cluster: scenarios, steps, exemptions and socket counters."""

import socket
import sys
from dataclasses import replace
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "python"))

from buddy_drill import faults, socket_counters, stall_conditions  # noqa: E402
from buddy_drill.commands import DrillError  # noqa: E402
from buddy_drill.scenario import Event, Scenario, load_scenario  # noqa: E402
from buddy_drill.topology import Process, TargetSelector  # noqa: E402

CLIENT = Process("client", "client", "")
SERVERS = [Process(f"s{index}", "server", f"z{index % 3}", f"r{index % 6}") for index in range(9)]
CONTROLLERS = [Process(f"c{index}", "controller", f"z{index}") for index in range(3)]
PLACEMENT = {"v01": ("s0", "s1"), "v02": ("s0", "s2"), "v12": ("s1", "s2")}


def plan_steps(*events):
    selector = TargetSelector(SERVERS + CONTROLLERS, leader_zone="z0", seed=1)
    return faults.plan_steps(Scenario(events=list(events)), selector)


def find_exempt_periods(*events, healthy_times=(), healthy_volumes=frozenset(PLACEMENT)):
    clients = dict.fromkeys(PLACEMENT, CLIENT)
    steps = plan_steps(*events)
    samples = [
        stall_conditions.HealthSample(time, time + 0.5, healthy_volumes) for time in healthy_times
    ]
    periods = stall_conditions.find_exempt_periods(PLACEMENT, clients, steps, samples)
    return {(name, item.start, item.end) for item in periods for name in item.volumes}


def test_every_shipped_scenario_loads():
    paths = list((ROOT / "scenarios").glob("*.toml")) + list((ROOT / "scenarios/heal").iterdir())
    assert paths
    for path in paths:
        assert load_scenario(path, []).events


@pytest.mark.parametrize(
    "override, message",
    [
        ("load.rat=1", "unknown key load.rat"),
        ("load.rate=fast", "load.rate is 'fast'"),
        ("events.0.action=explode", "action 'explode'"),
        ("events.0.action=limit-packets", "packets_per_second"),
        ("events.7.at=1", "no table for events.7.at"),
        ("limits.stall=1", "limits.stall"),
    ],
)
def test_scenario_error_names_key_and_value(override, message):
    with pytest.raises(DrillError, match=message):
        load_scenario(ROOT / "scenarios/short.toml", [override])


def test_empty_scenario_is_refused(scratch_directory):
    (scratch_directory / "empty.toml").write_text("")
    with pytest.raises(DrillError, match="empty.toml has no keys"):
        load_scenario(scratch_directory / "empty.toml", [])


def test_one_by_one_event_becomes_one_step_per_target():
    steps = plan_steps(Event(5, "terminate", ["r0"], duration=2, one_by_one=True, period=10))
    assert [(step.at, step.get_server_names()) for step in steps] == [(5, {"s0"}), (15, {"s6"})]
    assert faults.get_outage_period(steps) == (5, 17)


def test_only_double_failures_are_exempt():
    first = Event(5, "partition", ["leader-zone"], duration=10)
    second = Event(20, "kill", ["s1"], duration=10)
    assert find_exempt_periods(first) == set()
    assert find_exempt_periods(first, second) == {("v01", 20, 30)}
    assert find_exempt_periods(first, second, healthy_times=[4, 18]) == set()
    assert find_exempt_periods(first, Event(20, "terminate", ["s1"])) == set()
    assert find_exempt_periods(first, Event(6, "kill", ["s1"], duration=2)) == {("v01", 6, 15)}
    assert find_exempt_periods(Event(5, "kill", ["s0", "s1"])) == {("v01", 5, None)}


def test_failure_after_a_rebuild_is_not_exempt():
    failures = Event(5, "kill", ["s0"]), Event(40, "kill", ["s1"], duration=10)
    assert find_exempt_periods(*failures, healthy_times=[30]) == set()
    # The status may not have shown the first failure yet.
    assert find_exempt_periods(*failures, healthy_times=[6]) == {("v01", 40, 50)}


def test_exemption_of_a_volume_ends_with_its_own_heal():
    # The lost s2 keeps the cluster from being healthy, and holds no copy of v01.
    periods = find_exempt_periods(
        Event(1, "kill", ["s2"]),
        Event(5, "partition", ["s0"], duration=2),
        Event(45, "kill", ["s1"], duration=10),
        healthy_times=[30],
        healthy_volumes={"v01"},
    )
    assert ("v12", 45, 55) in periods
    assert ("v01", 45, 55) not in periods


def test_control_outage_exempts_only_disturbed_volumes_and_only_while_it_lasts():
    outage = Event(10, "kill", ["c0", "c1"], duration=5)
    assert find_exempt_periods(outage, Event(20, "kill", ["s0"])) == set()
    assert find_exempt_periods(outage, Event(3, "kill", ["s0"])) == {
        ("v01", 10, 15),
        ("v02", 10, 15),
    }


def test_control_outage_of_one_cell_exempts_no_volume_of_another():
    processes = [replace(process, name=f"{process.name}-{cell}", cell=cell)
                 for process in SERVERS + CONTROLLERS for cell in (0, 1)]
    placement = {f"v{cell}": (f"s0-{cell}", f"s1-{cell}") for cell in (0, 1)}
    events = [Event(10, "pause", ["control-cell-0"], duration=5), Event(3, "kill", ["r0"])]
    steps = faults.plan_steps(Scenario(events=events), TargetSelector(processes, "z0", seed=1))
    periods = stall_conditions.find_exempt_periods(
        placement, dict.fromkeys(placement, CLIENT), steps, [])
    assert periods == [stall_conditions.ExemptPeriod(10, 15, ["v0"])]


def test_socket_counters_attribute_bytes_to_links(monkeypatch):
    monkeypatch.setattr(socket_counters, "find_server_name", lambda pid: "s0")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        host, port = listener.getsockname()
        counters = socket_counters.SocketCounters({f"{host}:{port}": SERVERS[3], "": SERVERS[0]})
        with socket.create_connection((host, port)) as sender, listener.accept()[0] as receiver:
            sender.sendall(bytes(5000))
            receiver.recv(5000, socket.MSG_WAITALL)
            # The reply carries the acknowledgement.
            receiver.sendall(b"x")
            sender.recv(1)
            counters.read_totals()
            totals = counters.read_totals()
    data_links = ("server/s0/out", "server/s3/in", "rack/z0/r0/out", "rack/z0/r3/in")
    reply_links = ("server/s0/in", "server/s3/out", "rack/z0/r0/in", "rack/z0/r3/out")
    assert totals.keys() == {*data_links, *reply_links}
    for links, payload_bytes in ((data_links, 5000), (reply_links, 1)):
        for link in links:
            segment_count, remainder = divmod(totals[link] - payload_bytes, 66)
            assert 1 <= segment_count <= 10 and remainder == 0, (link, totals[link])
