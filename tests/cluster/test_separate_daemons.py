"""The procedures of docs/deployment.md, with one loopback address for each host."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import nbd
import pytest

from harness.commands import BINARY, run_spindown
from harness.ports import reserve_ports
from harness.waiting import wait_until

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
PORT_OFFSETS = {"gateway": 0, "node": 1, "controller": 2, "api": 3, "bmc": 4, "etcd": 5}


class Deployment(ExitStack):
    def __init__(self, directory, base_port):
        super().__init__()
        self.directory = directory
        self.base_port = base_port
        self.credentials = directory / "credentials"
        self.etcd_addresses = [self.get_address(host, "etcd") for host in HOSTS]
        self.etcd_option = "--etcd=" + ",".join(f"https://{item}" for item in self.etcd_addresses)
        # etcd checks a peer's source address, which is 127.0.0.1 for every loopback connection.
        hosts = [f"--host={host},127.0.0.1" for host in HOSTS]
        run_spindown("credentials", "create", "--dir", self.credentials, *hosts, "--client=vm1")

    def get_address(self, host, role):
        return f"{host}:{self.base_port + PORT_OFFSETS[role]}"

    def get_credentials_option(self, host):
        return f"--credentials={self.credentials}/hosts/{host}"

    def build_command(self, host, role, *arguments):
        listen = f"--listen={self.get_address(host, role)}"
        return [BINARY, "daemon", role, listen, self.get_credentials_option(host), *arguments]

    def start_daemon(self, *arguments, stderr=None):
        process = self.enter_context(
            subprocess.Popen(self.build_command(*arguments), stderr=stderr)
        )
        self.callback(process.kill if "etcd" in arguments else process.terminate)
        return process

    def start_etcd(self):
        members = "--members=" + ",".join(self.etcd_addresses)
        for host in HOSTS:
            directory = f"--dir={self.directory}/etcd/{host}"
            self.start_daemon(host, "etcd", directory, members, "--bootstrap")

    def start_services(self):
        settings = ["--set=cluster.time_scale=20", "--set=node.disk_count=2"]
        shared = [self.etcd_option, *settings]
        for host in HOSTS:
            api = f"--api-listen={self.get_address(host, 'api')}"
            self.start_daemon(host, "controller", api, *shared)
            bmc = f"--bmc-url=https://{self.get_address(host, 'bmc')}/redfish/v1/Systems/1"
            node = [f"--dir={self.directory}/nodes/{host}", f"--rack={host}", bmc, *shared]
            server = [f"--dir={self.directory}/bmc/{host}", *settings, "--"]
            self.start_daemon(host, "bmc", *server, *self.build_command(host, "node", *node))
        self.start_daemon(HOSTS[0], "gateway", *shared)
        wait_until(lambda: self.count_running_nodes() == len(HOSTS), "every node has joined")

    def run_client(self, *arguments, exit_code=0):
        options = [
            f"--endpoint=https://{self.get_address(HOSTS[-1], 'api')}",
            f"--token-file={self.credentials}/administrator.token",
            f"--ca-file={self.credentials}/ca-cert.pem",
        ]
        output = run_spindown(*arguments, *options, "--json", exit_code=exit_code).stdout
        return json.loads(output or "{}")

    def count_running_nodes(self):
        nodes = self.run_client("node", "list", exit_code=None).get("nodes", [])
        return sum(node["power_state"] == "on" for node in nodes)

    def connect(self, volume_name):
        connection = nbd.NBD()
        connection.set_tls_certificates(f"{self.credentials}/clients/vm1")
        connection.connect_uri(f"nbds://{self.get_address(HOSTS[0], 'gateway')}/{volume_name}")
        return connection


@pytest.fixture
def deployment(tmp_path):
    with reserve_ports() as base_port, Deployment(tmp_path, base_port) as deployment:
        yield deployment
    shutil.rmtree(tmp_path)


@pytest.mark.sanitize
def test_hosts_join_with_tls_and_recover_from_the_loss_of_etcd(deployment, tmp_path):
    deployment.start_etcd()
    deployment.start_services()
    assert {node["rack"] for node in deployment.run_client("node", "list")["nodes"]} == set(HOSTS)
    volume = deployment.run_client("volume", "create", "share", "--size=1G")
    deployment.run_client("volume", "grant", "share", "vm1")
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
