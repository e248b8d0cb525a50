"""`spindown simulate`, on clusters that are small enough for a few seconds a run."""

import csv
import json
import re

import pytest

from harness.browser import open_browser
from harness.commands import run_spindown

SMALL_CLUSTER = ("--nodes", 8, "--disks-per-node", 4, "--set", "disk.capacity=16G")
OFFICE_HOUR = ("--workload", "office-week", "--start-hour", 58, "--hours", 1, "--load-factor", 0.05)
IDLE_WATTS = 4.6


def run_simulation(*arguments):
    """Return the report of a run on the small cluster, after asserting the promises."""
    report = json.loads(run_spindown("simulate", *SMALL_CLUSTER, *arguments, "--json").stdout)
    for field in ("stale_read", "lost_write", "single_copy_write", "unsafe_power_off"):
        assert report[f"{field}_count"] == 0
    assert report["single_rack_write_count"] == 0
    return report


def write_rows(path, *rows):
    path.write_text("".join(f"{row}\n" for row in rows))
    return path


def test_bulk_day_has_many_volumes_a_snapshot_and_an_import():
    report = run_simulation(
        "--workload",
        "bulk-day",
        "--start-hour",
        69.98,
        "--hours",
        0.04,
        "--volumes-per-server",
        5,
        "--set",
        "disk.capacity=900G",
    )
    assert (report["volume_count"], report["backup_count"], report["backup_bytes"]) == (40, 1, 0)
    assert report["backup_error_count"] == report["import_error_count"] == 0
    assert report["imported_bytes"] == pytest.approx(8 * 2e6 * 0.04 * 3600, rel=0.001)
    assert report["rarely_read_volumes"]["volume_count"] > 0
    assert "import_rate_fraction" not in report["failed_gates"]


def test_pruned_logs_keep_the_tables_of_snapshots(tmp_path):
    # An odd count of units makes table records of several sectors. After the pruning at 30 minutes,
    # the first home fails, and the second one must get them from the logs.
    rows = []
    for second in range(0, 1000, 5):
        rows.append(f"0,R,{second * 2**20},4096,{second * 10**6}")
        if 300 <= second < 400:
            rows.append(f"0,W,{(second - 300) * 2**23},{499 * 2**16},{second * 10**6}")
    trace = write_rows(tmp_path / "trace.csv", *rows, "0,W,0,512,1850000000")
    events = write_rows(tmp_path / "events.csv", "1810000000,fail_disk,0")
    report = run_simulation(
        "--trace",
        trace,
        "--events",
        events,
        "--backup",
        "snapshot",
        "--set",
        "disk.capacity=900G",
        "--set",
        "node.cache_size=1M",
    )
    assert report["probes"]["snapshot.unit_preserved"] > 0
    assert "logger.checksum_mismatch" not in report["probes"]


@pytest.mark.sanitize
def test_seed_determines_the_output_and_extra_outputs_do_not(tmp_path):
    command = ("simulate", *SMALL_CLUSTER, *OFFICE_HOUR, "--json")
    output = run_spindown(*command).stdout
    extra_outputs = ("--timeline", tmp_path / "timeline.csv", "--event-log", tmp_path / "events")
    assert run_spindown(*command, *extra_outputs).stdout == output
    assert run_spindown(*command, "--seed", 2).stdout != output
    assert re.search(r"^Wed 10:\S+ node_off n\d+: ", (tmp_path / "events").read_text(), re.M)


@pytest.mark.sanitize
def test_log_pruning_changes_no_result():
    arguments = (*OFFICE_HOUR, "--set", "disk.log_capacity=256M")
    assert run_simulation(*arguments) == run_simulation(*arguments, "--keep-logs")


def test_phases_add_up_and_show_the_round_trips_of_a_slow_network():
    slow_network = ("--set", "network.round_trip_ms=1", "network.round_trip_p99_ms=5")
    report = run_simulation(*OFFICE_HOUR, *slow_network)

    reads, writes = (report["latency_by_phase"][operation] for operation in ("read", "write"))
    for phases in (reads, writes):
        assert phases["manager_hop"]["p50_ms"] == pytest.approx(1, rel=0.2)
        assert phases["manager_hop"]["p99_ms"] == pytest.approx(5, rel=0.2)
    consecutive = ("gateway_queue", "manager_hop", "manager_queue", "storage_hop", "group_commit")
    phase_sum = sum(writes[phase]["mean_ms"] for phase in consecutive)
    assert phase_sum == pytest.approx(writes["total"]["mean_ms"], rel=0.05)
    assert writes["total"]["p99_ms"] == pytest.approx(report["write_p99_ms"], rel=0.1)
    read_count = sum(source["read_count"] for source in report["reads_by_source"].values())
    assert read_count == pytest.approx(report["read_count"], rel=0.001)


