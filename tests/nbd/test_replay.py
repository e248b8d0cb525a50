"""`spindown replay` against a running cluster."""

import json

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
