"""`cluster up` and `cluster down`."""

import os
import random
import signal
import socket
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import MIB, Cluster
from harness.commands import BINARY
from harness.waiting import wait_until


@pytest.mark.sanitize
def test_data_survives_down_and_up(start_cluster):
    cluster = start_cluster(nodes=4)
    cluster.create_volume("share")
    data = random.randbytes(MIB)
    cluster.connect("share").pwrite(data, 512)

    cluster.stop()
    assert cluster.list_process_ids() == set()
    assert "no controller is running" in cluster.run("status", exit_code=1).stderr
    cluster.stop()
    cluster.start()
    assert cluster.connect("share").pread(MIB, 512) == data


def test_json_of_up_suffices_to_reach_the_cluster(start_cluster):
    cluster = start_cluster(nodes=2)
    output = cluster.run_json("cluster", "up")
    options = ["--endpoint", output["api_url"], "--token-file", output["read_only_token_file"]]
    assert cluster.run_json("status", *options)["gateways"][0]["address"] == output["nbd_address"]
    assert cluster.run_json("cluster", "down") == {"directory": str(cluster.directory)}


def test_up_starts_only_the_dead_processes(start_cluster):
    cluster = start_cluster(nodes=4, policy="always-on")
    cluster.create_volume("share")
    cluster.connect("share").pwrite(b"x" * 4096, 0)
    process_count = len(cluster.list_process_ids())
    for name in ("bmc", "etcd2", "controller1", "gateway1", "n02"):
        cluster.kill_process(name)
    surviving_process_ids = cluster.list_process_ids()

    cluster.start()
    assert surviving_process_ids <= cluster.list_process_ids()
    assert len(cluster.list_process_ids()) == process_count
    assert cluster.connect("share").pread(4096, 0) == b"x" * 4096


def test_down_ends_paused_and_orphaned_processes_and_ignores_stale_pid_files(start_cluster):
    cluster = start_cluster(nodes=2)
    cluster.kill_process("bmc")
    cluster.send_signal("n01", signal.SIGSTOP)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        (cluster.directory / "run" / "bmc.pid").write_text(f"{unrelated_process.pid}\n")
        cluster.stop()
        assert unrelated_process.poll() is None
    assert cluster.list_process_ids() == set()


def test_occupied_port_leaves_nothing_running_and_allows_a_retry(unstarted_cluster):
    cluster = unstarted_cluster
    with socket.create_server(("127.0.0.1", cluster.base_port)):
        result = cluster.run("cluster", "up", "--base-port", cluster.base_port, exit_code=1)
    assert str(cluster.base_port) in result.stderr
    assert cluster.list_process_ids() == set()
    cluster.create(nodes=2)


def test_missing_or_unsupported_etcd_is_named(unstarted_cluster, tmp_path, monkeypatch):
    cluster = unstarted_cluster
    command = ["cluster", "up", "--base-port", cluster.base_port]
    monkeypatch.setenv("PATH", str(tmp_path))
    assert "package etcd-server" in cluster.run(*command, exit_code=1).stderr

    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.6.0\n")
    (tmp_path / "etcd").chmod(0o700)
    message = cluster.run(*command, exit_code=1).stderr
    assert "3.4 or 3.5" in message and "3.6.0" in message


def test_up_waits_for_a_port_that_a_dying_process_holds(unstarted_cluster):
    cluster = unstarted_cluster
    with ThreadPoolExecutor() as executor:
        with socket.create_server(("127.0.0.1", cluster.base_port)):
            creation = executor.submit(cluster.create, nodes=2)
            wait_until((cluster.directory / "run/controller2.pid").exists, "the gateway is next")
            time.sleep(0.1)
    creation.result()


def test_interrupted_up_leaves_nothing_running(unstarted_cluster):
    cluster = unstarted_cluster
    command = [BINARY, "cluster", "up", "--dir", cluster.directory]
    with subprocess.Popen([*command, f"--base-port={cluster.base_port}"]) as launcher:
        wait_until(cluster.list_process_ids, "a process has started", poll_interval_seconds=0)
        launcher.terminate()
    assert launcher.returncode != 0
    assert cluster.list_process_ids() == set()


def test_clusters_on_adjacent_ports_are_independent(start_cluster, tmp_path):
    first = start_cluster(nodes=2)
    second = Cluster(tmp_path, first.base_port + 1)
    try:
        conflict = second.run("cluster", "up", "--base-port", first.base_port, exit_code=1)
        assert "--base-port" in conflict.stderr
        second.create(nodes=2)
        first.create_volume("share")
        assert second.get_status()["volumes"] == []
    finally:
        second.destroy()


def test_restart_changes_settings_but_not_the_topology(start_cluster):
    cluster = start_cluster(nodes=2)
    assert "is running" in cluster.run("cluster", "up", "--policy=offload", exit_code=1).stderr
    cluster.run("power", "policy", "always-on")
    assert cluster.get_status()["policy"] == "always-on"
    cluster.stop()
    assert "--nodes 2" in cluster.run("cluster", "up", "--nodes=3", exit_code=1).stderr
    assert "cannot change" in cluster.run("cluster", "up", "--disks-per-node=1", exit_code=1).stderr
    cluster.run("cluster", "up", "--policy=offload")
    assert cluster.get_status()["policy"] == "offload"


def test_files_are_private_and_logs_hold_no_secret(start_cluster):
    cluster = start_cluster(nodes=2, tls=True)
    cluster.create_volume("share")
    cluster.run("volume", "grant", "share", "vm1")
    certificates = cluster.create_client_certificates("vm1")
    cluster.connect("share", certificates=certificates).pwrite(bytes(4096), 0)
    cluster.stop()

    for path in cluster.directory.rglob("*"):
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path
    logs = "".join(cluster.read_logs().values())
    assert cluster.get_token() not in logs
    assert (cluster.credentials_directory / "bmc.password").read_text().strip() not in logs


def test_logs_of_running_processes_are_rotated(start_cluster):
    cluster = start_cluster(nodes=2)
    paths = list(cluster.directory.glob("logs/*.log"))
    for path in paths:
        os.truncate(path, 9 * MIB)
    wait_until(lambda: all(path.stat().st_size < MIB for path in paths), "all logs are rotated")
    for path in paths:
        rotated = path.with_suffix(".log.1").stat()
        assert rotated.st_size >= 9 * MIB
        assert rotated.st_mode == path.stat().st_mode
    cluster.stop()
    assert "shutting down" in cluster.read_logs()["n01"][:MIB]


def test_up_fails_if_every_disk_has_failed(start_cluster):
    cluster = start_cluster(nodes=2, disks_per_node=1)
    cluster.stop()
    for path in cluster.directory.glob("nodes/*/disk*.homes"):
        path.unlink()
        path.mkdir()
    assert "every disk has failed" in cluster.run("cluster", "up", exit_code=1).stderr