def test_aged_and_unlabelled_volumes_get_the_same_requests(tmp_path):
    event_log = tmp_path / "events"
    expected = run_simulation(*OFFICE_HOUR, "--event-log", event_log)
    assert "class archive" in event_log.read_text()

    report = run_simulation(*OFFICE_HOUR, "--aged", "--ignore-classes", "--event-log", event_log)

    for field in ("volume_count", "read_count", "write_count"):
        assert report[field] == expected[field]
    assert report["failed_read_count"] == report["refused_write_count"] == 0
    events = event_log.read_text()
    assert "class archive" not in events
    assert events.count("volume_updated") == 4 * report["volume_count"]
    assert events.count("volume_deleted") == 10


def test_log_pruning_before_a_power_cut_changes_no_result(tmp_path):
    events = write_rows(
        tmp_path / "events.csv", "2000000000,power_cut,0", "2010000000,restart_node,0"
    )
    arguments = (*OFFICE_HOUR, "--set", "disk.log_capacity=256M", "--events", events)
    assert run_simulation(*arguments) == run_simulation(*arguments, "--keep-logs")


def test_always_on_holds_the_shed_reserve():
    arguments = ("--workload", "office-week", "--hours", 0.01, "--policy", "always-on", "--json")
    report = json.loads(run_spindown("simulate", *arguments).stdout)
    assert report["shed_reserve"]["held_fraction"] == 1


def test_idle_always_on_cluster_draws_its_idle_power(tmp_path):
    trace = write_rows(tmp_path / "trace.csv", "1,W,0,4096,0", "1,R,0,4096,7200000000")
    report = run_simulation("--trace", trace, "--policy", "always-on")
    assert (report["read_count"], report["write_count"]) == (1, 1)
    assert report["disk_kwh"] == pytest.approx(2 * 32 * IDLE_WATTS / 1000, rel=1e-3)
    assert report["cluster_kwh"] - report["disk_kwh"] == pytest.approx(2 * 8 * 95 / 1000, rel=1e-3)
    assert report["max_disk_cycles_per_day"] == 0


def test_energy_is_the_timeline_plus_the_final_reclaim(tmp_path):
    report = run_simulation(*OFFICE_HOUR, "--timeline", tmp_path / "timeline.csv")
    rows = list(csv.DictReader((tmp_path / "timeline.csv").read_text().splitlines()))
    run_kwh = sum(float(row["disk_watts"]) for row in rows) / len(rows) / 1000
    reclaim_kwh = report["disk_energy"]["final_reclaim_kwh"]
    assert int(rows[-1]["offloaded_bytes"]) > 0
    assert reclaim_kwh > 0
    assert report["unreclaimed_bytes"] == 0
    missing_mib = (report["required_scrub_bytes"] - report["scrubbed_bytes"]) / 2**20
    scrub_kwh = missing_mib / 160 * 8.7 / 3.6e6
    assert report["disk_energy"]["scrub_shortfall_kwh"] == pytest.approx(scrub_kwh) != 0
    assert report["disk_kwh"] == pytest.approx(run_kwh + reclaim_kwh + scrub_kwh, rel=1e-4)


def test_read_of_sleeping_volume_fails_the_latency_gate(tmp_path):
    trace = write_rows(tmp_path / "trace.csv", "1,R,0,512,0", "1,R,99999744,512,600000000")
    report = run_simulation("--trace", trace, "--policy", "idle-timeout")
    assert report["reads_over_1s_count"] == 1
    assert report["read_max_ms"] == pytest.approx(10_000, abs=100)
    assert "read_p99_ms" in report["failed_gates"]


@pytest.mark.sanitize
def test_events_are_applied_and_their_windows_are_reported_separately(tmp_path):
    events = write_rows(
        tmp_path / "events.csv",
        "900000000,power_cap_percent,30",
        "1700000000,power_cap_clear,0",
        "1810000000,kill_node,8",
        "1900000000,restart_node,8",
        "2100000000,power_cut,2",
        "2200000000,restart_node,2",
        "2400000000,fail_disk,33",
    )
    report = run_simulation(*OFFICE_HOUR, "--events", events)
    (shed,) = report["sheds"]
    assert shed["powered_after"] == shed["powered_before"] * 7 // 10
    assert shed["watts_after"] < shed["watts_before"]
    assert report["window_count"] == 2
    assert report["cap_windows"]["window_count"] == report["fault_windows"]["window_count"] == 1
    assert report["failed_read_count"] == report["refused_write_count"] == 0
    assert report["probes"]["controller.node_failed"] > 0


def test_solar_day_sheds_within_30_seconds():
    report = run_simulation("--workload", "solar-day", "--load-factor", 0.005)
    assert len(report["sheds"]) == 5
    for shed in report["sheds"]:
        assert shed["seconds"] <= 30
        assert shed["powered_after"] <= 0.7 * shed["powered_before"]
    assert report["refused_write_count"] == 0


def test_long_cap_holds_while_a_destroyed_server_is_exchanged():
    report = run_simulation("--workload", "long-cap", "--load-factor", 0.005)
    (shed,) = report["sheds"]
    assert shed["max_powered_under_cap"] <= shed["machine_limit"]
    assert 1000 < report["fault_windows"]["read_max_ms"] <= 90_000
    assert report["refused_write_count"] == 0
    # A hard cap of three servers has no room for a server with sleeping archives, whose reads fail.
    assert report["failed_read_count"] == report["cap_windows"]["failed_read_count"]
    assert all(name.startswith("archive-") for name in report.get("failed_reads_by_volume", {}))


