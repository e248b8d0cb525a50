"""The commands that call the HTTP API."""

import csv
import json

import pytest

from harness.cluster import MIB
from harness.commands import BINARY, run_program, run_spindown


@pytest.mark.sanitize
def test_volume_lifecycle(shared_cluster):
    cluster = shared_cluster
    assert cluster.create_volume("share", "64M") == cluster.get_uri("share")
    cluster.connect("share").pwrite(b"x" * 4096, 0)
    assert "exists" in cluster.run("volume", "create", "share", "--size=1G", exit_code=1).stderr
    assert "share" in cluster.run("volume", "list").stdout

    cluster.run("volume", "resize", "share", "--size=128M")
    assert cluster.connect("share").get_size() == 128 * MIB
    assert cluster.run("volume", "resize", "share", "--size=1M", exit_code=None).returncode != 0
    assert cluster.run_json("volume", "set-class", "share", "latency")["class"] == "latency"
    cluster.run("volume", "set-limit", "share", "--iops=500", "--bandwidth=2M")
    limited = cluster.run_json("volume", "set-limit", "share", "--iops=0")
    assert (limited["iops_limit"], limited["bandwidth_limit_bytes"]) == (0, 2 * MIB)
    refused = cluster.run("volume", "set-limit", "share", "--bandwidth=1K", exit_code=None)
    assert refused.returncode != 0 and "at least 128K" in refused.stderr
    assert "Reason:" in cluster.run("volume", "explain", "share").stdout

    cluster.run("volume", "delete", "share")
    assert "share" in cluster.run("volume", "show", "share", exit_code=1).stderr
    cluster.create_volume("share", "64M", "--preallocate")
    assert cluster.connect("share").pread(4096, 0) == bytes(4096)


def test_status_has_the_documented_fields(shared_cluster):
    shared_cluster.create_volume("described")
    status = shared_cluster.get_status()
    node = status["nodes"][0]
    assert (node["name"], node["power_state"]) == ("n01", "on")
    assert node["pid"] == shared_cluster.get_process_id("n01")
    assert node["data_directory"] == str(shared_cluster.directory / "nodes" / "n01")
    assert {"watts", "live_log_bytes"} <= node.keys()
    assert {"state", "watts", "joules", "spin_up_count"} <= node["disks"][0].keys()
    assert status["gateways"][0]["pid"] == shared_cluster.get_process_id("gateway1")
    assert status["gateways"][0]["address"] == f"127.0.0.1:{shared_cluster.base_port}"
    assert 2 * 64 * MIB <= status["capacity"]["placed_bytes"] < status["capacity"]["total_bytes"]
    expected_fields = {"name", "nbd_uri", "state", "manager", "homes", "loggers", "offloaded_bytes"}
    assert expected_fields <= status["volumes"][0].keys()


def test_listings_have_readable_and_json_forms(shared_cluster):
    shared_cluster.create_volume("listed")
    for command_line, heading, field in [
        ("status", "GATEWAY", "gateways"),
        ("node list", "DISKS", "nodes"),
        ("disk list", "SPIN-UPS", "disks"),
        ("volume list", "MANAGER", "volumes"),
        ("events", "REASON", "events"),
        ("power report", "ESTIMATED BASELINE", "cluster"),
    ]:
        assert heading in shared_cluster.run(*command_line.split()).stdout
        assert shared_cluster.run_json(*command_line.split())[field]
    report = shared_cluster.run("power", "report", "--csv").stdout
    assert "kwh" in csv.DictReader(report.splitlines()).fieldnames


def test_power_report_and_explanation_give_causes(shared_cluster):
    shared_cluster.run("volume", "create", "pinned", "--size", "64M", "--class", "latency")
    shared_cluster.run("volume", "wake", "pinned")

    disks = shared_cluster.run_json("volume", "explain", "pinned")["disks"]
    report = shared_cluster.run_json("power", "report")

    assert {disk["cause"] for disk in disks} == {"settings"}
    kwh_by_cause = {cause["name"]: cause["kwh"] for cause in report["causes"]}
    assert kwh_by_cause["settings"] > 0
    assert sum(kwh_by_cause.values()) == pytest.approx(report["disks"]["kwh"])
    assert "\ncause,settings," in shared_cluster.run("power", "report", "--csv").stdout


def test_endpoint_requires_a_token_with_sufficient_permissions(shared_cluster):
    endpoint = f"--endpoint={shared_cluster.get_status()['leader_url']}"
    token = f"--token-file={shared_cluster.credentials_directory / 'read-only.token'}"
    assert "token" in run_spindown("status", endpoint, exit_code=1).stderr
    assert json.loads(run_spindown("node", "list", "--json", endpoint, token).stdout)["nodes"]
    assert "token" in run_spindown("power", "restore", endpoint, token, exit_code=1).stderr


def test_environment_of_a_remote_cluster_does_not_affect_dir(shared_cluster, monkeypatch):
    token_path = shared_cluster.credentials_directory / "read-only.token"
    monkeypatch.setenv("SPINDOWN_ENDPOINT", shared_cluster.get_status()["leader_url"])
    monkeypatch.setenv("SPINDOWN_TOKEN_FILE", str(token_path))
    run_spindown("status")
    run_spindown("power", "restore", exit_code=1)
    shared_cluster.run("power", "restore")


def test_status_summarizes_a_long_volume_table(start_cluster):
    cluster = start_cluster(nodes=3, disk_profile="passthrough")
    for index in range(41):
        cluster.create_volume(f"volume{index}", "4M")
    assert "41 volumes: " in cluster.run("status").stdout
    assert "volume40" in cluster.run("volume", "list").stdout


def test_closed_output_pipe_is_not_reported(shared_cluster):
    command = [BINARY, "status", "--json", f"--dir={shared_cluster.directory}"]
    assert run_program("sh", "-c", '"$@" | true', "sh", *command).stderr == ""


def test_new_and_grown_volume_never_shows_a_deleted_volume(start_cluster):
    # The disks are too small for both volumes, so the second one reuses the extents of the first.
    settings = {"disk.capacity": "256M", "disk.log_capacity": "128M", "node.cache_size": 0}
    cluster = start_cluster(
        nodes=2, disks_per_node=1, disk_profile="passthrough", settings=settings
    )
    offsets = range(0, 80 * MIB, MIB)
    cluster.create_volume("deleted", "80M")
    connection = cluster.connect("deleted")
    for offset in offsets:
        connection.pwrite(b"x" * 8192, offset)
    cluster.run("volume", "wake", "deleted")
    cluster.wait_for_volume("deleted", offloaded_bytes=0)
    cluster.run("volume", "delete", "deleted", "--force")

    cluster.create_volume("new", "40M")
    cluster.run("volume", "resize", "new", "--size=80M")
    connection = cluster.connect("new")
    for offset in offsets:
        connection.pwrite(b"y" * 512, offset)
    cluster.run("volume", "wake", "new")
    cluster.wait_for_volume("new", offloaded_bytes=0)
    for offset in offsets:
        assert connection.pread(MIB, offset) == b"y" * 512 + bytes(MIB - 512)


def test_metadata_backup_takes_its_directory_from_the_environment(
    shared_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("SPINDOWN_DIR", str(shared_cluster.directory))
    run_spindown("metadata", "backup", tmp_path / "backup.metadata")
    assert (tmp_path / "backup.metadata").stat().st_size > 0
