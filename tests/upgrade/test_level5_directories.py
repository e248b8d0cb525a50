"""The start of cluster directories that b278678 wrote during a repair, or with full logs."""

from contextlib import contextmanager

import nbd
import pytest

from harness.cluster import KIB
from harness.faults import cut_cluster_power, wait_for_redundancy
from harness.level5_release import (
    BASE_PORTS,
    BYPASSED_NODE,
    DAMAGED_NODE,
    DAMAGED_OFFSET,
    FILLER_BLOCK,
    REPAIR_EXPORTS,
    REPAIR_FEATURES,
    SNAPSHOT_EXPORTS,
    SNAPSHOT_FEATURES,
    VOLUME_SIZE,
    build_expected_contents,
)
from harness.old_release import SECTOR_SIZE, extract_fixture, has_live_log_records
from harness.stored_state import list_stored_features
from harness.waiting import wait_until

SHUTDOWNS = ["stopped", "power-cut"]


@contextmanager
def open_fixture(name, directory, features):
    with extract_fixture(name, directory, BASE_PORTS[name]) as cluster:
        assert features <= list_stored_features(directory)
        yield cluster


def build_exports(export_stages):
    return {name: build_expected_contents(stages) for name, stages in export_stages.items()}


def list_wrong_exports(cluster, expected_contents):
    return [
        name
        for name, expected in expected_contents.items()
        if cluster.connect(name).pread(VOLUME_SIZE, 0) != expected
    ]


def write_and_restart(cluster, expected_contents):
    """Verify the exports after new writes, the end of all background work, and a power cut."""
    for name, expected in expected_contents.items():
        if "@" not in name:
            expected[20 * KIB : 21 * KIB] = b"n" * KIB
            cluster.connect(name).pwrite(b"n" * KIB, 20 * KIB)
    wait_for_redundancy(cluster)
    wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")
    wait_until(
        lambda: not REPAIR_FEATURES & list_stored_features(cluster.directory),
        "every home is complete",
    )
    cut_cluster_power(cluster)
    cluster.start()
    assert list_wrong_exports(cluster, expected_contents) == []


@pytest.mark.parametrize("shutdown", SHUTDOWNS)
def test_bypassed_home_returns(shutdown, tmp_path):
    expected_contents = build_exports(REPAIR_EXPORTS)
    with open_fixture(f"level5-repair-{shutdown}", tmp_path, REPAIR_FEATURES) as cluster:
        cluster.start()
        assert cluster.get_status()["feature_level"] > 5
        assert list_wrong_exports(cluster, expected_contents) == []
        write_and_restart(cluster, expected_contents)
        assert "must be rebuilt" not in "".join(cluster.read_logs().values())


@pytest.mark.parametrize("shutdown", SHUTDOWNS)
def test_bypassed_home_and_replacement_form_a_copy(shutdown, tmp_path):
    expected_contents = build_exports(REPAIR_EXPORTS)
    with open_fixture(f"level5-repair-{shutdown}", tmp_path, REPAIR_FEATURES) as cluster:
        (tmp_path / "nodes" / DAMAGED_NODE / "disk00.homes").unlink()
        cluster.start()
        assert list_wrong_exports(cluster, expected_contents) == []
        write_and_restart(cluster, expected_contents)


def test_replacement_completes_without_the_bypassed_home(tmp_path):
    expected_contents = build_exports(REPAIR_EXPORTS)
    with open_fixture("level5-repair-stopped", tmp_path, REPAIR_FEATURES) as cluster:
        (tmp_path / "nodes" / BYPASSED_NODE / "disk00.homes").unlink()
        cluster.start()
        cluster.run("node", "remove", BYPASSED_NODE, "--destroyed", exit_code=None)
        # The damaged unit has no other copy. The replacement must not return its padding.
        connection = cluster.connect("repaired")
        with pytest.raises(nbd.Error, match="EIO"):
            connection.pread(SECTOR_SIZE, DAMAGED_OFFSET)
        unit = expected_contents["repaired"][DAMAGED_OFFSET - 4 * KIB :][: 64 * KIB]
        connection.pwrite(bytes(unit), DAMAGED_OFFSET - 4 * KIB)
        connection.shutdown()
        assert list_wrong_exports(cluster, expected_contents) == []
        write_and_restart(cluster, expected_contents)


@pytest.mark.parametrize("shutdown", SHUTDOWNS)
def test_snapshots_and_clones_with_full_logs_keep_all_data(shutdown, tmp_path):
    expected_contents = build_exports(SNAPSHOT_EXPORTS)
    with open_fixture(f"level5-snapshots-{shutdown}", tmp_path, SNAPSHOT_FEATURES) as cluster:
        cluster.start()
        assert list_wrong_exports(cluster, expected_contents) == []
        # The write after the last acknowledged block may have taken effect.
        block_count = int((tmp_path / "filler_block_count").read_text())
        filler = cluster.connect("filler").pread(VOLUME_SIZE, 0)
        assert filler in [
            (FILLER_BLOCK * count).ljust(VOLUME_SIZE, b"\0")
            for count in (block_count, block_count + 1)
        ]
        cluster.wait_for_volume("unfinished-clone", uncopied_clone_bytes=0)
        write_and_restart(cluster, expected_contents)
        assert "must be rebuilt" not in "".join(cluster.read_logs().values())
