import pytest
from harness.export_host import CLUSTER_OPTIONS, ExportHost


@pytest.fixture(scope="module")
def export_host(start_module_cluster):
    """This guest as the host of a cluster with TLS, of its exports and of their initiators."""
    return ExportHost(start_module_cluster(tls=True, **CLUSTER_OPTIONS))
