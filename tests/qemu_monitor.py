"""A client of QEMU's machine protocol, QMP."""

import json
import socket

from harness import wait_until


class QemuMonitor:
    def __init__(self, socket_path):
        self.connection = socket.socket(socket.AF_UNIX)
        wait_until(lambda: self.connection.connect_ex(str(socket_path)) == 0, "QEMU listens")
        self.lines = self.connection.makefile()
        self.lines.readline()
        self.execute("qmp_capabilities")

    def execute(self, command, **arguments):
        self.connection.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        while "event" in (reply := json.loads(self.lines.readline())):
            pass
        assert "return" in reply, reply
        return reply["return"]
