"""What a gateway's certificate permits and refuses; see docs/guides/security.md."""

import base64
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.commands import BINARY, REPOSITORY_ROOT, run_program, run_spindown
from harness.deployment import HOSTS, Deployment
from harness.ports import reserve_ports
from harness.waiting import wait_until

KEY_PREFIX = b"/spindown/"
GATEWAY_NAME = f"gateway/{HOSTS[0]}"
METHODS = {
    name: int(number)
    for name, number in re.findall(
        r"^  k(\w+) = (\d+),", (REPOSITORY_ROOT / "src/rpc/method.h").read_text(), re.MULTILINE
    )
}
GATEWAY_METHODS = {
    *("OpenVolume", "AttachVolume", "ReadVolume", "WriteVolume", "GetAllocation", "GetGrants"),
    *("RetainConnection", "HoldSnapshots", "ReadSnapshot", "MapSnapshot", "ConfirmEpochs"),
    *("GatewayHeartbeat", "AddSamples", "ReportLinks", "RelayRead"),
}
DATA = os.urandom(4096)


@pytest.fixture(scope="module")
def running_deployment(tmp_path_factory):
    """Shared by the tests of refusals."""
    directory = tmp_path_factory.mktemp("deployment")
    with reserve_ports() as base_port, Deployment(directory, base_port) as deployment:
        deployment.start_etcd()
        deployment.start_services("--set=policy.name=always-on")
        yield deployment
    shutil.rmtree(directory)


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


def create_context(directory, role="member"):
    context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
    context.load_cert_chain(directory / f"{role}-cert.pem", directory / f"{role}-key.pem")
    return context


def split_address(deployment, role, host=HOSTS[0]):
    return host, int(deployment.get_address(host, role).split(":")[1])


def call_method(deployment, role, method_name, fields=b"", context=None):
    """Return the fields of the response or the error; see the wire format."""
    context = context or create_context(deployment.gateway_credentials)
    sizes = (len(fields), 0, compute_crc32c(fields))
    header = struct.pack("<4sBBHQIII", b"SPDN", 4, 0, METHODS[method_name], 1, *sizes)
    connection = socket.create_connection(split_address(deployment, role), timeout=60)
    with context.wrap_socket(connection, server_hostname=HOSTS[0]) as stream:
        stream.sendall(header + struct.pack("<I", compute_crc32c(header)) + fields)
        with stream.makefile("rb") as reader:
            if not (response_header := reader.read(32)):
                raise ConnectionResetError(f"the {role} closed the connection")
            return reader.read(struct.unpack_from("<I", response_header, 16)[0])


def send_request(deployment, role, path, body=None, context=None):
    """Return the status and the text of the response."""
    context = context or create_context(deployment.gateway_credentials)
    connection = http.client.HTTPSConnection(*split_address(deployment, role), context=context)
    try:
        connection.request("POST" if body else "GET", path, body and json.dumps(body))
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def encode_key(key):
    return base64.b64encode(KEY_PREFIX + key.encode()).decode()


def build_put(key, value=b"\x02"):
    """The default value is a record of any type without fields."""
    stored = value + b"#crc32c=%08x" % compute_crc32c(KEY_PREFIX + key.encode() + value)
    put = {"key": encode_key(key), "value": base64.b64encode(stored).decode()}
    return {"success": [{"request_put": put}]}


def test_gateway_serves_volumes_snapshots_and_latencies(deployment, capfd):
    deployment.start_etcd()
    deployment.start_services("--set=policy.name=always-on")
    deployment.create_volume("share")
    connection = deployment.connect("share")
    connection.pwrite(DATA, 0)
    assert connection.pread(len(DATA), 0) == DATA
    (entry,) = deployment.run_client("volume", "show", "share")["connections"]
    assert entry["client_name"] == "vm1"
    deployment.run_client("snapshot", "create", "share@first")
    assert deployment.connect("share@first").pread(len(DATA), 0) == DATA
    certificates = deployment.credentials / "clients/vm1"
    uri = f"nbds://{deployment.get_address(HOSTS[0], 'gateway')}/%s?tls-certificates={certificates}"
    assert "share" in run_program("nbdinfo", "--list", uri % "").stdout
    for export_name in ("share", "share@first"):
        assert "data" in run_program("nbdinfo", "--map", uri % export_name).stdout
    wait_until(lambda: deployment.run_client("status")["gateways"], "the gateway is listed")
    wait_until(
        lambda: deployment.run_client("volume", "latency")["volumes"], "the samples have arrived"
    )

    deployment.run_client("volume", "revoke", "share", "vm1")

    def is_disconnected():
        try:
            connection.pread(len(DATA), 0)
        except nbd.Error:
            return True
        return False

    wait_until(is_disconnected, "the revocation has closed the connection")
    node_logs = [path.read_text() for path in deployment.directory.glob("bmc/*/*.log")]
    assert len(node_logs) == len(HOSTS)
    for log in (*node_logs, capfd.readouterr().err):
        assert "starts on" in log and "refusing a request" not in log


