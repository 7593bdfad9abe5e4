"""Attaches a recorder's volumes, as a VM manager does. Needs only the standard library."""

import json
import os
import subprocess
import threading

from transports import RequestError


class TokenSet:
    """`takeover_option` is false, "--replace" or "--migrate-from", and names the writer."""

    def __init__(self, buddy_path, config_path, gateway_name, takeover_option):
        self.command = [buddy_path, "--config", config_path, "volume"]
        self.gateway_name = gateway_name
        self.takeover_option = takeover_option
        self.name = f"recorder-{os.getpid()}"
        self.export_names = {}  # By volume. None if the token may no longer exist.
        self.locks = {}

    def run_command(self, *arguments):
        result = subprocess.run([*self.command, *arguments, "--json"], capture_output=True,
                                text=True)
        if result.returncode != 0:
            raise RequestError("refused: " + result.stderr.strip())
        return json.loads(result.stdout)

    def attach_volume(self, volume):
        options = []
        if self.takeover_option:
            for entry in self.run_command("show", volume)["attachments"] or []:
                if entry["role"] == "writer" and entry["name"] != self.name:
                    options = [self.takeover_option, entry["name"]]
        return self.run_command("attach", volume, "--name", self.name, "--gateway",
                                self.gateway_name, *options)["export"]

    def open_session(self, volume, open_export):
        """Attaches again after a refusal, which gives a new token if the former one is removed."""
        with self.locks.setdefault(volume, threading.Lock()):
            if self.export_names.setdefault(volume, None) is None:
                self.export_names[volume] = self.attach_volume(volume)
            export_name = self.export_names[volume]
        try:
            return open_export(export_name)
        except RequestError as error:
            if "buddy volume attach" in error.code:
                self.export_names[volume] = None
            raise

    def detach_volumes(self):
        for volume in list(self.export_names):
            # It fails if another client has replaced the token.
            subprocess.run([*self.command, "detach", volume, self.name], capture_output=True)
