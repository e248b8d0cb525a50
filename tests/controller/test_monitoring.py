"""Metrics, alert rules and the dashboard."""

import re
import time

import pytest
from harness.api import ApiClient
from harness.browser import open_browser
from harness.commands import REPOSITORY_ROOT, run_program
from harness.waiting import wait_until
from selenium.webdriver.common.by import By

RULES_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"
MARKUP = "<b id=markup>text</b>"
# Makes every name and reason that the dashboard receives contain arguments[0].
REWRITE_RESPONSES_SCRIPT = """
const [markup] = arguments;
const textKeys = ["name", "reason", "subject", "blocked_reason", "policy"];
Response.prototype.json = async function () {
  return JSON.parse(await this.text(), (key, value) => textKeys.includes(key) ? markup : value);
};
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(policy="offload")
    cluster.create_volume("share")
    cluster.connect("share").pwrite(b"x" * 4096, 0)
    return cluster


@pytest.fixture
def browser(cluster, tmp_path):
    url = cluster.get_status()["leader_url"]
    with open_browser(url, tmp_path) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    element = browser.find_element(By.ID, element_id)
    wait_until(lambda: text in element.text, f"#{element_id} contains {text!r}")


def submit_token(browser, token):
    browser.find_element(By.ID, "token").send_keys(token + "\n")


def test_alert_rules_pass_their_unit_tests():
    run_program("promtool", "test", "rules", RULES_DIRECTORY / "alerts_test.yml")


def test_metrics_pass_promtool_and_cover_the_alert_rules(cluster, tmp_path):
    api = ApiClient(cluster)
    api.send_request("PUT", "/v1/power/cap", {"max_machines": 100, "max_watts": 1e6})
    metrics = api.send_request("GET", "/metrics", role="read-only").text
    cluster.run("power", "restore")
    (tmp_path / "metrics").write_text(metrics)
    run_program("sh", "-c", 'promtool check metrics < "$0"', tmp_path / "metrics")
    used_names = set(re.findall(r"spindown_\w+", (RULES_DIRECTORY / "alerts.yml").read_text()))
    assert used_names <= set(re.findall(r"^spindown_\w+", metrics, re.MULTILINE))


def test_dashboard_follows_a_shed_and_requests_only_its_origin(cluster, browser):
    submit_token(browser, cluster.get_token("read-only"))
    wait_for_text(browser, "machines", "6 of 6")
    wait_for_text(browser, "volumes", "share")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#servers .disk")) == 12

    cluster.run("power", "shed", "30%")
    wait_for_text(browser, "machines", "4 of 6")
    wait_for_text(browser, "events", "cap set")
    browser.find_element(By.CSS_SELECTOR, "#servers .server.off").click()
    wait_for_text(browser, "server-detail", "off (power cap)")
    cluster.run("power", "restore")

    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map(e => e.name)"
    )
    assert urls and all(url.startswith(browser.current_url) for url in urls)
    assert browser.get_log("browser") == []


def test_dead_etcd_member_appears_in_dashboard_status_and_metrics(cluster, browser):
    def wait_until_healthy():
        wait_until(lambda: "3 healthy" in cluster.run("status").stdout, "etcd is healthy")

    wait_until_healthy()
    url = cluster.get_status()["etcd_members"][1]["url"]
    submit_token(browser, cluster.get_token("read-only"))
    cluster.kill_process("etcd2")
    wait_for_text(browser, "alert", f"Unhealthy etcd members: {url}")
    assert f"of 3 unhealthy: {url}" in cluster.run("status").stdout
    metrics = ApiClient(cluster).send_request("GET", "/metrics").text
    assert f'spindown_etcd_member_up{{member="{url}"}} 0' in metrics
    cluster.start()
    wait_until_healthy()


def test_dashboard_reports_an_invalid_token(browser):
    submit_token(browser, "invalid")
    wait_for_text(browser, "alert", "expected a valid token")
    assert browser.find_element(By.ID, "login").is_displayed()
    assert not browser.find_element(By.ID, "dashboard").is_displayed()


def test_dashboard_shows_markup_as_text(cluster, browser):
    browser.execute_script(REWRITE_RESPONSES_SCRIPT, MARKUP)
    submit_token(browser, cluster.get_token("read-only"))
    for element_id in ("summary", "volumes", "events", "servers"):
        wait_for_text(browser, element_id, MARKUP)
    assert browser.find_elements(By.ID, "markup") == []


def test_monitoring_wakes_no_disk_and_keeps_none_awake(start_cluster):
    cluster = start_cluster(policy="idle-timeout")
    cluster.create_volume("share")
    api = ApiClient(cluster)

    def poll_standby_disks():
        for target in ("timeline", "events", "disks", "power/report", "volumes/share/explanation"):
            assert api.send_request("GET", f"/v1/{target}").status == 200
        assert api.send_request("GET", "/metrics").status == 200
        disks = [disk for node in cluster.get_status()["nodes"] for disk in node["disks"]]
        is_standby = all(disk["state"] == "standby" for disk in disks)
        return is_standby and [disk["spin_up_count"] for disk in disks]

    spin_up_counts = wait_until(poll_standby_disks, "every disk is in standby")
    for _ in range(10):
        time.sleep(0.3)
        assert poll_standby_disks() == spin_up_counts