def test_nodes_and_controllers_refuse_every_other_method(running_deployment):
    refused_names = set()
    for role in ("node", "controller"):
        for name in METHODS.keys() - GATEWAY_METHODS:
            response = call_method(running_deployment, role, name)
            if b"does not serve" not in response:
                assert b"a gateway may not call method %d" % METHODS[name] in response
                refused_names.add(name)
    assert {"AppendLog", "WriteHome", "WakeDisks", "ApplyRecord", "Heartbeat"} <= refused_names

    host_context = create_context(running_deployment.credentials / "hosts" / HOSTS[0])
    assert b"gateway" not in call_method(running_deployment, "node", "ReadLog", b"", host_context)


def test_controller_refuses_the_links_of_a_node_and_other_keys(running_deployment):
    response = call_method(running_deployment, "controller", "ReportLinks", b"\x08\x01")
    assert b"may not report the links of node 1" in response
    response = call_method(running_deployment, "controller", "RelayRead", b"\x0a\x03cap")
    assert b"may not read key 'cap'" in response
    response = call_method(running_deployment, "controller", "RelayRead", b"\x0a\x06leader")
    assert b"https://" in response


def test_etcd_api_and_bmc_refuse_the_certificate(running_deployment):
    for role, path in (("etcd", "/v3/kv/range"), ("peer", "/members")):
        with pytest.raises(OSError):
            send_request(running_deployment, role, path, {"key": encode_key("leader")})
    assert send_request(running_deployment, "api", "/v1/status")[0] == 401
    assert send_request(running_deployment, "bmc", "/redfish/v1/Systems/1")[0] == 401
    assert {path.suffix for path in running_deployment.gateway_credentials.iterdir()} == {".pem"}


def test_proxy_forwards_only_the_operations_of_a_gateway(running_deployment):
    def send_to_proxy(operation, body):
        return send_request(running_deployment, "etcd-proxy", f"/v3/{operation}", body)

    def read_with_host_certificate(key):
        context = create_context(running_deployment.credentials / "hosts" / HOSTS[0])
        body = {"key": encode_key(key)}
        _, text = send_request(running_deployment, "etcd", "/v3/kv/range", body, context)
        return json.loads(text).get("kvs")

    assert send_to_proxy("kv/txn", build_put("gateway-restarts/other"))[0] == 200
    assert read_with_host_certificate("gateway-restarts/other")
    deletion = {"request_delete_range": {"key": encode_key("gateway-restarts/other")}}
    for operation, body, expected_error in (
        ("kv/txn", build_put("rollback"), "may not write key 'rollback'"),
        ("kv/txn", {"success": [deletion]}, "may not delete key"),
        ("kv/range", {"key": encode_key("nodes/0000000001")}, "may not read key"),
        ("cluster/member/list", {"linearizable": True}, "may only POST to"),
    ):
        status, text = send_to_proxy(operation, body)
        assert status == 403 and expected_error in text, text
    assert not read_with_host_certificate("rollback")
    assert read_with_host_certificate("gateway-restarts/other")


def test_nbd_client_is_no_gateway(running_deployment):
    context = create_context(running_deployment.credentials / "clients/vm1", "client")
    with pytest.raises(OSError):
        call_method(running_deployment, "node", "GetAllocation", context=context)
    body = {"key": encode_key("leader")}
    with pytest.raises(OSError):
        send_request(running_deployment, "etcd-proxy", "/v3/kv/range", body, context)


def test_server_with_the_certificate_receives_no_request(deployment):
    directory = deployment.gateway_credentials
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "member-cert.pem", directory / "member-key.pem")
    store = [f"--etcd={deployment.get_url(HOSTS[0], 'etcd')}"]
    store.append(deployment.get_credentials_option(HOSTS[1]))
    with ThreadPoolExecutor() as executor:
        with socket.create_server(split_address(deployment, "etcd")) as listener:
            command = ["metadata", "backup", *store, deployment.directory / "backup"]
            backup = executor.submit(run_spindown, *command, exit_code=1)
            listener.settimeout(60)
            with pytest.raises(ssl.SSLError, match="UNKNOWN_CA"):
                context.wrap_socket(listener.accept()[0], server_side=True)
        backup.result()


