"""A deployment as in docs/deployment.md, whose hosts are loopback addresses and directories."""

import random
import shutil
import subprocess

from gateways import format_toml
from harness import BUDDY, GATEWAY_NAME, Cluster, run_buddy, wait_until

ZONES = ("a", "b", "c")


class Deployment(Cluster):
    """`topology` has the entries by role. Of Cluster's methods, those of `buddy cluster` fail."""

    def __init__(self, root, controller_count=1):
        super().__init__(root / "output")
        self.root, self.socket = root, root / "nbd.sock"
        self.network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.topology = {
            "controller": [{"host": f"{self.network}.{index + 1}", "zone": ZONES[index]}
                           for index in range(controller_count)],
            "server": [{"host": f"{self.network}.{index + 11}", "zone": zone, "rack": zone}
                       for index, zone in enumerate(ZONES)],
            "gateway": [{"host": f"{self.network}.21", "name": GATEWAY_NAME,
                         "listen": [f"unix:{self.socket}"]}]}
        self.daemons = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for daemon in self.daemons.values():
            daemon.kill()
            daemon.wait()

    def generate_files(self, check=True):
        """Runs `buddy init`."""
        text = (f'[defaults]\ndata_directory = "{self.root}/data/{{name}}"\n'
                'metrics_host = "{host}"\ndashboard_host = "{host}"\n'
                '[defaults.server]\ncapacity = "512M"\n')
        for role, entries in self.topology.items():
            for entry in entries:
                text += f"[[{role}]]\n" + "".join(f"{key} = {format_toml(value)}\n"
                                                  for key, value in entry.items())
        (self.root / "topology.toml").write_text(text)
        return run_buddy("init", self.root / "topology.toml", "--output", self.directory,
                         check=check)

    def copy_files(self, excluded_host=None):
        """Installs each host's directory under `root`/etc, and replaces each file atomically."""
        def install_file(source, destination):
            shutil.move(shutil.copy(source, f"{destination}.new"), destination)

        for path in (self.directory / "hosts").iterdir():
            if path.name != excluded_host:
                shutil.copytree(path, self.root / "etc" / path.name, copy_function=install_file,
                                dirs_exist_ok=True)

    def list_installed_configs(self):
        return {path.stem: path for path in self.root.glob("etc/*/*/*.toml")}

    def start(self, *names):
        for name in names:
            config = self.list_installed_configs()[name]
            self.daemons[name] = subprocess.Popen([BUDDY, config.parent.name, "--config", config])

    def up(self):
        self.generate_files()
        self.copy_files()
        configs = self.list_installed_configs()
        for config in configs.values():
            if config.parent.name == "etcd":
                self.run("etcd", "--authorize-bootstrap", "--config", config)
        self.start(*configs)

        def is_ready():
            status = " ".join(self.run("status", check=False).stdout.split())
            return all(text in status for text in ("Servers: 3 of 3 up", "Gateways: 1 of 1 up"))
        wait_until(is_ready, "the servers and the gateway have registered", 120)
