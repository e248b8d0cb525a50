"""Only one connection at a time writes to a volume."""

import json
import signal
import subprocess
from urllib.parse import urlparse

import nbd
import pytest

from harness.commands import run_spindown

OLD_DATA = b"o" * 512
NEW_DATA = b"n" * 512
QEMU_PROMPT = b"qemu-io> "


def test_first_write_takes_the_volume_over_and_the_loser_disconnects(shared_cluster):
    shared_cluster.create_volume("takeover")
    first = shared_cluster.connect("takeover", 0)
    idle = shared_cluster.connect("takeover", 0)
    first.pwrite(OLD_DATA, 0)
    reader = shared_cluster.connect("takeover", 1)
    assert reader.pread(512, 0) == OLD_DATA
    first.pwrite(OLD_DATA, 0)

    second = shared_cluster.connect("takeover", 1)
    second.pwrite(NEW_DATA, 0)

    with pytest.raises(nbd.Error):
        first.pwrite(OLD_DATA, 0)
    with pytest.raises(nbd.Error):
        idle.pwrite(OLD_DATA, 0)
    reconnected = shared_cluster.connect("takeover", 0)
    assert reconnected.pread(512, 0) == NEW_DATA
    reconnected.pwrite(OLD_DATA, 0)


def test_migration_target_writes_after_the_first_write_of_its_source(shared_cluster):
    shared_cluster.create_volume("migrating")
    source = shared_cluster.connect("migrating", 0)
    port = urlparse(shared_cluster.get_uri("migrating", 1)).port
    options = f"driver=nbd,host=127.0.0.1,port={port},export=migrating,reconnect-delay=660"
    with subprocess.Popen(
        ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as target:
        assert target.stdout.read(len(QEMU_PROMPT)) == QEMU_PROMPT
        source.pwrite(OLD_DATA, 0)
        target.communicate(b"read -P 0x6f 0 512\nwrite -P 0x6e 0 512\nread -P 0x6e 0 512\n")
    assert target.returncode == 0
    assert source.pread(512, 0) == NEW_DATA


def start_with_two_clients(start_cluster):
    """Return a TLS cluster with the volume "share", and the certificates of two common names."""
    cluster = start_cluster(
        nodes=4, gateways=2, tls=True, disk_profile="passthrough", policy="always-on"
    )
    cluster.create_volume("share")
    clients = ("source", "target")
    for client in clients:
        cluster.run("volume", "grant", "share", client)
    return cluster, [cluster.create_client_certificates(client) for client in clients]


def test_another_client_takes_over_after_a_write_since_its_handshake(start_cluster):
    cluster, certificates = start_with_two_clients(start_cluster)
    first = cluster.connect("share", 0, certificates[0])
    idle = cluster.connect("share", 0, certificates[0])
    first.pwrite(OLD_DATA, 0)
    second = cluster.connect("share", 1, certificates[1])
    assert second.pread(512, 0) == OLD_DATA
    first.pwrite(OLD_DATA, 0)

    second.pwrite(NEW_DATA, 0)

    with pytest.raises(nbd.Error):
        first.pwrite(OLD_DATA, 0)
    with pytest.raises(nbd.Error):
        idle.pwrite(OLD_DATA, 0)
    reconnected = cluster.connect("share", 0, certificates[0])
    assert reconnected.pread(512, 0) == NEW_DATA
    reconnected.pwrite(OLD_DATA, 0)


def test_migration_target_with_its_own_certificate_writes_without_reconnecting(start_cluster):
    cluster, certificates = start_with_two_clients(start_cluster)
    source, target = (cluster.connect("share", index, certificates[index]) for index in (0, 1))
    source.pwrite(OLD_DATA, 0)
    assert target.pread(512, 0) == OLD_DATA
    target.pwrite(NEW_DATA, 0)
    assert target.pread(512, 0) == NEW_DATA


def test_delayed_first_write_does_not_replace_a_write_on_an_older_connection(shared_cluster):
    shared_cluster.create_volume("multipath")
    older, newer = (shared_cluster.connect("multipath", index) for index in (0, 1))
    shared_cluster.send_signal("gateway2", signal.SIGSTOP)
    try:
        cookie = newer.aio_pwrite(OLD_DATA, 0)
        older.pwrite(OLD_DATA, 0)
        older.pwrite(NEW_DATA, 0)
    finally:
        shared_cluster.send_signal("gateway2", signal.SIGCONT)

    with pytest.raises(nbd.Error):
        while not newer.aio_command_completed(cookie):
            newer.poll(-1)
    assert older.pread(512, 0) == NEW_DATA


def test_fenced_client_can_neither_write_nor_reconnect(shared_cluster):
    uris = [shared_cluster.create_volume("fenced")]
    client = shared_cluster.connect("fenced")
    for _ in range(2):
        client.pwrite(NEW_DATA, 0)
        uris.append(shared_cluster.run("volume", "fence", "fenced").stdout.strip())

        with pytest.raises(nbd.Error):
            client.pwrite(OLD_DATA, 0)
        for old_uri in uris[:-1]:
            with pytest.raises(nbd.Error):
                nbd.NBD().connect_uri(old_uri)
        client = nbd.NBD()
        client.connect_uri(uris[-1])
        assert client.pread(512, 0) == NEW_DATA
        assert shared_cluster.get_volume("fenced")["nbd_uri"] == uris[-1]


def test_connections_are_listed_and_prevent_deletion(shared_cluster):
    shared_cluster.create_volume("used")
    writer, reader = (shared_cluster.connect("used", index) for index in (0, 1))
    writer.pwrite(NEW_DATA, 0)
    connections = shared_cluster.run_json("volume", "show", "used")["connections"]
    gateways = shared_cluster.run_json("status")["gateways"]
    assert [each["is_writer"] for each in connections] == [True, False]
    assert [each["gateway"] for each in connections] == [each["name"] for each in gateways]
    assert connections[0]["client_address"] in shared_cluster.run("volume", "show", "used").stdout

    writer.shutdown()
    refused = shared_cluster.run("volume", "delete", "used", exit_code=1)
    assert connections[1]["client_address"] in refused.stderr
    assert reader.pread(512, 0) == NEW_DATA
    reader.shutdown()
    shared_cluster.run("volume", "delete", "used")


def test_paused_gateway_does_not_replay_an_old_write(shared_cluster):
    shared_cluster.create_volume("paused")
    first = shared_cluster.connect("paused", 0)
    first.pwrite(OLD_DATA, 0)
    shared_cluster.send_signal("gateway1", signal.SIGSTOP)
    try:
        cookie = first.aio_pwrite(OLD_DATA, 0)
        second = shared_cluster.connect("paused", 1)
        second.pwrite(NEW_DATA, 0)
    finally:
        shared_cluster.send_signal("gateway1", signal.SIGCONT)

    with pytest.raises(nbd.Error):
        while not first.aio_command_completed(cookie):
            first.poll(-1)
    assert second.pread(512, 0) == NEW_DATA


@pytest.mark.sanitize
def test_history_is_linearizable_while_clients_move_between_gateways(shared_cluster):
    shared_cluster.create_volume("moving")
    uris = [shared_cluster.get_uri("moving", index) for index in (0, 1)]
    output = run_spindown(
        "stress", *uris, "--overwrite", "--seconds=3", "--move-every=0.2", "--json"
    )
    report = json.loads(output.stdout)

    assert report["violation_count"] == 0
    assert report["write_count"] > report["failed_write_count"] + 16