@pytest.mark.parametrize("role", ["node", "controller", "etcd-proxy"])
def test_other_roles_name_the_wrong_certificate(deployment, role):
    arguments = {
        "node": [f"--dir={deployment.directory}/node"],
        "controller": [f"--api-listen={deployment.get_address(HOSTS[0], 'api')}"],
    }.get(role, [])
    arguments += [f"--listen={deployment.get_address(HOSTS[0], role)}", deployment.etcd_option]
    credentials = f"--credentials={deployment.gateway_credentials}"
    result = run_spindown("daemon", role, credentials, *arguments, exit_code=2)
    assert "holds a gateway's certificate" in result.stderr


def test_bad_arguments_name_their_cause(deployment):
    command = deployment.build_command(HOSTS[0], "etcd-proxy", deployment.etcd_option)
    assert "one etcd-proxy for each member" in run_program(*command, exit_code=2).stderr
    create = ["credentials", "create", "--dir", deployment.credentials]
    for names, expected_error in (
        ("hv1,Member.spindown.internal", "is reserved"),
        ("h" * 57, "over 56 characters"),
    ):
        assert expected_error in run_spindown(*create, f"--gateway={names}", exit_code=2).stderr
    assert os.listdir(deployment.credentials / "gateways") == [HOSTS[0]]


def test_gateway_names_the_proxy_if_etcd_refuses_it(deployment, tmp_path):
    deployment.start_etcd()
    log_path = tmp_path / "gateway.log"
    with log_path.open("w") as log:
        deployment.start_restricted_gateway(etcd_role="etcd", stderr=log)
    wait_until(lambda: "daemon etcd-proxy" in log_path.read_text(), "the warning names the role")


def test_gateway_names_the_prefix_of_the_proxy(deployment, tmp_path):
    deployment.start_etcd_proxies("--etcd-prefix=/other/")
    log_path = tmp_path / "gateway.log"

    def is_prefix_named():
        with log_path.open("w") as log:
            deployment.start_restricted_gateway(stderr=log)
        wait_until(lambda: "waiting for" in log_path.read_text(), "the gateway warns")
        deployment.daemons[HOSTS[0], "gateway"].terminate()
        deployment.daemons[HOSTS[0], "gateway"].wait()
        return "--etcd-prefix /other/" in log_path.read_text()

    wait_until(is_prefix_named, "the proxies listen, and the warning names their prefix")
    assert "daemon etcd-proxy" not in log_path.read_text()


def test_gateway_serves_without_controllers_and_without_etcd(deployment):
    def signal_daemons(role, signal_number, hosts=HOSTS):
        for host in hosts:
            deployment.daemons[host, role].send_signal(signal_number)

    deployment.start_etcd()
    deployment.start_services("--set=policy.name=always-on")
    deployment.create_volume("share")
    signal_daemons("controller", signal.SIGKILL)
    deployment.connect("share").pwrite(DATA, 0)
    for host in HOSTS:
        signal_daemons("etcd-proxy", signal.SIGSTOP, [host])
        try:
            connection = deployment.connect("share")
            connection.pwrite(DATA, len(DATA))
        finally:
            signal_daemons("etcd-proxy", signal.SIGCONT, [host])
    signal_daemons("etcd", signal.SIGKILL)
    connection.pwrite(DATA, 2 * len(DATA))
    signal_daemons("etcd-proxy", signal.SIGKILL)
    assert connection.pread(3 * len(DATA), 0) == 3 * DATA


def test_gateway_installs_its_renewal_and_reports_its_expiry(deployment, tmp_path):
    create = ["credentials", "create", "--dir", deployment.credentials, f"--gateway={HOSTS[0]}"]
    run_program("faketime", "-f", "-3000d", BINARY, *create)
    deployment.start_etcd()
    deployment.start_services()

    def get_first_expiry():
        return deployment.run_client("status")["certificate"] or {}

    wait_until(lambda: get_first_expiry().get("host") == GATEWAY_NAME, "status names the gateway")
    expiry = get_first_expiry()["expiry"]
    directory = shutil.copytree(deployment.credentials, tmp_path / "administrator")
    run_spindown("credentials", "renew", "--dir", directory, deployment.etcd_option)
    wait_until(lambda: get_first_expiry()["expiry"] > expiry, "the renewal is installed")
    expected = (directory / "gateways" / HOSTS[0] / "member-cert.pem").read_text()
    assert (deployment.gateway_credentials / "member-cert.pem").read_text() == expected
