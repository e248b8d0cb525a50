"""The procedures of docs/guides/deployment.md, with one loopback address for each host."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import run_spindown
from harness.deployment import HOSTS
from harness.waiting import wait_until


@pytest.mark.sanitize
def test_hosts_join_with_tls_and_recover_from_the_loss_of_etcd(deployment, tmp_path):
    deployment.start_etcd()
    deployment.start_services()
    assert {node["rack"] for node in deployment.run_client("node", "list")["nodes"]} == set(HOSTS)
    volume = deployment.create_volume("share")
    store = [deployment.etcd_option, deployment.get_credentials_option(HOSTS[0])]
    run_spindown("metadata", "backup", *store, tmp_path / "backup.metadata")
    deployment.run_client("node", "restart", volume["manager"])
    data = os.urandom(4096)
    deployment.connect("share").pwrite(data, 0)

    deployment.close()
    shutil.rmtree(tmp_path / "etcd")
    for host in HOSTS:
        run_spindown("metadata", "export", tmp_path / "nodes" / host, tmp_path / f"{host}.metadata")
    deployment.start_etcd()
    restore = ["metadata", "restore", *store, *tmp_path.glob("*.metadata")]
    wait_until(lambda: run_spindown(*restore, exit_code=None).returncode == 0, "etcd is restored")
    deployment.start_services()
    assert deployment.connect("share").pread(len(data), 0) == data


def test_rolling_restart_of_a_node_without_bmc_runs_the_command(deployment, tmp_path):
    deployment.start_etcd()
    api = f"--api-listen={deployment.get_address(HOSTS[-1], 'api')}"
    deployment.start_daemon(HOSTS[-1], "controller", api, deployment.etcd_option)
    node_arguments = [HOSTS[0], "node", f"--dir={tmp_path}/node", deployment.etcd_option]
    node = deployment.start_daemon(*node_arguments)
    wait_until(lambda: deployment.count_running_nodes() == 1, "the node has joined")
    deployment.run_client("node", "rolling-restart", exit_code=1)
    deployment.run_client("node", "rolling-restart", "--command=false", exit_code=1)

    command = f"--command=test $SPINDOWN_HOST = {HOSTS[0]} && kill {node.pid}"
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(deployment.run_client, "node", "rolling-restart", command)
        wait_until(lambda: node.poll() is not None, "the command has stopped the node")
        node = deployment.start_daemon(*node_arguments)
    assert restart.result()["nodes"][0]["pid"] == node.pid


@pytest.mark.parametrize("role", ["controller", "gateway"])
def test_unreachable_etcd_is_logged(deployment, tmp_path, role):
    api = (
        [f"--api-listen={deployment.get_address(HOSTS[0], 'api')}"] if role == "controller" else []
    )
    log_path = tmp_path / "daemon.log"
    with log_path.open("w") as log:
        deployment.start_daemon(HOSTS[0], role, deployment.etcd_option, *api, stderr=log)
    wait_until(lambda: "waiting for the metadata store" in log_path.read_text(), "a warning")
