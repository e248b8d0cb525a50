import os
import shutil
from contextlib import ExitStack, contextmanager

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.deployment import Deployment  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402


def pytest_configure():
    # These could direct a test's command at one of the user's clusters.
    for name in ("DIR", "ENDPOINT", "TOKEN", "TOKEN_FILE", "CA_FILE"):
        os.environ.pop(f"SPINDOWN_{name}", None)


@contextmanager
def allocate_cluster(tmp_path_factory):
    with reserve_ports() as base_port:
        cluster = Cluster(tmp_path_factory.mktemp("cluster"), base_port)
        try:
            yield cluster
        finally:
            cluster.destroy()


def provide_cluster_factory(tmp_path_factory):
    with ExitStack() as stack:

        def start_cluster(**options):
            cluster = stack.enter_context(allocate_cluster(tmp_path_factory))
            cluster.create(**options)
            return cluster

        yield start_cluster


@pytest.fixture
def unstarted_cluster(tmp_path_factory):
    """A Cluster with an empty directory and reserved ports."""
    with allocate_cluster(tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that takes the arguments of Cluster.create and returns a running Cluster."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """Like start_cluster, for a cluster that the tests of one module share."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    """A cluster without disk delays or sleep, for tests that use only their own volumes."""
    return start_module_cluster(nodes=4, gateways=2, disk_profile="passthrough", policy="always-on")


@pytest.fixture
def deployment(tmp_path):
    """A Deployment with credentials and reserved ports, and no running daemon."""
    with reserve_ports() as base_port, Deployment(tmp_path, base_port) as deployment:
        yield deployment
    shutil.rmtree(tmp_path)
