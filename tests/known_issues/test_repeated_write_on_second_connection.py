"""A shared NBD writer repeats an unanswered write on the connection that remains."""

import os
import socket
import subprocess
import time

import pytest

from gateways import PYTHON_DIRECT_CLIENTS
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces
from promises.private_network import get_host_prefix
from test_repeated_writes import FIRST_DATA, SECOND_DATA, SharedVolume, try_write


def reload_gateway(volume):
    gateway, old_process = volume.gateway, volume.gateway.process
    gateway.process = subprocess.Popen([*get_host_prefix(volume.host), gateway.executable,
                                        "gateway", "--config", gateway.config, "--replace"])
    assert old_process.wait(timeout=60) == 0


@known_bug("the gateway does not count that connection as broken",
           is_intermittent=True)
@pytest.mark.parametrize("event", ["reload", "disconnect_command"])
@in_private_namespaces
def test_repetition_on_the_remaining_connection_reverts_no_write(create_cluster, event):
    volume = SharedVolume(create_cluster)
    volume.gateway.change_settings(direct_clients=PYTHON_DIRECT_CLIENTS)
    with volume:
        export_name = volume.gateway.attach_volume("--shared")
        first, second = (volume.connect(export_name) for _ in range(2))
        first.pread(512, 0)
        with volume.overwrite_unanswered_write(lambda: first.aio_pwrite(FIRST_DATA, 0)):
            with socket.socket(fileno=os.dup(first.aio_get_fd())) as connection:
                if event == "disconnect_command":
                    first.aio_disconnect(0)
                    time.sleep(0.1)
                connection.shutdown(socket.SHUT_RDWR)
        time.sleep(1)
        if event == "reload":
            reload_gateway(volume)
        result = try_write(second, FIRST_DATA)
        data = volume.read_sector()
    with check_known_bug():
        assert data == SECOND_DATA, f"the repetition returned {result}"
