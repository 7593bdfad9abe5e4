"""Runs Debian's Cinder and Glance on loopback, with PostgreSQL and RabbitMQ, and no Keystone."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

from gateways import find_free_address
from harness import REPOSITORY, wait_until
from nbd_tools import run_tool

DRIVER_DIRECTORY = REPOSITORY / "integrations/openstack"
START_TIMEOUT_SECONDS = 300
# PostgreSQL refuses to run as root.
UNPRIVILEGED = ["unshare", "--map-user=1", "--map-group=1"]
# What Keystone's middleware would add to a request of Nova.
HEADERS = {"X-User-Id": "admin", "X-Project-Id": "0" * 32, "X-Roles": "admin",
           "X-Service-Roles": "service", "OpenStack-API-Version": "volume 3.60"}
PASTE_CONFIGURATION = """
[composite:osapi_volume]
use = call:cinder.api:root_app_factory
/v3: cinder
[pipeline:cinder]
pipeline = faults identity router
[filter:faults]
paste.filter_factory = cinder.api.middleware.fault:FaultWrapper.factory
[filter:identity]
paste.filter_factory = cinder.api.middleware.auth:CinderKeystoneContext.factory
[app:router]
paste.app_factory = cinder.api.v3.router:APIRouter.factory

[pipeline:glance-api]
pipeline = context glance
[filter:context]
paste.filter_factory = glance.api.middleware.context:UnauthenticatedContextMiddleware.factory
[composite:glance]
paste.composite_factory = glance.api:root_app_factory
/v2: images
[app:images]
paste.app_factory = glance.api.v2.router:API.factory
"""
CINDER_CONFIGURATION = """
[DEFAULT]
host = test
my_ip = 127.0.0.1
auth_strategy = noauth
api_paste_config = {directory}/paste.ini
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = {cinder}
osapi_volume_workers = 1
transport_url = rabbit://guest:guest@127.0.0.1:{rabbitmq}/
state_path = {directory}
glance_api_servers = http://127.0.0.1:{glance}
backend_stats_polling_interval = 3
periodic_interval = 1
periodic_fuzzy_delay = 0
quota_volumes = -1
enabled_backends = nbd,vhost-user
default_log_levels = py.warnings=ERROR
[database]
connection = postgresql://postgres@127.0.0.1:{postgresql}/postgres
[oslo_concurrency]
lock_path = {directory}
[backend_defaults]
volume_driver = buddy_openstack.cinder_driver.BuddyDriver
buddy_api_urls = {url}
buddy_key_file = {key_file}
buddy_ca_file = {ca_file}
buddy_gateway_name = {{host}}
buddy_image_gateway = gateway-1
[nbd]
volume_backend_name = nbd
[vhost-user]
volume_backend_name = vhost-user
buddy_transport = vhost-user
"""
GLANCE_CONFIGURATION = """
[DEFAULT]
bind_host = 127.0.0.1
bind_port = {glance}
workers = 0
[paste_deploy]
config_file = {directory}/paste.ini
[database]
connection = sqlite:///{directory}/glance.sqlite
[glance_store]
stores = file
filesystem_store_datadir = {directory}/images
"""


def make_command(module, *arguments):
    """Debian's python3-* packages have the services' modules, but not their scripts."""
    return [sys.executable, "-c", f"from {module} import main; main()", *arguments]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class OpenStack:
    """`access` is the content of api.json."""

    def __init__(self, directory, access, stack):
        self.directory, self.stack = directory, stack
        self.ports = {name: find_free_address()[1] for name in (
            "postgresql", "rabbitmq", "erlang", "epmd", "cinder", "glance")}
        directory.mkdir()
        (directory / "paste.ini").write_text(PASTE_CONFIGURATION)
        for name, text in {"cinder": CINDER_CONFIGURATION, "glance": GLANCE_CONFIGURATION}.items():
            (directory / f"{name}.conf").write_text(
                text.format(directory=directory, **self.ports, **access))
        self.start_rabbitmq()
        self.start_postgresql()
        for project, services in {"glance": ["api"],
                                  "cinder": ["api", "scheduler", "volume"]}.items():
            options = ["--config-file", directory / f"{project}.conf"]
            run_tool(*make_command(f"{project}.cmd.manage", *options, "db", "sync"))
            for service in services:
                self.start_process(f"{project}-{service}",
                                   *make_command(f"{project}.cmd.{service}", *options))
        for name in ("glance", "cinder"):
            self.wait_for_port(name)
        wait_until(lambda: self.count_back_ends() == 2, "both report", START_TIMEOUT_SECONDS)

    def count_back_ends(self):
        # A call that precedes the scheduler's start is lost, and fails after a minute.
        if "Driver post RPC" in (self.directory / "cinder-volume.log").read_text():
            with contextlib.suppress(urllib.error.HTTPError):
                return len(self.call("GET", "/scheduler-stats/get_pools")["pools"])
        return 0

    def start_process(self, name, *command, **variables):
        with (self.directory / f"{name}.log").open("w") as log:
            process = self.stack.enter_context(subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log, stderr=log, start_new_session=True,
                cwd=self.directory,
                env={**os.environ, "PYTHONPATH": str(DRIVER_DIRECTORY), **variables}))
        self.stack.callback(os.killpg, process.pid, signal.SIGKILL)

    def wait_for_port(self, name):
        wait_until(lambda: is_listening(self.ports[name]), f"{name} listens", START_TIMEOUT_SECONDS)

    def start_rabbitmq(self):
        self.start_process("epmd", "epmd", "-address", "127.0.0.1", "-port",
                           str(self.ports["epmd"]))
        self.wait_for_port("epmd")
        state = str(self.directory / "rabbitmq")
        self.start_process(
            "rabbitmq", "/usr/lib/rabbitmq/bin/rabbitmq-server", HOME=str(self.directory),
            ERL_EPMD_PORT=str(self.ports["epmd"]), RABBITMQ_NODENAME="test@localhost",
            RABBITMQ_NODE_IP_ADDRESS="127.0.0.1", RABBITMQ_NODE_PORT=str(self.ports["rabbitmq"]),
            RABBITMQ_DIST_PORT=str(self.ports["erlang"]), RABBITMQ_MNESIA_BASE=state,
            RABBITMQ_LOG_BASE=state, RABBITMQ_ENABLED_PLUGINS_FILE=f"{state}.plugins",
            RABBITMQ_ALLOW_INPUT="1", RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=(
                "+S 1 +sbwt none -kernel inet_dist_use_interface {127,0,0,1}"))

    def start_postgresql(self):
        programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        data = self.directory / "postgresql"
        run_tool(*UNPRIVILEGED, programs / "initdb", "-D", data, "--no-sync", "-U", "postgres",
                 "-A", "trust", "-E", "UTF8")
        self.start_process("postgresql", *UNPRIVILEGED, programs / "postgres", "-D", data, "-F",
                           "-k", "", "-h", "127.0.0.1", "-p", str(self.ports["postgresql"]),
                           "-c", "dynamic_shared_memory_type=mmap")
        self.wait_for_port("postgresql")

    def send(self, service, method, path, data, content_type="application/json"):
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.ports[service]}{path}", data, method=method,
            headers={**HEADERS, "Content-Type": content_type})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request, timeout=180) as response:
                return response.read()
        except urllib.error.HTTPError as error:
            error.add_note(error.read().decode())
            raise

    def call(self, method, path, body=None, service="cinder"):
        prefix = "/v3" if service == "cinder" else "/v2"
        data = None if body is None else json.dumps(body).encode()
        return json.loads(self.send(service, method, prefix + path, data) or "null")

    def get_status(self, kind, identifier):
        with contextlib.suppress(urllib.error.HTTPError):
            return self.call("GET", f"/{kind}s/{identifier}")[kind]["status"]
        return "absent"

    def wait_for_status(self, kind, identifier, expected):
        def has_status():
            status = self.get_status(kind, identifier)
            assert "error" not in status, f"{kind} {identifier}: {status}"
            return status == expected

        wait_until(has_status, f"{kind} {identifier} is {expected}", 180)

    def create(self, kind, **fields):
        """`kind` is volume or snapshot. Returns its id."""
        identifier = self.call("POST", f"/{kind}s", {kind: fields})[kind]["id"]
        self.wait_for_status(kind, identifier, "available")
        return identifier

    def delete(self, kind, identifier):
        self.call("DELETE", f"/{kind}s/{identifier}")
        self.wait_for_status(kind, identifier, "absent")

    def create_type(self, name, backend, **limits):
        identifier = self.call("POST", "/types", {"volume_type": {
            "name": name, "extra_specs": {"volume_backend_name": backend}}})["volume_type"]["id"]
        if limits:
            qos = self.call("POST", "/qos-specs", {"qos_specs": {"name": name, **limits}})
            self.call("GET", f"/qos-specs/{qos['qos_specs']['id']}/associate"
                             f"?vol_type_id={identifier}")

    def create_image(self, path):
        identifier = self.call("POST", "/images", {
            "disk_format": "qcow2", "container_format": "bare"},
            service="glance")["id"]
        self.send("glance", "PUT", f"/v2/images/{identifier}/file", path.read_bytes(),
                  "application/octet-stream")
        return identifier

    def attach_volume(self, volume, instance, host, is_migration=False, **fields):
        """Makes Nova's calls, and returns the attachment."""
        connector = {"connector": {"host": host}}
        attachment = self.call("POST", "/attachments", {"attachment": {
            "volume_uuid": volume, "instance_uuid": instance, **fields,
            **(connector if is_migration else {})}})["attachment"]
        if not is_migration:
            attachment = self.call("PUT", f"/attachments/{attachment['id']}",
                                   {"attachment": connector})["attachment"]
        self.call("POST", f"/attachments/{attachment['id']}/action", {"os-complete": None})
        return attachment

    def detach_volume(self, attachment):
        self.call("DELETE", f"/attachments/{attachment['id']}")

    def print_logs(self):
        for path in sorted(self.directory.glob("*.log")):
            lines = path.read_text(errors="replace").splitlines()
            print(f"--- {path.name}", *lines[-60:], sep="\n")
