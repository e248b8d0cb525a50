"""An etcd with its own certificate authority, configured as docs/guides/deployment.md describes."""

import os
import shutil

import pytest
import yaml

from harness.commands import run_program, run_spindown
from harness.deployment import HOSTS
from harness.documentation import read_code_blocks
from harness.waiting import wait_until


@pytest.fixture
def etcd_credentials(deployment, tmp_path):
    """A self-signed certificate for etcd and its clients, installed on every host."""
    directory = tmp_path / "etcd-credentials"
    directory.mkdir()
    run_program(
        *"openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=etcd".split(),
        *["-addext", "subjectAltName=" + ",".join(f"IP:{host}" for host in HOSTS)],
        *["-keyout", directory / "client-key.pem", "-out", directory / "client-cert.pem"],
    )
    shutil.copy(directory / "client-cert.pem", directory / "ca-cert.pem")
    for host in HOSTS:
        shutil.copytree(directory, deployment.credentials / "hosts" / host / "etcd")
    return directory


def start_external_etcd(deployment, credentials, overrides=()):
    (documented_settings,) = read_code_blocks("guides/deployment.md", "An existing etcd")
    security = {
        "cert-file": str(credentials / "client-cert.pem"),
        "key-file": str(credentials / "client-key.pem"),
        "trusted-ca-file": str(credentials / "ca-cert.pem"),
        "client-cert-auth": True,
    }
    members = ",".join(f"{host}={deployment.get_url(host, 'peer')}" for host in HOSTS)
    for host in HOSTS:
        settings = yaml.safe_load(documented_settings) | {
            "name": host,
            "data-dir": str(deployment.directory / "etcd" / host),
            "listen-client-urls": deployment.get_url(host, "etcd"),
            "advertise-client-urls": deployment.get_url(host, "etcd"),
            "listen-peer-urls": deployment.get_url(host, "peer"),
            "initial-advertise-peer-urls": deployment.get_url(host, "peer"),
            "initial-cluster": members,
            "client-transport-security": security,
            "peer-transport-security": security,
        }
        path = deployment.directory / f"etcd-{host}.yaml"
        path.write_text(yaml.safe_dump(settings | dict(overrides)))
        deployment.start_process("etcd", f"--config-file={path}")


def back_up_metadata(deployment, *arguments, exit_code=0):
    store = [deployment.etcd_option, deployment.get_credentials_option(HOSTS[0]), *arguments]
    output_path = deployment.directory / "backup.metadata"
    return run_spindown("metadata", "backup", *store, output_path, exit_code=exit_code)


def test_cluster_serves_and_fails_over_within_its_prefix(deployment, etcd_credentials):
    start_external_etcd(deployment, etcd_credentials)
    deployment.start_services(
        "--etcd-prefix=/site-10/", controller_flags=("--allow-unverified-etcd",)
    )
    volume = deployment.create_volume("share")
    data = os.urandom(4096)
    deployment.connect("share").pwrite(data, 0)
    deployment.run_client("node", "restart", volume["manager"])
    assert deployment.connect("share").pread(len(data), 0) == data

    back_up_metadata(deployment, "--etcd-prefix=/site-10/")
    back_up_metadata(deployment, "--etcd-prefix=/site-1/", exit_code=1)
    result = back_up_metadata(deployment, "--etcd-prefix=/site-1", exit_code=2)
    assert "must end with '/'" in result.stderr


def test_controller_refuses_unverified_members_by_default(deployment, etcd_credentials):
    start_external_etcd(deployment, etcd_credentials)
    api = f"--api-listen={deployment.get_address(HOSTS[0], 'api')}"
    command = deployment.build_command(HOSTS[0], "controller", api, deployment.etcd_option)
    assert "--allow-unverified-etcd" in run_spindown(*command[1:], exit_code=2).stderr


def test_disabled_json_gateway_is_named(deployment, etcd_credentials):
    start_external_etcd(deployment, etcd_credentials, {"enable-grpc-gateway": False})
    wait_until(
        lambda: "enable-grpc-gateway" in back_up_metadata(deployment, exit_code=1).stderr,
        "the error names the setting",
    )


def test_incomplete_etcd_credentials_are_named(deployment, etcd_credentials):
    (deployment.credentials / "hosts" / HOSTS[0] / "etcd" / "client-key.pem").unlink()
    assert "etcd/client-key.pem" in back_up_metadata(deployment, exit_code=2).stderr
