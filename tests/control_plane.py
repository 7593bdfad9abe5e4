"""The runbook's procedures for a control plane that has lost its disks."""

from harness import wait_until


def list_names(cluster, role, cell):
    """`cell` is None in a cluster of one cell."""
    return [name for name, entry in cluster.get_processes(role).items()
            if cell is None or entry["cell"] == cell]


def destroy_control_plane(cluster, cell=None):
    cluster.destroy(*list_names(cluster, "controller", cell), *list_names(cluster, "etcd", cell))


def bootstrap_etcd(cluster, cell=None):
    members = list_names(cluster, "etcd", cell)
    for name in members:
        cluster.run("etcd", "--authorize-bootstrap", "--config",
                    cluster.directory / f"config/etcd/{name}.toml")
    cluster.start(*members)


def restore_control_plane(cluster, backup, cell=None):
    bootstrap_etcd(cluster, cell)
    cluster.start(*list_names(cluster, "controller", cell), "--flag", "restore")
    cluster.run("control", "restore", backup, *([] if cell is None else ["--cell", cell]))


def has_finding(cluster, code):
    result = cluster.run("status", "--json", check=False)
    return f'"{code}"' in result.stdout


def confirm_restore(cluster, *options):
    """Waits until every server that the control plane lacks has registered, as step 7 does."""
    running = {name for name, entry in cluster.get_processes("server").items() if entry["pid"]}
    wait_until(lambda: has_finding(cluster, "restore_unconfirmed"), "the restore has a leader")
    wait_until(lambda: running <= {name for name, server in cluster.get_servers().items()
                                   if server["state"] == "up"}, "every running server is up")
    wait_until(lambda: cluster.run("control", "confirm", *options, check=False).returncode == 0,
               "the restore is confirmed")
