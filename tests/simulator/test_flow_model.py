"""`spindown simulate --model flow`, against the request-level simulator."""

import csv
import json
import os

import pytest

from harness.browser import open_browser
from harness.commands import run_spindown

SMALL_CLUSTER = ("--nodes", 8, "--disks-per-node", 4, "--set", "disk.capacity=16G")
EVENING = ("--workload", "office-week", "--start-hour", 65, "--hours", 4, "--load-factor", 0.05)


def run_simulation(*arguments):
    return json.loads(run_spindown("simulate", *SMALL_CLUSTER, *arguments, "--json").stdout)


@pytest.mark.parametrize("policy", ["always-on", "adaptive"])
def test_estimates_agree_with_the_request_level(policy):
    expected = run_simulation(*EVENING, "--policy", policy)
    for step_seconds in (5, 30):
        report = run_simulation(
            *EVENING, "--policy", policy, "--model", "flow", "--flow-step", step_seconds
        )
        assert (report["model"], report["write_p99_ms"]) == ("flow", None)
        assert report["read_p99_ms"] == pytest.approx(expected["read_p99_ms"], rel=0.25)
        assert len(report["hourly_read_p99_ms"]) == 4
        assert "stale_read_count" not in report
        assert ("shed_reserve" in report) == (step_seconds == 5)
        assert report["unreclaimed_bytes"] == 0
        for field in ("disk_kwh", "cluster_kwh", "read_count", "write_count"):
            assert report[field] == pytest.approx(expected[field], rel=0.1), field


@pytest.mark.sanitize
def test_aged_provider_night_is_deterministic_and_takes_snapshots():
    arguments = (
        "--model",
        "flow",
        "--workload",
        "provider-week",
        "--volumes-per-server",
        3,
        "--aged",
        "--start-hour",
        69,
        "--hours",
        2,
        "--flow-step",
        60,
    )
    report = run_simulation(*arguments)
    assert (report["backup_count"], report["backup_error_count"]) == (1, 0)
    assert report["disk_kwh"] == pytest.approx(sum(report["disk_kwh_by_cause"].values()))
    assert report["unreclaimed_bytes"] == 0
    assert run_simulation(*arguments) == report


def test_result_does_not_depend_on_the_thread_count():
    arguments = ("--model", "flow", "--workload", "provider-week", "--volumes-per-server", 260)
    arguments += ("--start-hour", 58, "--hours", 0.5, "--flow-step", 60)
    cpus = os.sched_getaffinity(0)
    expected = run_simulation(*arguments)
    os.sched_setaffinity(0, {min(cpus)})
    try:
        assert run_simulation(*arguments) == expected
    finally:
        os.sched_setaffinity(0, cpus)


def test_long_steps_do_not_overfill_logs_with_snapshot_copies(tmp_path):
    timeline_path = tmp_path / "timeline.csv"
    arguments = ("--model", "flow", "--flow-step", 60, "--latency-windows", 0, "--seed", 3)
    arguments += ("--workload", "provider-week", "--start-hour", 55, "--hours", 1.5)
    arguments += ("--nodes", 24, "--racks", 3, "--set", "disk.log_capacity=30G")
    run_spindown("simulate", *arguments, "--timeline", timeline_path)
    rows = csv.DictReader(timeline_path.read_text().splitlines())
    # The leader replaces a log at 0.65, and managers boot servers from 0.9.
    assert 0.65 < max(float(row["max_log_fill"]) for row in rows) < 0.9


def test_latency_is_not_estimated_without_windows():
    report = run_simulation(*EVENING, "--model", "flow", "--flow-step", 60, "--latency-windows", 0)
    assert report["read_p99_ms"] is None


def test_text_and_html_reports_are_labelled_as_estimates(tmp_path):
    output = run_spindown(
        "simulate",
        *SMALL_CLUSTER,
        *EVENING,
        "--model",
        "flow",
        "--flow-step",
        60,
        "--html",
        tmp_path / "report.html"
    ).stdout
    assert "Estimates of the flow model" in output
    assert "Disk saving" in output and "Stale reads" not in output
    with open_browser((tmp_path / "report.html").as_uri(), tmp_path) as browser:
        assert "Estimates of the flow model" in browser.find_element("tag name", "body").text
        assert browser.get_log("browser") == []


@pytest.mark.parametrize(
    "arguments, message",
    [
        (("--model", "flow", "--workload", "bulk-day"), "has no imports"),
        (("--model", "flow", "--workload", "long-cap"), "has no caps or faults"),
        (("--model", "flow", "--workload", "office-week", "--flow-step", 7), "divide a minute"),
        (("--workload", "office-week", "--flow-step", 5), "requires --model flow"),
        (("--workload", "office-week", "--latency-windows", 8), "requires --model flow"),
    ],
)
def test_unsupported_runs_are_refused(arguments, message):
    result = run_spindown("simulate", *SMALL_CLUSTER, *arguments, exit_code=2)
    assert message in result.stderr
