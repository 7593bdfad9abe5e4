"""A daemon does not depend on the reader of its standard error."""

import fcntl
import os
import subprocess

import pytest

from gateways import GATEWAY_EXECUTABLE, Gateway
from harness import wait_until


@pytest.fixture
def run_gateway(create_cluster):
    """Returns a function that starts a gateway with the given standard error."""
    cluster = create_cluster("--servers", 2)
    gateway = Gateway(cluster)

    def start(error_descriptor):
        gateway.process = subprocess.Popen(
            [GATEWAY_EXECUTABLE, "gateway", "--config", gateway.config], stderr=error_descriptor)
        wait_until(gateway.is_listening, "the gateway listens")
        return gateway

    yield start
    if gateway.process:
        gateway.kill()


def test_daemon_outlives_the_reader_of_its_log(run_gateway):
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "wb") as writer, open(read_descriptor, "rb") as reader:
        gateway = run_gateway(writer)
        assert any(b"daemon_started" in line for line in reader)
    gateway.stop()  # It logs daemon_stopping, and must exit with 0.


def test_daemon_exits_although_its_log_is_a_full_pipe(run_gateway):
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "wb", buffering=0) as writer, open(read_descriptor, "rb"):
        writer.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        run_gateway(writer).stop()
