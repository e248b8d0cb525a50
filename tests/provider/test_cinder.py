"""The Cinder driver, through Cinder's services and client, on a cluster with TLS.

Volumes are attached over NBD. test_cinder_attachment.py covers the kernel's targets.
"""

import os
import signal
import sys
import uuid
from contextlib import contextmanager

import nbd
import pytest
from harness.api import get_leader_process_name
from harness.cinder_deployment import (
    PROJECT_ID,
    delete_resource,
    run_cinder,
    wait_for_status,
)
from harness.cinder_options import get_backend_options
from harness.cluster import KIB, MIB
from harness.commands import REPOSITORY_ROOT, run_program
from harness.waiting import wait_until

GIB = 1024 * MIB
HOST = "compute1"
OLD_DATA = b"o" * 64 * KIB
NEW_DATA = b"n" * 64 * KIB


class Cloud:
    def __init__(self, cluster, client):
        self.cluster = cluster
        self.client = client
        self.certificates = cluster.create_client_certificates(HOST)

    def create_volume(self, size=1, **options):
        return wait_for_status(self.client.volumes.create(size, **options))

    def create_snapshot(self, volume):
        return wait_for_status(self.client.volume_snapshots.create(volume.id))

    def create_type(self, **extra_specs):
        volume_type = self.client.volume_types.create(str(uuid.uuid4()))
        keys = {f"spindown:{key}": value for key, value in extra_specs.items()}
        volume_type.set_keys({"volume_backend_name": "spindown", **keys})
        return volume_type

    def get_backend_volume(self, volume):
        return self.cluster.get_volume(f"volume-{volume.id}")

    def list_backend_names(self):
        return {volume["name"] for volume in self.cluster.run_json("volume", "list")["volumes"]}

    def create_attachment(self, volume):
        connector = {"host": HOST, "ip": "127.0.0.1"}
        attachment = self.client.attachments.create(volume.id, connector)
        self.client.attachments.complete(attachment["id"])
        return attachment

    def connect(self, attachment):
        name = attachment["connection_info"]["name"]
        return self.cluster.connect(name, certificates=self.certificates)

    @contextmanager
    def attach_volume(self, volume):
        attachment = self.create_attachment(volume)
        connection = self.connect(attachment)
        yield connection
        connection.shutdown()
        self.client.attachments.delete(attachment["id"])
        wait_for_status(volume)

    def write_volume(self, volume, data):
        with self.attach_volume(volume) as connection:
            connection.pwrite(data, 0)

    def check_volume(self, volume, expected_data, expected_size):
        with self.attach_volume(volume) as connection:
            assert connection.pread(len(expected_data), 0) == expected_data
            assert connection.get_size() == expected_size


def check_driver_contract():
    script = """
from cinder import objects
objects.register_all()
from cinder.interface import volume_driver, volume_manageable_driver, volume_snapshot_revert
from spindown_cinder.driver import SpindownDriver
assert issubclass(SpindownDriver, volume_driver.VolumeDriverCore)
assert issubclass(SpindownDriver, volume_manageable_driver.VolumeManagementDriver)
assert issubclass(SpindownDriver, volume_snapshot_revert.VolumeSnapshotRevertDriver)
"""
    python_path = f"PYTHONPATH={REPOSITORY_ROOT}/integrations"
    run_program("env", python_path, sys.executable, "-c", script)


def check_capacity(cloud):
    (pool,) = cloud.client.pools.list(detailed=True)
    capacity = cloud.cluster.get_status()["capacity"]
    assert pool.total_capacity_gb == capacity["total_bytes"] // 2 // GIB
    assert 0 < pool.free_capacity_gb <= pool.total_capacity_gb
    wait_for_status(cloud.client.volumes.create(pool.total_capacity_gb + 1), "error")


def check_lifecycle(cloud):
    volume = cloud.create_volume()
    assert cloud.get_backend_volume(volume)["labels"] == {"openstack/project": PROJECT_ID}
    cloud.write_volume(volume, OLD_DATA)
    snapshot = cloud.create_snapshot(volume)
    cloud.write_volume(volume, NEW_DATA)

    clone = cloud.create_volume(source_volid=volume.id)
    assert cloud.get_backend_volume(volume)["snapshot_count"] == 1
    restored = cloud.create_volume(2, snapshot_id=snapshot.id)
    cloud.client.volumes.revert_to_snapshot(volume, snapshot)
    wait_for_status(volume)
    cloud.client.volumes.extend(volume, 3)
    wait_for_status(volume)
    cloud.check_volume(volume, OLD_DATA, 3 * GIB)

    for resource in (snapshot, volume):
        delete_resource(resource)
    assert f"volume-{volume.id}" not in cloud.list_backend_names()
    cloud.check_volume(clone, NEW_DATA, GIB)
    cloud.check_volume(restored, OLD_DATA, 2 * GIB)


