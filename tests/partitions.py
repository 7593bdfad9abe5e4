"""A local cluster with one network namespace per host, for tests in private namespaces."""

from promises.private_network import NAMESPACE_DIRECTORY, PrivateNetwork


def start_partitionable_cluster(create_cluster, *arguments):
    """Returns the cluster and its network."""
    cluster = create_cluster("--no-start", "--network-namespaces", NAMESPACE_DIRECTORY, *arguments)
    network = PrivateNetwork({process["host"] for process in cluster.get_processes().values()})
    cluster.up()
    return cluster, network


def get_hosts(cluster, role=None, zone=None):
    return {process["host"] for process in cluster.get_processes(role).values()
            if zone in (None, process["zone"])}
