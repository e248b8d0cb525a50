"""FLUSH reports that a connection has lost its volume."""

import nbd
import pytest

from harness.waiting import wait_until


def get_read_error(connection):
    try:
        connection.pread(512, 0)
    except nbd.Error as error:
        return error
    return None


def test_flush_fails_on_a_deleted_volume(shared_cluster):
    shared_cluster.create_volume("deleted")
    connection = shared_cluster.connect("deleted")
    connection.flush()
    shared_cluster.run("volume", "delete", "deleted", "--force")
    wait_until(lambda: get_read_error(connection), "reads fail")
    with pytest.raises(nbd.Error) as raised:
        connection.flush()
    assert raised.value.errno == "EIO"


def test_flush_closes_a_fenced_connection(shared_cluster):
    shared_cluster.create_volume("fenced")
    connection = shared_cluster.connect("fenced")
    connection.flush()
    shared_cluster.run("volume", "fence", "fenced")
    with pytest.raises(nbd.Error):
        connection.flush()
    assert not connection.aio_is_ready()