@pytest.mark.parametrize(
    ("workload", "is_warned"), [("power-cut", True), ("power-cut-unwarned", False)]
)
def test_power_cut_loses_no_write(workload, is_warned):
    report = run_simulation("--workload", workload, "--load-factor", 0.05)
    assert (report["power_cut"]["running_server_count"] == 0) == is_warned
    assert report["power_cut"]["destroyed_live_log_bytes"] > 0
    assert 60 <= report["power_cut"]["recovery_seconds"] <= 360


def test_morning_surge_starts_with_full_logs_and_wraps_them():
    report = run_simulation("--workload", "morning-surge", "--load-factor", 0.25)
    assert report["initial_mean_log_fill"] == pytest.approx(0.85, abs=0.02)
    assert report["log_wrap_count"] >= 32
    assert report["reads_over_1s_count"] > 0
    assert report["failed_read_count"] == report["refused_write_count"] == 0


def test_causes_add_up_to_the_disk_energy(tmp_path):
    trace = write_rows(tmp_path / "trace.csv", "1,W,0,4096,0", "1,R,0,4096,7200000000")
    timeline = tmp_path / "timeline.csv"

    report = run_simulation("--trace", trace, "--compare", "always-on", "--timeline", timeline)

    causes = report["disk_kwh_by_cause"]
    assert sum(causes.values()) == pytest.approx(report["disk_kwh"])
    assert min(causes[name] for name in ("new_volumes", "logs", "standby", "reserve")) > 0
    assert causes["reserve"] <= report["reserve_disk_kwh"] < report["reserve_cluster_kwh"]
    for row in csv.DictReader(timeline.read_text().splitlines()):
        watts = sum(float(row[f"{name}_watts"]) for name in causes)
        assert watts == pytest.approx(float(row["disk_watts"]), abs=0.01)
    baseline = report["comparisons"][0]
    assert baseline["disk_kwh_by_cause"]["settings"] == pytest.approx(baseline["disk_kwh"], 1e-3)
    assert baseline["empty_servers"]["count"] == 6
    expected_saving = 1 - report["disk_kwh"] / (baseline["disk_kwh"] * 2 / 8)
    assert report["disk_saving_without_empty_servers"] == pytest.approx(expected_saving, abs=0.01)


def test_html_report_opens_with_its_verdict_and_fits_a_phone(tmp_path):
    path = tmp_path / "page.html"
    report = run_simulation(*OFFICE_HOUR, "--set", "policy.target_latency_ms=1", "--html", path)
    phone = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}

    with open_browser(path.as_uri(), tmp_path) as browser:
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
        browser.refresh()
        values = [item.text for item in browser.find_elements("css selector", "#verdict strong")]
        marks = browser.find_elements("css selector", ".violated")
        first_failure = browser.find_element("css selector", "#verdict .failure").text
        assert "Disk saving" in first_failure and "violated_window_count" in first_failure
        assert browser.execute_script("return document.documentElement.scrollWidth") == 360
        assert browser.get_log("browser") == []

    savings = [f"{report[field]:.1%}" for field in ("disk_saving", "cluster_saving")]
    assert values[:3] == [*savings, "Missed"]
    assert len(marks) == report["violated_window_count"] == 4


def test_html_report_embeds_every_policy_and_escapes_the_title(tmp_path):
    trace = write_rows(tmp_path / "<b>.csv", "1,W,0,4096,0", "1,R,0,4096,3600000000")
    report = run_simulation("--trace", trace, "--compare", "all", "--html", tmp_path / "page.html")
    html = (tmp_path / "page.html").read_text()
    page = json.loads(re.findall(r'type="application/json">(.*?)</script>', html)[0])
    assert [run["report"] for run in page["runs"][1:]] == report["comparisons"]
    assert len(page["runs"]) == 4
    assert report["disk_saving"] == 1 - report["disk_kwh"] / report["comparisons"][0]["disk_kwh"]
    assert page["title"] == "Trace <b>.csv"
    assert "<b>" not in html
    assert "://" not in html


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((), "--workload or --trace is required"),
        (("--workload", "unknown"), "office-week"),
        ((*OFFICE_HOUR, "--nodes", 1), "--nodes"),
        ((*OFFICE_HOUR, "--set", "node.boot_seconds=soon"), "node.boot_seconds"),
    ],
)
def test_invalid_argument_is_named(arguments, message):
    assert message in run_spindown("simulate", *arguments, exit_code=2).stderr


def test_unwritable_output_fails_before_the_run(tmp_path):
    path = tmp_path / "missing" / "page.html"
    result = run_spindown("simulate", "--workload", "office-week", "--html", path, exit_code=1)
    assert str(path) in result.stderr


def test_volume_larger_than_the_cluster_is_an_error(tmp_path):
    trace = write_rows(tmp_path / "trace.csv", f"1,R,{2**42},4096,0")
    result = run_spindown("simulate", *SMALL_CLUSTER, "--trace", trace, exit_code=1)
    assert "size=4.0T exceeds" in result.stderr
