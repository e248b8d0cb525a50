"""Nothing that refers to a deleted volume affects a later one of the same name."""

import nbd
import pytest

from harness.api import ApiClient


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
