"""The dashboard shows no old value as current."""

import json
import re
import signal

import pytest
from harness.api import ApiClient, get_leader_process_name
from harness.browser import open_browser
from harness.waiting import wait_until
from selenium.webdriver import ActionChains

SUSPEND_REQUESTS_SCRIPT = "fetch = () => new Promise(() => {});"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, policy="always-on")
    cluster.create_volume("share")
    wait_until(lambda: cluster.get_status()["standby_urls"], "a standby runs")
    return cluster


@pytest.fixture
def browser(cluster, tmp_path):
    with open_browser(cluster.get_status()["leader_url"], tmp_path) as driver:
        driver.find_element("id", "token").send_keys(cluster.get_token("read-only") + "\n")
        wait_until(driver.find_element("id", "energy-report").is_displayed, "the page is complete")
        yield driver


def is_stale(browser):
    return browser.find_element("id", "dashboard").get_attribute("class") == "stale"


def test_leader_without_a_confirmed_term_is_shown_as_stale(cluster, browser):
    for name in ("etcd1", "etcd2"):
        cluster.kill_process(name)
    wait_until(lambda: browser.find_elements("css selector", "#notice a"), "a standby is linked")
    assert is_stale(browser)


def test_values_expire_while_requests_are_pending(browser):
    browser.execute_script(SUSPEND_REQUESTS_SCRIPT)
    browser.execute_script(
        "const input = document.getElementById('energy-range').elements.from;"
        "input.value = '2020-01-01';"
        "input.dispatchEvent(new Event('change', { bubbles: true }));"
    )
    assert not browser.find_element("id", "energy-report").is_displayed()
    wait_until(lambda: is_stale(browser), "the page is stale")


def test_events_have_dates_and_a_click_survives_a_refresh(browser):
    assert re.match(r"\d\d/\d\d/\d{4}", browser.find_element("id", "events").text)
    ActionChains(browser).click_and_hold(browser.find_element("id", "volumes")).perform()
    summary = browser.find_element("id", "summary")
    previous_text = summary.text
    wait_until(lambda: summary.text != previous_text, "the page is refreshed")
    ActionChains(browser).release().perform()
    assert browser.find_element("id", "volume-dialog").is_displayed()


def test_oversized_token_is_rejected(browser):
    browser.execute_script("sessionStorage.setItem('spindown-token', 'x'.repeat(20000))")
    wait_until(browser.find_element("id", "login").is_displayed, "the form is shown")
    assert "This token is not valid" in browser.find_element("id", "notice").text


def test_new_leader_samples_no_reads_of_earlier_terms(cluster):
    def list_latencies():
        samples = json.loads(ApiClient(cluster).send_request("GET", "/v1/timeline").text)["samples"]
        return [sample["read_latency_ms"] for sample in samples]

    connection = cluster.connect("share")
    connection.pwrite(b"x" * 4096, 0)
    connection.pread(4096, 0)
    wait_until(lambda: any(list_latencies()), "the read is sampled")
    cluster.kill_process(get_leader_process_name(cluster))
    wait_until(lambda: len(list_latencies()) >= 3, "the new leader has three samples")
    assert not any(list_latencies())


def test_resumed_leader_stays_stale_and_links_to_its_successor(cluster, browser):
    (standby_url,) = cluster.get_status()["standby_urls"]
    leader_name = get_leader_process_name(cluster)
    cluster.send_signal(leader_name, signal.SIGSTOP)
    wait_until(lambda: cluster.get_status()["leader_url"] == standby_url, "the standby leads")
    wait_until(lambda: is_stale(browser), "the page is stale")
    browser.execute_script(
        "const dashboard = document.getElementById('dashboard');"
        "new MutationObserver(() => { window.wasCurrent ||= !dashboard.className; })"
        "  .observe(dashboard, { attributes: true });"
    )
    cluster.send_signal(leader_name, signal.SIGCONT)
    notice = browser.find_element("id", "notice")
    wait_until(lambda: "another controller" in notice.text, "the successor is known")
    assert standby_url in notice.text
    assert not browser.execute_script("return window.wasCurrent")
