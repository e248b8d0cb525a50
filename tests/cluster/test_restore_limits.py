"""Known limits of the recovery from a loss or rollback of etcd, with faults in two racks."""

import shutil

import pytest

from harness.faults import replace_directory
from harness.metadata import destroy_etcd

DATA = b"new." * 1024


def write_to_logs(cluster):
    """Write DATA to the sleeping volume "share", and return the names of its loggers."""
    cluster.run("volume", "sleep", "share")
    cluster.connect("share").pwrite(DATA, 0)
    return {name for name, node in cluster.get_nodes().items() if node["live_log_bytes"]}


@pytest.mark.xfail(strict=True, reason="the logs of a node without a journal count as reset")
def test_intact_logs_survive_a_restore_without_the_journals_of_both_loggers(start_cluster):
    cluster = start_cluster(nodes=5, policy="offload")
    cluster.create_volume("share")
    logger_names = write_to_logs(cluster)
    destroy_etcd(cluster)

    cluster.run("metadata", "restore", *(f"--missing-journal={name}" for name in logger_names))
    cluster.start()
    assert cluster.connect("share").pread(len(DATA), 0) == DATA


@pytest.mark.xfail(strict=True, reason="a majority of the nodes confirms the history of etcd")
def test_cold_start_waits_for_the_only_nodes_that_know_of_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(nodes=7, policy="offload")
    cluster.create_volume("share")
    cluster.stop()
    for name in ("etcd", "nodes"):
        replace_directory(cluster.directory / name, tmp_path / name)
    cluster.start()
    absent_names = write_to_logs(cluster) | {cluster.get_volume("share")["manager"]}
    destroy_etcd(cluster)

    # The old node directories represent journals that have not received the next position yet.
    for name in ("etcd", "nodes"):
        replace_directory(tmp_path / name, cluster.directory / name)
    for name in absent_names:
        shutil.rmtree(cluster.directory / "nodes" / name)
        (cluster.directory / "nodes" / name).touch()  # The node cannot start on a regular file.
    cluster.run("cluster", "up", exit_code=1)
    assert cluster.get_volume("share")["state"] == "recovering"
