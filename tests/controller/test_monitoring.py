"""Metrics and alert rules."""

import re
import time

import pytest
from harness.api import ApiClient
from harness.commands import REPOSITORY_ROOT, run_program
from harness.waiting import wait_until

RULES_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(policy="offload")
    cluster.create_volume("share")
    cluster.connect("share").pwrite(b"x" * 4096, 0)
    return cluster


def test_alert_rules_pass_their_unit_tests():
    run_program("promtool", "test", "rules", RULES_DIRECTORY / "alerts_test.yml")


def test_controller_evaluates_every_alert_rule():
    rules = re.findall(r"alert: Spindown(\w+)", (RULES_DIRECTORY / "alerts.yml").read_text())
    source = (REPOSITORY_ROOT / "src/controller/api/alerts.cc").read_text()
    evaluated = re.findall(r'Add(?:Warning|Critical)\(\s*"(\w+)"', source)
    assert set(evaluated) == set(rules) - {"NoLeader"}


def test_metrics_pass_promtool_and_cover_the_alert_rules(cluster, tmp_path):
    api = ApiClient(cluster)
    api.send_request("PUT", "/v1/power/cap", {"max_machines": 100, "max_watts": 1e6})
    metrics = api.send_request("GET", "/metrics", role="read-only").text
    cluster.run("power", "restore")
    (tmp_path / "metrics").write_text(metrics)
    run_program("sh", "-c", 'promtool check metrics < "$0"', tmp_path / "metrics")
    used_names = set(re.findall(r"spindown_\w+", (RULES_DIRECTORY / "alerts.yml").read_text()))
    used_names.remove("spindown_certificate_expiry_timestamp_seconds")  # It needs TLS.
    assert used_names <= set(re.findall(r"^spindown_\w+", metrics, re.MULTILINE))


def test_metrics_have_the_phases_of_reads_and_writes(cluster):
    cluster.create_volume("profiled", "64M", "--preallocate")
    connection = cluster.connect("profiled")
    for index in range(10):
        connection.pread(4096, index * 2**20)
        connection.pwrite(b"x" * 4096, index * 2**20)

    def fetch_complete_metrics():
        metrics = ApiClient(cluster).send_request("GET", "/metrics").text
        counts = re.findall(r"^spindown_request_phase_seconds_count\S+ (\d+)$", metrics, re.M)
        return len(counts) == 16 and min(map(int, counts)) >= 10 and metrics

    metrics = wait_until(fetch_complete_metrics, "each phase has 10 samples")
    home_counts = re.findall(r'^spindown_reads_total{source="home\w*"} (\d+)$', metrics, re.M)
    assert sum(map(int, home_counts)) == 10


def test_monitoring_wakes_no_disk_and_keeps_none_awake(start_cluster):
    cluster = start_cluster(policy="idle-timeout")
    cluster.create_volume("share")
    api = ApiClient(cluster)

    def poll_standby_disks():
        for target in ("timeline", "events", "disks", "power/report", "volumes/share/explanation"):
            assert api.send_request("GET", f"/v1/{target}").status == 200
        for path in ("/metrics", "/v1/alerts"):
            assert api.send_request("GET", path).status == 200
        disks = [disk for node in cluster.get_status()["nodes"] for disk in node["disks"]]
        is_standby = all(disk["state"] == "standby" for disk in disks)
        return is_standby and [disk["spin_up_count"] for disk in disks]

    spin_up_counts = wait_until(poll_standby_disks, "every disk is in standby")
    for _ in range(10):
        time.sleep(0.3)
        assert poll_standby_disks() == spin_up_counts
