"""Energy by label, and changes of the replica count."""

import csv
import io

import pytest
from harness.waiting import wait_until

MIB = 2**20


def test_energy_by_label_includes_deleted_volumes_and_adds_up_to_the_cluster(start_cluster):
    cluster = start_cluster(nodes=3, policy="always-on")
    cluster.create_volume("kept", "64M", "--label", "tenant=a")
    cluster.create_volume("deleted", "64M", "--label", "tenant=b")
    cluster.create_volume("unlabelled", "128M", "--label", "tenants=a")

    def get_rows():
        report = cluster.run_json("power", "report", "--by-label", "tenant")
        return report, {row["name"]: row for row in report["labels"]}

    wait_until(lambda: all(row["kwh"] for row in get_rows()[1].values()), "energy is metered")
    cluster.run("volume", "delete", "deleted")
    cluster.stop()
    cluster.start()
    cluster.create_volume("deleted", "64M", "--label", "tenant=a")
    report, rows = get_rows()
    assert {name: (row["volume_count"], row["size_bytes"]) for name, row in rows.items()} == {
        "a": (2, 128 * MIB),
        "b": (0, 0),
        "": (1, 128 * MIB),
    }
    assert rows["b"]["total_kwh"] > rows["b"]["kwh"] > 0
    assert sum(row["total_kwh"] for row in rows.values()) == pytest.approx(report["cluster"]["kwh"])
    text = cluster.run("power", "report", "--by-label", "tenant", "--csv").stdout
    assert [row["value"] for row in csv.DictReader(io.StringIO(text))] == ["", "a", "b"]
    assert "TOTAL KWH" in cluster.run("power", "report", "--by-label", "tenant").stdout
    assert "label" in cluster.run("power", "report", "--by-label", "a=b", exit_code=None).stderr


def test_third_replica_survives_two_destroyed_nodes_and_can_be_removed(start_cluster):
    cluster = start_cluster(disk_profile="passthrough", policy="always-on")
    for name in ("raised", "lowered"):
        cluster.create_volume(name, "64M", "--replicas", 2 if name == "raised" else 3)
        cluster.connect(name).pwrite(name.encode().ljust(MIB), 0)

    cluster.run("volume", "set-replicas", "lowered", 2)
    cluster.wait_for_volume("lowered", replicas=2, redundancy=2, is_migrating=False)
    assert len(cluster.get_volume("lowered")["homes"]) == 2
    assert cluster.connect("lowered").pread(MIB, 0) == b"lowered".ljust(MIB)
    cluster.run("volume", "delete", "lowered", "--force")

    original_homes = cluster.get_volume("raised")["homes"]
    output = cluster.run("volume", "set-replicas", "raised", 3).stdout
    assert "of free space" not in output, "the cluster does not lack space"
    cluster.wait_for_volume("raised", replicas=3, redundancy=3, offloaded_bytes=0)
    events = cluster.run("events").stdout
    assert "fewer homes than replicas" in events and "its disk is lost" not in events
    for node in original_homes:
        cluster.run("node", "remove", node, "--destroyed")
    assert cluster.connect("raised").pread(MIB, 0) == b"raised".ljust(MIB)


def test_third_replica_needs_a_third_node(start_cluster):
    cluster = start_cluster(nodes=2)
    cluster.create_volume("share")
    assert (
        "no further node" in cluster.run("volume", "set-replicas", "share", 3, exit_code=1).stderr
    )
    cluster.run("volume", "set-replicas", "share", 1, exit_code=2)
    assert cluster.get_volume("share")["replicas"] == 2
