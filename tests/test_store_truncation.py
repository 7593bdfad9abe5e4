"""A store whose file has been truncated acknowledges nothing more."""

import os
import struct

from harness import MIB, wait_until
from namespaces import in_private_namespaces, run_tool
from read_errors import FALLOCATE, UnreliableFile
from test_damage import get_store


class TruncatedFile(UnreliableFile):
    """Once `is_armed`, it is truncated to 1 MiB just before the next allocation that extends it."""

    is_armed = False
    is_truncated = False

    def execute_request(self, opcode, body):
        if opcode == FALLOCATE and self.is_armed and not self.is_truncated:
            offset, length, mode = struct.unpack_from("<8x2QI", body)
            if mode == 0 and offset + length > os.fstat(self.file).st_size:
                os.ftruncate(self.file, MIB)
                os.ftruncate(self.file, offset + length)
                self.is_truncated = True
        return super().execute_request(opcode, body)


@in_private_namespaces
def test_store_fails_if_it_is_truncated_before_an_allocation(create_cluster):
    run_tool("ip", "link", "set", "lo", "up")
    cluster = create_cluster("--servers", 3, "--capacity", "1G")
    primary = cluster.create_volume("disk")["primary"]
    cluster.kill(primary)
    with TruncatedFile(get_store(cluster, primary)) as store:
        cluster.start(primary)
        cluster.wait_until_healthy()
        with cluster.connect("disk") as handle:
            handle.pwrite(os.urandom(4 * MIB), 0)
            store.is_armed = True
            for offset in range(4 * MIB, 64 * MIB, MIB):
                handle.pwrite(os.urandom(MIB), offset)
                if store.is_truncated:
                    break
            assert store.is_truncated
            handle.pwrite(os.urandom(MIB), 0)
            wait_until(lambda: cluster.get_servers()[primary]["state"] == "failed",
                       "the truncated store has failed")
