"""A file system that stops answering path lookups stops no event loop."""

import ctypes
import os
import stat
import time

import pytest

from harness import SECTOR
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces, run_tool
from read_errors import MNT_DETACH


@known_bug("the event loop calls statx after each write", is_intermittent=True)
@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
@in_private_namespaces
def test_server_sends_heartbeats_while_path_lookups_block(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3)
    buddy = cluster.create_volume("disk")["buddy"]
    directory = cluster.get_processes()[buddy]["data_directory"].encode()
    handle = cluster.open_export("disk")
    libc = ctypes.CDLL(None, use_errno=True)
    # Nobody answers this mount's requests. The open store is not affected.
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode={stat.S_IFDIR:o},user_id=0,group_id=0"
        if libc.mount(b"silent", directory, b"fuse", 0, options.encode()) != 0:
            pytest.skip(f"cannot mount FUSE: {os.strerror(ctypes.get_errno())}")
        handle.pwrite(SECTOR, 0)
        deadline = time.monotonic() + 10
        while (state := cluster.get_servers()[buddy]["state"]) != "down" and (
                time.monotonic() < deadline):
            time.sleep(0.2)
    libc.umount2(directory, MNT_DETACH)
    with check_known_bug():
        assert state != "down"
