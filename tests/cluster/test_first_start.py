"""The first start of a cluster, one host at a time."""

import subprocess

import pytest

from harness.deployment import HOSTS
from harness.waiting import wait_until


def test_controller_runs_before_the_third_etcd_member_has_started(deployment):
    members = "--members=" + ",".join(deployment.etcd_addresses)
    for host in HOSTS[:2]:
        directory = f"--dir={deployment.directory}/etcd/{host}"
        deployment.start_daemon(host, "etcd", directory, members, "--bootstrap")
    api = f"--api-listen={deployment.get_address(HOSTS[-1], 'api')}"
    controller = deployment.start_daemon(HOSTS[-1], "controller", api, deployment.etcd_option)

    wait_until(
        lambda: controller.poll() is not None
        or "feature_level" in deployment.run_client("status", exit_code=None),
        "the controller has exited or leads",
    )
    # Its check of the etcd members ends within this time.
    with pytest.raises(subprocess.TimeoutExpired):
        controller.wait(timeout=10)
