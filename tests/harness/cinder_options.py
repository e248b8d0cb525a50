"""The part of cinder.conf that names a cluster with TLS."""

from harness.cluster import Cluster
from harness.waiting import wait_until


def get_backend_options(cluster: Cluster) -> dict[str, str]:
    status = wait_until(
        lambda: status if (status := cluster.get_status())["standby_urls"] else None,
        "the standby controller is listed",
    )
    return {
        "spindown_endpoints": ",".join([*status["standby_urls"], status["leader_url"]]),
        "spindown_token_file": str(cluster.credentials_directory / "administrator.token"),
        "spindown_ca_file": str(cluster.credentials_directory / "ca-cert.pem"),
    }
