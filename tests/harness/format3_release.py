"""Cluster directories and backups that d4f34c0 wrote, and their expected contents.

To regenerate tests/upgrade/fixtures/format3-*, run this in tests/:

    SPINDOWN_BINARY=/path/to/old/spindown /usr/bin/python3 -m harness.format3_release
"""

import tempfile
from pathlib import Path

from harness.cluster import KIB, MIB, Cluster
from harness.faults import cut_cluster_power
from harness.old_release import archive_fixture, has_live_log_records, make_data
from harness.waiting import wait_until

BASE_PORTS = {"format3-stopped": 15420, "format3-power-cut": 15430}
VOLUME_SIZE = 24 * MIB + 512
SETTINGS = {"disk.capacity": "256M", "disk.log_capacity": "32M", "disk.extent_size": "1M"}
# The offsets and lengths that each stage writes. The first two end with a snapshot and a backup.
STAGE_WRITES = {
    "first": [(offset, 128 * KIB) for offset in range(0, 24 * MIB, MIB)] + [(24 * MIB, 512)],
    "second": [(60 * KIB, 8 * KIB), (5 * MIB - 512, 1024), (24 * MIB, 512)],
    "logged": [(512, 512), (7 * MIB - 4 * KIB, 12 * KIB)],
    "cloned": [(1024, 512)],
}
EXPORT_STAGES = {
    "data@first": ["first"],
    "data@second": ["first", "second"],
    "data": ["first", "second", "logged"],
    "clone": ["first", "cloned"],
}


def build_expected_contents(export_name: str) -> bytearray:
    contents = bytearray(VOLUME_SIZE)
    for stage in EXPORT_STAGES[export_name]:
        for offset, length in STAGE_WRITES[stage]:
            contents[offset : offset + length] = make_data(stage, offset, length)
    return contents


def write_stage(cluster: Cluster, volume_name: str, stage: str) -> None:
    connection = cluster.connect(volume_name)
    for offset, length in STAGE_WRITES[stage]:
        connection.pwrite(make_data(stage, offset, length), offset)
    connection.shutdown()


def populate_cluster(cluster: Cluster) -> None:
    """Create a cluster with snapshots, a backup chain, live log records and an unfinished clone."""
    cluster.create(SETTINGS, nodes=4, disks_per_node=1, time_scale=1)
    cluster.create_volume("data", VOLUME_SIZE)
    for stage in ("first", "second"):
        write_stage(cluster, "data", stage)
        cluster.run("snapshot", "create", f"data@{stage}")
        cluster.run("backup", "create", "data", "--to", cluster.directory / "backups")
    cluster.run("volume", "wake", "data")
    wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")
    write_stage(cluster, "data", "logged")
    cluster.run("volume", "clone", "data@first", "clone")
    write_stage(cluster, "clone", "cloned")
    assert cluster.get_volume("clone")["uncopied_clone_bytes"] > 0
    assert has_live_log_records(cluster)


def generate_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), BASE_PORTS[name])
        try:
            populate_cluster(cluster)
        finally:
            (cut_cluster_power if name.endswith("power-cut") else Cluster.stop)(cluster)
        archive_fixture(name, cluster.directory)


if __name__ == "__main__":
    for fixture_name in BASE_PORTS:
        generate_fixture(fixture_name)
