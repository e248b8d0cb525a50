"""The dashboard, in a browser."""

import pytest
from harness.api import ApiClient
from harness.browser import open_browser
from harness.waiting import wait_until
from selenium.webdriver.common.by import By

MARKUP = "<b id=markup>text</b>"
# Makes every name and reason that the dashboard receives contain arguments[0].
REWRITE_RESPONSES_SCRIPT = """
const [markup] = arguments;
const textKeys = ["name", "reason", "subject", "blocked_reason", "policy"];
const fetchUnchanged = fetch;
fetch = (path, init) => fetchUnchanged(path.replace(encodeURIComponent(markup), "share"), init);
Response.prototype.json = async function () {
  const text = await this.text();
  const body = JSON.parse(text, (key, value) => textKeys.includes(key) ? markup : value);
  body.alerts?.push({ severity: "warning", summary: markup, details: [markup] });
  return body;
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


def click_element(browser, selector):
    """Unlike WebElement.click, this cannot race with a refresh of the page."""
    browser.execute_script("document.querySelector(arguments[0]).click()", selector)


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
    wait_for_text(browser, "alerts", f"Unhealthy etcd members: {url}")
    assert f"of 3 unhealthy: {url}" in cluster.run("status").stdout
    metrics = ApiClient(cluster).send_request("GET", "/metrics").text
    assert f'spindown_etcd_member_up{{member="{url}"}} 0' in metrics
    cluster.start()
    wait_until_healthy()


def test_dashboard_reports_an_invalid_token_and_accepts_a_quoted_one(cluster, browser):
    for token in ("invalid", "in\u2603valid"):
        browser.refresh()
        submit_token(browser, token)
        wait_for_text(browser, "notice", "This token is not valid")
        assert not browser.find_element(By.ID, "dashboard").is_displayed()
    submit_token(browser, f"\u201c{cluster.get_token('read-only')}\u201d")
    wait_for_text(browser, "volumes", "share")


def test_dashboard_shows_markup_as_text(cluster, browser):
    browser.execute_script(REWRITE_RESPONSES_SCRIPT, MARKUP)
    submit_token(browser, cluster.get_token("read-only"))
    for element_id in ("summary", "volumes", "events", "servers", "alerts", "causes"):
        wait_for_text(browser, element_id, MARKUP)
    click_element(browser, "#volumes button")
    for element_id in ("volume-name", "volume-facts", "volume-events"):
        wait_for_text(browser, element_id, MARKUP)
    assert browser.find_elements(By.ID, "markup") == []


def test_dashboard_shows_energy_and_the_details_of_a_volume(cluster, browser, tmp_path):
    connection = cluster.connect("share")
    submit_token(browser, cluster.get_token("read-only"))
    wait_for_text(browser, "disks-energy", "against a baseline of")
    wait_for_text(browser, "causes", "%")
    click_element(browser, "#energy-csv")
    paths = wait_until(lambda: list(tmp_path.glob("energy-*.csv")), "the report is downloaded")
    assert "\ncause," in paths[0].read_text()
    click_element(browser, "#energy-month")
    first_day = browser.find_element(By.NAME, "from")
    wait_until(lambda: first_day.get_attribute("value").endswith("-01"), "the month is shown")
    assert not browser.find_element(By.ID, "energy-loading").is_displayed()

    browser.find_element(By.ID, "volume-filter").send_keys("SHA")
    click_element(browser, "#volumes button")
    wait_for_text(browser, "volume-latency-totals", "Writes 1, 4 KiB; median")
    wait_for_text(browser, "volume-connections", "127.0.0.1")
    wait_for_text(browser, "volume-events", "volume created")
    connection.shutdown()
    assert browser.get_log("browser") == []


def test_dashboard_leads_from_the_slowest_volumes_to_the_time_and_cause(cluster, browser):
    name = "tenant-" + "0" * 50 + "-last"
    cluster.create_volume(name, "64M", "--preallocate")
    cluster.run("volume", "sleep", "share")
    cluster.run("volume", "sleep", name)
    cluster.connect(name).pread(4096, 0)
    wait_until(
        lambda: cluster.run_json("volume", "latency", name)["points"], "the read is recorded"
    )
    submit_token(browser, cluster.get_token("read-only"))
    wait_for_text(browser, "slow-volumes", "spin up, disk")
    is_clipped_script = """
    const button = document.querySelector("#slow-volumes button");
    return button.scrollWidth > button.clientWidth;
    """
    assert not browser.execute_script(is_clipped_script)
    click_element(browser, "#slow-volumes button")
    wait_for_text(browser, "volume-name", name)
    wait_for_text(browser, "volume-slow-periods", "s read until")
    wait_for_text(browser, "volume-latency-totals", "Stalled reads 1, last at")
    assert browser.find_element(By.CSS_SELECTOR, "#volume-reads .value").get_attribute("d")
    assert browser.get_log("browser") == []
    cluster.run("volume", "delete", name, "--force")


def test_dashboard_shows_a_dead_gateway_and_leads_to_the_next_leader(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    (standby_url,) = wait_until(lambda: cluster.get_status()["standby_urls"], "a standby runs")
    leader_url = cluster.get_status()["leader_url"]
    with open_browser(leader_url, tmp_path) as browser:
        submit_token(browser, cluster.get_token("read-only"))
        cluster.kill_process("gateway1")
        wait_for_text(browser, "alerts", "Gateways are down")
        wait_for_text(browser, "latency", "no gateway")

        cluster.kill_process("controller1" if leader_url < standby_url else "controller2")
        wait_for_text(browser, "notice", "Not updated since")
        assert browser.find_element(By.ID, "dashboard").get_attribute("class") == "stale"
        assert browser.find_element(By.CSS_SELECTOR, "#notice a").text == standby_url
