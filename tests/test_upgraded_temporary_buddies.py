"""Starts servers on stores of release 0.2.0 that hold temporary buddies.

The archive has the stores and a control backup of three servers with `capacity = "1G"` and nine
volumes of 100 MiB. The servers were stopped one at a time while the controllers ran.
"""

import subprocess

from control_plane import confirm_restore
from harness import REPOSITORY, SECTOR, wait_until


def test_upgraded_servers_start_with_an_unchanged_capacity(create_cluster):
    cluster = create_cluster("--servers", 3, "--capacity", "1G", "--no-start")
    subprocess.run(["tar", "--extract", "--directory", cluster.directory, "--file",
                    REPOSITORY / "tests/fixtures/upgrade/temporary-buddies.tar.xz"], check=True)
    cluster.start(*cluster.get_processes("etcd"), *cluster.get_processes("gateway"))
    cluster.start(*cluster.get_processes("controller"), "--flag", "restore")
    cluster.run("control", "restore", cluster.directory / "control.backup")
    cluster.run("cluster", "start", "--dir", cluster.directory, *cluster.get_processes("server"),
                check=False)

    def list_refused_servers():
        return [path.stem for path in cluster.directory.glob("logs/server-*.log")
                if "its volumes have reserved" in path.read_text()]

    wait_until(lambda: list_refused_servers() or
               all(server["state"] == "up" for server in cluster.get_servers().values()),
               "every server is up, or one has refused its store")
    assert list_refused_servers() == []
    confirm_restore(cluster)
    assert cluster.read_volume("disk0", len(SECTOR)) == SECTOR
