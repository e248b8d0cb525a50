"""The first start of a cluster, one host at a time."""

from harness.deployment import HOSTS
from harness.waiting import wait_until


def test_controller_runs_before_the_third_etcd_member_has_started(deployment):
    members = "--members=" + ",".join(deployment.etcd_addresses)
    for host in HOSTS[:2]:
        directory = f"--dir={deployment.directory}/etcd/{host}"
        deployment.start_daemon(host, "etcd", directory, members, "--bootstrap")
    api = f"--api-listen={deployment.get_address(HOSTS[-1], 'api')}"
    controller = deployment.start_daemon(HOSTS[-1], "controller", api, deployment.etcd_option)

    # The leader raises the feature level 10 s after its start, and so after its check of etcd.
    wait_until(
        lambda: controller.poll() is not None
        or deployment.run_client("status", exit_code=None).get("feature_level", 0) > 1,
        "the controller has exited or raised the feature level",
    )
    assert controller.poll() is None
