"""`spindown replay` against a running cluster."""

import json
import re

from harness.commands import run_spindown


def test_trace_is_replayed_metered_and_cleaned_up(shared_cluster, tmp_path):
    trace = tmp_path / "trace.csv"
    rows = [f"{row % 3},{'RW'[row % 2]},{row % 7 * 1000},5000,{row * 2000}" for row in range(600)]
    trace.write_text("\n".join(rows))

    report = shared_cluster.run_json("replay", "--trace", trace, "--threads", 2)

    assert (report["read_count"], report["write_count"]) == (300, 300)
    assert report["stale_read_count"] == 0
    assert report["cluster_kwh"] > report["disk_kwh"] > 0
    assert "device-0" not in shared_cluster.run("volume", "list").stdout


def test_existing_volume_is_neither_overwritten_nor_deleted(shared_cluster, tmp_path):
    shared_cluster.create_volume("existing")
    trace = tmp_path / "trace.csv"
    trace.write_text("existing,W,0,512,0\n")

    assert "existing" in shared_cluster.run("replay", "--trace", trace, exit_code=1).stderr
    assert shared_cluster.connect("existing").pread(512, 0) == bytes(512)


def test_synthetic_load_equals_that_of_the_simulator(shared_cluster):
    load = ["--workload=office-week", "--start-hour=10", "--hours=0.001"]
    replayed = shared_cluster.run_json("replay", *load)
    simulated = json.loads(
        run_spindown("simulate", *load, "--nodes=4", "--disks-per-node=2", "--json").stdout
    )

    for field in ("read_count", "write_count"):
        assert replayed[field] == simulated[field] > 0


def test_aged_unlabelled_volume_has_its_whole_size(shared_cluster, tmp_path):
    size = 8 << 20
    (tmp_path / "volumes.csv").write_text(f"aged,{size},archive\n")
    (tmp_path / "trace.csv").write_text(f"aged,R,{size - 512},512,0\n")
    load = ["--trace", tmp_path / "trace.csv", "--volumes", tmp_path / "volumes.csv"]

    report = shared_cluster.run_json(
        "replay", *load, "--aged", "--ignore-classes", "--keep-volumes"
    )

    assert (report["read_count"], report["failed_read_count"]) == (1, 0)
    volume = shared_cluster.run_json("volume", "show", "aged")
    assert (volume["size_bytes"], volume["class"]) == (size, "standard")
    assert re.search(r"volume_deleted\W+aged", shared_cluster.run("events").stdout)
    shared_cluster.run("volume", "delete", "aged", "--force")
