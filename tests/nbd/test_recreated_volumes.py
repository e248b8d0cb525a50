"""Nothing that refers to a deleted volume affects a later one of the same name."""

import os

import nbd
import pytest

from harness.api import ApiClient
from harness.waiting import wait_until

REQUEST_SIZE = 28


def test_fenced_export_name_does_not_open_the_next_volume(shared_cluster):
    fenced_uris = [shared_cluster.create_volume("recreated")]
    fenced_uris.append(shared_cluster.run("volume", "fence", "recreated").stdout.strip())
    shared_cluster.run("volume", "delete", "recreated")

    uri = shared_cluster.create_volume("recreated")

    for fenced_uri in fenced_uris:
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(fenced_uri)
    client = nbd.NBD()
    client.connect_uri(uri)
    client.pwrite(b"n" * 512, 0)
    assert client.pread(512, 0) == b"n" * 512


@pytest.mark.parametrize("is_connected", [True, False])
def test_forced_deletion_fences_the_name_only_for_a_connected_client(shared_cluster, is_connected):
    name = "in-use" if is_connected else "unused"
    uri = shared_cluster.create_volume(name)
    client = shared_cluster.connect(name)
    if not is_connected:
        client.shutdown()
    shared_cluster.run("volume", "delete", name, "--force")

    assert (shared_cluster.create_volume(name) != uri) == is_connected
    if is_connected:
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(uri)


def test_deletion_with_an_earlier_id_keeps_the_next_volume(shared_cluster):
    api = ApiClient(shared_cluster)
    shared_cluster.create_volume("replaced")
    target = f"/v1/volumes/replaced?force=true&id={shared_cluster.get_volume('replaced')['id']}"
    assert api.send_request("DELETE", target).status == 200
    uri = shared_cluster.create_volume("replaced")

    assert api.send_request("DELETE", target).status == 409
    assert api.send_request("DELETE", "/v1/volumes/replaced?id=first").status == 400
    assert shared_cluster.get_volume("replaced")["nbd_uri"] == uri
    assert uri.endswith("/replaced")


def test_client_of_a_restarted_gateway_cannot_open_a_recreated_volume(start_cluster):
    cluster = start_cluster(nodes=2, disk_profile="passthrough", policy="always-on")
    uri = cluster.create_volume("share")
    connection = cluster.connect("share")
    connection.pwrite(b"o" * 512, 0)
    cluster.kill_process("gateway1")
    cluster.start()
    wait_until(
        lambda: cluster.run("volume", "delete", "share", exit_code=None).returncode == 0,
        "the connection is no longer listed",
    )
    nbd.NBD().connect_uri(cluster.create_volume("share"))
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)


def test_client_that_the_gateway_disconnected_cannot_open_the_next_volume(shared_cluster):
    uri = shared_cluster.create_volume("disconnected")
    client = shared_cluster.connect("disconnected")
    os.write(client.aio_get_fd(), bytes(REQUEST_SIZE))  # The magic number is invalid.
    shared_cluster.run("volume", "delete", "disconnected")

    shared_cluster.create_volume("disconnected")
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)


def test_unique_uri_opens_no_later_volume_and_leaves_the_name_usable(shared_cluster):
    uri = shared_cluster.create_volume("unique")
    unique_uri = shared_cluster.get_volume("unique")["unique_nbd_uri"]
    client = nbd.NBD()
    client.connect_uri(unique_uri)
    client.pwrite(b"u" * 512, 0)
    shared_cluster.run("volume", "delete", "unique", "--force")

    assert shared_cluster.create_volume("unique") == uri
    assert shared_cluster.connect("unique").pread(512, 0) == bytes(512)
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(unique_uri)


def test_uri_of_a_snapshot_opens_no_later_snapshot_of_the_same_name(shared_cluster):
    shared_cluster.create_volume("rotated")
    old_uri = shared_cluster.run("snapshot", "create", "rotated@daily").stdout.strip()
    shared_cluster.connect("rotated").pwrite(b"n" * 512, 0)
    shared_cluster.run("snapshot", "delete", "rotated@daily")
    new_uri = shared_cluster.run("snapshot", "create", "rotated@daily").stdout.strip()

    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(old_uri)
    for uri in (new_uri, shared_cluster.get_uri("rotated@daily")):
        reader = nbd.NBD()
        reader.connect_uri(uri)
        assert reader.pread(512, 0) == b"n" * 512
