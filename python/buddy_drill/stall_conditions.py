"""Finds the volumes that faults affect, and those to which the stall bound does not apply."""

from .faults import Step
from .topology import Process

# The primary and the buddy of each volume before the load.
Placement = dict[str, tuple[str, str]]
CONTROL_MAJORITY = 2


def find_affected_volumes(placement: Placement, steps: list[Step]) -> set[str]:
    servers = {name for step in steps for name in step.get_server_names()}
    return {volume for volume, members in placement.items() if not servers.isdisjoint(members)}


def find_exempt_volumes(
    placement: Placement,
    clients: dict[str, Process],
    steps: list[Step],
    healthy_times: list[float],
) -> set[str]:
    """Returns the volumes that were outside the conditions of the stall bound at some time.

    That is so if the volume's client was cut off, if two control-plane members were down at once,
    or if one of its members failed before the cluster had recovered from the failure of the other.
    `healthy_times` are the times at which every volume was seen to be healthy.
    """
    exempt = set()
    faults = [step for step in steps if step.is_unplanned()]
    for fault in faults:
        absent: set[Process] = set()
        unrecovered_names: set[str] = set()
        for earlier in (step for step in faults if step.at <= fault.at):
            end = earlier.at + (earlier.event.duration or float("inf"))
            if end > fault.at:
                absent.update(earlier.targets)
            if not any(end < healthy_time < fault.at for healthy_time in healthy_times):
                unrecovered_names |= earlier.get_server_names()
        control_zones = {target.zone for target in absent if target.role in ("controller", "etcd")}
        if len(control_zones) >= CONTROL_MAJORITY:
            return set(placement)
        is_cut = fault.event.action in ("partition", "power-off")
        cut_off = set(fault.targets) if is_cut else set()
        exempt |= {
            volume
            for volume, members in placement.items()
            if unrecovered_names.issuperset(members) or clients[volume] in cut_off
        }
    return exempt
