"""Loss of one etcd member, and loss or rollback of all."""

import random
import shutil

import pytest

from harness.cluster import MIB
from harness.commands import run_spindown
from harness.metadata import create_unlisted_volume, destroy_etcd
from harness.waiting import wait_until


def write_random_data(cluster, volume_name, offset=0):
    data = random.randbytes(MIB)
    cluster.connect(volume_name).pwrite(data, offset)
    return data


def test_member_without_data_rejoins_and_restores_fault_tolerance(start_cluster):
    cluster = start_cluster(nodes=2, tls=True)
    cluster.create_volume("before")
    cluster.kill_process("etcd1")
    shutil.rmtree(cluster.directory / "etcd" / "etcd1")

    cluster.start()
    assert "replacing the member" in cluster.read_logs()["etcd1"]
    cluster.kill_process("etcd2")
    wait_until(
        lambda: cluster.run("power", "policy", "offload", exit_code=None).returncode == 0,
        "etcd1 and etcd3 commit a transaction",
    )
    assert cluster.get_volume("before")["name"] == "before"


@pytest.mark.sanitize
def test_outdated_backup_is_brought_up_to_date(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, policy="offload")
    for name in ("kept", "reused"):
        cluster.create_volume(name)
        write_random_data(cluster, name)
    backup = tmp_path / "backup"
    cluster.run("metadata", "backup", backup)

    # The second iteration shows that revisions of the lost store do not hide newer values.
    for _ in range(2):
        cluster.run("volume", "delete", "reused")
        cluster.create_volume("reused")
        last_volume_id = cluster.get_volume("reused")["id"]
        reused_data = write_random_data(cluster, "reused")
        reclaimed_data = write_random_data(cluster, "kept")
        cluster.run("volume", "wake", "kept")
        cluster.wait_for_volume("kept", offloaded_bytes=0)
        cluster.run("node", "restart", cluster.get_volume("kept")["manager"])
        cluster.run("volume", "sleep", "kept")
        logged_data = write_random_data(cluster, "kept", offset=MIB)

        destroy_etcd(cluster)
        assert "metadata restore" in cluster.run("cluster", "up", exit_code=1).stderr
        cluster.run("metadata", "restore", backup)
        cluster.start()
        assert cluster.connect("kept").pread(2 * MIB, 0) == reclaimed_data + logged_data
        assert cluster.connect("reused").pread(MIB, 0) == reused_data
    assert cluster.run_json("volume", "create", "new", "--size=1G")["id"] > last_volume_id


def test_backups_and_exports_have_a_magic_that_d4f34c0_refuses(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    paths = [tmp_path / "backup", tmp_path / "export"]
    cluster.run("metadata", "backup", paths[0])
    cluster.stop()
    run_spindown("metadata", "export", cluster.directory / "nodes/n01", paths[1])
    assert [path.read_bytes()[:8] for path in paths] == [b"SPNDMET2"] * 2


def test_restore_requires_the_journal_of_every_node(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    cluster.create_volume("share")
    data = write_random_data(cluster, "share")
    assert "is running" in cluster.run("metadata", "restore", exit_code=1).stderr
    destroy_etcd(cluster)

    node_directory = cluster.directory / "nodes" / "n02"
    node_directory.rename(tmp_path / "n02")
    assert "n02" in cluster.run("metadata", "restore", exit_code=1).stderr
    (tmp_path / "n02").rename(node_directory)
    cluster.run("metadata", "restore")
    cluster.start()
    assert cluster.connect("share").pread(MIB, 0) == data


@pytest.mark.parametrize("should_try_to_start", [True, False])
def test_old_etcd_directories_are_refused_and_restored(
    start_cluster, tmp_path, should_try_to_start
):
    cluster = start_cluster(nodes=4, policy="offload")
    cluster.create_volume("share")
    write_random_data(cluster, "share")
    cluster.stop()
    assert "still has current data" in cluster.run("metadata", "restore", exit_code=1).stderr
    shutil.copytree(cluster.directory / "etcd", tmp_path / "old-etcd")
    cluster.start()
    cluster.run("volume", "sleep", "share")
    data = write_random_data(cluster, "share")
    destroy_etcd(cluster)
    shutil.move(tmp_path / "old-etcd", cluster.directory / "etcd")

    if should_try_to_start:
        error = cluster.run("cluster", "up", exit_code=1).stderr
        assert "etcd was rolled back" in error and "spindown metadata restore" in error
    cluster.run("metadata", "restore")
    cluster.start()
    assert cluster.connect("share").pread(MIB, 0) == data


def test_volume_survives_the_loss_of_etcd_with_its_manager(start_cluster):
    cluster = start_cluster(nodes=5, policy="offload")
    cluster.create_volume("share")
    cluster.run("volume", "sleep", "share")
    data = write_random_data(cluster, "share")
    manager = cluster.get_volume("share")["manager"]
    destroy_etcd(cluster)
    shutil.rmtree(cluster.directory / "nodes" / manager)

    assert "volume share" in cluster.run("metadata", "restore", "--removed-node", manager).stderr
    cluster.start()
    cluster.create_volume("new", "64M", "--preallocate")
    assert cluster.connect("new").pread(MIB, 0) == bytes(MIB)
    assert cluster.connect("share").pread(MIB, 0) == data


def test_unlisted_homes_are_kept_until_they_are_adopted_or_discarded(start_cluster):
    cluster = start_cluster(nodes=3)
    data = random.randbytes(MIB)
    unlisted_id = create_unlisted_volume(cluster, data)
    assert "128M of unlisted data" in cluster.run("status").stdout
    cluster.create_volume("new", "64M", "--preallocate")
    assert cluster.connect("new").pread(MIB, 0) == bytes(MIB)

    assert (
        "already exists" in cluster.run("unlisted", "adopt", unlisted_id, "new", exit_code=1).stderr
    )
    assert "--force" in cluster.run("unlisted", "discard", unlisted_id, exit_code=1).stderr
    cluster.run("unlisted", "adopt", unlisted_id, "adopted")
    assert cluster.connect("adopted").pread(2 * MIB, 0) == data + bytes(MIB)
    cluster.wait_for_volume("adopted", redundancy=2)
    cluster.run("unlisted", "discard", unlisted_id)
    assert "no unlisted data" in cluster.run("unlisted", "discard", unlisted_id, exit_code=1).stderr
    cluster.stop()
    cluster.start()
    assert cluster.connect("adopted").pread(MIB, 0) == data
    assert cluster.run_json("unlisted", "list")["unlisted"] == []
