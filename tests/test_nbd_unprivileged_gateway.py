"""A gateway that cannot inspect its clients, as the packaged one with its own user."""

import os
import subprocess
import sys

import pytest

from gateways import Gateway
from known_bugs import check_known_bug, known_bug

# Root without capabilities cannot read /proc/PID/fd of a process that has them.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-all,+ipc_lock", "--inh-caps=-all"]
# These write, and exit without NBD_CMD_DISC. URI stands for the export's.
NBDSH_ARGUMENTS = ["-m", "nbd", "-u", "URI", "-c", "h.pwrite(bytes(512), 0)"]
SCRIPT_ARGUMENTS = [
    "-c", "import nbd, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); h.pwrite(bytes(512), 0)",
    "URI"]


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
@pytest.mark.parametrize("prefix, arguments, policy", [
    pytest.param([], SCRIPT_ARGUMENTS, "local", id="privileged"),
    pytest.param(UNPRIVILEGED_PREFIX, NBDSH_ARGUMENTS, "local", id="nbdsh"),
    pytest.param(UNPRIVILEGED_PREFIX, SCRIPT_ARGUMENTS, "direct", id="direct"),
    pytest.param(UNPRIVILEGED_PREFIX, SCRIPT_ARGUMENTS, "local", id="unprivileged",
                 marks=known_bug("an unknown program of another user is anonymous"))])
def test_session_of_a_libnbd_program_ends_with_its_process(create_cluster, prefix, arguments,
                                                           policy):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    gateway = Gateway(cluster, multi_connection=policy)
    command = [sys.executable,
               *(gateway.get_uri("disk") if word == "URI" else word for word in arguments)]
    try:
        gateway.start(prefix)
        subprocess.run(command, check=True, timeout=60)
        exit_codes = [subprocess.run(command, timeout=60).returncode for _ in range(2)]
    finally:
        gateway.kill()
    with check_known_bug():
        assert exit_codes == [0, 0]
