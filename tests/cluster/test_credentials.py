"""Certificates and secrets change while the daemons run."""

import shutil
import ssl
from datetime import datetime, timedelta, timezone

from harness.commands import BINARY, run_program, run_spindown
from harness.deployment import HOSTS
from harness.waiting import wait_until

VALIDITY_SECONDS = 315_569_520


def shorten_certificate(deployment, host, day_count):
    """Issue a certificate for host that expires in day_count days."""
    create = ["credentials", "create", "--dir", deployment.credentials]
    age = f"-{VALIDITY_SECONDS - day_count * 86400}"
    run_program("faketime", "-f", age, BINARY, *create, f"--controller={host},127.0.0.1")


def test_daemon_names_an_expired_certificate(deployment):
    shorten_certificate(deployment, HOSTS[0], -1)
    command = deployment.build_command(HOSTS[0], "gateway", deployment.etcd_option)
    assert "expired at" in run_program(*command, exit_code=1).stderr


def test_only_controllers_receive_tokens(tmp_path):
    run_spindown("credentials", "create", "--dir", tmp_path, "--controller=m1", "--host=s1")
    assert {path.parent.name for path in tmp_path.glob("hosts/*/*.token")} == {"m1"}


def test_renewal_and_rotation_need_no_restart(deployment, tmp_path):
    def get_remaining_time():
        if certificate := deployment.run_client("status")["certificate"]:
            return datetime.fromisoformat(certificate["expiry"]) - datetime.now(timezone.utc)
        return timedelta.max

    shorten_certificate(deployment, HOSTS[1], 1)
    deployment.start_etcd()
    deployment.start_services()
    wait_until(lambda: get_remaining_time() < timedelta(days=1), "status shows the expiry")
    token = (deployment.credentials / "read-only.token").read_text().strip()
    curl = ["curl", "--cacert", deployment.credentials / "ca-cert.pem", "--oauth2-bearer", token]
    metrics = run_program(*curl, deployment.run_client("status")["leader_url"] + "/metrics").stdout
    assert f'spindown_certificate_expiry_timestamp_seconds{{host="{HOSTS[1]}"}}' in metrics

    # The daemons do not read this copy.
    directory = shutil.copytree(deployment.credentials, tmp_path / "administrator")
    run_spindown("credentials", "renew", "--dir", directory, deployment.etcd_option)
    wait_until(lambda: get_remaining_time() > timedelta(days=3000), "the renewal is installed")
    expected = (directory / f"hosts/{HOSTS[1]}/member-cert.pem").read_text()
    address = deployment.get_address(HOSTS[1], "api").split(":")
    assert ssl.get_server_certificate(tuple(address)) == expected

    def is_accepted(token_directory):
        options = [f"--token-file={token_directory}/administrator.token"]
        options += [f"--endpoint={deployment.get_url(HOSTS[0], 'api')}"]
        options += [f"--ca-file={directory}/ca-cert.pem"]
        return run_spindown("status", *options, exit_code=None).returncode == 0

    rotate = ["credentials", "rotate", "--dir", deployment.credentials]
    run_spindown(*rotate, "administrator.token")
    wait_until(lambda: is_accepted(deployment.credentials), "the new token is accepted")
    assert is_accepted(directory)
    assert "--finish" in run_spindown(*rotate, "administrator.token", exit_code=1).stderr
    run_spindown(*rotate, "administrator.token", "--finish")
    wait_until(lambda: not is_accepted(directory), "the previous token is refused")

    run_spindown(*rotate, "bmc.password")
    deployment.run_client("node", "restart", "n01")
