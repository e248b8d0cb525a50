"""Two gateways with one --name."""

import signal
from contextlib import suppress

import nbd

from harness.deployment import HOSTS
from harness.waiting import wait_until


def test_client_of_a_paused_gateway_prevents_deletion_beside_one_with_the_same_name(deployment):
    def connect_client():
        connection = nbd.NBD()
        connection.set_tls_certificates(f"{deployment.credentials}/clients/vm1")
        with suppress(nbd.Error):
            connection.connect_uri(f"nbds://{deployment.get_address(HOSTS[1], 'gateway')}/share")
            return connection
        return None

    deployment.start_etcd()
    deployment.start_services()
    deployment.create_volume("share")
    arguments = ("gateway", deployment.etcd_option, "--name=shared")
    gateway = deployment.start_daemon(HOSTS[1], *arguments)
    connection = wait_until(connect_client, "the gateway accepts a client")
    gateway.send_signal(signal.SIGSTOP)
    try:
        deployment.start_daemon(HOSTS[2], *arguments)
        wait_until(
            lambda: not deployment.run_client("volume", "show", "share")["connections"],
            "the second gateway has removed the entry of the first",
        )
        deployment.run_client("volume", "delete", "share", exit_code=None)
    finally:
        gateway.send_signal(signal.SIGCONT)
    assert deployment.run_client("status")["volumes"]
    assert connection.pread(512, 0) == bytes(512)
