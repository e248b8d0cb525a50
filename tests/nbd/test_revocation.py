"""The revocation of a grant around an etcd outage."""

import time

import nbd
import pytest

from harness.faults import pause_processes
from harness.waiting import wait_until


def test_revoked_client_is_disconnected_while_etcd_is_down(start_cluster):
    cluster = start_cluster(nodes=4, tls=True, disk_profile="passthrough", policy="always-on")
    cluster.create_volume("share")
    connections = {}
    for client in ("alice", "bob"):
        cluster.run("volume", "grant", "share", client)
        certificates = cluster.create_client_certificates(client)
        connections[client] = cluster.connect("share", certificates=certificates)
    cluster.run("volume", "revoke", "share", "alice")
    for name in ("etcd1", "etcd2", "etcd3"):
        cluster.kill_process(name)

    with pytest.raises(nbd.Error):
        wait_until(lambda: not connections["alice"].pread(512, 0), "a read fails")
    assert connections["bob"].pread(512, 0) == bytes(512)


def test_revoked_client_cannot_write_when_its_gateway_resumes(start_cluster):
    cluster = start_cluster(nodes=4, tls=True, disk_profile="passthrough", policy="always-on")
    cluster.create_volume("share")
    cluster.run("volume", "grant", "share", "alice")
    certificates = cluster.create_client_certificates("alice")
    connection = cluster.connect("share", certificates=certificates)
    connection.pwrite(b"a" * 512, 0)
    with pause_processes(cluster, "gateway1"):
        cluster.run("volume", "revoke", "share", "alice")
        time.sleep(31)
        cookie = connection.aio_pwrite(b"b" * 512, 0)

    with pytest.raises(nbd.Error):
        while not connection.aio_command_completed(cookie):
            connection.poll(-1)
    cluster.run("volume", "grant", "share", "alice")
    assert cluster.connect("share", certificates=certificates).pread(512, 0) == b"a" * 512


def test_revocation_fails_until_a_manager_has_applied_it(start_cluster):
    settings = {"controller.failure_timeout_ms": 600_000}
    cluster = start_cluster(nodes=4, policy="always-on", settings=settings)
    cluster.create_volume("share")
    cluster.run("volume", "grant", "share", "alice")
    with pause_processes(cluster, cluster.get_volume("share")["manager"]):
        result = cluster.run("volume", "revoke", "share", "alice", exit_code=1)
    assert "alice may keep its open connections" in result.stderr
    cluster.run("volume", "revoke", "share", "alice")
