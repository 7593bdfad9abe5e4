"""A gateway that cannot inspect its clients' memory, as the packaged one with its own user."""

import os
import subprocess
import sys

import pytest

from gateways import Gateway
from known_bugs import check_known_bug, known_bug

# Root without capabilities cannot read /proc/PID/maps of a process that has them.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-all,+ipc_lock", "--inh-caps=-all"]


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
@pytest.mark.parametrize("prefix", [
    pytest.param([], id="privileged"),
    pytest.param(UNPRIVILEGED_PREFIX, id="unprivileged",
                 marks=known_bug("a libnbd program of another user is anonymous"))])
def test_session_of_a_libnbd_program_ends_with_its_process(create_cluster, prefix):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    gateway = Gateway(cluster)
    # It exits without NBD_CMD_DISC.
    command = [sys.executable, "-m", "nbd", "-u", gateway.get_uri("disk"), "-c",
               "h.pwrite(bytes(512), 0)"]
    try:
        gateway.start(prefix)
        subprocess.run(command, check=True, timeout=60)
        exit_codes = [subprocess.run(command, timeout=60).returncode for _ in range(2)]
    finally:
        gateway.kill()
    with check_known_bug():
        assert exit_codes == [0, 0]
