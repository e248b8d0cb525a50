"""Two export hosts: this guest, which is also the initiator, and harness/peer_export_host.py."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness.cluster import KIB, MIB
from harness.commands import run_program
from harness.export_host import (
    CLUSTER_OPTIONS,
    connect_nvme,
    read_device,
    wait_for_nvme_device,
    write_device,
)
from harness.guest import is_guest
from harness.peer_export_host import (
    CLUSTER_ADDRESS,
    INITIATORS,
    PEER_ADDRESS,
    SETUP_PORT,
    configure_link,
    start_relay,
)
from harness.waiting import wait_until

assert is_guest(), "these tests configure the kernel, and must run inside the guest"

OLD_DATA = b"o" * 4 * KIB
NEW_DATA = b"n" * 4 * KIB


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    configure_link(CLUSTER_ADDRESS)
    cluster = start_module_cluster(**CLUSTER_OPTIONS)
    endpoint = cluster.get_status()["leader_url"]
    url = urlsplit(endpoint)
    addresses = [("127.0.0.1", cluster.base_port), (url.hostname, url.port)]
    for host, port in addresses:
        start_relay(CLUSTER_ADDRESS, host, port)

    def connect_to_peer():
        with suppress(OSError):
            return socket.create_connection((PEER_ADDRESS, SETUP_PORT))

    with wait_until(connect_to_peer, "the peer has booted", 400) as peer:
        setup = {"addresses": addresses, "endpoint": endpoint, "token": cluster.get_token()}
        peer.sendall(json.dumps(setup).encode() + b"\n")
    return cluster


def create_paths(cluster, name, protocol):
    """Return the active export of the peer, and the standby of this guest."""
    cluster.create_volume(name, 16 * MIB, f"--label=peer_protocol={protocol}")
    wait_until(lambda: "peer_exported" in cluster.get_volume(name)["labels"], "it is exported")
    options = [f"--protocol={protocol}", f"--initiator={INITIATORS[protocol]}", "--standby"]
    standby = cluster.run_json("volume", "export", name, f"--listen={CLUSTER_ADDRESS}", *options)
    return {
        **standby,
        "address": standby["address"].replace(CLUSTER_ADDRESS, PEER_ADDRESS),
    }, standby


def sync_peer(cluster, name):
    cluster.run("volume", "label", name, "peer_sync=")
    wait_until(lambda: "peer_sync" not in cluster.get_volume(name)["labels"], "the peer has synced")


def read_volume(cluster, name):
    connection = cluster.connect(urlsplit(cluster.get_volume(name)["nbd_uri"]).path[1:])
    return connection.pread(len(OLD_DATA), 0)


def test_iscsi_paths_swap_their_states(cluster):
    exports = create_paths(cluster, "unit", "iscsi")

    def read_serial(export):
        """Return an empty string for a path that is not ready."""
        url = f"iscsi://{export['address']}/{export['target_name']}/0"
        arguments = ["--evpd=1", "--pagecode=128", "-i", INITIATORS["iscsi"], url]
        return run_program("iscsi-inq", *arguments, exit_code=None).stdout.strip()

    serial = f"Unit Serial Number:[{exports[0]['uuid']}]"
    assert list(map(read_serial, exports)) == [serial, ""]
    cluster.run("volume", "export", "unit", "--take-over")
    sync_peer(cluster, "unit")
    assert list(map(read_serial, exports)) == ["", serial]


def test_nvme_write_on_a_fenced_path_completes_on_the_new_one(cluster):
    exports = create_paths(cluster, "disk", "nvme-tcp")
    for export in exports:
        assert connect_nvme(export, INITIATORS["nvme-tcp"])
    device = wait_for_nvme_device(exports[0])

    def list_path_states():
        paths = sorted(Path("/sys/class/nvme").glob("nvme*/nvme*/ana_state"))
        return [path.read_text().strip() for path in paths]

    wait_until(lambda: list_path_states() == ["optimized", "inaccessible"], "both paths exist")
    write_device(device, OLD_DATA)

    cluster.run("volume", "export", "disk", "--take-over")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_device, device, NEW_DATA)
        sync_peer(cluster, "disk")
        write.result()
    wait_until(
        lambda: list_path_states() == ["inaccessible", "optimized"], "the paths have swapped"
    )
    assert read_device(device, len(NEW_DATA)) == read_volume(cluster, "disk") == NEW_DATA
