"""Other users of the host have no access to a single-host cluster, unless it permits them."""

import json
import os
import shutil
import socket
import ssl
import urllib.request
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.commands import run_spindown
from harness.faults import pause_processes
from harness.waiting import wait_until

OTHER_USER_ID = 65534
REFUSAL_TEXT = "refusing a connection"

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def create_foreign_socket():
    """Return a TCP socket that belongs to OTHER_USER_ID."""
    foreign_socket = socket.socket()
    os.fchown(foreign_socket.fileno(), OTHER_USER_ID, -1)
    foreign_socket.settimeout(60)
    return foreign_socket


def get_listen_address(cluster, process_name, option="--listen"):
    arguments = (
        Path(f"/proc/{cluster.get_process_id(process_name)}/cmdline").read_text().split("\0")
    )
    host, port = arguments[arguments.index(option) + 1].split(":")
    return host, int(port)


def receive_as_other_user(address, request=b""):
    """Return the first bytes that the server sends, which are none if it closes the connection."""
    with create_foreign_socket() as client:
        client.connect(address)
        client.sendall(request)
        return client.recv(16)


def count_etcd_keys(url):
    """Read the metadata without a client certificate."""
    context = ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    body = json.dumps({"key": "AA==", "range_end": "AA==", "count_only": True}).encode()
    with urllib.request.urlopen(f"{url}/v3/kv/range", body, 60, context=context) as response:
        return int(json.load(response)["count"])


def test_gateway_nodes_and_controllers_refuse_other_users(start_cluster):
    cluster = start_cluster(nodes=2, policy="always-on")
    for name in ("gateway1", "n01", "controller1"):
        assert receive_as_other_user(get_listen_address(cluster, name)) == b"", name
        assert f"runs as user {OTHER_USER_ID}" in cluster.read_logs()[name]

    api_address = get_listen_address(cluster, "controller1", "--api-listen")
    response = receive_as_other_user(api_address, b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n")
    assert response.startswith(b"HTTP/1.1 401")


def test_etcd_requires_a_certificate(shared_cluster):
    for member in shared_cluster.get_status()["etcd_members"]:
        address = urlsplit(member["url"]).netloc
        for scheme in ("http", "https"):
            with pytest.raises(OSError):
                count_etcd_keys(f"{scheme}://{address}")


def test_socket_that_is_closed_before_the_accept_is_refused(start_cluster):
    cluster = start_cluster(nodes=2)
    address = get_listen_address(cluster, "gateway1")
    refusal_count = cluster.read_logs()["gateway1"].count(REFUSAL_TEXT)
    with pause_processes(cluster, "gateway1"), create_foreign_socket() as client:
        client.connect(address)
    wait_until(
        lambda: cluster.read_logs()["gateway1"].count(REFUSAL_TEXT) > refusal_count,
        "the gateway refuses the connection",
    )


def test_nothing_is_sent_to_another_user_on_the_port_of_a_dead_process(start_cluster):
    cluster = start_cluster(nodes=2, policy="always-on")
    leader_port = urlsplit(cluster.get_status()["leader_url"]).port
    (leader,) = (
        name
        for name in ("controller1", "controller2")
        if get_listen_address(cluster, name, "--api-listen")[1] == leader_port
    )
    addresses = [get_listen_address(cluster, leader, key) for key in ("--listen", "--api-listen")]
    with create_foreign_socket() as rpc_listener, create_foreign_socket() as api_listener:
        with pause_processes(cluster, "n01"):
            cluster.kill_process(leader)
            for listener, address in zip((rpc_listener, api_listener), addresses):
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                listener.bind(address)
                listener.listen(1024)
        cluster.create_volume("private")
        for listener in (rpc_listener, api_listener):
            with listener.accept()[0] as connection, suppress(ConnectionResetError):
                assert connection.recv(1) == b""


def test_allow_local_users_opens_the_gateway_and_etcd_also_after_a_restart(start_cluster):
    cluster = start_cluster(nodes=2, allow_local_users=True)
    cluster.stop()
    cluster.start()
    assert receive_as_other_user(get_listen_address(cluster, "gateway1")).startswith(b"NBDMAGIC")
    assert count_etcd_keys(cluster.get_status()["etcd_members"][0]["url"]) > 0


def test_private_cluster_refuses_allow_local_users(shared_cluster):
    result = shared_cluster.run("cluster", "up", "--allow-local-users", exit_code=1)
    assert "created without --allow-local-users" in result.stderr


def test_cluster_starts_and_stays_private_with_new_credentials(start_cluster):
    cluster = start_cluster(nodes=2)
    cluster.stop()
    shutil.rmtree(cluster.credentials_directory)
    run_spindown("credentials", "create", "--dir", cluster.credentials_directory)
    cluster.start()
    assert receive_as_other_user(get_listen_address(cluster, "gateway1")) == b""


def test_status_shows_the_expiry_of_the_etcd_certificate(shared_cluster):
    certificate = wait_until(lambda: shared_cluster.get_status()["certificate"], "a report")
    assert certificate["host"] == "private-etcd.spindown.invalid"


def test_renewal_by_root_keeps_the_owner_of_the_files(tmp_path):
    run_spindown("credentials", "create", "--dir", tmp_path, "--host", "s1")
    for path in tmp_path.rglob("*"):
        os.chown(path, OTHER_USER_ID, -1)
    run_spindown("credentials", "renew", "--dir", tmp_path)
    assert {path.stat().st_uid for path in tmp_path.rglob("*")} == {OTHER_USER_ID}


def test_client_that_is_bound_to_the_loopback_device_is_admitted(shared_cluster):
    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        client.connect(get_listen_address(shared_cluster, "gateway1"))
        assert client.recv(8) == b"NBDMAGIC"
