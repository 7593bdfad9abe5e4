"""Throttled disks: a file system in memory on a loop device, and one cgroup per server.

The device disappears with the drill's mount namespace. The cgroups outlive it, so the process
outside the namespaces removes them.
"""

import contextlib
import os
from pathlib import Path

from .commands import DrillError, run_program
from .scenario import DisksTable

CGROUP_ROOT = Path("/sys/fs/cgroup")
VERSION_1_ROOT = CGROUP_ROOT / "blkio"
IMAGE_BYTES = 2**38


def get_cgroup_directory(work_directory: Path) -> Path:
    return (VERSION_1_ROOT if VERSION_1_ROOT.is_dir() else CGROUP_ROOT) / work_directory.name


def remove_cgroups(work_directory: Path) -> None:
    for directory, _, _ in os.walk(get_cgroup_directory(work_directory), topdown=False):
        os.rmdir(directory)


def mount_tmpfs(directory: Path) -> None:
    run_program(["mount", "-t", "tmpfs", "-o", "size=80%", "drill", directory])


class ThrottledDisks:
    def __init__(self, table: DisksTable, work_directory: Path) -> None:
        """Mounts the file system on work_directory."""
        self._table = table
        self._cgroup_directory = get_cgroup_directory(work_directory)
        try:
            self._cgroup_directory.mkdir()
            if not VERSION_1_ROOT.is_dir():
                (self._cgroup_directory / "cgroup.subtree_control").write_text("+io")
        except OSError as error:
            raise DrillError(f"[disks] needs root and I/O cgroups: {error}") from error
        mount_tmpfs(work_directory)
        image_path = work_directory / "disk.img"
        run_program(["truncate", f"--size={IMAGE_BYTES}", image_path])
        run_program(["mkfs.ext4", "-q", "-T", "largefile4", "-E", "lazy_journal_init", image_path])
        run_program(["mount", "-o", "loop,discard,noinit_itable", image_path, work_directory])
        device = work_directory.stat().st_dev
        self._device = f"{os.major(device)}:{os.minor(device)}"

    def throttle_process(self, name: str, pid: int) -> None:
        directory = self._cgroup_directory / name
        if not directory.exists():
            directory.mkdir()
            self.set_limits(name)
        with contextlib.suppress(ProcessLookupError):
            (directory / "cgroup.procs").write_text(str(pid))

    def set_limits(self, name: str, operations_per_second: int = 0) -> None:
        """With operations_per_second of 0, the server `name` gets the limits of the table."""
        directory = self._cgroup_directory / name
        limits = {
            "iops": operations_per_second or self._table.operations_per_second,
            "bps": self._table.bytes_per_second,
        }
        for unit, limit in limits.items():
            for direction in ("read", "write"):
                if VERSION_1_ROOT.is_dir():
                    path = directory / f"blkio.throttle.{direction}_{unit}_device"
                    path.write_text(f"{self._device} {limit}")
                else:
                    path = directory / "io.max"
                    path.write_text(f"{self._device} {direction[0]}{unit}={limit or 'max'}")
