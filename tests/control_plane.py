"""The runbook's procedures for a control plane that has lost its disks."""

from harness import wait_until


def destroy_control_plane(cluster):
    cluster.destroy(*cluster.get_processes("controller"), *cluster.get_processes("etcd"))


def bootstrap_etcd(cluster):
    members = cluster.get_processes("etcd")
    for name in members:
        cluster.run("etcd", "--authorize-bootstrap", "--config",
                    cluster.directory / f"config/etcd/{name}.toml")
    cluster.start(*members)


def restore_control_plane(cluster, backup):
    bootstrap_etcd(cluster)
    cluster.start(*cluster.get_processes("controller"), "--flag", "restore")
    cluster.run("control", "restore", backup)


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
