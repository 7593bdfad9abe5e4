"""A daemon that exits says why."""

import contextlib
import signal
import subprocess

import pytest

from known_bugs import check_known_bug, known_bug


@known_bug("no daemon handles SIGHUP")
@pytest.mark.shared_cluster
def test_gateway_is_not_killed_silently_by_sighup(gateway):
    gateway.kill()
    gateway.start(["env", "--default-signal=HUP"])  # The test's runner may ignore the signal.
    gateway.process.send_signal(signal.SIGHUP)
    with contextlib.suppress(subprocess.TimeoutExpired):
        gateway.process.wait(10)
    with check_known_bug():
        assert gateway.process.returncode != -signal.SIGHUP
