"""Requests stay within the home list of a disk and the memory of a gateway."""

import mmap
from pathlib import Path

import nbd
import pytest

from harness.api import ApiClient
from harness.cluster import KIB, MIB
from harness.faults import pause_processes

SECTOR_DATA = b"x" * 512


def test_every_accepted_resize_is_writable(start_cluster):
    extent_size = 64 * KIB
    settings = {
        "disk.capacity": "256M",
        "disk.log_capacity": "8M",
        "disk.extent_size": extent_size,
        "manager.lazy_reclaim_age_seconds": 1,
        "manager.commit_interval_seconds": 1,
        "manager.request_timeout_seconds": 10,
    }
    cluster = start_cluster(
        nodes=2, disks_per_node=1, disk_profile="passthrough", policy="always-on", settings=settings
    )
    cluster.create_volume("resized", extent_size)
    api = ApiClient(cluster)
    # Each resize adds a home. A disk lists about 580; the other 20M exceed disk.log_capacity.
    for extent_count in range(2, 901):
        body = {"size_bytes": extent_count * extent_size}
        response = api.send_request("PATCH", "/v1/volumes/resized", body)
        assert response.status in (200, 409, 503, 504), response.text

    connection = cluster.connect("resized")
    assert connection.get_size() > extent_size
    for offset in range(0, connection.get_size(), extent_size):
        connection.pwrite(b"x" * extent_size, offset)


def test_small_writes_of_closed_connections_do_not_grow_the_gateway(start_cluster):
    cluster = start_cluster(
        nodes=2,
        policy="always-on",
        disk_profile="passthrough",
        time_scale=1,
        settings={"gateway.buffer_size": "32M"},
    )
    cluster.create_volume("share")
    cluster.connect("share").pwrite(SECTOR_DATA, 0)
    (other_node,) = set(cluster.get_nodes()) - {cluster.get_volume("share")["manager"]}
    statistics_path = Path(f"/proc/{cluster.get_process_id('gateway1')}/statm")

    def get_resident_size():
        return int(statistics_path.read_text().split()[1]) * mmap.PAGESIZE

    initial_size = get_resident_size()
    with pause_processes(cluster, other_node):
        for _ in range(1500):
            connection = cluster.connect("share")
            connection.set_strict_mode(0)
            for index in range(200):
                connection.aio_pwrite(SECTOR_DATA, index * len(SECTOR_DATA))
            # The reply to an invalid read shows that the gateway has received the writes.
            with pytest.raises(nbd.Error):
                connection.pread(512, connection.get_size())
        growth = get_resident_size() - initial_size
    assert growth < 100 * MIB, f"the gateway grew by {growth // MIB} MiB"
