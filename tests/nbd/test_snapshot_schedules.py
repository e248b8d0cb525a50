"""Snapshot schedules, through the command line and with standard clients."""

import pytest

from harness.api import ApiClient, get_leader_process_name
from harness.cluster import KIB
from harness.exports import read_export, write_bytes
from harness.metadata import destroy_etcd
from harness.waiting import wait_until


def list_scheduled_names(cluster, volume_name):
    snapshots = cluster.run_json("snapshot", "list", volume_name)["snapshots"]
    return [snapshot["name"] for snapshot in snapshots if snapshot["schedule"] == "often"]


def test_schedule_rotates_snapshots_across_a_leader_change(start_cluster):
    cluster = start_cluster(nodes=3)
    for name in ("data", "scratch"):
        cluster.create_volume(name, "1M")
    write_bytes(cluster, "data", b"a" * KIB)
    cluster.run("snapshot", "create", "data@manual")
    cluster.run("schedule", "set", "often", "--every", "5s", "--keep", 1, "--exclude", "scr*")
    open_name = wait_until(lambda: list_scheduled_names(cluster, "data"), "a snapshot exists")[-1]
    connection = cluster.connect(f"data@{open_name}")
    write_bytes(cluster, "data", b"b" * KIB)
    cluster.kill_process(get_leader_process_name(cluster))

    seen_names = set()

    def has_deleted_a_later_snapshot():
        names = list_scheduled_names(cluster, "data")
        seen_names.update(name for name in names if name > open_name)
        return seen_names - set(names)

    wait_until(has_deleted_a_later_snapshot, "a snapshot has expired")
    assert connection.pread(KIB, 0) == b"a" * KIB
    connection.shutdown()
    wait_until(lambda: open_name not in list_scheduled_names(cluster, "data"), "the hold has ended")

    cluster.run("schedule", "delete", "often")
    newest_name = list_scheduled_names(cluster, "data")[-1]
    assert read_export(cluster, f"data@{newest_name}")[:KIB] == b"b" * KIB
    assert read_export(cluster, "data@manual")[:KIB] == b"a" * KIB
    assert list_scheduled_names(cluster, "scratch") == []


def test_failure_raises_an_alert_and_the_schedule_survives_a_restore(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.create_volume("full", "1M")
    for index in range(64):
        cluster.run("snapshot", "create", f"full@{index}")
    cluster.run("schedule", "set", "often", "--every", "5s", "--keep", 1)
    wait_until(
        lambda: "maximum of 64 snapshots" in cluster.run("schedule", "list").stdout,
        "the failure is listed",
    )
    assert "ScheduledSnapshotFailed" in ApiClient(cluster).send_request("GET", "/v1/alerts").text

    destroy_etcd(cluster)
    cluster.run("metadata", "restore")
    cluster.start()
    cluster.run("snapshot", "delete", "full@0")
    wait_until(lambda: list_scheduled_names(cluster, "full"), "the schedule has continued")


@pytest.mark.parametrize(
    "arguments, expected_error",
    [
        (["--every", "4s", "--keep", 1], "invalid interval"),
        (["--every", "1", "--keep", 1], "invalid --every"),
        (["--every", "1d", "--keep", 64], "at most 63"),
        (["--every", "1d", "--keep", 1, "--offset", "24h"], "must fit"),
        (["--every", "1d", "--keep", 1, "--volumes", "a/b"], "invalid pattern"),
    ],
)
def test_invalid_schedule_is_refused(shared_cluster, arguments, expected_error):
    result = shared_cluster.run("schedule", "set", "invalid", *arguments, exit_code=2)
    assert expected_error in result.stderr
    assert shared_cluster.run_json("schedule", "list")["schedules"] == []