def check_detached_host_is_fenced(cloud):
    volume = cloud.create_volume()
    attachment = cloud.create_attachment(volume)
    connection = cloud.connect(attachment)
    connection.pwrite(OLD_DATA, 0)
    cloud.client.attachments.delete(attachment["id"])
    with pytest.raises(nbd.Error):
        connection.pwrite(NEW_DATA, 0)
    assert cloud.get_backend_volume(volume)["allowed_clients"] == []
    cloud.check_volume(volume, OLD_DATA, GIB)


def check_volume_types(cloud):
    fields = ("class", "replicas", "iops_limit", "bandwidth_limit_bytes")
    gold_type = cloud.create_type(**{"class": "latency", "iops_limit": "500"})
    volume = cloud.create_volume(volume_type=gold_type.name)
    assert [cloud.get_backend_volume(volume)[name] for name in fields] == ["latency", 2, 500, 0]

    qos_type = cloud.create_type()
    specs = {"consumer": "back-end", "total_bytes_sec": str(MIB)}
    cloud.client.qos_specs.associate(cloud.client.qos_specs.create("slow", specs), qos_type.id)
    cloud.client.volumes.retype(volume, qos_type.name, "never")
    assert wait_for_status(volume).volume_type == qos_type.name
    assert [cloud.get_backend_volume(volume)[name] for name in fields] == ["standard", 2, 0, MIB]

    snapshot = cloud.create_snapshot(volume)
    triple_type = cloud.create_type(replicas="3")
    triple = cloud.create_volume(snapshot_id=snapshot.id, volume_type=triple_type.name)
    assert [cloud.get_backend_volume(triple)[name] for name in fields] == ["standard", 3, 0, 0]

    invalid_type = cloud.create_type(**{"class": "fast"})
    invalid = cloud.client.volumes.create(1, volume_type=invalid_type.name)
    wait_for_status(invalid, "error")
    assert f"volume-{invalid.id}" not in cloud.list_backend_names()
    delete_resource(invalid)


def check_management_of_existing_volume(cloud):
    cloud.cluster.create_volume("legacy", "100M")
    cloud.cluster.run("volume", "grant", "legacy", HOST)
    connection = cloud.cluster.connect("legacy", certificates=cloud.certificates)
    connection.pwrite(OLD_DATA, 0)
    connection.shutdown()
    (pool,) = cloud.client.pools.list()
    volume = wait_for_status(cloud.client.volumes.manage(pool.name, {"source-name": "legacy"}))
    assert "legacy" not in cloud.list_backend_names()
    cloud.check_volume(volume, OLD_DATA, GIB)

    cloud.cluster.create_volume("foreign", "1M", "--label=openstack/project=other")
    reference = {"source-name": "foreign"}
    wait_for_status(cloud.client.volumes.manage(pool.name, reference), "error")
    cloud.client.volumes.unmanage(volume)
    wait_until(lambda: not cloud.get_backend_volume(volume)["labels"], "the label is removed")


def check_leader_change(cloud):
    """The leader accepts the connections of the requests, and dies before it answers."""
    volume, deleted = cloud.create_volume(), cloud.create_volume()
    leader = get_leader_process_name(cloud.cluster)
    os.kill(cloud.cluster.get_process_id(leader), signal.SIGSTOP)
    try:
        snapshot = cloud.client.volume_snapshots.create(volume.id)
        created = cloud.client.volumes.create(1)
        deleted.delete()
    finally:
        cloud.cluster.kill_process(leader)
    wait_for_status(snapshot)
    wait_for_status(created)
    assert cloud.get_backend_volume(volume)["snapshot_count"] == 1
    assert f"volume-{created.id}" in cloud.list_backend_names()
    wait_until(lambda: f"volume-{deleted.id}" not in cloud.list_backend_names(), "it is deleted")


def test_driver_through_cinder(start_cluster, tmp_path):
    """One test, because every pytest process would start a Cinder of its own."""
    cluster = start_cluster(nodes=4, disk_profile="passthrough", policy="always-on", tls=True)
    options = {**get_backend_options(cluster), "spindown_protocol": "nbd"}
    with run_cinder(tmp_path, options) as client:
        cloud = Cloud(cluster, client)
        check_driver_contract()
        check_capacity(cloud)
        check_lifecycle(cloud)
        check_detached_host_is_fenced(cloud)
        check_volume_types(cloud)
        check_management_of_existing_volume(cloud)
        check_leader_change(cloud)
