"""Node faults that repeat beside another fault.

Each begins once `ok-to-stop` accepts its targets, so the stall bound applies throughout, although
volumes may still be degraded from the previous one.
"""

import concurrent.futures
import contextlib
import random
import threading
import time

from faults import OUTAGE_SECONDS, kill_processes, pause_processes
from private_network import ROUTER_ADDRESS


def isolate_processes(testbed, *names):
    inside = testbed.get_hosts(names)
    outside = testbed.get_hosts(testbed.processes) - inside | {ROUTER_ADDRESS}
    return testbed.network.drop_packets(inside, outside)


@contextlib.contextmanager
def change_releases(testbed, *names):
    for name in names:
        process_id = testbed.cluster.get_processes()[name]["pid"]
        testbed.cluster.restart(testbed.cluster.get_other_executable(process_id), name)
    yield


def attempt_node_fault(testbed, generator, volumes):
    """Hits a member of one of `volumes` or of an import, a leader, or both."""
    volume = generator.choice([
        volume for volume in testbed.cluster.run_json("volume", "list") if volume["name"] in volumes
        or volume["name"].startswith("imported-") and volume["state"] != "healthy"])
    member = volume[generator.choice(["primary", "primary", "buddy"])]
    leader = testbed.get_leader(generator.choice([volume["cell"], 0]))
    names = generator.choice([[member], [member], [leader], [member, leader]])
    if testbed.cluster.run("server-admin", "ok-to-stop", *names, check=False).returncode != 0:
        return
    fail_processes = generator.choice([kill_processes, kill_processes, pause_processes,
                                       isolate_processes, change_releases])
    with (testbed.log_fault(f"{fail_processes.__name__} {' '.join(names)}", is_background=True),
          fail_processes(testbed, *names)):
        time.sleep(generator.uniform(0.2, OUTAGE_SECONDS))
    time.sleep(1)  # Longer than the failure detection, so that the status is current.


@contextlib.contextmanager
def fail_nodes_in_background(testbed, volumes):
    def inject_node_faults():
        while not stop_event.wait(generator.random() / 2):
            attempt_node_fault(testbed, generator, volumes)

    generator = random.Random(testbed.random.random())
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        result = executor.submit(inject_node_faults)
        try:
            yield
        finally:
            stop_event.set()
    result.result()
    testbed.wait_until_healthy()
