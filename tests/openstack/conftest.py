"""These tests need OpenStack's packages and take minutes, so they run only on request."""

import contextlib
import os
import tempfile
from pathlib import Path

import pytest
from services import OpenStack

from api_client import Api
from duplicating_proxy import run_duplicating_proxy
from harness import Cluster


@pytest.fixture(scope="session")
def openstack_cluster():
    if "BUDDY_OPENSTACK_TEST" not in os.environ:
        pytest.skip("needs the packages in docs/openstack.md; set BUDDY_OPENSTACK_TEST")
    with tempfile.TemporaryDirectory(prefix="buddy-test-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            cluster.up("--cells", 2, "--servers", 6)
            yield cluster
        finally:
            cluster.down()


@pytest.fixture(scope="session")
def api_proxy(openstack_cluster):
    with run_duplicating_proxy(openstack_cluster) as proxy:
        yield proxy


@pytest.fixture(scope="session")
def openstack_services(openstack_cluster, api_proxy):
    with contextlib.ExitStack() as stack:
        services = OpenStack(openstack_cluster.directory.with_name("openstack"),
                             {**Api(openstack_cluster).access, "url": api_proxy.url}, stack)
        for transport in ("nbd", "vhost-user"):
            services.create_type(transport, transport)
        services.create_type("limited", "nbd", consumer="back-end", total_iops_sec="5000")
        yield services


@pytest.fixture
def openstack(openstack_services):
    yield openstack_services
    openstack_services.print_logs()  # pytest shows the output only if the test failed.
