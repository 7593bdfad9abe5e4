"""Reads the kernel's cumulative counters of one host."""

import os
from contextlib import suppress
from pathlib import Path

from buddy_drill.commands import Document

# The columns of the first line of /proc/stat.
TICK_NAMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Columns of a block device's `stat` file.
DEVICE_COLUMNS = {"writes": 4, "write_ms": 7, "busy_ms": 9, "flushes": 15, "flush_ms": 16}
TCP_NAMES = {
    "received_segments": "InSegs",
    "retransmitted_segments": "RetransSegs",
    "opened_connections": "ActiveOpens",
}


def read_processor_counters() -> Document:
    ticks = dict(zip(TICK_NAMES, map(int, Path("/proc/stat").read_text().split()[1:9])))
    total_ticks = sum(ticks.values())
    return {
        "total_ticks": total_ticks,
        "busy_ticks": total_ticks - ticks["idle"] - ticks["iowait"],
        "stolen_ticks": ticks["steal"],
        "disk_wait_ticks": ticks["iowait"],
    }


def read_process_counters(process_ids: list[int]) -> Document:
    """Sums the processes' ticks, and the time that their threads waited for a core.

    That omits io_uring's workers, whose counters vanish when they exit.
    """
    counters = dict.fromkeys(("user_ticks", "system_ticks", "run_queue_ms", "time_slices"), 0)
    for process_id in process_ids:
        with suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            counters["user_ticks"] += int(fields[11])
            counters["system_ticks"] += int(fields[12])
        for task in Path(f"/proc/{process_id}/task").glob("*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                if (task / "comm").read_text().startswith("iou-"):
                    continue
                _, wait_ns, slice_count = map(int, (task / "schedstat").read_text().split())
                counters["run_queue_ms"] += wait_ns // 10**6
                counters["time_slices"] += slice_count
    return counters


def read_device_counters(directory: Path) -> Document:
    """Returns nothing if the directory is not on a block device."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return {}
    values = path.read_text().split()
    return {f"device_{name}": int(values[index]) for name, index in DEVICE_COLUMNS.items()}


def read_tcp_counters() -> Document:
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    return {key: int(values[names.index(name)]) for key, name in TCP_NAMES.items()}


def read_host_counters(data_directory: Path, process_ids: list[int]) -> Document:
    """`process_ids` are the processes of the product on this host."""
    store_paths = data_directory.glob("*/*.store")
    return (
        read_processor_counters()
        | read_process_counters(process_ids)
        | read_device_counters(data_directory)
        | read_tcp_counters()
        | {"store_bytes": sum(512 * path.stat().st_blocks for path in store_paths)}
    )
