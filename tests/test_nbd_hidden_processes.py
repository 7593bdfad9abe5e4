"""A gateway on a host whose /proc hides other users' processes."""

import os

import pytest

from gateways import Gateway
from known_bugs import check_known_bug, known_bug
from nbd_tools import start_qemu


def make_prefix(hidepid):
    """Without capabilities and outside the group, root cannot see a process that has them."""
    script = (f"mount -t proc -o hidepid={hidepid},gid=4242 proc /proc && "
              'exec setpriv --bounding-set=-all,+ipc_lock --inh-caps=-all "$@"')
    return ["unshare", "--mount", "sh", "-c", script, "sh"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting /proc needs root")
@pytest.mark.parametrize("hidepid, policy", [
    (0, "local"), (2, "direct"),
    pytest.param(2, "local", marks=known_bug("a process that /proc hides is anonymous"))])
def test_guest_continues_after_two_gateway_restarts(create_cluster, hidepid, policy):
    cluster = create_cluster("--servers", 3)
    cluster.create_volume("disk")
    gateway = Gateway(cluster, multi_connection=policy)
    results = []
    try:
        gateway.start(make_prefix(hidepid))
        with start_qemu(gateway, reconnect_seconds=10) as guest:
            assert guest.write(0x11)
            for _ in range(2):
                gateway.stop()
                gateway.start(make_prefix(hidepid))
                results.append(guest.write(0x22))
    finally:
        gateway.kill()
    with check_known_bug():
        assert results == [True, True]
