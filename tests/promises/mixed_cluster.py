"""A local cluster whose processes and commands each run one of two neighboring releases."""

import os
import random

from harness import BUDDY, NEXT_BUDDY, Cluster, run_buddy


class MixedCluster(Cluster):
    """With one entry in `executables`, it behaves like Cluster."""

    def __init__(self, directory, executables, seed):
        super().__init__(directory)
        self.executables = executables
        self.random = random.Random(seed)

    def choose_executable(self):
        return self.random.choice(self.executables)

    def run(self, *arguments, check=True, executable=None):
        return run_buddy(*arguments, config=self.config, check=check,
                         executable=executable or self.choose_executable())

    def start_some_with_next_release(self, names):
        """Returns the other names. Omits etcd members, because their start waits for each other."""
        if len(self.executables) == 1:
            return names
        members = self.get_processes("etcd")
        if chosen := [name for name in names if name not in members and self.random.random() < 0.5]:
            self.run("cluster", "start", "--dir", self.directory, *chosen, executable=NEXT_BUDDY)
        return [name for name in names if name not in chosen]

    def start(self, *names):
        if "--flag" not in names:
            names = self.start_some_with_next_release(names)
        if names:
            self.run("cluster", "start", "--dir", self.directory, *names,
                     executable=self.executables[0])

    def up(self, *arguments):
        """The first controllers create the cluster, at the highest version that they support."""
        if not arguments:
            self.start_some_with_next_release([
                name for name, process in self.get_processes().items()
                if not process["pid"] and not name.startswith("controller-1")])
        return self.run("cluster", "up", "--dir", self.directory, *arguments,
                        executable=self.executables[0])

    def get_executable(self, process_id):
        is_next = os.path.samefile(f"/proc/{process_id}/exe", NEXT_BUDDY)
        return NEXT_BUDDY if is_next else BUDDY

    def get_other_executable(self, process_id):
        return self.executables[self.get_executable(process_id) == self.executables[0]
                                and len(self.executables) > 1]

    def restart(self, executable, *names):
        """A rolling restart, of every process if `names` is empty."""
        self.run("cluster", "restart", "--dir", self.directory, "--executable", executable, *names)

    def count_mixed_pairs(self, volumes):
        executables = {name: self.get_executable(process["pid"])
                       for name, process in self.get_processes("server").items() if process["pid"]}
        return sum(executables.get(volume["primary"]) != executables.get(volume["buddy"])
                   for volume in volumes)
