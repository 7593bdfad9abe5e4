"""The cluster that one pytest worker shares among its tests with the mark `shared_cluster`."""

import contextlib
import tempfile

from harness import Cluster

SERVER_COUNT = 6


def get_configuration(cluster):
    """Returns what a test must not change in a shared cluster."""
    return {
        "process_ids": {name: entry["pid"] for name, entry in cluster.get_processes().items()},
        "server_modes": {name: server["mode"] for name, server in cluster.get_servers().items()},
        "settings": cluster.run_json("settings", "show"),  # They include the budgets.
    }


def delete_volumes(cluster):
    # A clone has a higher identifier than its parent, and must be deleted first.
    for volume in sorted(cluster.run_json("volume", "list"), key=lambda volume: -volume["id"]):
        name = volume["name"]
        for snapshot in cluster.run_json("snapshot", "list", name):
            cluster.run("snapshot", "delete", f"{name}@{snapshot['name']}")
        # The next test's volume of this name would inherit the remaining clients.
        for attachment in cluster.get_attachments(name):
            cluster.run("volume", "detach", name, attachment["name"])
        cluster.run("volume", "unlock", name, "--force")
        cluster.run("volume", "delete", name, "--force")
        cluster.deleted_names.add(name)


class ReusedCluster(Cluster):
    """A forced deletion that gets no reservation locks the name, which a later test may reuse."""

    def __init__(self, directory):
        super().__init__(directory)
        self.deleted_names = set()

    def create_volume(self, name, *arguments, **options):
        volume = super().create_volume(name, *arguments, **options)
        # A volume that the test itself has deleted keeps its lock.
        if name in self.deleted_names:
            self.deleted_names.remove(name)
            self.run("volume", "unlock", name, "--force")
        return volume


class SharedCluster:
    """Starts its cluster on demand, and replaces one that a test has left in another state."""

    def __init__(self):
        self.cluster = None
        self.cleanup_stack = contextlib.ExitStack()

    def start(self):
        directory = self.cleanup_stack.enter_context(
            tempfile.TemporaryDirectory(prefix="buddy-test-"))
        self.cluster = ReusedCluster(f"{directory}/cluster")
        self.cleanup_stack.callback(self.cluster.down)
        self.cluster.up("--servers", SERVER_COUNT)

    def stop(self):
        self.cluster = None
        self.cleanup_stack.close()

    @contextlib.contextmanager
    def acquire(self):
        """Yields a cluster without volumes."""
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.stop)
            if self.cluster is None:
                self.start()
            expected = get_configuration(self.cluster)
            yield self.cluster
            self.cluster.print_logs()  # pytest shows the output only if the test failed.
            assert get_configuration(self.cluster) == expected, (
                "the test has changed the shared cluster, so remove its mark `shared_cluster`")
            delete_volumes(self.cluster)
            on_failure.pop_all()
