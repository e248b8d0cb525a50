"""Nothing that refers to a deleted volume affects a later one of the same name."""

import nbd
import pytest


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
