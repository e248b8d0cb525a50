"""A cluster uses one history of etcd, and a restore keeps what commands have confirmed."""

import random
import shutil

import pytest

from harness.cluster import MIB
from harness.faults import replace_directory
from harness.metadata import destroy_etcd
from harness.waiting import wait_until


def write_logged_data(cluster):
    data = random.randbytes(MIB)
    cluster.run("volume", "sleep", "share")
    cluster.connect("share").pwrite(data, 0)
    return data


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_member_from_before_a_restore_is_replaced(start_cluster, tmp_path, is_cold_start):
    cluster = start_cluster(nodes=4, policy="offload")
    # Each start raises the Raft term, so the old member would win an election.
    for _ in range(3):
        cluster.stop()
        cluster.start()
    cluster.stop()
    member_directory = cluster.directory / "etcd" / "etcd3"
    replace_directory(member_directory, tmp_path / "old-member")
    shutil.rmtree(cluster.directory / "etcd")
    cluster.run("metadata", "restore")
    cluster.start()
    cluster.create_volume("share")
    data = write_logged_data(cluster)

    if is_cold_start:
        cluster.stop()
    else:
        cluster.kill_process("etcd3")
    replace_directory(tmp_path / "old-member", member_directory)
    cluster.start()
    assert "is not from the `metadata restore`" in cluster.read_logs()["etcd3"]
    assert cluster.connect("share").pread(MIB, 0) == data


def test_restore_from_outdated_journals_is_refused_and_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, policy="offload")
    nodes_directory = cluster.directory / "nodes"
    cluster.create_volume("share")
    write_logged_data(cluster)
    cluster.stop()
    replace_directory(nodes_directory, tmp_path / "outdated")
    cluster.start()
    data = write_logged_data(cluster)
    destroy_etcd(cluster)

    nodes_directory.rename(tmp_path / "current")
    (tmp_path / "outdated").rename(nodes_directory)
    cluster.run("metadata", "restore")
    shutil.rmtree(nodes_directory)
    (tmp_path / "current").rename(nodes_directory)
    assert "etcd was rolled back" in cluster.run("cluster", "up", exit_code=1).stderr

    cluster.stop()
    cluster.run("metadata", "restore")
    cluster.start()
    assert cluster.connect("share").pread(MIB, 0) == data


def test_revocation_survives_a_restore_without_the_journal_of_the_manager(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, policy="offload")
    cluster.create_volume("share")
    cluster.run("volume", "grant", "share", "alice")
    cluster.run("metadata", "backup", tmp_path / "backup")
    manager = cluster.get_volume("share")["manager"]
    cluster.run("volume", "revoke", "share", "alice")
    destroy_etcd(cluster)

    for path in cluster.directory.glob(f"nodes/{manager}/*.journal"):
        path.unlink()
    cluster.run("metadata", "restore", tmp_path / "backup", "--missing-journal", manager)
    cluster.start()
    assert cluster.get_volume("share")["allowed_clients"] == []


def test_restore_keeps_maintenance_settings_and_feature_level(start_cluster):
    cluster = start_cluster(nodes=4, policy="offload")
    wait_until(lambda: cluster.get_status()["feature_level"] > 1, "the feature level is raised")
    feature_level = cluster.get_status()["feature_level"]
    cluster.run("config", "set", "manager.hedge_delay_ms=99")
    cluster.run("node", "start-maintenance", "n04")
    destroy_etcd(cluster)

    cluster.run("metadata", "restore")
    cluster.start()
    settings = {row["key"]: row["value"] for row in cluster.run_json("config", "show")["settings"]}
    assert (
        cluster.get_status()["feature_level"],
        cluster.get_nodes()["n04"]["is_in_maintenance"],
        settings["manager.hedge_delay_ms"],
    ) == (feature_level, True, "99")
    assert "feature_level_raised" not in cluster.run("events").stdout


def test_second_restore_omits_a_discarded_volume(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, policy="always-on")
    nodes_directory = cluster.directory / "nodes"
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.create_volume("share")
    cluster.connect("share").pwrite(random.randbytes(MIB), 0)
    cluster.wait_for_volume("share", offloaded_bytes=0)
    flags = [f"--missing-journal={name}" for name in cluster.get_nodes()]
    destroy_etcd(cluster)
    nodes_directory.rename(tmp_path / "nodes")
    cluster.run("metadata", "restore", tmp_path / "backup", *flags)
    (tmp_path / "nodes").rename(nodes_directory)
    cluster.start()
    wait_until(
        lambda: int(cluster.get_status()["capacity"]["unlisted_bytes"]) == 128 * MIB,
        "both homes are unlisted",
    )
    (unlisted,) = cluster.run_json("unlisted", "list")["unlisted"]
    cluster.run("unlisted", "discard", unlisted["id"], "--force")
    cluster.run("metadata", "backup", tmp_path / "backup")
    destroy_etcd(cluster)

    result = cluster.run("metadata", "restore", tmp_path / "backup", "--missing-journal=n09")
    cluster.start()
    assert cluster.get_status()["volumes"] == []
    assert "no source has the record of node n09" in result.stderr
    cluster.run("node", "remove", "n09", "--destroyed")
