"""The recovery from a loss or rollback of etcd, with faults in two racks."""

import os
import shutil
import signal

import pytest

from harness.deployment import HOSTS
from harness.faults import (
    end_processes,
    list_process_names,
    pause_processes,
    replace_directory,
    restart_processes,
)
from harness.metadata import destroy_etcd
from harness.waiting import wait_until

DATA = b"new." * 1024


def write_to_logs(cluster):
    """Write DATA to the sleeping volume "share", and return the names of its loggers."""
    cluster.run("volume", "sleep", "share")
    cluster.connect("share").pwrite(DATA, 0)
    return {name for name, node in cluster.get_nodes().items() if node["live_log_bytes"]}


def disable_node(cluster, name):
    """Replace the directory of a stopped node with a regular file, on which it cannot start."""
    shutil.rmtree(cluster.directory / "nodes" / name)
    (cluster.directory / "nodes" / name).touch()


@pytest.mark.xfail(strict=True, reason="the logs of a node without a journal count as reset")
def test_intact_logs_survive_a_restore_without_the_journals_of_both_loggers(start_cluster):
    cluster = start_cluster(nodes=5, policy="offload")
    cluster.create_volume("share")
    logger_names = write_to_logs(cluster)
    destroy_etcd(cluster)

    cluster.run("metadata", "restore", *(f"--missing-journal={name}" for name in logger_names))
    cluster.start()
    assert cluster.connect("share").pread(len(DATA), 0) == DATA


def test_accept_loss_keeps_the_intact_logs_of_loggers_without_journals(start_cluster):
    cluster = start_cluster(nodes=5, policy="offload")
    cluster.create_volume("share")
    cluster.connect("share").pwrite(b"o" * len(DATA), 0)
    cluster.run("snapshot", "create", "share@monday")
    logger_names = write_to_logs(cluster)
    destroy_etcd(cluster)

    cluster.run("metadata", "restore", *(f"--missing-journal={name}" for name in logger_names))
    cluster.run("cluster", "up", exit_code=1)
    cluster.run("volume", "accept-loss", "share", "--allow-stale-reads")
    assert cluster.connect("share").pread(len(DATA), 0) == DATA
    assert cluster.connect("share@monday").pread(len(DATA), 0) == b"o" * len(DATA)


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
        disable_node(cluster, name)
    cluster.run("cluster", "up", exit_code=1)
    assert cluster.get_volume("share")["state"] == "recovering"


def test_cold_start_waits_for_a_rack_that_has_served_alone_since_a_rollback(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=4, racks=2, policy="always-on")
    cluster.create_volume("share")
    cluster.stop()
    replace_directory(cluster.directory / "etcd", tmp_path / "etcd")
    nodes_directory = cluster.directory / "nodes"
    for name in ("n03", "n04"):
        replace_directory(nodes_directory / name, tmp_path / name)
        disable_node(cluster, name)
    cluster.run("cluster", "up", exit_code=1)
    cluster.run("config", "set", "controller.allow_majority_cold_start=true")
    cluster.connect("share").pwrite(DATA, 0)
    cluster.stop()

    replace_directory(tmp_path / "etcd", cluster.directory / "etcd")
    for absent_name, name in (("n01", "n03"), ("n02", "n04")):
        disable_node(cluster, absent_name)
        (nodes_directory / name).unlink()
        replace_directory(tmp_path / name, nodes_directory / name)
    cluster.run("cluster", "up", exit_code=1)
    assert cluster.get_volume("share")["state"] == "recovering"


@pytest.mark.xfail(strict=True, reason="a member on a loopback address needs no locked memory")
def test_etcd_member_on_loopback_does_not_run_with_unlocked_memory(deployment):
    data_directory = deployment.directory / "etcd"
    members = "--members=" + ",".join(deployment.etcd_addresses)
    arguments = ("etcd", f"--dir={data_directory}", members, "--bootstrap")
    command = deployment.build_command(HOSTS[0], *arguments)
    # CAP_IPC_LOCK exempts root from RLIMIT_MEMLOCK.
    prefix = ("setpriv", "--bounding-set=-ipc_lock") if os.geteuid() == 0 else ()
    member = deployment.start_process(*prefix, "prlimit", "--memlock=0", *command)
    wait_until(
        lambda: member.poll() is not None or any(data_directory.rglob("db")),
        "the member has exited or created its database",
    )
    assert member.poll() == 1


def test_cold_start_boots_another_server_if_the_only_witness_of_a_rack_is_dead(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, policy="adaptive", time_scale=100)
    cluster.create_volume("share")
    cluster.run("power", "cap", "--machines=5", "--soft")
    wait_until(
        lambda: {node["power_state"] for node in cluster.get_nodes().values()} == {"on", "off"},
        "every shutdown has ended",
    )
    nodes = [node for node in cluster.get_nodes().values() if node["power_state"] == "on"]
    racks = [node["rack"] for node in nodes]
    witness = next(node["name"] for node in nodes if racks.count(node["rack"]) == 1)

    with pause_processes(cluster, *list_process_names(cluster, "controller")):
        end_processes(cluster, {node["pid"] for node in nodes}, signal.SIGPWR)
        disable_node(cluster, witness)
        restart_processes(cluster, *list_process_names(cluster, "controller"))
    wait_until(lambda: cluster.get_nodes()[witness]["power_state"] == "failed", "it has failed")
    # A cold start that waits refuses every change of the volumes.
    wait_until(
        lambda: cluster.run("volume", "create", "new", "--size=4M", exit_code=None).returncode == 0,
        "the cold start has ended",
    )
