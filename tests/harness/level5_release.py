"""Cluster directories that b278678 wrote at feature level 5, and their expected contents.

To regenerate tests/upgrade/fixtures/level5-*, run this in tests/:

    SPINDOWN_BINARY=/path/to/old/spindown /usr/bin/python3 -m harness.level5_release
"""

import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import nbd

from harness.cluster import KIB, MIB, Cluster
from harness.faults import cut_cluster_power, get_data_directory, replace_sectors
from harness.old_release import SECTOR_SIZE, archive_fixture, has_live_log_records, make_data
from harness.stored_state import list_stored_features
from harness.waiting import wait_until

BASE_PORTS = {
    "level5-repair-stopped": 15440,
    "level5-repair-power-cut": 15450,
    "level5-snapshots-stopped": 15460,
    "level5-snapshots-power-cut": 15470,
}
REPAIR_FEATURES = {
    "replacement",
    "zeroed_ranges",
    "absent_ranges",
    "bypassed_watermark",
    "unchanged_ranges",
    "is_damaged",
}
SNAPSHOT_FEATURES = {"preserved_unit_count", "unlogged_entries"}
# The homes of the volume `repaired`. The first has a damaged sector.
DAMAGED_NODE, BYPASSED_NODE = "n01", "n02"
DAMAGED_OFFSET = 2 * MIB + 4 * KIB
VOLUME_SIZE = 24 * MIB + 512
SETTINGS = {
    "disk.capacity": "256M",
    "disk.log_capacity": "8M",
    "disk.extent_size": "1M",
    "node.cache_size": 0,
    "controller.reset_delay_seconds": 100000,
    "controller.repair_delay_seconds": 100000,
    "manager.lazy_reclaim_age_seconds": 1,
    "manager.commit_interval_seconds": 1,
}
# The offsets and lengths that each stage writes. The stage `trimmed` writes zeros.
STAGE_WRITES = {
    "first": [(offset, 192 * KIB) for offset in range(0, 24 * MIB, MIB)] + [(24 * MIB, 512)],
    "second": [(60 * KIB, 8 * KIB), (5 * MIB - 512, 1024), (24 * MIB, 512)],
    "trimmed": [(3 * MIB, 2 * MIB), (9 * MIB + 4 * KIB, 8 * KIB)],
    "beside-damage": [(DAMAGED_OFFSET + 512, 512)],
    "bulk": [(offset + 128 * KIB, 128 * KIB) for offset in range(6 * MIB, 24 * MIB, MIB // 2)],
    "logged": [(512, 512), (7 * MIB - 4 * KIB, 12 * KIB)],
    "unlogged": [(offset + 1024, 512) for offset in range(10 * MIB, 16 * MIB, MIB)],
    "cloned": [(1024, 512)],
}
REPAIR_EXPORTS = {"repaired": ["first", "trimmed", "beside-damage", "bulk", "logged"]}
SNAPSHOT_EXPORTS = {
    "data@first": ["first"],
    "data@second": ["first", "second", "trimmed"],
    "data": ["first", "second", "trimmed", "logged", "unlogged"],
    "clone": ["first", "cloned"],
    "unfinished-clone": ["first", "second", "trimmed"],
}
# The volume `filler` has this block at each multiple of its size, up to a full log.
FILLER_BLOCK = make_data("filler", 0, 16 * KIB)


def build_expected_contents(stages: list[str]) -> bytearray:
    contents = bytearray(VOLUME_SIZE)
    for stage in stages:
        for offset, length in STAGE_WRITES[stage]:
            data = bytes(length) if stage == "trimmed" else make_data(stage, offset, length)
            contents[offset : offset + length] = data
    return contents


def write_stages(cluster: Cluster, volume_name: str, *stages: str) -> None:
    connection = cluster.connect(volume_name)
    for stage in stages:
        for offset, length in STAGE_WRITES[stage]:
            if stage == "trimmed":
                connection.trim(length, offset)
            else:
                connection.pwrite(make_data(stage, offset, length), offset)
    connection.shutdown()


def create_cluster(cluster: Cluster, node_count: int) -> None:
    cluster.create(SETTINGS, nodes=node_count, disks_per_node=1, policy="always-on", time_scale=5)
    wait_until(lambda: int(cluster.get_status()["feature_level"]) == 5, "the feature level is 5")


def wait_for_features(cluster: Cluster, features: set[str]) -> None:
    wait_until(lambda: features <= list_stored_features(cluster.directory), f"{features} exist")


def wait_for_empty_logs(cluster: Cluster) -> None:
    wait_until(lambda: has_live_log_records(cluster), "the logs have live records")
    wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")


def populate_repair_cluster(cluster: Cluster) -> str:
    """Leave a damaged home, a bypassed home and a partial replacement. Return the volume's name."""
    create_cluster(cluster, 2)
    cluster.create_volume("repaired", VOLUME_SIZE)
    assert cluster.get_volume("repaired")["homes"] == [DAMAGED_NODE, BYPASSED_NODE]
    for _ in range(2):
        cluster.run("node", "add")
    write_stages(cluster, "repaired", "first")
    wait_for_empty_logs(cluster)
    sector = make_data("first", DAMAGED_OFFSET, SECTOR_SIZE)
    replace_sectors(get_data_directory(cluster, DAMAGED_NODE), sector, b"?" * SECTOR_SIZE)
    cluster.kill_process(BYPASSED_NODE)
    # Only filling logs start the repair before its delay, and then without the copy.
    for _ in range(2):
        write_stages(cluster, "repaired", "trimmed", "beside-damage", "bulk")
    wait_for_features(cluster, REPAIR_FEATURES)
    write_stages(cluster, "repaired", "logged")
    return "repaired"


def fill_logs(cluster: Cluster) -> None:
    """Write to `filler` until the logs are too full for a logged preservation."""
    connection = cluster.connect("filler")
    buffer = nbd.Buffer.from_bytearray(bytearray(FILLER_BLOCK))
    for index in range(VOLUME_SIZE // len(FILLER_BLOCK)):
        cookie = connection.aio_pwrite(buffer, index * len(FILLER_BLOCK))
        while not connection.aio_command_completed(cookie):
            if not connection.poll(10_000):
                (cluster.directory / "filler_block_count").write_text(str(index))
                return


def populate_snapshot_cluster(cluster: Cluster) -> str:
    """Leave snapshots, clones, full logs and unlogged entries. Return the last written volume."""
    create_cluster(cluster, 3)
    cluster.create_volume("filler", VOLUME_SIZE, "--replicas=3")
    cluster.kill_process("n03")
    wait_until(lambda: str(cluster.get_nodes()["n03"]["power_state"]) == "failed", "n03 has failed")
    cluster.create_volume("data", VOLUME_SIZE)
    write_stages(cluster, "data", "first")
    cluster.run("snapshot", "create", "data@first")
    write_stages(cluster, "data", "second", "trimmed")
    cluster.run("snapshot", "create", "data@second")
    cluster.run("volume", "clone", "data@first", "clone")
    write_stages(cluster, "clone", "cloned")
    cluster.wait_for_volume("clone", uncopied_clone_bytes=0)
    write_stages(cluster, "data", "logged")
    wait_for_empty_logs(cluster)
    # The home of `filler` on n03 can have no replacement, so it pins these records.
    fill_logs(cluster)
    write_stages(cluster, "data", "unlogged")
    wait_for_features(cluster, SNAPSHOT_FEATURES)
    cluster.run("volume", "clone", "data@second", "unfinished-clone")
    assert cluster.get_volume("unfinished-clone")["uncopied_clone_bytes"] > 0
    return "data"


def cut_power_during_writes(cluster: Cluster, volume_name: str) -> None:
    """The writes repeat the volume's contents, so any of them may take effect."""
    connection = cluster.connect(volume_name)
    for offset, length in STAGE_WRITES["logged"] * 200:
        data = bytearray(make_data("logged", offset, length))
        connection.aio_pwrite(nbd.Buffer.from_bytearray(data), offset)
    connection.poll(100)
    cut_cluster_power(cluster)


def generate_fixture(name: str, populate: Callable[[Cluster], str], features: set[str]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), BASE_PORTS[name])
        try:
            volume_name = populate(cluster)
            if name.endswith("power-cut"):
                cut_power_during_writes(cluster, volume_name)
        finally:
            if cluster.list_process_ids():
                cluster.stop()
        assert features <= list_stored_features(cluster.directory)
        archive_fixture(name, cluster.directory)


if __name__ == "__main__":
    for fixture_name in sys.argv[1:] or BASE_PORTS:
        if "repair" in fixture_name:
            generate_fixture(fixture_name, populate_repair_cluster, REPAIR_FEATURES)
        else:
            generate_fixture(fixture_name, populate_snapshot_cluster, SNAPSHOT_FEATURES)
